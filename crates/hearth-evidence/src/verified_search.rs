//! A search that trusts no source. Each match is proved under the root of the release, and the
//! matches of all sources are merged, so that none of them can omit one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{ChannelName, Package, PackageName, Platform, Release, TrieProof};
use hearth_io::{HttpClient, SourceLocation};
use tokio::time::{Instant, timeout_at};

use crate::fetch::describe_failure;
use crate::race::Race;
use crate::search::format_searched_text;
use crate::{FetchError, LookupError, PackageSummary, ReadError, SearchRequest, Snapshot};

/// The maximum length of [`PackagesRequest::names`].
const MAX_NAME_COUNT: usize = 1024;
/// How long the other sources may take for their listings once one has answered. A race has no
/// timeout for a directory.
const LISTING_TIMEOUT: Duration = Duration::from_secs(15);

/// Asks for those of `names` that a release holds.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct PackagesRequest {
    channel: ChannelName,
    release_sequence: u64,
    platform: Platform,
    names: BTreeSet<PackageName>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct ProvedPackages {
    #[borsh(deserialize_with = "hearth_verify::read_packages")]
    packages: Vec<Arc<Package>>,
    proof: TrieProof,
}

impl Snapshot {
    pub(crate) fn read_packages(
        &mut self,
        request: &PackagesRequest,
    ) -> Result<ProvedPackages, ReadError> {
        if request.names.len() > MAX_NAME_COUNT {
            return Err(LookupError::TooLarge.into());
        }
        let (_, release) = self.read_release(&request.channel, Some(request.release_sequence))?;
        let (packages, proof) =
            self.prove_packages(&release, (&request.names, &request.platform), false)?;
        let packages = packages.into_iter().map(|(_, package)| package).collect();
        Ok(ProvedPackages { packages, proof })
    }
}

/// The state of one search.
struct Search<'a> {
    http: &'a HttpClient,
    release: &'a Release,
    platform: &'a Platform,
    /// In lower case.
    text: String,
    matches: BTreeMap<PackageName, PackageSummary>,
    failures: Vec<(SourceLocation, String)>,
}

/// Returns the packages of the verified `release` whose name or description contains `text`, by name.
/// The result is complete if one source that answers is honest.
pub async fn search_release(
    http: &HttpClient,
    sources: &[SourceLocation],
    release: &Release,
    platform: &Platform,
    text: &str,
) -> Result<Vec<PackageSummary>, FetchError> {
    let mut search = Search {
        http,
        release,
        platform,
        text: text.trim().to_ascii_lowercase(),
        matches: BTreeMap::new(),
        failures: Vec::new(),
    };
    let listings = search.fetch_listings(sources).await;
    let mut has_valid_listing = false;
    for (names, sources) in listings {
        has_valid_listing |= search.prove_listing(names, sources).await;
    }
    if has_valid_listing {
        Ok(search.matches.into_values().collect())
    } else {
        Err(FetchError::Unavailable(search.failures))
    }
}

impl<'a> Search<'a> {
    /// Returns each set of matching names, with the sources that claim it.
    async fn fetch_listings(
        &mut self,
        sources: &'a [SourceLocation],
    ) -> BTreeMap<BTreeSet<PackageName>, Vec<&'a SourceLocation>> {
        let request = SearchRequest {
            channel: self.release.channel.clone(),
            release_sequence: Some(self.release.sequence),
            platform: self.platform.clone(),
            text: self.text.clone(),
        };
        let mut race = Race::new(self.http, sources.iter().collect(), request);
        let mut listings = BTreeMap::<_, Vec<_>>::new();
        let mut deadline = None;
        while let Some((source, result)) = match deadline {
            Some(deadline) => timeout_at(deadline, race.receive_response())
                .await
                .unwrap_or(None),
            None => race.receive_response().await,
        } {
            match result {
                Ok(summaries) => {
                    let names = summaries.into_iter().map(|summary| summary.name);
                    listings.entry(names.collect()).or_default().push(source);
                    deadline.get_or_insert(Instant::now() + LISTING_TIMEOUT);
                    race.ask_all_sources(false);
                }
                Err(error) => self.failures.push(describe_failure(source, &error)),
            }
        }
        listings
    }

    /// Adds `names` to the matches. Returns false at the first request for which none of `sources`
    /// proves that they all match.
    async fn prove_listing(
        &mut self,
        mut names: BTreeSet<PackageName>,
        mut sources: Vec<&'a SourceLocation>,
    ) -> bool {
        names.retain(|name| !self.matches.contains_key(name));
        for names in Vec::from_iter(names).chunks(MAX_NAME_COUNT) {
            let request = PackagesRequest {
                channel: self.release.channel.clone(),
                release_sequence: self.release.sequence,
                platform: self.platform.clone(),
                names: names.iter().cloned().collect(),
            };
            let mut race = Race::new(self.http, sources.clone(), request);
            loop {
                let Some((source, result)) = race.receive_response().await else {
                    return false;
                };
                match result.and_then(|response| self.add_matches(names, &response)) {
                    Ok(()) => break,
                    Err(error) => self.failures.push(describe_failure(source, &error)),
                }
                sources.retain(|other| *other != source);
            }
        }
        true
    }

    /// Fails unless `response` proves that each of `names` matches.
    fn add_matches(
        &mut self,
        names: &[PackageName],
        response: &ProvedPackages,
    ) -> Result<(), ReadError> {
        let leaves = response.packages.iter().map(|each| each.to_trie_leaf());
        response
            .proof
            .verify(self.release.root, leaves)
            .map_err(ReadError::corrupt)?;
        for package in &response.packages {
            let name = &package.recipe.name;
            if package.recipe.platform == *self.platform
                && format_searched_text(name, &package.metadata.description).contains(&self.text)
            {
                self.matches
                    .insert(name.clone(), PackageSummary::new(package));
            }
        }
        match names.iter().find(|&name| !self.matches.contains_key(name)) {
            Some(name) => Err(ReadError::corrupt(format!(
                "the listing has {name}, which is no match in the release"
            ))),
            None => Ok(()),
        }
    }
}
