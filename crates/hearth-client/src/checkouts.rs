//! The checkouts that use a project's profile.
//!
//! The project's path names the profile, so in a shared home it serves each machine and container
//! that has a checkout at that path. The profile has one empty file for each of them.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};

use hearth_core::Platform;
use hearth_io::Diagnostic;
use hearth_io::fs::{
    create_directory, ignore_not_found, replace_symlink, sync_directory, write_durable,
};

use crate::directories::list_parsed_names;
use crate::location::{compute_directory_id, compute_location_id, is_absent};
use crate::store::StoreWriter;
use crate::{ClientError, Generation, Profile, Project, Reporter};

/// A symlink to the project file.
const PROJECT_LINK_NAME: &str = "project";
/// A checkout's file is named `checkout-<location id>-<directory id>`.
const CHECKOUT_PREFIX: &str = "checkout-";
/// The hash of the lock file from which the user has moved the profile away since the last `sync`. It is the
/// target of a short symlink, which needs no block of a full disk.
const OVERRIDDEN_LOCK_FILE_NAME: &str = "overridden-lock";

/// Returns those of `names` that have `location_id`, or the directory of one that has.
fn list_renamed_checkouts<'a>(names: &'a [String], location_id: &str) -> BTreeSet<&'a String> {
    let own_names = names.iter().filter(|name| name.contains(location_id));
    let directory_ids = Vec::from_iter(own_names.filter_map(|name| name.rsplit('-').next()));
    let has_own_directory = |name: &&String| directory_ids.iter().any(|id| name.ends_with(id));
    names.iter().filter(has_own_directory).collect()
}

impl Profile {
    pub(crate) fn link_project(&self, project_file: &Path) -> io::Result<()> {
        create_directory(self.get_directory())?;
        self.add_checkout(project_file)?;
        ignore_not_found(fs_err::remove_file(self.get_overridden_lock_path()))?;
        replace_symlink(&self.get_directory().join(PROJECT_LINK_NAME), project_file)
    }

    fn get_overridden_lock_path(&self) -> PathBuf {
        self.get_directory().join(OVERRIDDEN_LOCK_FILE_NAME)
    }

    fn read_project_path(&self) -> Option<PathBuf> {
        let link = self.get_directory().join(PROJECT_LINK_NAME);
        link.read_link().ok()
    }

    /// Replaces the files of the same location. One of the same directory under another host name stays,
    /// because a clone of the disk looks like a renamed host, and its launchers must check its lock file.
    fn add_checkout(&self, project_file: &Path) -> io::Result<()> {
        let location_id = compute_location_id(project_file)?;
        let directory_id = compute_directory_id(&project_file.with_file_name(""));
        let ids = [&location_id, directory_id.as_ref().unwrap_or(&location_id)];
        let own_name = format!("{CHECKOUT_PREFIX}{}-{}", ids[0], ids[1]);
        let names = self.list_checkouts()?;
        if !names.contains(&own_name) {
            write_durable(&self.get_directory().join(&own_name), b"")?;
        }
        let mut removed_names = list_renamed_checkouts(&names, &location_id);
        removed_names.extend(names.iter().filter(|name| name.ends_with(ids[1])));
        removed_names.remove(&own_name);
        let kept_name = removed_names
            .iter()
            .find(|name| name.ends_with(ids[1]) && !name.contains(ids[0]));
        for name in removed_names.iter().filter(|name| Some(*name) != kept_name) {
            fs_err::remove_file(self.get_directory().join(name))?;
        }
        Ok(())
    }

    fn list_checkouts(&self) -> io::Result<Vec<String>> {
        let mut names = list_parsed_names::<String>(self.get_directory())?;
        names.retain(|name| name.starts_with(CHECKOUT_PREFIX));
        Ok(names)
    }

    /// Leaves the profile without a current generation once each checkout is known to be deleted.
    pub(crate) fn clear_if_orphaned(
        &self,
        _: &StoreWriter,
        reporter: &dyn Reporter,
    ) -> io::Result<()> {
        let Some(project_file) = self.read_project_path() else {
            return Ok(());
        };
        let names = self.list_checkouts()?;
        if !is_absent(&project_file) {
            // Earlier versions recorded no checkout, and the host's name may have changed.
            let is_known = compute_directory_id(&project_file.with_file_name(""))
                .is_some_and(|id| names.iter().any(|name| name.contains(&id)));
            if (is_known || names.is_empty()) && project_file.exists() {
                // A collection must also work on a full disk.
                let _ = self.add_checkout(&project_file);
            }
            return Ok(());
        }
        let location_id = compute_location_id(&project_file)?;
        let current_path = self.get_current_path();
        let deleted_names = list_renamed_checkouts(&names, &location_id);
        if !names.is_empty() && deleted_names.len() == names.len() {
            ignore_not_found(fs_err::remove_file(&current_path))?;
            sync_directory(self.get_directory())?;
        }
        for name in deleted_names {
            fs_err::remove_file(self.get_directory().join(name))?;
        }
        if current_path.is_symlink() {
            reporter.report_warning(&format!(
                "keeping the packages of {project_file:?}, which another machine or disk may have; \
                 to free them, delete {current_path:?}"
            ));
        }
        Ok(())
    }

    /// Like [`Project::check_generation`], if several checkouts use this profile.
    pub fn check_shared_project(&self, generation: &Generation) -> Result<(), ClientError> {
        match self.read_project_path() {
            Some(path) if self.list_checkouts()?.len() > 1 => {
                Project::from_file_path(&path).check_generation(self, generation)
            }
            _ => Ok(()),
        }
    }
}

impl Project {
    fn hash_lock(&self) -> io::Result<PathBuf> {
        let bytes = fs_err::read(self.get_lock_path())?;
        Ok(hex::encode(&blake3::hash(&bytes).as_bytes()[..16]).into())
    }

    /// Precedes a change that the user makes to `profile` by hand, such as a rollback. If the profile
    /// has this checkout's builds, it may then differ from the lock file until that changes or `sync` runs.
    pub fn override_lock(&self, profile: &Profile) -> Result<(), ClientError> {
        let generation = profile.read_current()?;
        if generation.number != 0 && self.check_generation(profile, &generation).is_ok() {
            replace_symlink(&profile.get_overridden_lock_path(), &self.hash_lock()?)?;
        }
        Ok(())
    }

    /// Fails if `generation` of `profile` lacks a closure that the lock file names. `sync` reports an
    /// invalid file.
    pub fn check_generation(
        &self,
        profile: &Profile,
        generation: &Generation,
    ) -> Result<(), ClientError> {
        if let Ok(hash) = profile.get_overridden_lock_path().read_link()
            && self.hash_lock().is_ok_and(|own_hash| own_hash == hash)
        {
            return Ok(());
        }
        let Some(lock) = self
            .read_lock()
            .ok()
            .flatten()
            .filter(|_| generation.number != 0)
        else {
            return Ok(());
        };
        for (name, locked) in lock
            .platforms
            .get(&Platform::get_host())
            .into_iter()
            .flatten()
        {
            let root = generation.manifest.roots.get(name);
            if root.is_none_or(|root| root.closure_id != locked.closure) {
                let message = format!(
                    "the project's profile lacks this file's build of {name} {}",
                    locked.version.escape_debug()
                );
                let error = Diagnostic::new(&self.get_lock_path(), message);
                return Err(error.with_hint("run `hearth sync`").into());
            }
        }
        Ok(())
    }
}
