//! Writes a layer whose bytes depend only on the contents of its outputs.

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

fn append_tree(
    builder: &mut Builder<impl Write>,
    source: &Path,
    path: &Path,
) -> anyhow::Result<()> {
    let metadata = fs_err::symlink_metadata(source)?;
    if metadata.is_symlink() {
        builder.append_link(
            &mut create_header(EntryType::Symlink, 0o777, 0),
            path,
            fs_err::read_link(source)?,
        )?;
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
        let mut names: Vec<_> = fs_err::read_dir(source)?
            .map(|entry| Ok(entry?.file_name()))
            .collect::<io::Result<_>>()?;
        names.sort();
        for name in names {
            let child = path.join(&name);
            ensure!(
                !name.as_encoded_bytes().starts_with(WHITEOUT_PREFIX),
                "an image cannot hold {child:?}, whose name marks a deleted file"
            );
            append_tree(builder, &source.join(name), &child)?;
        }
    }
    Ok(())
}

/// Writes `/tmp` and `trees`, each of which is a directory on this machine and its path in the image.
pub(super) fn write_layer(trees: &[(PathBuf, PathBuf)], output: impl Write) -> anyhow::Result<()> {
    let mut builder = Builder::new(output);
    append_directory(&mut builder, "tmp".as_ref(), 0o1777)?;
    append_directory(&mut builder, "pkg".as_ref(), 0o755)?;
    for (source, path) in trees {
        append_tree(&mut builder, source, path)?;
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
    fn a_whiteout_name_is_refused() {
        assert!(create_layer(&[".wh.a"], 0o644).is_err());
    }
}
