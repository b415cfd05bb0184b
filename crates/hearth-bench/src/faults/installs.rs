//! The installing clients of a fault run: real installs and fetches, with bad sources listed first.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use hearth_blob::{PREAMBLE_BYTES, encode_nar, get_blob_path, hash_path};
use hearth_client::{Client, ClientError, Directories, InstallOptions, Settings, Store};
use hearth_core::{BlobRef, PackageName};
use hearth_io::SourceLocation;
use hearth_transfer::{Fetcher, Source, run_blocking};
use rand::seq::{IndexedRandom, IteratorRandom};

use super::fleet::FORGED_VARIANT;
use super::history::{Event, InstalledPackage};
use super::load::Load;
use super::truth::Package;
use crate::source::ScriptedSource;
use crate::workload::{self, SourceBehaviour};

const INSTALL_INTERVAL: Duration = Duration::from_millis(200);
const FETCH_INTERVAL: Duration = Duration::from_millis(50);
/// Abandoning an install at this timeout also tests that an interrupted one leaves a valid store.
const INSTALL_TIMEOUT: Duration = Duration::from_secs(10);
/// Where a stored blob's header has the hash of its first frame.
const FRAME_HASH_OFFSET: usize = PREAMBLE_BYTES + 8;

pub struct BadSources {
    _proxies: Vec<ScriptedSource>,
    pub locations: Vec<String>,
}

/// Stores other content of the right size under the output's id, with valid checksums and the true
/// hash in its header. Only hashing the content exposes it.
fn write_forged_blob(directory: &Path, package: &Package) -> Result<()> {
    let nar = package.create_nar(FORGED_VARIANT);
    let mut stored = encode_nar(BlobRef::from_nar(&nar), &nar)?;
    stored[FRAME_HASH_OFFSET..][..32].copy_from_slice(&package.output.id.0);
    Ok(hearth_io::fs::write_atomic(
        &directory.join(get_blob_path(package.output.id)),
        &stored,
    )?)
}

impl Load {
    pub fn start_bad_sources(&self) -> Result<BadSources> {
        use SourceBehaviour::{Corrupt, Stale, StallMidstream};
        let directory = self.directory.join("forged");
        self.truth
            .actions
            .values()
            .try_for_each(|package| write_forged_blob(&directory, package))?;
        let start_proxy = |(behaviour, mirror_url): (SourceBehaviour, &String)| {
            let script = workload::Source {
                fault_probability: 0.5,
                ..workload::Source::new(format!("{behaviour:?}"), behaviour)
            };
            ScriptedSource::start(script, mirror_url)
        };
        let mirror_urls = self.genesis.services.mirror_urls.iter().cycle();
        let proxies: Vec<_> = [Corrupt, Stale, StallMidstream]
            .into_iter()
            .zip(mirror_urls)
            .map(start_proxy)
            .collect::<Result<_>>()?;
        let locations = [directory.display().to_string()]
            .into_iter()
            .chain(proxies.iter().map(|proxy| proxy.url.clone()))
            .collect();
        Ok(BadSources {
            _proxies: proxies,
            locations,
        })
    }

    /// Opens client number `client` anew, as a restart would. Its state on disk remains.
    pub(super) fn open_client(
        &self,
        client: usize,
        sources: Vec<String>,
        use_mirrors: bool,
    ) -> Result<Client> {
        let directories = Directories::under(&self.directory.join(format!("client-{client}")));
        let settings = Settings {
            sources: sources
                .iter()
                .map(|text| SourceLocation::parse(text))
                .collect(),
            use_mirrors,
            ..Settings::new(self.channel.clone())
        };
        Ok(Client::new(&directories, self.genesis.clone(), settings)?)
    }

    /// Installs one package of the latest release, or of an acknowledged one, from random sources.
    pub(super) async fn run_installs(&self, client: usize, bad_sources: &BadSources) {
        let install = || async {
            let (sources, name, sequence) = {
                let rng = &mut rand::rng();
                let mut sources: Vec<_> = bad_sources.locations.sample(rng, 2).cloned().collect();
                sources.extend(self.list_mirror_urls().choose(rng).cloned());
                let name = self.truth.releases[0].0.keys().choose(rng).cloned();
                let sequence = self
                    .observations
                    .lock()
                    .releases
                    .choose(rng)
                    .map(|(sequence, _)| *sequence);
                (sources, name, sequence.filter(|_| rand::random()))
            };
            match self
                .install_packages(client, sources, name.into_iter().collect(), sequence)
                .await
            {
                Err(error)
                    if matches!(
                        error.downcast_ref(),
                        Some(ClientError::Refused(_) | ClientError::NoConsent(_))
                    ) =>
                {
                    Ok(())
                }
                result => result,
            }
        };
        self.repeat_operation("install", INSTALL_INTERVAL, install)
            .await;
    }

    pub(super) async fn install_packages(
        &self,
        client: usize,
        sources: Vec<String>,
        packages: BTreeSet<PackageName>,
        release_sequence: Option<u64>,
    ) -> Result<()> {
        let start = Instant::now();
        let opened = self.open_client(client, sources, true)?;
        let options = InstallOptions {
            release_sequence,
            ..InstallOptions::new(packages)
        };
        let result =
            tokio::time::timeout(INSTALL_TIMEOUT, opened.install(&options, Arc::new(()))).await?;
        match &result {
            // "Not known" is no answer, and has the exit status of an unavailable network.
            Err(ClientError::Refused(refusal)) if refusal.status.is_known() => {
                self.recorder.record_event(
                    start,
                    Event::Refused {
                        client,
                        package: refusal.package.clone(),
                        action: refusal.action,
                        status: refusal.status.clone(),
                    },
                );
            }
            Err(ClientError::InconsistentLog(_)) => self
                .recorder
                .record_event(start, Event::ForkReported { client }),
            _ => {}
        }
        let report = result?;
        let store = Store::new(&opened.get_directories().data);
        let release = report
            .releases
            .first()
            .context("the install names no release")?;
        let sequence = release.sequence;
        let checkpoint_size = release.checkpoint_size;
        let inspect = move |package: hearth_verify::ClosurePackage| {
            // No true output equals the default, so the checker reports an install without a blob.
            let output = package.output.unwrap_or(BlobRef::from_nar(&[]));
            InstalledPackage {
                action: package.action,
                output,
                stored: hash_path(&store.get_path(output.id)).ok(),
            }
        };
        let packages =
            run_blocking(move || report.closure.into_iter().map(inspect).collect()).await;
        self.recorder.record_event(
            start,
            Event::Installed {
                client,
                sequence,
                checkpoint_size,
                packages,
            },
        );
        Ok(())
    }

    /// Fetches accepted outputs, half of the time with no honest source at all.
    pub(super) async fn run_fetches(&self, bad_sources: &BadSources) {
        let fetch = || async {
            let action = self
                .observations
                .lock()
                .accepted_actions
                .choose(&mut rand::rng())
                .copied();
            match action.and_then(|action| self.truth.get_acceptable_output(&action)) {
                Some(output) if rand::random() => {
                    self.fetch_output(output, &bad_sources.locations, true)
                        .await
                }
                Some(output) => {
                    self.fetch_output(output, &bad_sources.locations[..1], false)
                        .await
                }
                None => Ok(()),
            }
        };
        self.repeat_operation("fetch", FETCH_INTERVAL, fetch).await;
    }

    pub async fn fetch_output(
        &self,
        expected: BlobRef,
        locations: &[String],
        use_mirrors: bool,
    ) -> Result<()> {
        let mirror_urls = self.list_mirror_urls();
        let fetcher = Fetcher::new(
            self.http.clone(),
            locations
                .iter()
                .chain(mirror_urls.iter().filter(|_| use_mirrors))
                .map(|location| Source::parse(location))
                .collect(),
        );
        let start = Instant::now();
        let nar = tokio::time::timeout(INSTALL_TIMEOUT, fetcher.fetch_nar(expected)).await??;
        self.recorder.record_event(
            start,
            Event::Fetched {
                expected,
                received: BlobRef::from_nar(&nar),
            },
        );
        Ok(())
    }
}
