//! Writes a layer whose bytes depend only on the contents of its outputs.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::ensure;
use hearth_core::STORED_FILE_TIME;
use tar::{Builder, EntryType, Header};

/// A file with this prefix deletes one of a lower layer.
const WHITEOUT_PREFIX: &[u8] = b".wh.";

fn create_header(entry_type: EntryType, mode: u32, size: u64) -> Header {
    let mut header = Header::new_gnu();
    header.set_entry_type(entry_type);
    header.set_mode(mode);
    header.set_size(size);
    header.set_uid(0);
    header.set_gid(0);
    header.set_mtime(STORED_FILE_TIME as u64);
    header
}

fn append_directory(builder: &mut Builder<impl Write>, path: &Path, mode: u32) -> io::Result<()> {
    builder.append_data(
        &mut create_header(EntryType::Directory, mode, 0),
        path,
        io::empty(),
    )
}

/// Unlike [`Builder::append_link`], this keeps each `//` and `/.` of `target`.
fn append_symlink(builder: &mut Builder<impl Write>, path: &Path, target: &[u8]) -> io::Result<()> {
    let mut header = create_header(EntryType::Symlink, 0o777, 0);
    if header.set_link_name_literal(target).is_err() {
        let data = [target, b"\0"].concat();
        let mut long_header = create_header(EntryType::GNULongLink, 0o644, data.len() as u64);
        builder.append_data(&mut long_header, "@LongLink", &data[..])?;
    }
    builder.append_data(&mut header, path, io::empty())
}

/// Appends the union of `sources`, which have only directories in common.
fn append_tree(
    builder: &mut Builder<impl Write>,
    sources: &[PathBuf],
    path: &Path,
) -> anyhow::Result<()> {
    let source = &sources[0];
    let metadata = fs_err::symlink_metadata(source)?;
    ensure!(
        sources.len() == 1
            || sources
                .iter()
                .all(|each| each.symlink_metadata().is_ok_and(|each| each.is_dir())),
        "two outputs have {path:?}"
    );
    if metadata.is_symlink() {
        let target = fs_err::read_link(source)?;
        append_symlink(builder, path, target.as_os_str().as_encoded_bytes())?;
    } else if metadata.is_file() {
        let mode = if metadata.permissions().mode() & 0o100 == 0 {
            0o644
        } else {
            0o755
        };
        builder.append_data(
            &mut create_header(EntryType::Regular, mode, metadata.len()),
            path,
            fs_err::File::open(source)?,
        )?;
    } else {
        append_directory(builder, path, 0o755)?;
        let mut children = BTreeMap::<_, Vec<_>>::new();
        for source in sources {
            for entry in fs_err::read_dir(source)? {
                let entry = entry?;
                children
                    .entry(entry.file_name())
                    .or_default()
                    .push(entry.path());
            }
        }
        for (name, child_sources) in children {
            let child = path.join(&name);
            ensure!(
                !name.as_encoded_bytes().starts_with(WHITEOUT_PREFIX),
                "an image cannot hold {child:?}, whose name marks a deleted file"
            );
            append_tree(builder, &child_sources, &child)?;
        }
    }
    Ok(())
}

/// Writes `/tmp` and `trees`, each of which is a directory on this machine and its path in the image.
pub(super) fn write_layer(trees: &[(PathBuf, PathBuf)], output: impl Write) -> anyhow::Result<()> {
    let mut builder = Builder::new(output);
    append_directory(&mut builder, "tmp".as_ref(), 0o1777)?;
    append_directory(&mut builder, "pkg".as_ref(), 0o755)?;
    for outputs in trees.chunk_by(|left, right| left.1 == right.1) {
        let sources = Vec::from_iter(outputs.iter().map(|(source, _)| source.clone()));
        append_tree(&mut builder, &sources, &outputs[0].1)?;
    }
    Ok(builder.into_inner()?.flush()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_layer(file_names: &[&str], mode: u32) -> anyhow::Result<Vec<u8>> {
        let directory = tempfile::tempdir()?;
        for name in file_names {
            fs_err::write(directory.path().join(name), name)?;
            fs_err::set_permissions(directory.path().join(name), PermissionsExt::from_mode(mode))?;
        }
        let mut layer = Vec::new();
        write_layer(&[(directory.path().to_owned(), "pkg/a".into())], &mut layer)?;
        Ok(layer)
    }

    #[test]
    fn a_layer_depends_only_on_contents_and_executable_bits() {
        let expected = create_layer(&["a", "b", "c"], 0o644).unwrap();
        assert_eq!(create_layer(&["c", "a", "b"], 0o400).unwrap(), expected);
        assert_ne!(create_layer(&["a", "b", "c"], 0o744).unwrap(), expected);
    }

    #[test]
    fn a_layer_has_each_path_once_and_literal_link_targets() {
        let directory = tempfile::tempdir().unwrap();
        let targets = [0, 94, 95, 500].map(|length| format!("a//./{}/", "b".repeat(length)));
        let mut trees = Vec::new();
        for (index, target) in targets.iter().enumerate() {
            let source = directory.path().join(index.to_string());
            fs_err::create_dir_all(source.join("lib")).unwrap();
            let link = source.join(format!("lib/{index}{}", "c".repeat(index * 40)));
            fs_err::os::unix::fs::symlink(target, link).unwrap();
            trees.push((source, "pkg/a".into()));
        }
        let mut layer = Vec::new();
        write_layer(&trees, &mut layer).unwrap();
        let mut archive = tar::Archive::new(&layer[..]);
        let actual = archive.entries().unwrap().map(|entry| {
            let entry = entry.unwrap();
            let bytes = entry.link_name_bytes().unwrap_or(entry.path_bytes());
            String::from_utf8_lossy(&bytes).into_owned()
        });
        let directories = ["tmp", "pkg", "pkg/a", "pkg/a/lib"].map(str::to_owned);
        assert_eq!(Vec::from_iter(actual), [directories, targets].concat());
    }

    #[test]
    fn a_whiteout_name_is_refused() {
        assert!(create_layer(&[".wh.a"], 0o644).is_err());
    }
}
