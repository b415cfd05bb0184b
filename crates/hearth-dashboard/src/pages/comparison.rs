//! One release, and how it differs from another in recipes and in results.

use axum::extract::{Path, Query};
use hearth_api::status::{DisputeCost, DisputeStage};
use hearth_core::ChannelName;
use hearth_state::{Conditions, PackageStatus, Progress};
use maud::{Markup, html};
use serde::{Deserialize, Serialize};

use super::State;
use super::frame::{Page, PageError, PageResult};
use super::table::{Pager, render_table};
use super::widgets::{
    find_release, load_snapshot, render_counts, render_package_link, render_status, render_text,
};
use crate::LogState;
use crate::catalog::{Catalog, Member, pair_members};
use crate::package_history::PackageHistory;
use crate::server::Dashboard;
use crate::snapshot::Snapshot;

/// The release to compare with. The default is the previous one, or another channel's latest.
#[derive(Deserialize, Serialize)]
pub(super) struct ComparisonQuery {
    base_channel: Option<ChannelName>,
    /// Empty, or a sequence number.
    #[serde(default)]
    base_release: String,
    #[serde(default, skip_serializing)]
    page: usize,
}

/// A package in one of the two releases.
#[derive(Clone, Copy)]
struct Side<'a> {
    snapshot: &'a Snapshot,
    member: &'a Member,
    status: PackageStatus,
}

/// The order of the rows.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Effect {
    Regression,
    /// A new dispute that the package's status does not show.
    Dispute,
    /// A regression whose cause is another package.
    Blocked,
    Recovery,
    None,
}

/// Whether `status` is a result that a maintainer has to act on.
fn is_adverse(status: PackageStatus) -> bool {
    status.is_blocker()
        || matches!(
            status,
            PackageStatus::Blocked | PackageStatus::Unbuildable | PackageStatus::NeedsLocalBuild
        )
}

fn find_dispute(state: &LogState, side: Option<Side>) -> PageResult<Option<DisputeCost>> {
    Ok(side
        .map(|side| side.snapshot.find_dispute(state, side.member))
        .transpose()?
        .flatten())
}

fn classify_change(state: &LogState, sides: &[Option<Side>; 2]) -> PageResult<Effect> {
    let mut statuses = sides.map(|side| side.map(|side| side.status));
    // A package that the base abandoned is compared with its last result.
    if let [Some(before), Some(after)] = sides
        && before.status == PackageStatus::Abandoned
        && is_adverse(after.status)
    {
        let release = &before.snapshot.logged.release;
        let (name, platform) = before.member.entry.get_key();
        let history = PackageHistory {
            channel: &release.channel,
            name,
            platform,
        };
        statuses[0] = history.find_last_result(state, release.sequence)?;
    }
    let effect = compare_statuses(statuses);
    if effect > Effect::Blocked
        && let Some(after) = find_dispute(state, sides[1])?
        && find_dispute(state, sides[0])?.is_none_or(|before| {
            after
                .local_outputs
                .iter()
                .any(|name| !before.local_outputs.contains(name))
        })
    {
        return Ok(Effect::Dispute);
    }
    Ok(effect)
}

fn compare_statuses(statuses: [Option<PackageStatus>; 2]) -> Effect {
    match statuses {
        [before, after] if before == after => Effect::None,
        [_, Some(PackageStatus::Blocked)] => Effect::Blocked,
        [Some(before), Some(PackageStatus::Installable)] if is_adverse(before) => Effect::Recovery,
        [_, Some(after)] if is_adverse(after) => Effect::Regression,
        _ => Effect::None,
    }
}

/// Returns the packages whose recipe, metadata or result differs, regressions first.
fn list_changes<'a>(
    state: &LogState,
    releases: [Option<(&'a Snapshot, &'a Catalog)>; 2],
) -> PageResult<Vec<(Effect, [Option<Side<'a>>; 2])>> {
    let [left, right] =
        releases.map(|release| release.map_or(&[][..], |(_, catalog)| &catalog.members));
    let snapshots = releases.map(|release| release.map(|(snapshot, _)| snapshot));
    let create_side = |(snapshot, member): (&'a Snapshot, &'a Member)| -> PageResult<_> {
        let status = snapshot.get_build_status(state, member)?;
        Ok(Side {
            snapshot,
            member,
            status,
        })
    };
    let mut changes = Vec::new();
    for members in pair_members(left, right) {
        let pair = [0, 1].map(|index| snapshots[index].zip(members[index]));
        let [before, after] =
            pair.map(|side| side.map(|(_, member)| (member.entry.package, member.derivation)));
        if before != after {
            let sides = [
                pair[0].map(create_side).transpose()?,
                pair[1].map(create_side).transpose()?,
            ];
            let effect = classify_change(state, &sides)?;
            if effect != Effect::None || before.map(|ids| ids.0) != after.map(|ids| ids.0) {
                changes.push((effect, sides));
            }
        }
    }
    changes.sort_by_key(|(effect, _)| *effect);
    Ok(changes)
}

fn render_change(
    state: &LogState,
    effect: Effect,
    sides: &[Option<Side>; 2],
) -> PageResult<[Markup; 4]> {
    let render_side = |side: Option<Side>| -> PageResult<_> {
        // No mirror is asked, so no package is called installable.
        let conditions = |side: Side| Conditions {
            is_unserved: side.status == PackageStatus::Installable,
            ..Conditions::default()
        };
        Ok(html! {
            @if let Some(side) = side {
                (render_status(side.status.refine(conditions(side)))) " "
                span.name { (render_text(&state.get_package(&side.member.entry.package)?.recipe.version)) }
                @if let Some(cost) = find_dispute(state, Some(side))?.filter(|cost| cost.stage != DisputeStage::LocalBuild) { " " span.muted { "(dispute; settled by: " (cost.stage.get_label()) ")" } }
            }
        })
    };
    let change = match sides.map(|side| side.map(|side| &side.member.entry)) {
        [None, _] => "added",
        [_, None] => "removed",
        [Some(before), Some(after)] if before.recipe != after.recipe => "recipe",
        [Some(before), Some(after)] if before.package != after.package => "metadata",
        _ => "dependency",
    };
    let link = html! {
        @if let Some(Side { snapshot, member, .. }) = sides[1].or(sides[0]) { (render_package_link(snapshot, &member.entry.name, &member.entry.platform)) }
    };
    Ok([
        link,
        html! { (change) },
        render_side(sides[0])?,
        html! { (render_side(sides[1])?) @if effect == Effect::Dispute { " " (render_status(PackageStatus::Disputed)) } },
    ])
}

fn load_base(
    dashboard: &Dashboard,
    channel: &ChannelName,
    sequence: u64,
    query: &ComparisonQuery,
) -> PageResult<Option<Snapshot>> {
    let base_channel = query.base_channel.as_ref().unwrap_or(channel);
    let base_sequence = match query.base_release.trim() {
        "" if base_channel == channel => {
            let is_valid = |earlier: &u64| {
                dashboard.read_state(|state| find_release(state, channel, Some(*earlier)).is_ok())
            };
            match (1..sequence).rfind(is_valid) {
                None => return Ok(None),
                earlier => earlier,
            }
        }
        "" => None,
        text => Some(
            text.parse()
                .map_err(|_| PageError::not_found(format!("{text:?} is not a release number")))?,
        ),
    };
    load_snapshot(dashboard, base_channel, base_sequence).map(Some)
}

pub(super) async fn show_release(
    dashboard: State,
    Path((channel, sequence)): Path<(ChannelName, u64)>,
    Query(query): Query<ComparisonQuery>,
) -> PageResult {
    let mut snapshot = load_snapshot(&dashboard, &channel, Some(sequence))?;
    let mut base = load_base(&dashboard, &channel, sequence, &query)?;
    let plan_base = async {
        if let Some(base) = &mut base {
            base.planned = base.fetch_planned(&dashboard).await;
        }
    };
    tokio::join!(snapshot.fetch_counts(&dashboard), plan_base).0?;
    let base_catalog = base
        .as_ref()
        .map(|base| dashboard.get_catalog(&base.logged))
        .transpose()?;
    let catalog = dashboard.get_catalog(&snapshot.logged)?;
    dashboard.read_state(|state| {
        let changes = list_changes(state, [base.as_ref().zip(base_catalog.as_deref()), Some((&snapshot, &catalog))])?;
        let regressions = changes.iter().filter(|(effect, _)| *effect <= Effect::Blocked);
        let regressions = Progress::count_statuses(regressions.filter_map(|(effect, [_, after])| Some(if *effect == Effect::Dispute { PackageStatus::Disputed } else { after.as_ref()?.status })));
        let pager = Pager { query: &serde_urlencoded::to_string(&query)?, ..Pager::new(query.page) };
        let release = &snapshot.logged.release;
        let open_count = snapshot.view.progress.count_open();
        let form = html! {
            form {
                select name="base_channel" aria-label="Channel to compare with" {
                    @for name in state.get_channels().keys() { option selected[name == query.base_channel.as_ref().unwrap_or(&channel)] { (name) } }
                }
                input type="number" min="1" name="base_release" value=(query.base_release) placeholder="Release" aria-label="Release to compare with";
                button { "Compare" }
            }
        };
        let body = html! {
            p { (render_text(&release.message)) @if state.is_superseded(release) { span.muted { " (superseded)" } } }
            (render_counts(&snapshot))
            h2 { @match &base { Some(base) => { "Changes since " (base.logged.release.channel) " release " (base.logged.release.sequence) } None => "Packages" } }
            p {
                @if regressions.package_count == 0 { "No new failure, dispute or blocked package. " } @else { "Newly: " }
                @for (status, count) in regressions.list_counts().filter(|(_, count)| *count > 0) { span.option { b { (count) } " " (render_status(status)) } " " }
                @if open_count > 0 { "Packages without a result yet: " (open_count) "." }
            }
            (render_table(["Package", "Change", "Before", "After"], &changes, pager, |(effect, sides)| render_change(state, *effect, sides))?)
        };
        Ok(Page::new(format!("{channel} release {sequence}"), body).with_form(form))
    })
}
