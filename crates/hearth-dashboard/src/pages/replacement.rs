//! The run-time replacement that a release announces, as far as the log's state shows it.

use std::collections::BTreeSet;

use hearth_api::status::format_yank;
use hearth_core::{Advisory, PackageName, Platform};
use hearth_state::{LoggedRelease, PackageGraph, PackageStatus};
use hearth_verify::{CHECK_NAME, CheckRelease, CheckScope, ReplacementTrailer, get_check_name};
use maud::{Markup, html};

use super::frame::PageResult;
use super::widgets::{render_status, render_text};
use crate::LogState;

struct ReplacementView {
    trailer: ReplacementTrailer,
    check_release: LoggedRelease,
    check: BuildGraph,
    libraries: BTreeSet<PackageName>,
    /// A yank of the check, or else of a new library.
    yank: Option<Advisory>,
}

/// The build graph of one package, which is its last, and the status of that package's `out`.
struct BuildGraph {
    graph: PackageGraph,
    status: PackageStatus,
}

impl BuildGraph {
    /// Returns `None` if `logged` lacks the package, or cannot be built.
    fn load(
        state: &LogState,
        logged: &LoggedRelease,
        name: &PackageName,
        platform: &Platform,
    ) -> PageResult<Option<Self>> {
        let graph = state.load_build_graph(&logged.release, name, platform)?;
        let Some(graph) = graph.ok().filter(|_| logged.error.is_none()) else {
            return Ok(None);
        };
        let derivations = state.list_derivations(logged, &graph)?;
        let status = derivations
            .last()
            .map(|(_, derivation)| derivation.get_default_output_status());
        Ok(status.map(|status| Self { graph, status }))
    }

    fn list_runtime_closure(&self) -> BTreeSet<&PackageName> {
        let mut names = BTreeSet::new();
        for (index, package) in self.graph.get_packages().iter().rev().enumerate() {
            if index == 0 || names.contains(&package.recipe.name) {
                names.insert(&package.recipe.name);
                names.extend(
                    package
                        .recipe
                        .list_runtime_dependencies()
                        .map(|input| &input.package),
                );
            }
        }
        names
    }
}

impl ReplacementView {
    /// Selects the check as a client does: a fallback applies after the yank of each newer check.
    fn load(
        state: &LogState,
        logged: &LoggedRelease,
        platform: &Platform,
    ) -> PageResult<Option<Self>> {
        let check_releases = CheckRelease::list_from_release(&logged.release);
        let mut views = check_releases
            .iter()
            .map(|check_release| Self::load_check(state, logged, check_release, platform));
        let newest = views.next().transpose()?.flatten();
        if newest.as_ref().is_some_and(Self::is_check_yanked) {
            for view in views {
                if let Some(view) = view?
                    && view.check.status.is_accepted()
                    && !view.is_check_yanked()
                {
                    return Ok(Some(view));
                }
            }
        }
        Ok(newest)
    }

    fn is_check_yanked(&self) -> bool {
        self.yank
            .as_ref()
            .is_some_and(|yank| yank.package == *get_check_name())
    }

    fn load_check(
        state: &LogState,
        logged: &LoggedRelease,
        CheckRelease { channel, sequence }: &CheckRelease,
        platform: &Platform,
    ) -> PageResult<Option<Self>> {
        let Some(trailer) = ReplacementTrailer::from_release(&logged.release) else {
            return Ok(None);
        };
        let Some(check_release) = state.get_release(channel, Some(*sequence))? else {
            return Ok(None);
        };
        let Some(check) = BuildGraph::load(state, &check_release, get_check_name(), platform)?
        else {
            return Ok(None);
        };
        let recipes = || {
            check
                .graph
                .get_packages()
                .iter()
                .map(|package| &package.recipe)
        };
        let libraries = recipes()
            .next_back()
            .and_then(|recipe| CheckScope::from_recipe(recipe))
            .unwrap_or_default()
            .libraries;
        let advisories = [channel, &logged.release.channel].map(|name| state.get_yanks(name));
        let yank = advisories
            .iter()
            .flat_map(|index| index.list_yanks())
            .map(|(_, yank)| &**yank)
            .filter(|yank| {
                (yank.package == *get_check_name() || libraries.contains(&yank.package))
                    && recipes()
                        .any(|recipe| yank.covers_output(&recipe.name, &recipe.version, None, &[]))
            })
            .max_by_key(|yank| yank.package == *get_check_name())
            .cloned();
        Ok(Some(Self {
            trailer,
            check_release,
            check,
            libraries,
            yank,
        }))
    }

    fn is_usable(&self) -> bool {
        self.check.status == PackageStatus::Installable && self.yank.is_none()
    }

    fn render_libraries(&self) -> Markup {
        let release = &self.check_release.release;
        let recipes = self
            .check
            .graph
            .get_packages()
            .iter()
            .map(|package| &package.recipe);
        let libraries = recipes.filter(|recipe| self.libraries.contains(&recipe.name));
        let libraries =
            Vec::from_iter(libraries.map(|recipe| format!("{} {}", recipe.name, recipe.version)));
        html! {
            (render_text(&libraries.join(", "))) " from " (release.channel) " release " (release.sequence) ", checked by "
            a.name href={ "/channels/" (release.channel) "/packages/" (CHECK_NAME) "?release=" (release.sequence) } { (CHECK_NAME) }
        }
    }
}

/// Renders the replacement of `logged` for the host's platform, unless `is_rebuilt` has made it obsolete.
pub(super) fn render_release_replacement(
    state: &LogState,
    logged: &LoggedRelease,
    is_rebuilt: bool,
) -> PageResult<Markup> {
    let view = ReplacementView::load(state, logged, &Platform::get_host())?;
    let view =
        view.filter(|view| !is_rebuilt || matches!(view.trailer, ReplacementTrailer::Check { .. }));
    Ok(html! {
        @if let Some(view) = view {
            h3 { "Replacement" }
            p {
                (view.render_libraries()) " " (render_status(view.check.status))
                @if view.is_usable() { br; "Clients install earlier builds with it. Those may embed the old code until they are rebuilt." }
                @if let Some(yank) = &view.yank { br; (render_text(&format_yank(yank))) }
            }
        }
    })
}

/// Renders what the replacement of `logged` means for the package `name`, whose build has `status`.
pub(super) fn render_package_replacement(
    state: &LogState,
    logged: &LoggedRelease,
    (name, platform): (&PackageName, &Platform),
    status: PackageStatus,
) -> PageResult<Markup> {
    let is_applied = |view: &ReplacementView| {
        view.is_usable()
            && (!status.is_accepted() || matches!(view.trailer, ReplacementTrailer::Check { .. }))
    };
    let Some(view) = ReplacementView::load(state, logged, platform)?.filter(is_applied) else {
        return Ok(html! {});
    };
    for &sequence in view.trailer.list_bases(&logged.release) {
        let Some(base) = state.get_release(&logged.release.channel, Some(sequence))? else {
            continue;
        };
        let Some(build) = BuildGraph::load(state, &base, name, platform)?
            .filter(|build| build.status.is_accepted())
        else {
            continue;
        };
        let is_library = |name: &PackageName| view.libraries.contains(name);
        let mut inputs = build
            .graph
            .get_packages()
            .iter()
            .map(|package| &package.recipe.name);
        return Ok(html! {
            @if build.list_runtime_closure().into_iter().any(is_library) {
                p.warning {
                    b { "Replaced." } " An install takes the build of release " (sequence) ", with " (view.render_libraries()) "."
                    @if !is_library(name) { " It may embed the old code until it is rebuilt." }
                }
            } @else if inputs.any(is_library) {
                p.warning { b { "Still affected." } " Its build of release " (sequence) " does not load " (view.render_libraries()) ", and may embed the old code." }
            }
        });
    }
    Ok(html! {})
}
