//! A page and an RSS feed for a set of packages, which the URL holds.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use axum::extract::{Path, Query};
use axum::http::{HeaderMap, header};
use axum::response::IntoResponse;
use hearth_api::status::format_yank;
use hearth_core::{ChannelName, DerivationId, PackageName, Platform};
use hearth_inspect::normalize_error_line;
use hearth_state::PackageStatus;
use maud::{Markup, PreEscaped, html};
use serde::{Deserialize, Serialize};

use super::State;
use super::frame::{Page, PageError, PageResult};
use super::table::{Pager, render_table};
use super::widgets::{
    format_package_label, format_package_path, get_status_label, load_snapshot, render_error_line,
    render_member_link, render_status, render_text,
};
use crate::LogState;
use crate::catalog::{Catalog, Member};
use crate::error_lines::read_error_line;
use crate::package_history::{
    Change, PackageHistory, is_result, read_removed_packages, request_error_lines,
};
use crate::server::Dashboard;
use crate::snapshot::Snapshot;

const MAX_PACKAGE_COUNT: usize = 500;
/// The feed covers this many of each package's latest changes.
const FEED_CHANGE_COUNT: usize = 5;

#[derive(Default, Deserialize, Serialize)]
#[serde(default)]
pub(super) struct WatchQuery {
    /// Names, or prefixes with `*`, separated by commas or spaces.
    packages: String,
    #[serde(skip_serializing)]
    page: usize,
}

impl WatchQuery {
    fn list_words(&self) -> BTreeSet<&str> {
        self.packages
            .split(|character: char| character == ',' || character.is_whitespace())
            .filter(|word| !word.is_empty())
            .collect()
    }
}

/// Returns the last [`MAX_PACKAGE_COUNT`] packages of `query` that `channel` has removed.
fn select_removed_packages(
    dashboard: &Dashboard,
    channel: &ChannelName,
    query: &WatchQuery,
) -> PageResult<Vec<(PackageName, Platform)>> {
    let words = query.list_words();
    let prefixes = Vec::from_iter(words.iter().filter_map(|word| word.strip_suffix('*')));
    let mut keys = dashboard.read_state(|state| read_removed_packages(state, channel))?;
    keys.retain(|(name, _)| {
        let name = name.as_str();
        words.contains(name) || prefixes.iter().any(|prefix| name.starts_with(prefix))
    });
    Ok(keys.split_off(keys.len().saturating_sub(MAX_PACKAGE_COUNT)))
}

/// Returns the members that `query` selects, and its words that select none.
fn select_members<'a>(
    catalog: &'a Catalog,
    query: &'a WatchQuery,
) -> PageResult<(Vec<&'a Member>, Vec<&'a str>)> {
    let mut members = BTreeMap::new();
    let mut unknown_words = Vec::new();
    for word in query.list_words() {
        let prefix = word.strip_suffix('*');
        let matches = catalog.list_by_prefix(prefix.unwrap_or(word));
        let mut matches = matches
            .take_while(|member| prefix.is_some() || member.entry.name.as_str() == word)
            .take(MAX_PACKAGE_COUNT + 1)
            .peekable();
        unknown_words.extend(matches.peek().is_none().then_some(word));
        members.extend(matches.map(|member| (member.entry.get_key(), member)));
        if members.len() + unknown_words.len() > MAX_PACKAGE_COUNT {
            return Err(PageError::bad_request(format!(
                "`packages` exceeds the limit of {MAX_PACKAGE_COUNT} packages at {word:?}"
            )));
        }
    }
    Ok((members.into_values().collect(), unknown_words))
}

pub(super) async fn show_selection(
    dashboard: State,
    Path(channel): Path<ChannelName>,
    Query(query): Query<WatchQuery>,
) -> PageResult {
    let mut snapshot = load_snapshot(&dashboard, &channel, None)?;
    snapshot.fetch_reports(&dashboard).await;
    let catalog = dashboard.get_catalog(&snapshot.logged)?;
    let (members, unknown_words) = select_members(&catalog, &query)?;
    let parameters = serde_urlencoded::to_string(&query)?;
    let form = html! {
        form {
            input type="search" name="packages" value=(query.packages) placeholder="Names, such as curl, python3-*" aria-label="Package names";
            button { "Watch" }
        }
    };
    dashboard.read_state(|state| {
        let mut rows = Vec::new();
        for member in members {
            rows.push((snapshot.get_status(state, member)?, member));
        }
        rows.sort_by_key(|(status, _)| (!status.is_blocker(), matches!(status, PackageStatus::Installable | PackageStatus::Accepted)));
        let pager = Pager { query: &parameters, ..Pager::new(query.page) };
        let table = render_table(["Package", "Version", "Status", "Releases", "Error"], rows, pager, |(status, member)| {
            let (name, platform) = member.entry.get_key();
            Ok([
                render_member_link(&snapshot, member),
                html! { span.name { (render_text(&state.get_package(&member.entry.package)?.recipe.version)) } },
                render_status(status),
                html! { a href=(format_package_path(&channel, name, platform, None, "/history")) { "history" } },
                render_error_line(state, snapshot.unfinished.get(&member.derivation).and_then(|(_, action)| *action))?,
            ])
        })?;
        let body = html! {
            @if !unknown_words.is_empty() { p.warning { "The latest release has no package " (render_text(&unknown_words.join(", "))) "." } }
            @if query.packages.trim().is_empty() {
                p.muted { "Enter package names. The page's address then holds the set, so you can bookmark or share it." }
            } @else {
                p { "The " a href={ "/channels/" (channel) "/feed?" (parameters) } { "RSS feed" } " reports each new result or version of these packages." }
                (table)
            }
        };
        Ok(Page::new(format!("Watched packages of {channel}"), body).with_form(form))
    })
}

struct FeedItem {
    sequence: u64,
    title: String,
    path: String,
    description: String,
    /// The same whenever the feed has this item.
    id: String,
}

/// Returns an item for each change whose result, version or error differs from the previous one's, and one for each yank.
fn list_feed_items(
    dashboard: &Dashboard,
    state: &LogState,
    snapshot: &Snapshot,
    name: &PackageName,
    platform: &Platform,
) -> PageResult<Vec<FeedItem>> {
    let channel = &snapshot.logged.release.channel;
    let changes = PackageHistory {
        channel,
        name,
        platform,
    }
    .list_changes(state, None, FEED_CHANGE_COUNT + 1)?;
    request_error_lines(dashboard, state, &changes)?;
    let label = format_package_label(name, platform);
    let create_item = |change: &Change, text: &str, description| FeedItem {
        sequence: change.sequence,
        title: format!("{label} {text} in {channel} release {}", change.sequence)
            .replacen(" :", ":", 1),
        path: match change.ids {
            Some(_) => format_package_path(channel, name, platform, Some(change.sequence), ""),
            None => format_package_path(channel, name, platform, None, "/history"),
        },
        description,
        id: format!(
            "{}/{channel}/{}/{platform}/{name} {text}",
            state.get_network(),
            change.sequence
        ),
    };
    let read_description = |id: &DerivationId| -> PageResult<_> {
        Ok(read_error_line(state, state.get_derivation(id)?.action)?
            .map(|line| line.text)
            .unwrap_or_default())
    };
    let mut items = Vec::new();
    let mut previous: Option<(String, String)> = None;
    for (index, change) in changes.iter().enumerate().rev() {
        let (text, description) = match &change.ids {
            None => ("is removed".to_owned(), String::new()),
            Some((package, id)) => {
                match Change::read_status(state, id, snapshot.planned.as_deref())? {
                    status if !is_result(status) => continue,
                    status => (
                        format!(
                            "{}: {}",
                            state.get_package(package)?.recipe.version,
                            get_status_label(status)
                        ),
                        read_description(id)?,
                    ),
                }
            }
        };
        // An error is empty until its log has been read.
        let error = normalize_error_line(&description);
        let is_repeat = previous.is_some_and(|(previous_text, previous_error)| {
            previous_text == text
                && (previous_error == error || previous_error.is_empty() || error.is_empty())
        });
        previous = Some((text.clone(), error));
        if !is_repeat && index < FEED_CHANGE_COUNT {
            items.push(create_item(change, &text, description));
        }
    }
    // A yank covers every rebuild of its version, so its id names no release.
    let mut yank_items = BTreeMap::new();
    for change in changes.iter().take(FEED_CHANGE_COUNT).rev() {
        if let Some((_, id)) = &change.ids
            && let Some(yank) = snapshot.find_yank(state, id)?
        {
            let id = format!(
                "{}/{channel}/{platform}/{name} yank of {} {} at {}",
                state.get_network(),
                yank.package,
                yank.version,
                yank.issued_at_ms
            );
            let item = create_item(change, "is yanked", format_yank(&yank));
            yank_items.insert(id.clone(), FeedItem { id, ..item });
        }
    }
    items.extend(yank_items.into_values());
    items.reverse();
    Ok(items)
}

/// Renders text for XML, which also forbids two code points that HTML allows.
fn render_xml_text(text: &str) -> Markup {
    render_text(&text.replace(['\u{fffe}', '\u{ffff}'], "\u{fffd}"))
}

pub(super) async fn serve_feed(
    dashboard: State,
    Path(channel): Path<ChannelName>,
    Query(query): Query<WatchQuery>,
    uri: axum::http::Uri,
    headers: HeaderMap,
) -> PageResult<impl IntoResponse> {
    if !dashboard.catch_up_with_log().await {
        return Err(
            anyhow::anyhow!("the dashboard is still reading the log, or cannot reach it").into(),
        );
    }
    // A feed's links are absolute.
    // Each proxy of a chain appends its value.
    let get_header = |name| Some(headers.get(name)?.to_str().ok()?.split(',').next()?.trim());
    let host = get_header("x-forwarded-host")
        .or(get_header("host"))
        .or(uri.authority().map(|authority| authority.as_str()));
    let has_tls =
        get_header("x-forwarded-proto").map_or(dashboard.has_tls, |scheme| scheme == "https");
    let origin = format!(
        "{}://{}",
        if has_tls { "https" } else { "http" },
        host.unwrap_or("localhost")
    );
    let mut snapshot = load_snapshot(&dashboard, &channel, None)?;
    snapshot.planned = snapshot.fetch_planned(&dashboard).await;
    let catalog = dashboard.get_catalog(&snapshot.logged)?;
    let (members, _) = select_members(&catalog, &query)?;
    let mut keys = Vec::from_iter(
        members
            .iter()
            .map(|member| (member.entry.name.clone(), member.entry.platform.clone())),
    );
    let mut removed_keys = select_removed_packages(&dashboard, &channel, &query)?;
    // The index may lag behind a release that has added a package again.
    removed_keys.retain(|(name, platform)| catalog.find_member(name, platform).is_none());
    keys.append(&mut removed_keys);
    let mut items = Vec::new();
    for (name, platform) in &keys {
        items.extend(
            dashboard.read_state(|state| {
                list_feed_items(&dashboard, state, &snapshot, name, platform)
            })?,
        );
    }
    items.sort_by_key(|item| Reverse(item.sequence));
    let feed = html! {
        (PreEscaped(r#"<?xml version="1.0" encoding="UTF-8"?>"#))
        rss version="2.0" {
            channel {
                title { "Hearth " (channel) ": " (render_xml_text(&query.packages)) }
                link { (origin) "/channels/" (channel) "/watch?" (serde_urlencoded::to_string(&query)?) }
                description { "Results and versions of packages on " (render_xml_text(dashboard.get_origin())) }
                @for item in items {
                    item {
                        title { (render_xml_text(&item.title)) }
                        link { (origin) (item.path) }
                        guid isPermaLink="false" { (render_xml_text(&item.id)) }
                        // A reader renders a description as HTML, so it is escaped twice.
                        description { (render_xml_text(&item.description).into_string()) }
                    }
                }
            }
        }
    };
    let headers = [
        (header::CONTENT_TYPE, "application/rss+xml; charset=utf-8"),
        (header::CONTENT_SECURITY_POLICY, "default-src 'none'"),
        (header::CACHE_CONTROL, "no-store"),
    ];
    Ok((headers, feed.into_string()))
}
