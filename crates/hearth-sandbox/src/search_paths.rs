//! The paths in which a build's tools search its inputs, in the order of [`list_searched_inputs`].
//!
//! The compiler searches directories of symbolic links under `/pkg/.search`, not the inputs' own.
//! `pkg-config` omits the flags for a directory that is in `CPATH` or `LIBRARY_PATH`, CMake omits
//! its run path, and a variable holds at most 128 KiB.

use std::collections::{BTreeMap, HashSet};
use std::ffi::OsString;
use std::io;
use std::path::Path;

use hearth_core::SandboxProfile;

use crate::{Build, Input};

/// The name under `/pkg` of the directory of links. No package can have it.
pub(crate) const LINK_PACKAGE: &str = ".search";
/// The length at which a search path continues in a directory of links. It leaves room for a shell
/// command, which also holds at most 128 KiB, to contain the path several times.
const MAX_LISTED_BYTES: usize = 32 << 10;
const ROOT_PATH: &str = "/usr/local/bin:/usr/bin:/bin:/usr/sbin:/sbin";

/// Returns the inputs other than the root: declared before indirect, then runtime before build-only.
pub(crate) fn list_searched_inputs<'a>(build: &Build<'a>) -> Vec<&'a Input> {
    let mut inputs: Vec<_> = build
        .inputs
        .iter()
        .filter(|input| input.name != build.root)
        .collect();
    inputs.sort_by_key(|input| {
        (
            input.distance > 0,
            !input.is_runtime(),
            input.distance,
            &input.name,
        )
    });
    inputs
}

/// Fills the new `link_directory`, and returns the value of each search path that is not empty.
pub(crate) fn create_search_paths(
    build: &Build<'_>,
    link_directory: &Path,
) -> io::Result<BTreeMap<&'static str, String>> {
    fs_err::create_dir(link_directory)?;
    let links = Links(link_directory, build.profile);
    let inputs = list_searched_inputs(build);
    let (declared, indirect) = inputs.split_at(inputs.partition_point(|input| input.distance == 0));

    let mut program_path = links.list_or_link(declared, &["bin"], "declared/bin")?;
    program_path.push(ROOT_PATH.into());
    program_path.extend(links.list_or_link(indirect, &["bin"], "bin")?);
    let pkg_config_path =
        links.list_or_link(&inputs, &["lib/pkgconfig", "share/pkgconfig"], "pkgconfig")?;

    let libraries = list_directories(&inputs, &["lib"], build.profile)?;
    // libtool would record the directory in which it finds an archive as the library's location.
    let is_library = |name: &Path, is_directory: bool| {
        !is_directory && name.extension().is_none_or(|extension| extension != "la")
    };
    let library_path = links.link_entries(&libraries, "lib", is_library)?;
    let runtime_libraries: Vec<_> = libraries
        .iter()
        .copied()
        .filter(|directory| directory.input.is_runtime())
        .collect();
    let (mut run_path, _) = split_at_length_limit(&runtime_libraries);
    // The links exist only during the build, whose test programs may use build-only libraries.
    if run_path.len() < libraries.len() {
        run_path.extend(library_path.clone());
    }
    run_path.insert(0, format!("/pkg/{}/lib", build.get_output_name()));

    let prefixes = list_directories(&inputs, &[""], build.profile)?;
    let (mut prefix_path, unlisted) = split_at_length_limit(&prefixes);
    if !unlisted.is_empty() {
        let unlisted: Vec<_> = unlisted.iter().map(|directory| directory.input).collect();
        for subdirectory in ["include", "lib/cmake", "share/cmake", "lib", "share"] {
            let directories = list_directories(&unlisted, &[subdirectory], build.profile)?;
            links.link_entries(&directories, &format!("prefix/{subdirectory}"), |_, _| true)?;
        }
        prefix_path.push(format!("/pkg/{LINK_PACKAGE}/prefix"));
    }

    let paths = [
        ("CMAKE_PREFIX_PATH", prefix_path),
        ("CPATH", links.link_headers(&inputs)?),
        ("LD_RUN_PATH", run_path),
        ("LIBRARY_PATH", Vec::from_iter(library_path)),
        ("PATH", program_path),
        ("PKG_CONFIG_PATH", pkg_config_path),
    ];
    Ok(paths
        .into_iter()
        .filter(|(_, directories)| !directories.is_empty())
        .map(|(name, directories)| (name, directories.join(":")))
        .collect())
}

#[derive(Clone, Copy)]
struct InputDirectory<'a> {
    input: &'a Input,
    subdirectory: &'static str,
}

impl InputDirectory<'_> {
    fn format_path(self) -> String {
        let path = format!("/pkg/{}/{}", self.input.name, self.subdirectory);
        path.trim_end_matches('/').into()
    }
}

fn list_directories<'a>(
    inputs: &[&'a Input],
    subdirectories: &[&'static str],
    profile: &SandboxProfile,
) -> io::Result<Vec<InputDirectory<'a>>> {
    let mut directories = Vec::new();
    for &input in inputs {
        for &subdirectory in subdirectories {
            if input.resolve_directory(subdirectory, profile)?.is_some() {
                directories.push(InputDirectory {
                    input,
                    subdirectory,
                });
            }
        }
    }
    Ok(directories)
}

/// Returns the paths of the first `directories` that fit in [`MAX_LISTED_BYTES`], and the others.
fn split_at_length_limit<'a, 'b>(
    directories: &'b [InputDirectory<'a>],
) -> (Vec<String>, &'b [InputDirectory<'a>]) {
    let mut length = 0;
    let paths: Vec<_> = directories
        .iter()
        .map(|directory| directory.format_path())
        .take_while(|path| {
            length += path.len() + 1;
            length <= MAX_LISTED_BYTES
        })
        .collect();
    let unlisted = &directories[paths.len()..];
    (paths, unlisted)
}

/// The host directory that the build sees as [`LINK_PACKAGE`], and the build's profile.
struct Links<'a>(&'a Path, &'a SandboxProfile);

impl Links<'_> {
    fn list_or_link(
        &self,
        inputs: &[&Input],
        subdirectories: &[&'static str],
        target: &str,
    ) -> io::Result<Vec<String>> {
        let directories = list_directories(inputs, subdirectories, self.1)?;
        let (mut paths, unlisted) = split_at_length_limit(&directories);
        paths.extend(self.link_entries(unlisted, target, |_, _| true)?);
        Ok(paths)
    }

    /// Links the selected entries of `directories` into `target`. The first of each name wins.
    /// Returns the path of `target` in the sandbox, unless `directories` is empty.
    fn link_entries(
        &self,
        directories: &[InputDirectory<'_>],
        target: &str,
        is_selected: impl Fn(&Path, bool) -> bool,
    ) -> io::Result<Option<String>> {
        if directories.is_empty() {
            return Ok(None);
        }
        let target_directory = self.0.join(target);
        fs_err::create_dir_all(&target_directory)?;
        for directory in directories {
            let path = directory.format_path();
            for (name, file_type) in directory
                .input
                .list_directory(directory.subdirectory, self.1)?
            {
                if is_selected(Path::new(&name), file_type.is_dir())
                    && let Err(error) = fs_err::os::unix::fs::symlink(
                        Path::new(&path).join(&name),
                        target_directory.join(&name),
                    )
                    && error.kind() != io::ErrorKind::AlreadyExists
                {
                    return Err(error);
                }
            }
        }
        Ok(Some(format!("/pkg/{LINK_PACKAGE}/{target}")))
    }

    /// An input that shares a name with an earlier one gets a later directory of its own, so that
    /// `#include "name"` and `#include_next` find what they would in the inputs' directories.
    fn link_headers(&self, inputs: &[&Input]) -> io::Result<Vec<String>> {
        let mut names: HashSet<OsString> = HashSet::new();
        let mut groups = vec![Vec::new()];
        for directory in list_directories(inputs, &["include"], self.1)? {
            let entries = directory.input.list_directory("include", self.1)?;
            if entries.keys().any(|name| names.contains(name)) {
                groups.push(vec![directory])
            } else {
                groups[0].push(directory)
            }
            names.extend(entries.into_keys());
        }
        let mut paths = Vec::new();
        for (index, group) in groups.iter().enumerate() {
            paths.extend(self.link_entries(group, &format!("include/{index}"), |_, _| true)?);
        }
        Ok(paths)
    }
}
