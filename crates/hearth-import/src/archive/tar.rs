//! Reads the gzipped tar archives of crates, sdists and npm packages.

use std::io::Read;

use anyhow::{Context, bail, ensure};
use flate2::read::MultiGzDecoder;
use tar::EntryType;

use super::tar_header::{Overrides, check_header};
use super::{Archive, MAX_UNPACKED_BYTES, MemberKind, split_path};

const MAX_EXTENSION_BYTES: u64 = 64 << 10;
const BLOCK_BYTES: u64 = 512;

/// Lists the members without their common first directory, and keeps the contents of `selected_paths`.
/// It reads to the end of the last gzip stream, because programs stop at different end markers.
pub fn read_tar_gz(bytes: &[u8], selected_paths: &[&str]) -> anyhow::Result<Archive> {
    let mut stream = MultiGzDecoder::new(bytes).take(MAX_UNPACKED_BYTES);
    let mut reader = tar::Archive::new(&mut stream);
    reader.set_ignore_zeros(true);
    let mut archive = Archive::default();
    let mut overrides = Overrides::default();
    let mut top_directory = None;
    let mut next_position = 0;
    for entry in reader.entries()?.raw(true) {
        let mut entry = entry.context("invalid tar.gz archive")?;
        let header = entry.header().clone();
        let entry_type = header.entry_type();
        let size = header.entry_size()?;
        check_header(&header).with_context(|| {
            format!(
                "invalid header {:?}",
                String::from_utf8_lossy(&header.path_bytes())
            )
        })?;
        ensure!(
            entry.raw_header_position() == next_position,
            "a member follows the end marker"
        );
        next_position += BLOCK_BYTES + size.next_multiple_of(BLOCK_BYTES);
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
            _ if is_file => Some(MemberKind::from_file_mode(header.mode()?)),
            EntryType::Regular | EntryType::Directory => None,
            EntryType::Symlink => Some(MemberKind::Symlink),
            EntryType::Link => Some(MemberKind::HardLink),
            _ => bail!("member {full_path:?} has the unsupported type {entry_type:?}"),
        };
        ensure!(
            overrides.link_target.is_none() || header.link_name_bytes().is_some(),
            "member {full_path:?} has an extended target and is no link"
        );
        if kind.is_none() && full_path.is_empty() {
            continue;
        }
        let (first_component, path) = full_path.split_once('/').unwrap_or((&full_path, ""));
        ensure!(
            (kind.is_none() || !path.is_empty())
                && !raw_path.starts_with(b"./")
                && top_directory.get_or_insert_with(|| first_component.to_owned())
                    == first_component,
            "member {full_path:?} is not in the archive's single top directory"
        );
        let Some(kind) = kind else {
            archive.directories.insert(path.to_owned());
            continue;
        };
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
        create_patched_tar_gz(entries, 0, b"")
    }

    /// Writes `patch` at `offset` of the first header.
    fn create_patched_tar_gz(
        entries: &[(EntryType, &str, &str)],
        offset: usize,
        patch: &[u8],
    ) -> Vec<u8> {
        let mut builder = tar::Builder::new(Vec::new());
        for (index, (entry_type, path, contents)) in entries.iter().enumerate() {
            let mut header = tar::Header::new_ustar();
            header.as_old_mut().name[..path.len()].copy_from_slice(path.as_bytes());
            header.set_entry_type(*entry_type);
            header.set_size(contents.len() as u64);
            header.set_mode(0o755);
            if entry_type.is_symlink() {
                header.set_link_name("target").unwrap();
            }
            if index == 0 {
                header.as_mut_bytes()[offset..][..patch.len()].copy_from_slice(patch);
            }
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
    fn a_member_after_the_end_marker_is_refused() {
        let bytes = ["p/a", "p/b"]
            .map(|path| create_tar_gz(&[(FILE, path, "")]))
            .concat();
        let error = read_tar_gz(&bytes, &[]).unwrap_err().to_string();
        assert!(error.contains("end marker"), "{error}");
    }

    /// npm skips a header that it finds invalid, and reads the contents as further headers.
    #[test]
    fn headers_that_npm_reads_differently_are_refused() {
        const PAX: EntryType = EntryType::XHeader;
        const LONG_LINK: EntryType = EntryType::GNULongLink;
        let cases: [(&str, _, usize, &[u8]); 18] = [
            (
                "K header with a link name",
                (LONG_LINK, "k", "hidden"),
                157,
                b"x",
            ),
            ("K header before a file", (LONG_LINK, "k", "hidden"), 0, b""),
            ("file with a link name", (FILE, "p/c", "hidden"), 157, b"x"),
            (
                "link without a target",
                (EntryType::Symlink, "p/c", ""),
                157,
                &[0; 6],
            ),
            (
                "extension without a name",
                (PAX, "", "12 path=p/b\n"),
                0,
                b"",
            ),
            ("text after a name's NUL", (FILE, "p/c\0\nd", ""), 0, b""),
            ("text after an empty prefix", (FILE, "p/c", ""), 475, b"x"),
            (
                "prefix of another version",
                (FILE, "p/c", ""),
                263,
                &[b'1'; 83],
            ),
            (
                "invalid base-256 uid",
                (FILE, "p/c", "hidden"),
                108,
                b"\x81",
            ),
            (
                "oversized base-256 time",
                (FILE, "p/c", "hidden"),
                136,
                b"\x80\x01",
            ),
            (
                "oversized base-256 size",
                (FILE, "p/c", ""),
                124,
                b"\x80\x01\0\0\0\0\0\0\0\0\0\0",
            ),
            ("invalid access time", (FILE, "p/c", "hidden"), 476, b"\x81"),
            (
                "zero-padded record length",
                (PAX, "x", "014 path=p/bb\n"),
                0,
                b"",
            ),
            (
                "record within a value",
                (PAX, "x", "24 comment=\n12 path=p/b\n"),
                0,
                b"",
            ),
            ("extended mode", (PAX, "x", "13 mode=2541\n"), 0, b""),
            ("extended type", (PAX, "x", "10 type=5\n"), 0, b""),
            (
                "directory in place of a file",
                (EntryType::Directory, "p/a", ""),
                0,
                b"",
            ),
            (
                "directory with another top",
                (EntryType::Directory, "q/a", ""),
                0,
                b"",
            ),
        ];
        let accepted = Vec::from_iter(cases.iter().filter_map(|(label, entry, offset, patch)| {
            let bytes = create_patched_tar_gz(&[*entry, (FILE, "p/a", "1")], *offset, patch);
            read_tar_gz(&bytes, &[]).is_ok().then_some(*label)
        }));
        assert_eq!(accepted, [""; 0]);
    }

    #[test]
    fn set_user_id_is_a_difference_and_a_large_uid_is_none() {
        let read_patched = |offset, patch| {
            read_tar_gz(
                &create_patched_tar_gz(&[(FILE, "p/a", "1")], offset, patch),
                &[],
            )
            .unwrap()
        };
        let rebuilt = read_patched(0, b"");
        assert_eq!(
            read_patched(108, b"\x80\0\0\0\x7f\0\0\0").list_differences(&rebuilt),
            []
        );
        let differences = read_patched(100, b"0004755").list_differences(&rebuilt);
        assert_eq!(
            Vec::from_iter(differences.iter().map(ToString::to_string)),
            ["a (mode changed)"]
        );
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
