//! Reads wheels. pip reads a ZIP archive's central directory and uv streams its local headers, so both must agree.

use std::io::Read;

use anyhow::{Context, bail, ensure};
use flate2::CrcReader;
use flate2::bufread::DeflateDecoder;

use super::{Archive, MemberKind, split_path};

const LOCAL_SIGNATURE: &[u8] = b"PK\x03\x04";
const DESCRIPTOR_SIGNATURE: &[u8] = b"PK\x07\x08";
const CENTRAL_SIGNATURE: &[u8] = b"PK\x01\x02";
const ZIP64_LOCATOR_SIGNATURE: &[u8] = b"PK\x06\x07";
/// With the numbers of this disk and of the central directory's.
const END_SIGNATURE: &[u8] = b"PK\x05\x06\0\0\0\0";
const END_RECORD_BYTES: usize = 22;
const ZIP64_LOCATOR_BYTES: usize = 20;

const DESCRIPTOR_FLAG: u16 = 1 << 3;
const UTF8_FLAG: u16 = 1 << 11;
const COMPRESSION_LEVEL_FLAGS: u16 = 0b110;
const STORED: u16 = 0;
const DEFLATED: u16 = 8;
/// ZIP64 sizes and the Unicode path replace a header's fields, for the programs that know them.
const OVERRIDING_EXTRA_IDS: [u16; 2] = [0x0001, 0x7075];

struct Cursor<'a>(&'a [u8]);

impl<'a> Cursor<'a> {
    fn read_bytes(&mut self, length: usize) -> anyhow::Result<&'a [u8]> {
        self.0
            .split_off(..length)
            .context("the ZIP archive is truncated")
    }

    fn read_u16(&mut self) -> anyhow::Result<u16> {
        Ok(u16::from_le_bytes(self.read_bytes(2)?.try_into()?))
    }

    fn read_u32(&mut self) -> anyhow::Result<u32> {
        Ok(u32::from_le_bytes(self.read_bytes(4)?.try_into()?))
    }

    fn skip_prefix(&mut self, prefix: &[u8]) -> bool {
        self.0
            .strip_prefix(prefix)
            .map(|rest| self.0 = rest)
            .is_some()
    }

    fn read_sizes(&mut self) -> anyhow::Result<Sizes> {
        Ok(Sizes {
            crc: self.read_u32()?,
            compressed_bytes: self.read_u32()?,
            unpacked_bytes: self.read_u32()?,
        })
    }

    /// Reads the fields that a local and a central header share, from the version to the lengths.
    fn read_header(&mut self) -> anyhow::Result<Header> {
        self.read_u16()?;
        Ok(Header {
            flags: self.read_u16()?,
            method: self.read_u16()?,
            dos_time: self.read_u32()?,
            sizes: self.read_sizes()?,
            name_length: self.read_u16()?.into(),
            extra_length: self.read_u16()?.into(),
        })
    }

    /// Reads the name and the extra fields of `header`, and returns the name.
    fn read_name(&mut self, header: &Header) -> anyhow::Result<&'a [u8]> {
        let name = self.read_bytes(header.name_length)?;
        let mut extra = Cursor(self.read_bytes(header.extra_length)?);
        while !extra.0.is_empty() {
            let id = extra.read_u16()?;
            ensure!(
                !OVERRIDING_EXTRA_IDS.contains(&id),
                "a member has the unsupported extra field {id:#06x}"
            );
            let length = extra.read_u16()?;
            extra.read_bytes(length.into())?;
        }
        Ok(name)
    }
}

#[derive(Default, PartialEq)]
struct Sizes {
    crc: u32,
    compressed_bytes: u32,
    unpacked_bytes: u32,
}

struct Header {
    flags: u16,
    method: u16,
    dos_time: u32,
    sizes: Sizes,
    name_length: usize,
    extra_length: usize,
}

struct CentralEntry<'a> {
    header: Header,
    name: &'a [u8],
    mode: u32,
    offset: usize,
}

/// Returns the bytes before the central directory, and its entries in the order of their data.
fn read_central_directory<'a>(
    bytes: &'a [u8],
    archive: &mut Archive,
) -> anyhow::Result<(&'a [u8], Vec<CentralEntry<'a>>)> {
    let (body, end_record) = bytes.split_at(bytes.len().saturating_sub(END_RECORD_BYTES));
    let mut end = Cursor(end_record);
    ensure!(
        end.skip_prefix(END_SIGNATURE),
        "it is no ZIP archive, or has a comment or trailing data"
    );
    let locator = &body[body.len().saturating_sub(ZIP64_LOCATOR_BYTES)..];
    ensure!(
        !locator.starts_with(ZIP64_LOCATOR_SIGNATURE),
        "ZIP64 archives are not supported"
    );
    let entry_counts = [end.read_u16()?, end.read_u16()?];
    let directory_bytes = end.read_u32()? as usize;
    let mut directory = Cursor(body);
    let data = directory.read_bytes(end.read_u32()? as usize)?;
    ensure!(
        directory.0.len() == directory_bytes && end.read_u16()? == 0,
        "the central directory has the wrong size"
    );
    let mut entries = Vec::new();
    while directory.skip_prefix(CENTRAL_SIGNATURE) {
        archive.count_entry()?;
        directory.read_u16()?;
        let header = directory.read_header()?;
        let comment_length = directory.read_u16()?;
        directory.read_u32()?;
        let mode = directory.read_u32()? >> 16;
        let offset = directory.read_u32()? as usize;
        let name = directory.read_name(&header)?;
        directory.read_bytes(comment_length.into())?;
        entries.push(CentralEntry {
            header,
            name,
            mode,
            offset,
        });
    }
    ensure!(
        directory.0.is_empty() && entry_counts.map(usize::from) == [entries.len(); 2],
        "the central directory has the wrong number of entries"
    );
    entries.sort_by_key(|entry| entry.offset);
    Ok((data, entries))
}

impl CentralEntry<'_> {
    /// Reads the local header, the data and the descriptor, and returns the data.
    fn read_local_entry<'a>(&self, cursor: &mut Cursor<'a>) -> anyhow::Result<&'a [u8]> {
        let Header {
            flags,
            method,
            sizes,
            ..
        } = &self.header;
        ensure!(
            cursor.skip_prefix(LOCAL_SIGNATURE),
            "it has no local header"
        );
        let local = cursor.read_header()?;
        let has_descriptor = flags & DESCRIPTOR_FLAG != 0;
        ensure!(
            (local.flags, local.method, cursor.read_name(&local)?) == (*flags, *method, self.name)
                && (local.sizes == *sizes || has_descriptor && local.sizes == Sizes::default()),
            "its local header differs from the central directory"
        );
        ensure!(
            flags & !(DESCRIPTOR_FLAG | UTF8_FLAG | COMPRESSION_LEVEL_FLAGS) == 0,
            "it has the unsupported flags {flags:#06x}"
        );
        ensure!(
            self.name.is_ascii() || flags & UTF8_FLAG != 0,
            "its name has no declared encoding"
        );
        let data = cursor.read_bytes(sizes.compressed_bytes as usize)?;
        if has_descriptor {
            cursor.skip_prefix(DESCRIPTOR_SIGNATURE);
            ensure!(
                cursor.read_sizes()? == *sizes && (*method == DEFLATED || data.is_empty()),
                "its size is ambiguous"
            );
        }
        Ok(data)
    }

    fn add_to_archive(
        &self,
        mut data: &[u8],
        archive: &mut Archive,
        is_selected: impl Fn(&str) -> bool,
    ) -> anyhow::Result<()> {
        let path = split_path(self.name)?.join("/");
        let directory_name = self.name.strip_suffix(b"/");
        ensure!(
            path.as_bytes() == directory_name.unwrap_or(self.name),
            "its path has an empty or `.` component"
        );
        let sizes = &self.header.sizes;
        let stream: Box<dyn Read> = match self.header.method {
            STORED => Box::new(&mut data),
            DEFLATED => Box::new(DeflateDecoder::new(&mut data)),
            method => bail!("it has the unsupported compression method {method}"),
        };
        let mut reader = CrcReader::new(stream.take(u64::from(sizes.unpacked_bytes) + 1));
        if directory_name.is_some() {
            ensure!(
                reader.read(&mut [0])? == 0,
                "it is a directory with contents"
            );
            archive.directories.insert(path);
        } else {
            let kind = match self.mode & 0o170_000 {
                0o120_000 => MemberKind::Symlink,
                _ => MemberKind::from_file_mode(self.mode),
            };
            archive.add_member(path.clone(), kind, &mut reader, is_selected(&path))?;
            archive.latest_dos_time = archive.latest_dos_time.max(self.header.dos_time);
        }
        let checksum = (reader.crc().sum(), reader.crc().amount());
        drop(reader);
        ensure!(
            checksum == (sizes.crc, sizes.unpacked_bytes) && data.is_empty(),
            "it has the wrong size or checksum"
        );
        Ok(())
    }
}

/// Lists the members, and keeps the contents of those with `is_selected`.
pub fn read_zip(bytes: &[u8], is_selected: impl Fn(&str) -> bool) -> anyhow::Result<Archive> {
    let mut archive = Archive::default();
    let (data, entries) = read_central_directory(bytes, &mut archive)?;
    let mut cursor = Cursor(data);
    let mut has_gap = false;
    for entry in entries {
        has_gap = data.len() - cursor.0.len() != entry.offset;
        if has_gap {
            break;
        }
        entry
            .read_local_entry(&mut cursor)
            .and_then(|data| entry.add_to_archive(data, &mut archive, &is_selected))
            .with_context(|| format!("invalid member {:?}", String::from_utf8_lossy(entry.name)))?;
    }
    ensure!(
        !has_gap && cursor.0.is_empty(),
        "members overlap, or the central directory omits some data"
    );
    archive.check_parents()
}

#[cfg(test)]
pub(crate) mod tests {
    use std::io::Write;

    use zip::write::SimpleFileOptions;

    use super::*;

    pub(crate) fn create_zip(members: &[(&str, &str)]) -> Vec<u8> {
        let mut writer = zip::ZipWriter::new(std::io::Cursor::new(Vec::new()));
        for (path, contents) in members {
            writer
                .start_file(*path, SimpleFileOptions::default())
                .unwrap();
            writer.write_all(contents.as_bytes()).unwrap();
        }
        writer.finish().unwrap().into_inner()
    }

    fn assert_refused(bytes: &[u8], expected: &str) {
        let error = format!("{:#}", read_zip(bytes, |_| false).unwrap_err());
        assert!(error.contains(expected), "{error:?} lacks {expected:?}");
    }

    fn find_offsets(bytes: &[u8], text: &[u8]) -> Vec<usize> {
        Vec::from_iter((0..bytes.len()).filter(|&offset| bytes[offset..].starts_with(text)))
    }

    #[test]
    fn a_streamed_archive_has_the_same_members() {
        let mut writer = zip::ZipWriter::new_stream(Vec::new());
        writer
            .start_file("a/b", SimpleFileOptions::default())
            .unwrap();
        writer.write_all(b"contents").unwrap();
        let streamed = read_zip(&writer.finish().unwrap().into_inner(), |_| true).unwrap();
        assert_eq!(streamed.get_contents("a/b"), Some(&b"contents"[..]));
        assert_eq!(
            streamed.members,
            read_zip(&create_zip(&[("a/b", "contents")]), |_| false)
                .unwrap()
                .members
        );
    }

    #[test]
    fn ambiguous_members_are_refused() {
        let valid = create_zip(&[("first.py", "1"), ("other.py", "2")]);
        let mut bytes = valid.clone();
        for (offset, expected) in find_offsets(&valid, b"other.py")
            .into_iter()
            .zip(["local header differs", "occurs twice"])
        {
            bytes[offset..][..8].copy_from_slice(b"first.py");
            assert_refused(&bytes, expected);
        }
        assert_refused(&[&valid[..], &valid].concat(), "wrong size");
        assert_refused(&[&valid[..], b"trailer"].concat(), "trailing data");
        assert_refused(&create_zip(&[("../a", "")]), "`..`");
        assert_refused(&create_zip(&[("./a", "")]), "`.` component");
        assert_refused(&create_zip(&[("a/", "hidden")]), "directory with contents");
    }

    #[test]
    fn set_user_id_is_a_difference() {
        let valid = create_zip(&[("a.py", "1")]);
        let mut bytes = valid.clone();
        bytes[find_offsets(&valid, CENTRAL_SIGNATURE)[0] + 41] |= 0o4 << 1;
        let [published, rebuilt] = [bytes, valid].map(|bytes| read_zip(&bytes, |_| false).unwrap());
        assert_eq!(published.list_differences(&rebuilt).len(), 1);
    }

    #[test]
    fn a_member_that_only_a_streaming_reader_sees_is_refused() {
        let valid = create_zip(&[("first.py", "1"), ("other.py", "2")]);
        let [first_offset, second_offset] = find_offsets(&valid, CENTRAL_SIGNATURE)[..] else {
            panic!()
        };
        let mut end_record = valid[valid.len() - END_RECORD_BYTES..].to_vec();
        end_record[8..13].copy_from_slice(&[1, 0, 1, 0, (second_offset - first_offset) as u8]);
        assert_refused(
            &[&valid[..second_offset], &end_record].concat(),
            "omits some data",
        );
    }

    #[test]
    fn no_damaged_archive_panics_or_gives_other_contents() {
        let valid = create_zip(&[("first.py", "first contents"), ("other.py", "2")]);
        let expected = read_zip(&valid, |_| true).unwrap().selected;
        for offset in 0..valid.len() {
            assert!(read_zip(&valid[..offset], |_| true).is_err());
            for bit in 0..8 {
                let mut bytes = valid.clone();
                bytes[offset] ^= 1 << bit;
                assert!(
                    read_zip(&bytes, |_| true)
                        .ok()
                        .is_none_or(|archive| archive.selected == expected)
                );
            }
        }
    }
}
