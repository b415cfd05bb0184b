//! The root in which the first layer starts: enough of the archive's binaries to run dpkg.

use std::path::Path;

use anyhow::{Context, bail};
use futures::future::try_join_all;

use crate::archive::{Archive, compute_sha256};
use crate::resolve::Resolver;

const BOOTSTRAP_NAMES: [&str; 3] = ["coreutils", "dash", "dpkg"];
/// The first layer unpacks the same binaries in full.
const OMITTED_DIRECTORIES: [&str; 2] = ["./usr/share", "./usr/lib/x86_64-linux-gnu/gconv"];
pub(crate) const BOOTSTRAP_PREFIX: &str = "bootstrap-";

/// Creates the root in `parent` unless it exists, and returns its name, which identifies its binaries.
pub(crate) async fn create_bootstrap(
    archive: &Archive,
    resolver: &Resolver<'_>,
    parent: &Path,
) -> anyhow::Result<String> {
    let binaries = resolver.resolve_closure(&Default::default(), &BOOTSTRAP_NAMES)?;
    let files = Vec::from_iter(
        binaries
            .iter()
            .map(|binary| &resolver.index.binaries[*binary].file),
    );
    let digests = String::from_iter(files.iter().map(|file| file.sha256.as_str()));
    let name = format!(
        "{BOOTSTRAP_PREFIX}{:.16}",
        compute_sha256(digests.as_bytes())
    );
    if parent.join(&name).is_dir() {
        return Ok(name);
    }
    let packages = try_join_all(files.iter().map(|file| archive.fetch_file(file))).await?;
    fs_err::create_dir_all(parent)?;
    let staging = tempfile::tempdir_in(parent)?;
    let root = staging.path().join("root");
    for directory in ["bin", "lib", "lib64", "sbin"] {
        fs_err::create_dir_all(root.join("usr").join(directory))?;
        fs_err::os::unix::fs::symlink(Path::new("usr").join(directory), root.join(directory))?;
    }
    for (file, package) in files.iter().zip(packages) {
        unpack_package(&package, &root).with_context(|| format!("cannot unpack {}", file.url))?;
    }
    // A later import takes the directory as complete.
    hearth_io::fs::sync_file_system(&root)?;
    fs_err::rename(root, parent.join(&name))?;
    Ok(name)
}

fn unpack_package(package: &[u8], root: &Path) -> anyhow::Result<()> {
    let mut members = ar::Archive::new(package);
    while let Some(member) = members.next_entry().transpose()? {
        if member.header().identifier() == b"data.tar.xz" {
            for entry in
                tar::Archive::new(liblzma::read::XzDecoder::new_multi_decoder(member)).entries()?
            {
                let mut entry = entry?;
                let path = entry.path()?;
                if !entry.header().entry_type().is_dir()
                    && !OMITTED_DIRECTORIES
                        .iter()
                        .any(|each| path.starts_with(each))
                {
                    entry.unpack_in(root)?;
                }
            }
            return Ok(());
        }
    }
    bail!("it has no member data.tar.xz")
}
