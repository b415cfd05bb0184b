//! A release replaces all packages of its channel, so omitting one needs the publisher's consent.

use hearth_api::LogClient;
use hearth_core::{Package, PackageName, Platform, Release, TrieLink};
use serde::Serialize;

use crate::replacement::is_check;
use crate::trie_difference::TrieDifference;
use crate::{Collection, PublishError};

/// The message of the release with which a practice network starts. A collection that keeps none of its
/// packages unchanged replaces it without consent.
pub const SAMPLE_RELEASE_MESSAGE: &str = "The sample collection of `hearth devnet`";

/// What a publication does if the channel's latest release has a package that the next one lacks.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RemovalPolicy {
    /// It fails with [`PublishError::Removals`].
    Refuse,
    /// It lists them in [`crate::Publication::removed_packages`].
    Report,
    /// It does not compare the releases, which downloads the previous recipe of each changed package.
    Unchecked,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct RemovedPackage {
    pub name: PackageName,
    pub version: String,
    pub platform: Platform,
}

impl RemovalPolicy {
    /// Returns the packages of `previous` that the trie `root` lacks. The log holds every object of that
    /// trie that `local_objects` lacks. A package with `is_generated_input` does not count, nor
    /// does the check of a replacement.
    pub(crate) async fn check_release(
        self,
        log: &LogClient,
        local_objects: &Collection,
        previous: Option<&Release>,
        root: TrieLink,
        is_generated_input: fn(&Package) -> bool,
    ) -> Result<Vec<RemovedPackage>, PublishError> {
        let Some(previous) = previous.filter(|_| self != Self::Unchecked) else {
            return Ok(Vec::new());
        };
        let difference = TrieDifference::fetch(log, local_objects, previous.root, root).await?;
        let packages: Vec<_> = difference
            .list_removed_packages()
            .iter()
            .filter(|package| !is_generated_input(package) && !is_check(package))
            .map(|package| RemovedPackage {
                name: package.recipe.name.clone(),
                version: package.recipe.version.clone(),
                platform: package.recipe.platform.clone(),
            })
            .collect();
        let replaces_sample =
            previous.message == SAMPLE_RELEASE_MESSAGE && !difference.has_common_package;
        if self == Self::Refuse && !packages.is_empty() && !replaces_sample {
            return Err(PublishError::Removals {
                channel: previous.channel.clone(),
                packages,
            });
        }
        Ok(packages)
    }
}
