//! The symlinks through which a program starts under another name.
//!
//! Each is in a mirror of its package that consists of hard links. So a path relative to `argv[0]`
//! reaches the package's files, whether or not the program resolves the symlink, and needs no mount.

use std::ffi::OsStr;
use std::io;
use std::path::{Path, PathBuf};

use hearth_core::{PackageName, hash_in_domain};
use hearth_io::fs::{DirectoryLock, create_directory, ignore_not_found, sync_directory};
use hearth_io::remove_tree;

use crate::environment::list_file_names;
use crate::flush::sync_link_tree;
use crate::owner::OwnerGuard;
use crate::removal::{is_tombstone, move_or_remove};
use crate::store::{StoreWriter, protect_directories};
use crate::{ClientError, Manifest, PACKAGE_DIRECTORY, Profile, Store, TreeId, View};

const ALIASES_DIRECTORY_NAME: &str = "aliases";
/// A symlink in each alias directory, with the text `<tree id>/<owner>/<program>/<name>`.
const ORIGIN_LINK_NAME: &str = "origin";
/// Holds an alias directory while it is written or deleted.
const TEMPORARY_NAME: &str = ".temporary";

/// An entry of `aliases`, which mirrors the root directory. It appears complete, by one rename.
struct AliasDirectory {
    root: PathBuf,
    origin: PathBuf,
    /// The mirrored tree, and its path below `/pkg`. `None` if the program is the host's.
    package: Option<(TreeId, PathBuf)>,
    program_path: PathBuf,
    /// Beside `program_path`.
    alias_path: PathBuf,
    /// The path of each package of the view.
    package_paths: Vec<PathBuf>,
}

impl Profile {
    /// Returns a symlink named `name` to `program` of the root `owner`. Fails if `name` is that of a
    /// different program in the same directory, which the symlink would hide. It starts no thread.
    pub fn create_alias(
        &self,
        manifest: &Manifest,
        owner: &PackageName,
        program: &OsStr,
        name: &OsStr,
    ) -> io::Result<PathBuf> {
        let alias = self.describe_alias(manifest, owner, program, name)?;
        // Under an earlier version, root may have created either directory.
        let existing_directory = alias.root.ancestors().find(|path| path.exists());
        let _owner = existing_directory.and_then(OwnerGuard::acquire);
        if !alias.exists() {
            alias.create(&self.get_store(), &self.lock_aliases()?)?;
        }
        alias.link_other_packages()?;
        Ok(get_mirrored_path(&alias.root, &alias.alias_path))
    }

    fn get_aliases_directory(&self) -> PathBuf {
        self.get_directory().join(ALIASES_DIRECTORY_NAME)
    }

    fn lock_aliases(&self) -> io::Result<DirectoryLock> {
        DirectoryLock::acquire_blocking(self.get_directory())
    }

    fn describe_alias(
        &self,
        manifest: &Manifest,
        owner: &PackageName,
        program: &OsStr,
        name: &OsStr,
    ) -> io::Result<AliasDirectory> {
        let view = View::new(manifest, Some(owner));
        let store = self.get_store();
        let bin_directory = view
            .resolve_bin_directory(&store, owner)
            .ok_or(io::ErrorKind::NotFound)?;
        let program_path = bin_directory.join(program);
        let alias_path = bin_directory.join(name);
        let find_file = |path| view.find_host_path(&store, &view.resolve_symlinks(&store, path)?);
        if let Some((sibling, file)) = find_file(&alias_path).zip(find_file(&program_path))
            && sibling != file
            && fs_err::read(sibling)? != fs_err::read(file)?
        {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        let get_package_path =
            |name: &PackageName| Path::new(PACKAGE_DIRECTORY).join(name.as_str());
        let find_package = |path: &Path| {
            view.packages.iter().find_map(|package| {
                let package_path = get_package_path(package.name);
                path.starts_with(&package_path)
                    .then(|| (package.compute_tree_id(), package_path))
            })
        };
        // The owner's `bin` may be a symlink into another package.
        let package = find_package(&bin_directory);
        let (tree_id, _) = package
            .clone()
            .or_else(|| find_package(&get_package_path(owner)))
            .ok_or(io::ErrorKind::NotFound)?;
        // Each tree has its own directory, because an earlier generation may still run.
        let origin = Path::new(&format!("{tree_id}/{owner}"))
            .join(program)
            .join(name);
        let key_parts = [&origin, &program_path].map(|path| path.as_os_str().as_encoded_bytes());
        let key = hash_in_domain("alias-tree", &key_parts);
        Ok(AliasDirectory {
            root: self.get_aliases_directory().join(hex::encode(&key[..8])),
            origin,
            package,
            program_path,
            alias_path,
            package_paths: Vec::from_iter(
                view.packages
                    .iter()
                    .map(|package| get_package_path(package.name)),
            ),
        })
    }

    /// Returns the origin and the path of each entry of `aliases`. A symlink has its target's origin.
    fn list_alias_origins(&self) -> Vec<(PathBuf, PathBuf)> {
        let directory = self.get_aliases_directory();
        Vec::from_iter(list_file_names(&directory).into_iter().filter_map(|name| {
            let root = directory.join(name);
            Some((root.join(ORIGIN_LINK_NAME).read_link().ok()?, root))
        }))
    }

    /// Deletes the alias directories that share files with the trees `ids`. A start recreates them.
    pub(crate) fn remove_aliases(&self, _: &StoreWriter, ids: &[TreeId]) -> io::Result<()> {
        for (origin, root) in self.list_alias_origins() {
            if !root.is_symlink() && parse_origin(&origin).is_some_and(|(id, ..)| ids.contains(&id))
            {
                self.remove_alias_entry(&root, &self.lock_aliases()?)?;
            }
        }
        Ok(())
    }

    /// Deletes the alias directories of the trees that are not `is_live`. A program may have recorded
    /// its path, so a symlink to the current version's directory stays while the program is installed.
    pub(crate) fn remove_unused_aliases(
        &self,
        _: &StoreWriter,
        is_live: impl Fn(TreeId) -> bool,
    ) -> Result<(), ClientError> {
        if !self.get_aliases_directory().exists() {
            return Ok(());
        }
        let lock = self.lock_aliases()?;
        self.remove_alias_entry(&self.get_aliases_directory().join(TEMPORARY_NAME), &lock)?;
        let store = self.get_store();
        for (origin, root) in &self.list_alias_origins() {
            let Some((_, owner, program, name)) =
                parse_origin(origin).filter(|(tree_id, ..)| !is_live(*tree_id))
            else {
                continue;
            };
            let manifest = self.read_current()?.manifest;
            let mut successor = None;
            if manifest.find_program_owner(&store, program) == Some(&owner) {
                let create_successor = || {
                    let _owner = OwnerGuard::acquire(&self.get_aliases_directory());
                    let alias = self.describe_alias(&manifest, &owner, program, name)?;
                    alias.create(&store, &lock)?;
                    alias.link_other_packages().map(|()| alias.root)
                };
                match create_successor() {
                    // `root` was a symlink, and its own tree is installed again.
                    Ok(path) if path == *root => continue,
                    Ok(path) => successor = path.file_name().map(PathBuf::from),
                    // The disk is full, or the package now has another program named `name`. A directory
                    // would keep the removed tree's files.
                    Err(_) if root.is_symlink() => continue,
                    Err(_) => {}
                }
            }
            self.remove_alias_entry(root, &lock)?;
            if let Some(successor) = successor {
                ignore_not_found(create_missing_symlink(&successor, root))?;
            }
        }
        Ok(())
    }

    /// An earlier version left root's files in `aliases`. Then this moves the whole directory aside.
    fn remove_alias_entry(&self, path: &Path, _: &DirectoryLock) -> io::Result<()> {
        let directory = self.get_aliases_directory();
        let temporary = directory.join(TEMPORARY_NAME);
        let result = remove_tree(&temporary).and_then(|()| {
            if path.symlink_metadata().is_ok() {
                move_or_remove(path, &temporary)?;
                sync_directory(&directory)?;
            }
            remove_tree(&temporary)
        });
        match result {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                let trash = directory.with_extension(format!("{:08x}", rand::random::<u32>()));
                fs_err::rename(&directory, &trash)?;
                tracing::error!("{trash:?} is unused, and only root can delete it: {error}");
                sync_directory(self.get_directory())
            }
            result => result,
        }
    }
}

impl AliasDirectory {
    /// A symlink at `root` leads to another version's directory.
    fn exists(&self) -> bool {
        self.root
            .symlink_metadata()
            .is_ok_and(|metadata| metadata.is_dir() && !is_tombstone(&metadata))
    }

    fn create(&self, store: &Store, _: &DirectoryLock) -> io::Result<()> {
        if self.exists() {
            return Ok(());
        }
        let parent = self.root.with_file_name("");
        let temporary = parent.join(TEMPORARY_NAME);
        create_directory(&parent)?;
        remove_tree(&temporary)?;
        self.write_mirror(store, &temporary)
            .inspect_err(|_| drop(remove_tree(&temporary)))?;
        remove_tree(&self.root)?;
        fs_err::rename(&temporary, &self.root)?;
        sync_directory(&parent)
    }

    fn write_mirror(&self, store: &Store, root: &Path) -> io::Result<()> {
        fs_err::create_dir_all(get_mirrored_path(root, PACKAGE_DIRECTORY.as_ref()))?;
        create_missing_symlink(&self.origin, &root.join(ORIGIN_LINK_NAME))?;
        if let Some((id, path)) = &self.package {
            store.write_union(&[*id].into(), &get_mirrored_path(root, path))?;
        }
        let alias = get_mirrored_path(root, &self.alias_path);
        fs_err::create_dir_all(alias.with_file_name(""))?;
        // A program that starts through a symlink still has its own path in `/proc/self/exe`.
        for name in list_file_names(&alias.with_file_name("")) {
            let path = alias.with_file_name(&name);
            if !fs_err::symlink_metadata(&path)?.is_dir() {
                fs_err::remove_file(&path)?;
                create_missing_symlink(&self.program_path.with_file_name(name), &path)?;
            }
        }
        remove_tree(&alias)?;
        create_missing_symlink(&self.program_path, &alias)?;
        if let Some((_, path)) = &self.package {
            protect_directories(&get_mirrored_path(root, path))?;
        }
        sync_link_tree(root)
    }

    fn link_other_packages(&self) -> io::Result<()> {
        self.package_paths
            .iter()
            .try_for_each(|path| create_missing_symlink(path, &get_mirrored_path(&self.root, path)))
    }
}

/// Returns the counterpart below `root` of the absolute `path`.
fn get_mirrored_path(root: &Path, path: &Path) -> PathBuf {
    PathBuf::from_iter(root.iter().chain(path.iter().skip(1)))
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
