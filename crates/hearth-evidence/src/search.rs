//! Searches the names and descriptions of a release.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{ChannelName, Package, PackageName, Platform, TrieLink};
use hearth_io::{HttpClient, SourceLocation};

use crate::fetch::describe_failure;
use crate::race::Race;
use crate::{FetchError, ReadError, Snapshot};

/// The most packages that one search returns.
const MAX_SEARCH_RESULT_COUNT: usize = 300_000;
/// A search truncates each version and description to this many characters.
const MAX_SUMMARY_LENGTH: usize = 200;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SearchRequest {
    pub channel: ChannelName,
    /// `None` asks for the latest release that the source has.
    pub release_sequence: Option<u64>,
    pub platform: Platform,
    /// Matches a part of a name or of a description, ignoring ASCII case.
    pub text: String,
}

/// A package in a listing. Escape its text before display.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize)]
pub struct PackageSummary {
    pub name: PackageName,
    pub version: String,
    pub description: String,
}

/// Returns the first answer to `request` that has a match, so no single source decides that there is
/// none. It is not verified; an install verifies the package that it names.
pub async fn search_packages(
    http: &HttpClient,
    sources: &[SourceLocation],
    request: SearchRequest,
) -> Result<Vec<PackageSummary>, FetchError> {
    let text = request.text.trim().to_ascii_lowercase();
    let can_match = |summary: &PackageSummary| {
        summary.description.chars().count() == MAX_SUMMARY_LENGTH
            || format_searched_text(&summary.name, &summary.description).contains(&text)
    };
    let mut has_answer = false;
    let mut race = Race::new(http, sources.iter().collect(), request);
    let mut failures = Vec::new();
    while let Some((source, result)) = race.receive_response().await {
        match result {
            Ok(mut summaries) => {
                summaries.retain(can_match);
                if !summaries.is_empty() {
                    return Ok(summaries);
                }
                has_answer = true;
            }
            Err(error) => failures.push(describe_failure(source, &error)),
        }
    }
    has_answer
        .then(Vec::new)
        .ok_or(FetchError::Unavailable(failures))
}

impl PackageSummary {
    pub(crate) fn new(package: &Package) -> Self {
        let truncate = |field: &str| field.chars().take(MAX_SUMMARY_LENGTH).collect();
        Self {
            name: package.recipe.name.clone(),
            version: truncate(&package.recipe.version),
            description: truncate(&package.metadata.description),
        }
    }
}

pub(crate) fn format_searched_text(name: &PackageName, description: &str) -> String {
    format!("{name}\n{description}").to_ascii_lowercase()
}

/// Every package of the release with `root`.
pub(crate) struct Listing {
    pub(crate) root: TrieLink,
    /// Sorted by name. The text is the package's name and whole description in lower case.
    pub(crate) packages: Vec<(Platform, String, PackageSummary)>,
    /// An estimate of the memory that `packages` takes.
    pub(crate) byte_count: usize,
}

impl Snapshot {
    /// Lists the matching packages of the requested release, by name.
    pub fn search_packages(
        &mut self,
        request: &SearchRequest,
    ) -> Result<Vec<PackageSummary>, ReadError> {
        let text = request.text.trim().to_ascii_lowercase();
        let listing = self.read_listing(&request.channel, request.release_sequence)?;
        let summaries = listing
            .packages
            .iter()
            .filter(|(platform, searched_text, _)| {
                *platform == request.platform && searched_text.contains(&text)
            })
            .take(MAX_SEARCH_RESULT_COUNT)
            .map(|(.., summary)| summary.clone());
        Ok(summaries.collect())
    }

    pub(crate) fn read_listing(
        &mut self,
        channel: &ChannelName,
        sequence: Option<u64>,
    ) -> Result<Arc<Listing>, ReadError> {
        let root = self.read_release(channel, sequence)?.1.root;
        let cache = self.cache.clone();
        cache.get_or_read_listing(channel, root, || self.create_listing(root))
    }

    fn create_listing(&mut self, root: TrieLink) -> Result<Listing, ReadError> {
        let mut packages = Vec::new();
        let mut byte_count = 0;
        self.visit_packages(root, |package| {
            let recipe = &package.recipe;
            let description = &package.metadata.description;
            let text = format_searched_text(&recipe.name, description);
            let summary = PackageSummary::new(package);
            byte_count += size_of::<(Platform, String, PackageSummary)>()
                + 2 * text.len()
                + summary.version.len();
            packages.push((recipe.platform.clone(), text, summary));
        })?;
        packages.sort_unstable_by(|(.., left), (.., right)| left.name.cmp(&right.name));
        Ok(Listing {
            root,
            packages,
            byte_count,
        })
    }
}
