//! The symlinks through which a program starts under another name.

use std::ffi::OsStr;
use std::io;
use std::path::{Path, PathBuf};

use hearth_core::{PackageName, hash_in_domain};
use hearth_io::remove_tree;

use crate::environment::list_file_names;
use crate::removal::move_or_remove;
use crate::store::StoreWriter;
use crate::{ClientError, Manifest, PACKAGE_DIRECTORY, Profile, TreeId, View};

const ALIASES_DIRECTORY_NAME: &str = "aliases";
/// A symlink in each alias directory, with the text `<tree id>/<owner>/<program>/<name>`.
const ORIGIN_LINK_NAME: &str = "origin";
/// Holds an alias directory while it is deleted.
const TEMPORARY_NAME: &str = ".temporary";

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
        self.create_alias_directory(manifest, owner, program, name)
            .map(|(_, alias)| alias)
    }

    /// Returns the entry of `aliases`, and the alias below it.
    fn create_alias_directory(
        &self,
        manifest: &Manifest,
        owner: &PackageName,
        program: &OsStr,
        name: &OsStr,
    ) -> io::Result<(PathBuf, PathBuf)> {
        let view = View::new(manifest, Some(owner));
        let store = self.get_store();
        let bin_directory = view
            .resolve_bin_directory(&store, owner)
            .ok_or(io::ErrorKind::NotFound)?;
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
        for directory in bin_directory
            .ancestors()
            .filter(|path| path.starts_with(PACKAGE_DIRECTORY))
        {
            let mut names = match view.find_host_path(&store, directory) {
                Some(path) => list_file_names(&path),
                None => Vec::from_iter(view.packages.iter().map(|each| each.name.as_str().into())),
            };
            names.sort();
            paths.extend(names.iter().map(|name| directory.join(name)));
        }
        // Each tree and set of entries has its own directory, because an earlier generation may still
        // run, and its children inherit the mounts on that directory.
        let tree_path = view.find_host_path(&store, &bin_directory);
        let tree_id = view
            .packages
            .iter()
            .find(|each| each.name == owner)
            .and_then(|package| package.list_parts().pop_first())
            .ok_or(io::ErrorKind::NotFound)?;
        let origin = Path::new(&format!("{tree_id}/{owner}"))
            .join(program)
            .join(name);
        let key_parts = [&origin, &target, &alias_path]
            .into_iter()
            .chain(&tree_path)
            .chain(&paths);
        let key_parts = Vec::from_iter(key_parts.map(|path| path.as_os_str().as_encoded_bytes()));
        let key = hash_in_domain("alias", &key_parts);
        let root = self
            .get_directory()
            .join(ALIASES_DIRECTORY_NAME)
            .join(hex::encode(&key[..8]));
        let get_link_path =
            |path: &Path| PathBuf::from_iter(root.iter().chain(path.iter().skip(1)));
        let alias = get_link_path(&alias_path);
        // `remove_unused_aliases` has replaced the directory, and its tree is installed again.
        if root.is_symlink() {
            fs_err::remove_file(&root).or_else(|error| {
                if root.is_symlink() {
                    Err(error)
                } else {
                    Ok(())
                }
            })?;
        }
        fs_err::create_dir_all(get_link_path(&bin_directory))?;
        create_missing_symlink(&origin, &root.join(ORIGIN_LINK_NAME))?;
        create_missing_symlink(&target, &alias)?;
        for path in &paths {
            create_missing_symlink(path, &get_link_path(path))?;
        }
        Ok((root, alias))
    }

    /// Deletes the alias directories of the trees that are not `is_live`. A program may have recorded
    /// its path, so a symlink to the current version's directory stays while the program is installed.
    pub(crate) fn remove_unused_aliases(
        &self,
        _: &StoreWriter,
        is_live: impl Fn(TreeId) -> bool,
    ) -> Result<(), ClientError> {
        let directory = self.get_directory().join(ALIASES_DIRECTORY_NAME);
        let temporary = directory.join(TEMPORARY_NAME);
        remove_tree(&temporary)?;
        // A symlink has the origin of its target, so all are read before any is deleted.
        let origins = Vec::from_iter(list_file_names(&directory).into_iter().filter_map(|name| {
            let root = directory.join(name);
            Some((root.join(ORIGIN_LINK_NAME).read_link().ok()?, root))
        }));
        for (origin, root) in &origins {
            let Some((_, owner, program, name)) =
                parse_origin(origin).filter(|(tree_id, ..)| !is_live(*tree_id))
            else {
                continue;
            };
            let manifest = self.read_current()?.manifest;
            let mut successor = None;
            if manifest.find_program_owner(&self.get_store(), program) == Some(&owner) {
                match self.create_alias_directory(&manifest, &owner, program, name) {
                    // `root` was a symlink, and its own tree is installed again.
                    Ok((path, _)) if path == *root => continue,
                    Ok((path, _)) => successor = path.file_name().map(PathBuf::from),
                    // The disk is full, or the package now has another program named `name`.
                    Err(_) => continue,
                }
            }
            move_or_remove(root, &temporary)?;
            if let Some(successor) = successor {
                create_missing_symlink(&successor, root)?;
            }
            remove_tree(&temporary)?;
        }
        Ok(())
    }
}

fn parse_origin(origin: &Path) -> Option<(TreeId, PackageName, &OsStr, &OsStr)> {
    let [tree_id, owner, program, name] = Vec::from_iter(origin)[..] else {
        return None;
    };
    let tree_id = tree_id.to_str()?;
    let owner = owner.to_str()?;
    Some((tree_id.parse().ok()?, owner.parse().ok()?, program, name))
}

fn create_missing_symlink(target: &Path, link: &Path) -> io::Result<()> {
    match fs_err::os::unix::fs::symlink(target, link) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
        result => result,
    }
}
