//! Reads the gzipped tar archives of crates, sdists and npm packages.

use std::io::Read;

use anyhow::{Context, bail, ensure};
use flate2::read::MultiGzDecoder;
use tar::{EntryType, PaxExtensions};

use super::{Archive, MAX_UNPACKED_BYTES, MemberKind, split_path};

const MAX_EXTENSION_BYTES: u64 = 64 << 10;

/// What the extension entries before a member override.
#[derive(Default, PartialEq)]
struct Overrides {
    path: Option<Vec<u8>>,
    link_target: Option<Vec<u8>>,
    size: Option<Vec<u8>>,
}

fn set_once(field: &mut Option<Vec<u8>>, value: &[u8]) -> anyhow::Result<()> {
    ensure!(
        field.replace(value.to_owned()).is_none(),
        "a member has two extended paths, targets or sizes"
    );
    Ok(())
}

impl Overrides {
    fn add_extension(&mut self, entry_type: EntryType, data: &[u8]) -> anyhow::Result<()> {
        let text = data.strip_suffix(b"\0").unwrap_or(data);
        match entry_type {
            EntryType::GNULongName => return set_once(&mut self.path, text),
            EntryType::GNULongLink => return set_once(&mut self.link_target, text),
            _ => {}
        }
        for extension in PaxExtensions::new(data) {
            let extension = extension?;
            let field = match extension.key_bytes() {
                b"path" => &mut self.path,
                b"linkpath" => &mut self.link_target,
                b"size" => &mut self.size,
                key if key.starts_with(b"GNU.sparse") => bail!("the archive has a sparse file"),
                _ => continue,
            };
            ensure!(
                entry_type == EntryType::XHeader,
                "a global header sets a path, a target or a size"
            );
            set_once(field, extension.value_bytes())?;
        }
        Ok(())
    }
}

/// Lists the members without their common first directory, and keeps the contents of `selected_paths`.
/// It reads past an end marker and into further gzip streams, as npm does.
pub(crate) fn read_tar_gz(bytes: &[u8], selected_paths: &[&str]) -> anyhow::Result<Archive> {
    let mut stream = MultiGzDecoder::new(bytes).take(MAX_UNPACKED_BYTES);
    let mut reader = tar::Archive::new(&mut stream);
    reader.set_ignore_zeros(true);
    let mut archive = Archive::default();
    let mut overrides = Overrides::default();
    let mut top_directory = None;
    for entry in reader.entries()?.raw(true) {
        let mut entry = entry.context("invalid tar.gz archive")?;
        let header = entry.header().clone();
        let entry_type = header.entry_type();
        let size = header.entry_size()?;
        if let EntryType::XHeader
        | EntryType::XGlobalHeader
        | EntryType::GNULongName
        | EntryType::GNULongLink = entry_type
        {
            ensure!(
                size <= MAX_EXTENSION_BYTES,
                "an extended header exceeds the limit of {MAX_EXTENSION_BYTES} bytes"
            );
            let mut data = Vec::new();
            entry.read_to_end(&mut data)?;
            overrides.add_extension(entry_type, &data)?;
            continue;
        }
        archive.count_entry()?;
        let overrides = std::mem::take(&mut overrides);
        let raw_path = overrides
            .path
            .unwrap_or_else(|| header.path_bytes().into_owned());
        let components = split_path(&raw_path)?;
        let full_path = components.join("/");
        let is_file = entry_type == EntryType::Regular && !raw_path.ends_with(b"/");
        ensure!(
            (is_file || size == 0)
                && overrides
                    .size
                    .is_none_or(|text| text == size.to_string().as_bytes()),
            "member {full_path:?} has an ambiguous size"
        );
        let kind = match entry_type {
            _ if is_file && header.mode()? & 0o111 != 0 => MemberKind::Executable,
            _ if is_file => MemberKind::File,
            EntryType::Regular | EntryType::Directory => continue,
            EntryType::Symlink => MemberKind::Symlink,
            EntryType::Link => MemberKind::HardLink,
            _ => bail!("member {full_path:?} has the unsupported type {entry_type:?}"),
        };
        let (first_component, path) = full_path.split_once('/').unwrap_or((&full_path, ""));
        ensure!(
            !path.is_empty()
                && !raw_path.starts_with(b"./")
                && top_directory.get_or_insert_with(|| first_component.to_owned())
                    == first_component,
            "member {full_path:?} is not in the archive's single top directory"
        );
        if is_file {
            archive.add_member(path.to_owned(), kind, entry, selected_paths.contains(&path))?;
        } else {
            let target = overrides
                .link_target
                .or(header.link_name_bytes().map(Into::into));
            archive.add_member(
                path.to_owned(),
                kind,
                &target.unwrap_or_default()[..],
                false,
            )?;
        }
    }
    ensure!(
        stream.limit() > 0,
        "the archive unpacks to more than the limit of {MAX_UNPACKED_BYTES} bytes"
    );
    archive.check_parents()
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    fn create_tar_gz(entries: &[(EntryType, &str, &str)]) -> Vec<u8> {
        let mut builder = tar::Builder::new(Vec::new());
        for (entry_type, path, contents) in entries {
            let mut header = tar::Header::new_ustar();
            header.as_old_mut().name[..path.len()].copy_from_slice(path.as_bytes());
            header.set_entry_type(*entry_type);
            header.set_size(contents.len() as u64);
            header.set_mode(0o644);
            header.set_cksum();
            builder.append(&header, contents.as_bytes()).unwrap();
        }
        let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
        encoder.write_all(&builder.into_inner().unwrap()).unwrap();
        encoder.finish().unwrap()
    }

    const FILE: EntryType = EntryType::Regular;

    #[test]
    fn extended_paths_and_equal_repetitions_are_read() {
        let bytes = create_tar_gz(&[
            (FILE, "p/./a", "1"),
            (FILE, "p/a", "1"),
            (EntryType::XHeader, "header", "12 path=p/b\n"),
            (FILE, "p/short", "2"),
        ]);
        let archive = read_tar_gz(&bytes, &["b"]).unwrap();
        assert_eq!(Vec::from_iter(archive.members.keys()), ["a", "b"]);
        assert_eq!(archive.get_contents("b"), Some(&b"2"[..]));
    }

    #[test]
    fn members_after_the_end_marker_are_listed() {
        let bytes = ["p/a", "p/b"]
            .map(|path| create_tar_gz(&[(FILE, path, "")]))
            .concat();
        assert_eq!(read_tar_gz(&bytes, &[]).unwrap().members.len(), 2);
    }

    #[test]
    fn ambiguous_members_are_refused() {
        let long_header = "x".repeat(MAX_EXTENSION_BYTES as usize + 1);
        for (first_entry, expected) in [
            ((FILE, "p//a/b", "2"), "occurs twice"),
            ((FILE, "q/c", ""), "single top directory"),
            ((FILE, "./p/c", ""), "single top directory"),
            ((FILE, "p/../c", ""), "`..`"),
            ((FILE, "/p/c", ""), "absolute"),
            ((FILE, "p/c\\d", ""), "backslash"),
            ((EntryType::Symlink, "p/a", ""), "below the file or link"),
            ((EntryType::Directory, "p/d", "hidden"), "ambiguous size"),
            ((EntryType::XHeader, "x", "10 size=0\n"), "ambiguous size"),
            (
                (EntryType::XHeader, "x", "12 path=p/b\n12 path=p/c\n"),
                "two extended paths",
            ),
            (
                (EntryType::XGlobalHeader, "x", "12 path=p/b\n"),
                "global header",
            ),
            ((EntryType::XHeader, "x", &long_header), "exceeds the limit"),
            ((EntryType::Fifo, "p/c", ""), "unsupported type"),
        ] {
            let bytes = create_tar_gz(&[first_entry, (FILE, "p/a/b", "1")]);
            let error = format!("{:#}", read_tar_gz(&bytes, &[]).unwrap_err());
            assert!(error.contains(expected), "{error:?} lacks {expected:?}");
        }
    }
}
