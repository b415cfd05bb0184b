//! The symlinks through which a program starts under another name.

use std::ffi::OsStr;
use std::io;
use std::path::{Path, PathBuf};

use hearth_core::{PackageName, hash_in_domain};

use crate::environment::list_file_names;
use crate::{Manifest, PACKAGE_DIRECTORY, Profile, View};

const ALIASES_DIRECTORY_NAME: &str = "aliases";

impl Profile {
    /// Returns a symlink named `name` to `program` of the root `owner`. The directories above it
    /// link to the other entries of those above the program, so a path relative to `argv[0]`
    /// reaches the same file whether or not the program resolves the symlink.
    pub fn create_alias(
        &self,
        manifest: &Manifest,
        owner: &PackageName,
        program: &OsStr,
        name: &OsStr,
    ) -> io::Result<PathBuf> {
        let (view, store) = (View::new(manifest, Some(owner)), self.get_store());
        let bin_directory =
            (view.resolve_bin_directory(&store, owner)).ok_or(io::ErrorKind::NotFound)?;
        let target = bin_directory.join(program);
        let key = hash_in_domain("alias", &target.join(name).as_os_str().as_encoded_bytes());
        let root = (self.get_directory().join(ALIASES_DIRECTORY_NAME)).join(hex::encode(&key[..8]));
        let get_link_path =
            |path: &Path| PathBuf::from_iter(root.iter().chain(path.iter().skip(1)));
        let alias = get_link_path(&bin_directory.join(name));
        fs_err::create_dir_all(get_link_path(&bin_directory))?;
        create_missing_symlink(&target, &alias)?;
        for directory in
            (bin_directory.ancestors()).filter(|path| path.starts_with(PACKAGE_DIRECTORY))
        {
            let names = match view.find_host_path(&store, directory) {
                Some(path) => list_file_names(&path),
                None => Vec::from_iter(view.packages.iter().map(|each| each.name.as_str().into())),
            };
            for path in names.iter().map(|name| directory.join(name)) {
                create_missing_symlink(&path, &get_link_path(&path))?;
            }
        }
        Ok(alias)
    }
}

fn create_missing_symlink(target: &Path, link: &Path) -> io::Result<()> {
    match fs_err::os::unix::fs::symlink(target, link) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
        result => result,
    }
}
