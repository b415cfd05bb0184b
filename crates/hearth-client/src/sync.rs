//! Makes a project's profile hold exactly the packages of its files.

use std::collections::BTreeMap;
use std::sync::Arc;

use hearth_core::{OutputRef, Platform};
use hearth_io::Diagnostic;
use hearth_verify::Query;

use crate::project::{LockFile, LockedPackage};
use crate::transaction::{LockedProfile, Operation, Transaction};
use crate::{
    Client, ClientError, InstallOptions, InstallReport, Manifest, Profile, Project, Reporter, Store,
};

/// What a sync may do to the lock file.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LockMode {
    /// Fail unless it lists exactly the project's packages.
    Require,
    /// Create it, or add and remove packages, but keep its release.
    KeepRelease,
    /// Replace it with one of the latest release.
    Update,
}

impl Client {
    /// Of `options`, only the consents apply. No source is asked if the store has the locked closures.
    pub async fn sync_project(
        &self,
        project: &Project,
        mode: LockMode,
        options: &InstallOptions,
        reporter: Arc<dyn Reporter>,
    ) -> Result<InstallReport, ClientError> {
        let profile = self
            .lock_profile(&project.compute_profile_name(), reporter.clone())
            .await?;
        let file = project.read_file()?;
        let network = self.genesis.compute_network_id();
        let create_lock_error = |message: &str, hint| {
            Diagnostic::new(&project.get_lock_path(), message).with_hint(hint)
        };
        // An update also replaces a lock file with merge conflicts, but no unrelated file that a
        // repository's symlink points to.
        let is_replaceable = mode == LockMode::Update && !project.get_lock_path().is_symlink();
        let old_lock = project
            .read_lock()
            .or_else(|error| is_replaceable.then_some(None).ok_or(error))?;
        let channel = file
            .channel
            .as_ref()
            .or(old_lock.as_ref().map(|lock| &lock.channel))
            .unwrap_or(&self.settings.channel);
        let kept_lock = old_lock
            .as_ref()
            .filter(|lock| mode != LockMode::Update && lock.channel == *channel);
        if let Some(lock) = kept_lock.filter(|lock| lock.network != network) {
            let message = format!(
                "it is for network {:.16}, and this client trusts {network:.16}",
                lock.network
            );
            return Err(create_lock_error(&message, "`hearth sync --update` replaces it").into());
        }
        let mut platforms = kept_lock
            .map(|lock| lock.platforms.clone())
            .unwrap_or_default();
        let locked = platforms.entry(Platform::get_host()).or_default();
        if mode == LockMode::Require && !locked.keys().eq(&file.packages) {
            let missing_name = file.packages.iter().find(|name| !locked.contains_key(name));
            let extra_name = locked.keys().find(|name| !file.packages.contains(name));
            let message = match (&old_lock, missing_name, extra_name) {
                (None, ..) => "no such file".to_owned(),
                (Some(lock), ..) if lock.channel != *channel => format!(
                    "it is for channel {}, and hearth.toml names {channel}",
                    lock.channel
                ),
                (_, Some(name), _) => format!("it lacks {name} for {}", Platform::get_host()),
                (_, _, name) => format!(
                    "it lists {}, and hearth.toml does not",
                    name.expect("the sets of names differ")
                ),
            };
            return Err(create_lock_error(&message, "run `hearth sync` without --locked").into());
        }
        locked.retain(|name, _| file.packages.contains(name));

        let mut transaction =
            Transaction::new(self, &profile, Operation::Sync, options, &*reporter);
        if let Some(lock) = old_lock
            .as_ref()
            .filter(|lock| lock.network == network && lock.channel == *channel)
        {
            transaction.locked_sequence = lock.release;
            for OutputRef { package, .. } in &file.packages {
                let constraint = lock.get_base_constraint(package, mode == LockMode::Update);
                transaction.locked_bases.insert(package.clone(), constraint);
            }
            if mode == LockMode::Update {
                transaction.locked_replacements =
                    self.fetch_locked_replacements(lock, &file.packages).await?;
            }
        }
        let release_sequence = kept_lock.map(|lock| lock.release);
        let is_complete = locked.len() == file.packages.len();
        let installed = match kept_lock.filter(|_| is_complete) {
            Some(lock) => self.find_installed(&profile, lock, locked, options)?,
            None => None,
        };
        match installed {
            Some(manifest) => transaction.replace_manifest(manifest),
            None => {
                transaction.replace_manifest(Manifest::default());
                let roots = file.packages.clone();
                transaction
                    .add_query(Query {
                        release_sequence,
                        roots,
                        ..Query::new(channel.clone(), [])
                    })
                    .await?;
            }
        }
        let manifest = transaction.get_manifest_mut();
        let mut installed_sequence = 0;
        for root in manifest.roots.values_mut() {
            (root.is_pinned, installed_sequence) = (true, root.release_sequence);
        }
        for (name, root) in &manifest.roots {
            let installed = manifest
                .find_root_package(name)
                .expect("a manifest holds its roots");
            let package = LockedPackage {
                version: installed.version.clone(),
                closure: root.closure_id,
                base_release: root.get_base_sequence(),
                check_index: root.get_check_index(),
            };
            if locked
                .insert(name.clone(), package.clone())
                .is_some_and(|expected| expected != package)
            {
                return Err(ClientError::LockMismatch(name.clone()));
            }
        }
        let lock = LockFile::new(
            network,
            channel.clone(),
            release_sequence.unwrap_or(installed_sequence),
            platforms,
        );
        // Each write that needs space precedes the switch of the profile.
        let staged_lock = (old_lock.as_ref() != Some(&lock))
            .then(|| project.stage_lock(&lock))
            .transpose()?;
        profile.profile.link_project(&project.get_file_path())?;
        let mut report = transaction.commit().await?;
        report
            .packages
            .iter_mut()
            .for_each(|change| change.is_pinned = release_sequence.is_some());
        if let Some((file, destination)) = staged_lock {
            file.commit(&destination).map_err(|error| {
                std::io::Error::other(format!(
                    "the profile has release {}, but hearth.lock may not: {error}",
                    lock.release
                ))
            })?;
        }
        Ok(report)
    }

    /// Returns the `locked` closures from a generation that has them all, verified in the release of
    /// `lock` under the current policy. It declines those that would add a yanked version.
    fn find_installed(
        &self,
        own_profile: &LockedProfile,
        lock: &LockFile,
        locked: &BTreeMap<OutputRef, LockedPackage>,
        options: &InstallOptions,
    ) -> Result<Option<Manifest>, ClientError> {
        let store = Store::new(&self.directories.data);
        let policy_id = self.compute_policy_id();
        let mut yanks = self.read_yanks()?;
        let all_yanks = yanks.clone();
        // A query decides about a yanked replacement that the project does not have.
        let is_usable = |manifest: &Manifest| {
            manifest.roots.iter().all(|(name, root)| {
                let is_installed = own_profile.current.manifest.roots.get(name) == Some(root);
                let is_yanked = |yank| manifest.is_replacement_yanked(name, yank);
                root.replacement.is_none()
                    || self.get_policy().allows_replacements
                        && (is_installed || !all_yanks.iter().any(is_yanked))
            })
        };
        yanks.retain(|yank| yank.channel == lock.channel && !options.allows_yanked);
        let adds_yank = |manifest: &Manifest, root: &OutputRef| {
            let current = &own_profile.current.manifest;
            !yanks.is_empty()
                && manifest
                    .to_closure(&[root.clone()].into())
                    .iter()
                    .any(|each| {
                        current
                            .find_added_yank(&yanks, &root.package, each)
                            .is_some()
                    })
        };
        let adds_saved_yank = |manifest: &Manifest| {
            let current = &own_profile.current.manifest.packages;
            let added = manifest
                .packages
                .iter()
                .filter(|(id, _)| !current.contains_key(id));
            let versions = added.map(|(_, package)| (&package.name, &*package.version));
            !options.allows_yanked && self.check_saved_yanks(&lock.channel, versions).is_err()
        };
        for profile in [own_profile.profile.clone()]
            .into_iter()
            .chain(Profile::list_profiles(&self.directories)?)
        {
            let numbers = profile.list_generation_numbers()?;
            // A damaged generation only costs a query.
            for generation in numbers
                .iter()
                .rev()
                .flat_map(|number| profile.read_generation(*number))
            {
                let mut manifest = generation.manifest;
                manifest.roots.retain(|name, root| {
                    root.is_valid_under(&policy_id)
                        && (&root.channel, root.release_sequence) == (&lock.channel, lock.release)
                        && locked.get(name).is_some_and(|each| {
                            (each.closure, each.base_release, each.check_index)
                                == (
                                    root.closure_id,
                                    root.get_base_sequence(),
                                    root.get_check_index(),
                                )
                        })
                });
                manifest.remove_unreachable();
                // A diverging sibling has the closure id of the accepted output, but other bytes.
                let has_invalid_sibling = if profile.get_name() == own_profile.profile.get_name() {
                    manifest.has_separate_sibling()
                } else {
                    manifest
                        .packages
                        .values()
                        .any(|each| each.replaces_accepted_output)
                };
                if manifest.roots.len() == locked.len() && !has_invalid_sibling {
                    let has_version = |(name, package): (_, &LockedPackage)| {
                        manifest
                            .find_root_package(name)
                            .is_some_and(|each| each.version == package.version)
                    };
                    if locked.iter().all(has_version)
                        && is_usable(&manifest)
                        && !locked.keys().any(|root| adds_yank(&manifest, root))
                        && !adds_saved_yank(&manifest)
                        && manifest.list_trees().all(|(id, _)| store.contains(id))
                    {
                        return Ok(Some(manifest));
                    }
                }
            }
        }
        Ok(None)
    }
}
