//! Looks inside the files of a difference: the members of archives and the sections of ELF files.
//! Any operator can sign any bytes, so every expansion counts against one budget.

use std::collections::BTreeMap;
use std::io::{self, Cursor, Read};

use object::read::archive::ArchiveFile;
use object::{Object, ObjectSection};

/// The most bytes that one file of a tree expands to, with all of its nested archives.
pub(super) const MAX_EXPANDED_BYTES: u64 = 256 << 20;
/// What a member is charged besides its name and its contents.
const MEMBER_OVERHEAD_BYTES: u64 = 256;
const TAR_BLOCK_BYTES: usize = 512;
const ZIP_CENTRAL_HEADER_BYTES: usize = 46;
const DECOMPRESSED_NAME: &str = "(decompressed)";
/// A pseudo-member that lists the names, so that a different order shows.
const ORDER_NAME: &str = "(member order)";

pub(super) struct Member {
    /// The fields of the member's header, as printable text.
    pub(super) attributes: String,
    pub(super) contents: Vec<u8>,
}

/// Members by their escaped names.
pub(super) type Members = BTreeMap<String, Member>;

struct Collector<'a> {
    members: Members,
    order: Vec<u8>,
    remaining_bytes: &'a mut u64,
}

/// Returns `None` unless `bytes` is a valid gzip, xz, zstd, tar, zip or ar file that expands to at
/// most `remaining_bytes`.
pub(super) fn read_members(bytes: &[u8], remaining_bytes: &mut u64) -> Option<Members> {
    let mut collector = Collector {
        members: Members::new(),
        order: Vec::new(),
        remaining_bytes,
    };
    let result = match bytes {
        [0x1f, 0x8b, ..] => collector.add_gzip(bytes),
        [0xfd, b'7', b'z', b'X', b'Z', ..] => {
            let stream = liblzma::stream::Stream::new_stream_decoder(
                MAX_EXPANDED_BYTES,
                liblzma::stream::CONCATENATED,
            )
            .ok()?;
            collector.add_stream(liblzma::read::XzDecoder::new_stream(bytes, stream))
        }
        [0x28, 0xb5, 0x2f, 0xfd, ..] => collector.add_stream(zstd::Decoder::new(bytes).ok()?),
        [b'P', b'K', 3, 4, ..] => collector.add_zip(bytes),
        _ if bytes.starts_with(b"!<arch>\n") => collector.add_ar(bytes),
        _ if bytes.get(257..262) == Some(b"ustar") => collector.add_tar(bytes),
        _ => return None,
    };
    result.ok()?;
    let order = Member {
        attributes: String::new(),
        contents: collector.order,
    };
    collector.members.insert(ORDER_NAME.to_owned(), order);
    Some(collector.members)
}

impl Collector<'_> {
    fn add_member(&mut self, name: &[u8], attributes: String, reader: impl Read) -> io::Result<()> {
        let mut name = name.escape_ascii().to_string();
        let mut contents = Vec::new();
        let result = reader
            .take(*self.remaining_bytes)
            .read_to_end(&mut contents);
        let byte_count = MEMBER_OVERHEAD_BYTES + (contents.len() + 2 * name.len()) as u64;
        *self.remaining_bytes = self.remaining_bytes.saturating_sub(byte_count);
        if result.is_err() || *self.remaining_bytes == 0 {
            return Err(io::ErrorKind::InvalidData.into());
        }
        self.order.extend(name.bytes().chain([b'\n']));
        if self.members.contains_key(&name) {
            name = format!("{name} (member {})", self.members.len() + 1);
        }
        self.members.insert(
            name,
            Member {
                attributes,
                contents,
            },
        );
        Ok(())
    }

    fn add_stream(&mut self, reader: impl Read) -> io::Result<()> {
        self.add_member(DECOMPRESSED_NAME.as_bytes(), String::new(), reader)
    }

    /// Adds header fields of the member `name` as a pseudo-member, unless they are empty.
    fn add_metadata(&mut self, name: &[u8], label: &str, fields: &[u8]) -> io::Result<()> {
        if !fields.is_empty() {
            let name = [name, b" (", label.as_bytes(), b")"].concat();
            let order_length = self.order.len();
            self.add_member(name.trim_ascii_start(), String::new(), fields)?;
            self.order.truncate(order_length);
        }
        Ok(())
    }

    fn add_gzip(&mut self, bytes: &[u8]) -> io::Result<()> {
        let decoder = flate2::read::MultiGzDecoder::new(bytes);
        let header = decoder.header().ok_or(io::ErrorKind::InvalidData)?;
        let [name, comment, extra] = [header.filename(), header.comment(), header.extra()]
            .map(|field| field.unwrap_or_default().escape_ascii());
        let time = header.mtime();
        let fields = format!("time {time}\nname {name}\ncomment {comment}\nextra {extra}\n");
        self.add_metadata(b"", "gzip header", fields.as_bytes())?;
        self.add_stream(decoder)
    }

    fn add_tar(&mut self, bytes: &[u8]) -> io::Result<()> {
        let mut end_offset = 0;
        for entry in tar::Archive::new(bytes).entries()? {
            let mut entry = entry?;
            // The library cannot parse a pax value that has a newline.
            let extension_range =
                end_offset + TAR_BLOCK_BYTES..entry.raw_header_position() as usize;
            let mut pax_records = entry
                .pax_extensions()?
                .and(bytes.get(extension_range))
                .unwrap_or_default();
            while let [records @ .., 0] = pax_records {
                pax_records = records;
            }
            // The size of a sparse file includes its holes.
            let stored_size = if entry.header().entry_type().is_gnu_sparse() {
                entry.header().entry_size()?
            } else {
                entry.size()
            };
            let data_end = entry.raw_file_position().saturating_add(stored_size);
            end_offset =
                (data_end.min(bytes.len() as u64) as usize).next_multiple_of(TAR_BLOCK_BYTES);
            let name = entry.path_bytes().into_owned();
            let header = entry.header();
            let mut attributes = format_attributes(
                [
                    header.mode().map(u64::from),
                    header.uid(),
                    header.gid(),
                    header.mtime(),
                ]
                .map(Result::ok),
            );
            attributes.extend(
                entry
                    .link_name_bytes()
                    .map(|target| format!(", link to {}", target.escape_ascii())),
            );
            for (label, owner) in [
                ("user", header.username_bytes()),
                ("group", header.groupname_bytes()),
            ] {
                let owner = owner.filter(|owner| !owner.is_empty());
                attributes.extend(owner.map(|owner| format!(", {label} {}", owner.escape_ascii())));
            }
            let entry_type = header.entry_type();
            if !entry_type.is_file() {
                attributes += &format!(", type {}", entry_type.as_byte().escape_ascii());
            }
            if let (Ok(Some(major)), Ok(Some(minor))) =
                (header.device_major(), header.device_minor())
                && (major, minor) != (0, 0)
            {
                attributes += &format!(", device {major}:{minor}");
            }
            self.add_member(&name, attributes, entry)?;
            self.add_metadata(&name, "pax header", pax_records)?;
        }
        let mut trailer = bytes.get(end_offset..).unwrap_or_default();
        while let [0, remainder @ ..] = trailer {
            trailer = remainder;
        }
        self.add_metadata(b"", "after the end marker", trailer)
    }

    fn add_ar(&mut self, bytes: &[u8]) -> io::Result<()> {
        for member in ArchiveFile::parse(bytes)
            .map_err(io::Error::other)?
            .members()
        {
            let member = member.map_err(io::Error::other)?;
            let attributes =
                format_attributes([member.mode(), member.uid(), member.gid(), member.date()]);
            self.add_member(
                member.name(),
                attributes,
                member.data(bytes).map_err(io::Error::other)?,
            )?;
        }
        Ok(())
    }

    fn add_zip(&mut self, bytes: &[u8]) -> io::Result<()> {
        let mut archive = zip::ZipArchive::new(Cursor::new(bytes))?;
        self.add_metadata(b"", "comment", archive.comment())?;
        let mut header_offset = archive.central_directory_start();
        for index in 0..archive.len() {
            let file = archive.by_index(index)?;
            // `ZipArchive` keeps only the last member of a repeated name.
            if file.central_header_start() != header_offset {
                return Err(io::ErrorKind::InvalidData.into());
            }
            // APPNOTE.TXT, sections 4.3.12 and 4.3.7.
            let central_fields =
                read_zip_fields(bytes, header_offset, 28, ZIP_CENTRAL_HEADER_BYTES);
            let local_fields = read_zip_fields(bytes, file.header_start(), 26, 30);
            let (Some([raw_name, central_extra, comment]), Some([_, local_extra])) =
                (central_fields, local_fields)
            else {
                return Err(io::ErrorKind::InvalidData.into());
            };
            header_offset +=
                (ZIP_CENTRAL_HEADER_BYTES + raw_name.len() + central_extra.len() + comment.len())
                    as u64;
            self.add_metadata(
                raw_name,
                "extra fields",
                &[local_extra, central_extra].concat(),
            )?;
            self.add_metadata(raw_name, "comment", comment)?;
            let name = file.name_raw().to_vec();
            let mode = file.unix_mode().unwrap_or(0);
            let attributes = format!(
                "mode {mode:o}, time {}",
                file.last_modified().unwrap_or_default()
            );
            self.add_member(&name, attributes, file)?;
        }
        Ok(())
    }
}

/// Returns the `N` fields that follow the zip header of `header_size` bytes at `header_offset`. Their
/// lengths are at `lengths_offset` in that header.
fn read_zip_fields<const N: usize>(
    bytes: &[u8],
    header_offset: u64,
    lengths_offset: usize,
    header_size: usize,
) -> Option<[&[u8]; N]> {
    let (header, mut remainder) = bytes
        .get(usize::try_from(header_offset).ok()?..)?
        .split_at_checked(header_size)?;
    let mut fields = [&[][..]; N];
    for (field, length) in fields
        .iter_mut()
        .zip(header[lengths_offset..].as_chunks().0)
    {
        *field = remainder.split_off(..usize::from(u16::from_le_bytes(*length)))?;
    }
    Some(fields)
}

fn format_attributes(fields: [Option<u64>; 4]) -> String {
    let [mode, user, group, time] = fields.map(Option::unwrap_or_default);
    format!("mode {mode:o}, owner {user}:{group}, time {time}")
}

/// Returns the escaped name of the section that holds `offset`, if `bytes` is an ELF file.
pub(super) fn find_section(bytes: &[u8], offset: u64) -> Option<String> {
    let file = object::File::parse(bytes).ok()?;
    let section = file.sections().find(|section| {
        section.file_range().is_some_and(|(start, size)| {
            offset
                .checked_sub(start)
                .is_some_and(|distance| distance < size)
        })
    })?;
    Some(
        section
            .name_bytes()
            .ok()?
            .escape_ascii()
            .map(char::from)
            .take(200)
            .collect(),
    )
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;
    use crate::diff_trees;

    fn diff_files(left: &[u8], right: &[u8]) -> String {
        let directory = tempfile::tempdir().unwrap();
        let [left, right] = [("left", left), ("right", right)].map(|(name, contents)| {
            let path = directory.path().join(name);
            std::fs::write(&path, contents).unwrap();
            path
        });
        diff_trees(&left, &right).unwrap().to_string()
    }

    fn compress(bytes: &[u8]) -> Vec<u8> {
        let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
        encoder.write_all(bytes).unwrap();
        encoder.finish().unwrap()
    }

    fn create_tar(time: u64, members: &[(&str, &[u8])]) -> Vec<u8> {
        let mut builder = tar::Builder::new(Vec::new());
        for (name, contents) in members {
            let mut header = tar::Header::new_gnu();
            header.set_size(contents.len() as u64);
            header.set_mtime(time);
            builder.append_data(&mut header, name, *contents).unwrap();
        }
        builder.into_inner().unwrap()
    }

    #[test]
    fn a_difference_is_found_through_every_archive_format() {
        let [left, right] = ["built at 10:15", "built at 10:16"].map(|text| {
            let ar = format!(
                "!<arch>\n{:16}{:<12}{:<6}{:<6}{:<8}{:<10}`\n{text}",
                "stamp.o/",
                0,
                0,
                0,
                644,
                text.len()
            );
            let mut zip = zip::ZipWriter::new(Cursor::new(Vec::new()));
            zip.start_file("lib.a", zip::write::SimpleFileOptions::default())
                .unwrap();
            zip.write_all(ar.as_bytes()).unwrap();
            create_tar(
                0,
                &[
                    ("equal", b"a"),
                    ("app.jar", zip.finish().unwrap().get_ref()),
                ],
            )
        });
        type Compressor = fn(&[u8]) -> Vec<u8>;
        let compressors: [Compressor; 3] = [
            compress,
            |bytes| zstd::encode_all(bytes, 1).unwrap(),
            |bytes| liblzma::encode_all(bytes, 1).unwrap(),
        ];
        let expected = ".\n  (decompressed)\n    app.jar\n      lib.a\n        stamp.o\n          \
            @@ -1 +1 @@\n          -built at 10:15\n          +built at 10:16\n";
        for compress in compressors {
            let text = diff_files(&compress(&left), &compress(&right));
            let lines = text
                .split_inclusive('\n')
                .filter(|line| !line.contains(" of "));
            assert_eq!(lines.collect::<String>(), expected);
        }
    }

    #[test]
    fn member_times_and_order_are_named() {
        let text = diff_files(
            &create_tar(5, &[("a", b""), ("b", b"")]),
            &create_tar(6, &[("b", b""), ("a", b"")]),
        );
        for expected in ["(member order)", "time 5", "time 6"] {
            assert!(text.contains(expected), "{text}");
        }
    }

    #[test]
    fn a_range_of_an_elf_file_names_its_section() {
        let left = std::fs::read("/bin/sh").unwrap();
        let file = object::File::parse(&left[..]).unwrap();
        let (offset, _) = file
            .section_by_name(".rodata")
            .unwrap()
            .file_range()
            .unwrap();
        let mut right = left.clone();
        right[offset as usize] ^= 1;
        assert!(
            diff_files(&left, &right)
                .contains(&format!("bytes {offset} to {offset}, in section .rodata"))
        );
    }

    #[test]
    fn an_archive_that_is_truncated_or_exceeds_the_budget_has_no_members() {
        let bytes = compress(&[0; 100_000]);
        assert!(read_members(&bytes, &mut 200_000).is_some());
        assert!(read_members(&bytes, &mut 50_000).is_none());
        assert!(read_members(&bytes[..bytes.len() / 2], &mut 200_000).is_none());
    }
}
