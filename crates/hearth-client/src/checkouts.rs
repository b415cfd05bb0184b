//! The checkouts that use a project's profile.
//!
//! The project's path names the profile, so in a shared home it serves each machine and container
//! that has a checkout at that path. The profile has one empty file for each of them.

use std::io;
use std::path::{Path, PathBuf};

use hearth_core::Platform;
use hearth_io::Diagnostic;
use hearth_io::fs::{
    create_directory, ignore_not_found, replace_symlink, sync_directory, write_durable,
};

use crate::directories::list_parsed_names;
use crate::location::{compute_location_id, is_absent};
use crate::store::StoreWriter;
use crate::{ClientError, Generation, Profile, Project, Reporter};

/// A symlink to the project file.
const PROJECT_LINK_NAME: &str = "project";
/// Precedes the location id in the name of a checkout's file.
const CHECKOUT_PREFIX: &str = "checkout-";

impl Profile {
    pub(crate) fn link_project(&self, project_file: &Path) -> io::Result<()> {
        create_directory(self.get_directory())?;
        self.add_checkout(project_file)?;
        replace_symlink(&self.get_directory().join(PROJECT_LINK_NAME), project_file)
    }

    fn read_project_path(&self) -> Option<PathBuf> {
        let link = self.get_directory().join(PROJECT_LINK_NAME);
        link.read_link().ok()
    }

    fn compute_checkout_path(&self, project_file: &Path) -> io::Result<PathBuf> {
        let name = format!("{CHECKOUT_PREFIX}{}", compute_location_id(project_file)?);
        Ok(self.get_directory().join(name))
    }

    fn add_checkout(&self, project_file: &Path) -> io::Result<()> {
        let path = self.compute_checkout_path(project_file)?;
        if !path.exists() {
            write_durable(&path, b"")?;
        }
        Ok(())
    }

    fn count_checkouts(&self) -> io::Result<usize> {
        let names = list_parsed_names::<String>(self.get_directory())?;
        let is_checkout = |name: &&String| name.starts_with(CHECKOUT_PREFIX);
        Ok(names.iter().filter(is_checkout).count())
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
        let checkout_count = self.count_checkouts()?;
        if !is_absent(&project_file) {
            // Earlier versions recorded no checkout. A collection must also work on a full disk.
            if checkout_count == 0 && project_file.exists() {
                let _ = self.add_checkout(&project_file);
            }
            return Ok(());
        }
        let checkout_path = self.compute_checkout_path(&project_file)?;
        let current_path = self.get_current_path();
        if checkout_path.exists() {
            if checkout_count == 1 {
                ignore_not_found(fs_err::remove_file(&current_path))?;
                sync_directory(self.get_directory())?;
            }
            fs_err::remove_file(checkout_path)?;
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
            Some(path) if self.count_checkouts()? > 1 => {
                Project::from_file_path(&path).check_generation(generation)
            }
            _ => Ok(()),
        }
    }
}

impl Project {
    /// Fails if `generation` lacks a closure that the lock file names. `sync` reports an invalid file.
    pub fn check_generation(&self, generation: &Generation) -> Result<(), ClientError> {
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
