//! A running network that serves the crowd's collection, and changes it while the crowd installs.

use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use hearth_core::{Advisory, PackageName, Signed, Submission};
use hearth_devnet::{Devnet, Role};
use tokio::time::{Instant, sleep_until};

use super::collection::{CollectionShape, Manifest, change_first_library, generate_packages};
use super::install::Installation;
use crate::install::closure::Package;
use crate::install::network::Witnesses;
use crate::network::CHANNEL;

/// The change is built here before it is released, as before a promotion.
const STAGING_CHANNEL: &str = "staging";
const FIRST_SEQUENCE: u64 = 1;

/// What the network has acknowledged, against which each install is checked.
#[derive(Default)]
pub(super) struct Changes {
    /// The closures of the second release, set before its publication.
    next_manifest: OnceLock<Manifest>,
    released_at: OnceLock<Instant>,
    /// Set before the yank is submitted.
    yanked_root: OnceLock<PackageName>,
    yanked_at: OnceLock<Instant>,
}

impl Changes {
    /// Returns what is wrong with an `installation` of profile `index` of the first release's `manifest`.
    pub(super) fn find_violation(
        &self,
        manifest: &Manifest,
        index: usize,
        started_at: Instant,
        installation: &Installation,
    ) -> Option<&'static str> {
        let is_later = |time: &OnceLock<Instant>| time.get().is_some_and(|time| *time < started_at);
        let is_first_release = installation.release_sequence == FIRST_SEQUENCE;
        let next_manifest = self.next_manifest.get().filter(|_| !is_first_release);
        let profile = &next_manifest.unwrap_or(manifest).profiles[index];
        let has_yank = self.yanked_root.get() == Some(&profile.root);
        match &installation.outputs {
            None if has_yank => None,
            None => Some("an install was refused for a yank that does not exist"),
            Some(outputs) if *outputs != profile.outputs || !installation.is_intact => {
                Some("P1: an install has other outputs than its profile")
            }
            Some(_) if has_yank && is_later(&self.yanked_at) => {
                Some("a package was installed after its yank")
            }
            Some(_) if is_first_release && is_later(&self.released_at) => {
                Some("an install used a release that had been superseded before it began")
            }
            Some(_) => None,
        }
    }
}

pub(crate) struct LiveNetwork {
    witnesses: Witnesses,
    packages: Vec<Package>,
    pub(crate) manifest: Arc<Manifest>,
    pub(super) changes: Arc<Changes>,
}

impl LiveNetwork {
    /// Returns once every mirror serves its part of the collection.
    pub(crate) async fn start(
        directory: &Path,
        shape: &CollectionShape,
        mirror_count: usize,
    ) -> Result<Self> {
        let packages = generate_packages(shape)?;
        let witnesses =
            Witnesses::start(directory, shape.operator_count.into(), mirror_count).await?;
        witnesses.publish_packages(&packages).await?;
        witnesses.wait_for_mirrors(&packages).await?;
        Ok(Self {
            manifest: Arc::new(Manifest::from_packages(shape, &packages)?),
            witnesses,
            packages,
            changes: Arc::default(),
        })
    }

    pub(crate) fn get_devnet(&self) -> &Devnet {
        &self.witnesses.devnet
    }

    /// After each quarter of `duration`: changes the most used library, yanks the second most installed
    /// root, and kills a mirror.
    pub(super) async fn make_changes(&mut self, duration: Duration) -> Result<()> {
        let started_at = Instant::now();
        let wait_for_quarter = |count| sleep_until(started_at + duration * count / 4);
        change_first_library(&mut self.packages)?;
        let next_manifest = Manifest::from_packages(&self.manifest.shape, &self.packages)?;
        self.changes.next_manifest.get_or_init(|| next_manifest);
        wait_for_quarter(1).await;
        let witnesses = &self.witnesses;
        witnesses
            .publish_release(&self.packages, STAGING_CHANNEL)
            .await?;
        witnesses.build_packages(&self.packages).await?;
        witnesses.publish_release(&self.packages, CHANNEL).await?;
        self.changes.released_at.get_or_init(Instant::now);
        tracing::info!("released after {:.1?}", started_at.elapsed());

        wait_for_quarter(2).await;
        let profiles = &self.manifest.profiles;
        let root = &profiles[1 % profiles.len()].root;
        self.changes.yanked_root.get_or_init(|| root.clone());
        let package = self
            .packages
            .iter()
            .find(|package| package.recipe.name == *root);
        let advisory = Advisory {
            channel: CHANNEL.parse()?,
            package: root.clone(),
            version: package
                .map(|package| package.recipe.version.clone())
                .unwrap_or_default(),
            is_yanked: true,
            issued_at_ms: SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64,
            message: "yanked by the benchmark".to_owned(),
        };
        let devnet = &mut self.witnesses.devnet;
        let advisory = Signed::new(&devnet.network, &devnet.publisher_key, advisory);
        devnet.log.append(Submission::Advisory(advisory)).await?;
        self.changes.yanked_at.get_or_init(Instant::now);

        wait_for_quarter(3).await;
        if let Some(index) = devnet.list_indexes(Role::Mirror).pop() {
            devnet.nodes[index].kill();
        }
        Ok(())
    }
}
