//! Prepares a build's scratch directory, and the request that describes it to the monitor.

use std::collections::BTreeMap;
use std::fs::Permissions;
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use hearth_core::Format;
use hearth_io::remove_tree;
use rustix::io::Errno;

use crate::environment::compute_environment;
use crate::error::Context;
use crate::protocol::{self, HostPath, Request};
use crate::search_paths::{LINK_PACKAGE, create_search_paths};
use crate::standard_files::create_standard_files;
use crate::tree::check_path_lengths;
use crate::writable_root::copy_root;
use crate::{Build, Input, Target, normalize_tree};

/// The name in the scratch directory of [`LINK_PACKAGE`].
pub(crate) const LINK_DIRECTORY: &str = "links";
/// The read-only trees in the scratch directory.
pub(crate) const GENERATED_TREES: [&str; 2] = [LINK_DIRECTORY, "standard-files"];

/// Returns the root input. The inner error is a defect of the recipe, which every machine finds.
pub(crate) fn validate_build<'a>(build: &Build<'a>) -> io::Result<Result<&'a Input, String>> {
    let mut names = build
        .inputs
        .iter()
        .map(|input| input.name.as_str())
        .chain(build.sources.iter().map(|source| source.name.as_str()))
        .chain([build.get_output_name()]);
    if let Some(name) = names.find(|name| !is_path_component(name)) {
        return Ok(Err(format!("the name {name:?} is not a path component")));
    }
    if build
        .inputs
        .iter()
        .any(|input| build.target == Target::Package(&input.name))
    {
        return Ok(Err(format!(
            "an input has the output's name, {:?}",
            build.get_output_name()
        )));
    }
    let mut strings = build
        .environment
        .iter()
        .flat_map(|(name, value)| [name.as_str(), value])
        .chain([build.script]);
    if strings.any(|text| text.contains('\0')) {
        return Ok(Err(
            "the script or the environment contains a NUL byte".into()
        ));
    }
    Ok(
        match build.inputs.iter().find(|input| input.name == build.root) {
            None => Err(format!("the root {:?} is not an input", build.root)),
            Some(root) if !root.has_directory("")? => {
                Err(format!("the root {:?} is not a directory", build.root))
            }
            Some(root) if root.is_layered || !build.is_root_writable() => Ok(root),
            Some(root) => match root
                .trees
                .iter()
                .try_for_each(|tree| check_path_lengths(tree, build.format, u64::MAX))
            {
                Err(error) if error.kind() == io::ErrorKind::InvalidData => Err(format!(
                    "the root {:?} cannot be copied: {error}",
                    build.root
                )),
                result => result.map(|()| Ok(root))?,
            },
        },
    )
}

pub(crate) fn is_path_component(name: &str) -> bool {
    !matches!(name, "" | "." | "..") && !name.contains(['/', '\0'])
}

pub(crate) fn prepare_request(
    build: &Build<'_>,
    root: &Input,
    cgroup: Option<&Path>,
) -> io::Result<Request> {
    create_scratch_directory(build.scratch_directory)?;
    let [links, standard_files] = GENERATED_TREES.map(|name| build.scratch_directory.join(name));
    let search_paths = create_search_paths(build, &links)?;
    normalize_tree(&links)?;
    create_standard_files(root, &standard_files)?;
    normalize_tree(&standard_files)?;

    let convert_paths = |paths: &[PathBuf]| -> io::Result<Vec<_>> {
        paths.iter().map(|path| HostPath::new(path)).collect()
    };
    let mut inputs = BTreeMap::from([(LINK_PACKAGE.to_owned(), convert_paths(&[links])?)]);
    for input in build.inputs {
        inputs.insert(input.name.clone(), convert_paths(&input.trees)?);
    }
    let is_root_writable = build.is_root_writable();
    let mut root_trees = root.trees.clone();
    let mut overlay_layers = Vec::new();
    if build.target == Target::RootChanges {
        overlay_layers = convert_paths(&std::mem::take(&mut root_trees))?;
    } else if root.is_layered && root_trees.len() > 1 && !is_root_writable {
        overlay_layers = convert_paths(&root_trees)?;
        root_trees = vec![build.scratch_directory.join(protocol::OVERLAY_DIRECTORY)];
        inputs.insert(root.name.clone(), convert_paths(&root_trees)?);
    }
    root_trees.insert(0, standard_files);
    if is_root_writable {
        inputs.remove(build.root);
        copy_root(
            &root_trees,
            &build.scratch_directory.join(protocol::OUTPUT_DIRECTORY),
            build.format,
        )?;
    }
    Ok(Request {
        name: build.get_output_name().to_owned(),
        arguments: ["/bin/sh", "-eu", "-c", "--", build.script]
            .map(String::from)
            .into(),
        environment: compute_environment(build, search_paths),
        root: convert_paths(&root_trees)?,
        overlay_layers,
        is_root_writable,
        keeps_file_times: build.keeps_file_times(),
        has_permission_override: is_root_writable && build.format >= Format::V3,
        inputs,
        sources: build
            .sources
            .iter()
            .map(|source| Ok((source.name.clone(), vec![HostPath::new(&source.path)?])))
            .collect::<io::Result<_>>()?,
        cgroup: cgroup.map(HostPath::new).transpose()?,
        scratch_directory: HostPath::new(build.scratch_directory)?,
        profile: build.profile.clone(),
        limits: build.limits.clone(),
        is_interactive: matches!(build.console, crate::Console::Interactive),
    })
}

fn create_scratch_directory(directory: &Path) -> io::Result<()> {
    remove_tree(directory)?;
    fs_err::create_dir_all(directory)?;
    // The build can create set-user-ID files, which other users of the host must not reach. This
    // also clears an inherited set-group-ID bit.
    fs_err::set_permissions(directory, Permissions::from_mode(0o700))?;
    // An inherited default ACL would replace the build's umask.
    match rustix::fs::removexattr(directory, "system.posix_acl_default") {
        Ok(()) | Err(Errno::NODATA | Errno::NOTSUP) => {}
        result => result.context("remove the scratch directory's default ACL")?,
    }
    let work_directories = protocol::WORK_DIRECTORIES.map(|(name, _, mode)| (name, mode));
    let others = [protocol::OUTPUT_DIRECTORY, protocol::ROOT_DIRECTORY].map(|name| (name, 0o755));
    for (name, mode) in work_directories.into_iter().chain(others) {
        fs_err::create_dir(directory.join(name))?;
        fs_err::set_permissions(directory.join(name), Permissions::from_mode(mode))?;
    }
    Ok(())
}
