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
    /// reaches the same file whether or not the program resolves the symlink. Fails if `name` is
    /// that of a different program in the same directory, which the symlink would hide.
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
        let alias_path = bin_directory.join(name);
        let find_file = |path| view.find_host_path(&store, &view.resolve_symlinks(&store, path)?);
        if let Some((sibling, file)) = find_file(&alias_path).zip(find_file(&target))
            && sibling != file
            && fs_err::read(sibling)? != fs_err::read(file)?
        {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        let mut paths = Vec::new();
        for directory in
            (bin_directory.ancestors()).filter(|path| path.starts_with(PACKAGE_DIRECTORY))
        {
            let mut names = match view.find_host_path(&store, directory) {
                Some(path) => list_file_names(&path),
                None => Vec::from_iter(view.packages.iter().map(|each| each.name.as_str().into())),
            };
            names.sort();
            paths.extend(names.iter().map(|name| directory.join(name)));
        }
        // Each set of entries has its own directory, because an earlier generation may still run.
        let key_parts = [&target, &alias_path].into_iter().chain(&paths);
        let key_parts = Vec::from_iter(key_parts.map(|path| path.as_os_str().as_encoded_bytes()));
        let key = hash_in_domain("alias", &key_parts);
        let root = (self.get_directory().join(ALIASES_DIRECTORY_NAME)).join(hex::encode(&key[..8]));
        let get_link_path =
            |path: &Path| PathBuf::from_iter(root.iter().chain(path.iter().skip(1)));
        let alias = get_link_path(&alias_path);
        fs_err::create_dir_all(get_link_path(&bin_directory))?;
        create_missing_symlink(&target, &alias)?;
        for path in &paths {
            create_missing_symlink(path, &get_link_path(path))?;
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
