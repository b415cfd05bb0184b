//! Searches a file and everything that it encodes.
//!
//! A container that starts a stream, or follows another one, is searched completely or reported as
//! unreadable. A signature at any other offset may be a coincidence, so that container is searched as
//! far as it decodes.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::LazyLock;

use regex::bytes::Regex;
use tempfile::SpooledTempFile;

use super::base64_runs::{RunCollector, RunStart};
use super::binary_keys::lacks_key_material;
use super::containers::{
    Compression, Decompressor, TAR_BLOCK_BYTES, ZIP_SIGNATURE, ZipHeader, find_embedded_containers,
    find_unsupported_format, has_container_name, is_tar_header, is_zlib_header,
};
use super::input::{CHUNK_BYTES, Input};
use super::secrets::{FileSecrets, KEY_WINDOW_BYTES, MemberNames};
use super::transcriptions::{TranscriptionCollector, decode_text};

/// The number of containers and encodings around a searched file. A `.tar.gz` has two.
pub(super) const MAX_DEPTH: u32 = 12;
/// The number of nested transcriptions that are decoded. A text such as `3333` decodes to itself.
const MAX_TRANSCRIPTION_DEPTH: u32 = 3;
/// The total size of what one file holds, over all levels.
pub(super) const MAX_DECODED_BYTES: u64 = 32 << 30;
/// A larger copy of a stream goes to a temporary file.
pub(super) const MAX_SPOOL_MEMORY_BYTES: usize = 8 << 20;
/// Consecutive chunks share this much, so that a key's header and window are complete in one of them, also in UTF-32.
const OVERLAP_BYTES: usize = 5 * KEY_WINDOW_BYTES;

/// ASCII in UTF-16 or UTF-32, in either byte order.
static WIDE_TEXT: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?-u)(?:[\t\n\r -~]\x00){20}|(?:[\t\n\r -~]\x00{3}){20}")
        .expect("the pattern is valid")
});

/// Searches `contents`, which are those of the file `path`, and whatever they hold in base64,
/// compressed or as an archive.
pub(crate) fn scan_file(path: &Path, mut contents: impl Read) -> io::Result<FileSecrets> {
    let remaining_bytes = Cell::new(MAX_DECODED_BYTES);
    let mut search = Search {
        secrets: FileSecrets::default(),
        remaining_bytes: &remaining_bytes,
        depth: 0,
        transcription_depth: 0,
    };
    let unlimited_bytes = Cell::new(u64::MAX);
    let mut input = Input::new(&mut contents, &unlimited_bytes);
    search.scan_stream(path, &mut input)?;
    search.secrets.has_hearth_key |= input.has_hearth_key;
    search.secrets.exceeds_limits |= remaining_bytes.get() == 0;
    input.error.map_or(Ok(search.secrets), Err)
}

/// The search of one file. Its methods fail only if a temporary file does.
struct Search<'a> {
    secrets: FileSecrets,
    remaining_bytes: &'a Cell<u64>,
    /// The number of containers and encodings around the current stream.
    depth: u32,
    transcription_depth: u32,
}

/// The error at which a decoder has stopped.
type DecoderError = Option<io::Error>;

/// Copies the bytes of `input` to `record`, until that is taken.
struct RecordingReader<'a, R> {
    input: R,
    record: &'a RefCell<Option<Vec<u8>>>,
}

impl<R: Read> Read for RecordingReader<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let byte_count = self.input.read(buffer)?;
        if let Some(record) = self.record.borrow_mut().as_mut() {
            record.extend_from_slice(&buffer[..byte_count]);
        }
        Ok(byte_count)
    }
}

impl Search<'_> {
    fn scan_stream(&mut self, path: &Path, input: &mut Input) -> io::Result<()> {
        let error = self.scan_containers(path, input)?;
        self.report_error(error);
        let is_unrecognized = input.position == 0;
        let bytes = input.peek_bytes(CHUNK_BYTES);
        let expects_container = is_unrecognized && has_container_name(path, bytes);
        if let Some(name) = find_unsupported_format(path, bytes) {
            self.secrets.archive_error = Some(format!("the format {name} is not supported"));
        }
        self.scan_first_bytes(bytes);
        let has_container = if bytes.starts_with(b"\x7fELF") {
            self.scan_elf_file(path, input)?
        } else {
            self.scan_plain_stream(path, input)?
        };
        if expects_container && !has_container {
            let message = "a file has the name of an archive, and an unknown format";
            self.secrets
                .archive_error
                .get_or_insert_with(|| message.to_owned());
        }
        Ok(())
    }

    /// A transcription may start with a program's constant or with a random digest, so it needs a stricter test.
    fn scan_first_bytes(&mut self, bytes: &[u8]) {
        if self.transcription_depth == 0 || !lacks_key_material(bytes) {
            self.secrets.scan_first_bytes(bytes);
        }
    }

    /// Nobody can read the rest of a truncated stream.
    fn report_error(&mut self, error: DecoderError) {
        if let Some(error) = error.filter(|error| error.kind() != io::ErrorKind::UnexpectedEof) {
            self.secrets.archive_error = Some(error.to_string());
        }
    }

    /// Runs `scan` on `content`, which is one level deeper than the current stream.
    fn scan_level(
        &mut self,
        content: &mut dyn Read,
        scan: impl FnOnce(&mut Self, &mut Input) -> io::Result<()>,
    ) -> io::Result<DecoderError> {
        let mut input = Input::new(content, self.remaining_bytes);
        if self.depth == MAX_DEPTH {
            self.remaining_bytes.set(0);
        }
        self.depth += 1;
        scan(self, &mut input)?;
        self.depth -= 1;
        self.secrets.has_hearth_key |= input.has_hearth_key;
        Ok(input.error)
    }

    fn scan_member(&mut self, name: &[u8], content: &mut dyn Read) -> io::Result<DecoderError> {
        let path = Path::new(OsStr::from_bytes(name));
        self.scan_level(content, |search, input| search.scan_stream(path, input))
    }

    /// Searches the headers of a container as text and for base64. `bytes` may end within a run, so
    /// the errors of decoders do not count.
    fn scan_metadata(&mut self, bytes: &[u8]) -> io::Result<()> {
        let archive_error = self.secrets.archive_error.take();
        self.secrets.scan_text(Path::new(""), bytes);
        let mut runs = RunCollector::default();
        runs.push_text(bytes, &mut self.visit_runs())?;
        runs.finish_run(&mut self.visit_runs())?;
        self.secrets.archive_error = archive_error;
        Ok(())
    }

    /// Consumes the compressed streams and tar archives at the start of `input`.
    fn scan_containers(&mut self, path: &Path, input: &mut Input) -> io::Result<DecoderError> {
        while self.remaining_bytes.get() > 0 {
            let bytes = input.peek_bytes(TAR_BLOCK_BYTES);
            let error = if is_tar_header(bytes) {
                self.scan_tar_archive(input)?
            } else if let Some(format) = Compression::detect_format(bytes) {
                // A header may have a comment.
                let header_bytes = if input.position == 0 {
                    CHUNK_BYTES
                } else {
                    TAR_BLOCK_BYTES
                };
                let bytes = input.peek_bytes(header_bytes);
                self.scan_metadata(&bytes[..bytes.len().min(header_bytes)])?;
                let name = path.file_stem().unwrap_or_default().as_bytes();
                self.scan_member(name, &mut Decompressor::new(format, input)?)?
            } else {
                break;
            };
            if error.is_some() {
                return Ok(error);
            }
        }
        Ok(None)
    }

    /// Reads one member at a time, so that the bytes after the last one stay in `input`.
    fn scan_tar_archive(&mut self, input: &mut Input) -> io::Result<DecoderError> {
        let mut names = MemberNames::default();
        while self.remaining_bytes.get() > 0 {
            let start = input.position;
            let error = self.scan_tar_member(input, &mut names)?;
            // No member follows the end of a truncated archive.
            if error.is_some() {
                return Ok(error.filter(|_| !input.peek_bytes(1).is_empty()));
            }
            let padding_bytes = start.wrapping_sub(input.position) % TAR_BLOCK_BYTES as u64;
            io::copy(&mut input.take(padding_bytes), &mut io::sink())?;
            // `tar` skips a damaged header, so any other complete block is an error of the next member.
            let block = input.peek_bytes(TAR_BLOCK_BYTES).get(..TAR_BLOCK_BYTES);
            if block.is_none_or(|block| block.iter().all(|byte| *byte == 0)) {
                input.skip_zeros();
                if !is_tar_header(input.peek_bytes(TAR_BLOCK_BYTES)) {
                    break;
                }
            }
        }
        Ok(None)
    }

    fn scan_tar_member(
        &mut self,
        input: &mut Input,
        names: &mut MemberNames,
    ) -> io::Result<DecoderError> {
        // The record has the header, long names and pax records, also those that `tar` cannot parse.
        let record = &RefCell::new(Some(Vec::new()));
        let mut archive = tar::Archive::new(RecordingReader { input, record });
        let result = archive.entries()?.next();
        self.scan_metadata(&record.take().unwrap_or_default())?;
        let mut entry = match result {
            Some(Ok(entry)) => entry,
            result => return Ok(result.and_then(Result::err)),
        };
        let name = entry.path_bytes().into_owned();
        self.secrets.has_version_control_data |= names.insert_name(&name);
        if entry.header().entry_type().is_file()
            && let Ok(Some(extensions)) = entry.pax_extensions()
        {
            let attributes = extensions
                .flatten()
                .filter(|extension| extension.key().is_ok_and(|key| key.contains(".xattr.")));
            for attribute in attributes {
                self.scan_member(b"", &mut attribute.value_bytes())?;
            }
        }
        if entry.header().entry_type().is_gnu_sparse() && entry.size() > self.remaining_bytes.get()
        {
            // Its holes would use up the limit, so only its stored bytes are searched.
            self.secrets.exceeds_limits = true;
            let stored_bytes = entry.header().entry_size().unwrap_or(0);
            return self.scan_member(&name, &mut archive.into_inner().take(stored_bytes));
        }
        self.scan_member(&name, &mut entry)
    }

    /// Only Hearth's keys count, because libraries such as GnuTLS embed the keys of their self-tests.
    fn scan_elf_file(&mut self, path: &Path, input: &mut Input) -> io::Result<bool> {
        let outer_secrets = std::mem::take(&mut self.secrets);
        let has_container = self.scan_plain_stream(path, input)?;
        let has_hearth_key = self.secrets.has_hearth_key;
        self.secrets = outer_secrets;
        self.secrets.has_hearth_key |= has_hearth_key;
        Ok(has_container)
    }

    /// Searches the rest of `input` as text, and for base64 and containers. Returns whether it has a container.
    fn scan_plain_stream(&mut self, path: &Path, input: &mut Input) -> io::Result<bool> {
        let mut window = Vec::new();
        let mut runs = RunCollector::default();
        let mut wide_runs = None;
        let mut transcriptions = TranscriptionCollector::default();
        // The input from the first window with a signature.
        let mut spool = None;
        loop {
            let overlap_bytes = window.len();
            window.extend_from_slice(input.peek_bytes(CHUNK_BYTES));
            input.consume(window.len() - overlap_bytes);
            if window.len() == overlap_bytes {
                break;
            }
            self.secrets.scan_text(path, &window);
            runs.push_text(&window[overlap_bytes..], &mut self.visit_runs())?;
            self.scan_wide_text(path, &window, overlap_bytes, &mut wide_runs)?;
            self.scan_transcriptions(&transcriptions.push_text(&window[overlap_bytes..]))?;
            if let Some(spool) = &mut spool {
                SpooledTempFile::write_all(spool, &window[overlap_bytes..])?;
            } else if overlap_bytes == 0 && is_zlib_header(&window)
                || find_embedded_containers(&window).next().is_some()
            {
                spool
                    .insert(SpooledTempFile::new(MAX_SPOOL_MEMORY_BYTES))
                    .write_all(&window)?;
            }
            window.drain(..window.len().saturating_sub(OVERLAP_BYTES));
        }
        for runs in wide_runs.iter_mut().chain([&mut runs]) {
            runs.finish_run(&mut self.visit_runs())?;
        }
        self.scan_transcriptions(&transcriptions.finish())?;
        spool.map_or(Ok(false), |mut spool| self.scan_spool(&mut spool))
    }

    /// Each one may be a wrong guess, so the errors of decoders do not count.
    fn scan_transcriptions(&mut self, text: &[u8]) -> io::Result<()> {
        if self.transcription_depth == MAX_TRANSCRIPTION_DEPTH {
            return Ok(());
        }
        let archive_error = self.secrets.archive_error.take();
        self.transcription_depth += 1;
        for transcription in decode_text(text) {
            for start in transcription.value_starts {
                let bytes = &transcription.bytes[start..];
                self.scan_first_bytes(&bytes[..bytes.len().min(CHUNK_BYTES)]);
            }
            self.scan_member(b"", &mut &transcription.bytes[..])?;
        }
        self.transcription_depth -= 1;
        self.secrets.archive_error = archive_error;
        Ok(())
    }

    /// Every pattern is ASCII, so it removes the zeros. `runs` exists while consecutive windows have such text.
    fn scan_wide_text(
        &mut self,
        path: &Path,
        window: &[u8],
        overlap_bytes: usize,
        runs: &mut Option<RunCollector>,
    ) -> io::Result<()> {
        if !window.contains(&0) || !WIDE_TEXT.is_match(window) {
            return runs
                .take()
                .map_or(Ok(()), |mut runs| runs.finish_run(&mut self.visit_runs()));
        }
        let text = Vec::from_iter(window.iter().copied().filter(|byte| *byte != 0));
        self.secrets.has_hearth_key |= hearth_io::key_file::contains_private_key(&text[..])?;
        self.secrets.scan_text(path, &text);
        let overlap = &window[..if runs.is_some() { overlap_bytes } else { 0 }];
        let start = overlap.iter().filter(|byte| **byte != 0).count();
        runs.get_or_insert_default()
            .push_text(&text[start..], &mut self.visit_runs())
    }

    fn visit_runs(&mut self) -> impl FnMut(&mut dyn Read, RunStart) -> io::Result<()> {
        |content, start| {
            let path = Path::new("");
            let error = self.scan_level(content, |search, input| {
                let archive_error = search.secrets.archive_error.clone();
                if start == RunStart::Misaligned {
                    search.scan_plain_stream(path, input)?;
                } else {
                    search.scan_stream(path, input)?;
                }
                // Any other start is probably wrong, so its errors say nothing about the file.
                if start != RunStart::Block {
                    search.secrets.archive_error = archive_error;
                }
                Ok(())
            })?;
            error.map_or(Ok(()), Err)
        }
    }

    /// Searches the containers at any offset of `spool`, and returns whether it has one. A zip file
    /// may have members that its directory does not list, such as overwritten ones.
    fn scan_spool(&mut self, spool: &mut SpooledTempFile) -> io::Result<bool> {
        let mut names = MemberNames::default();
        let listed_members = self.scan_zip_directory(spool, &mut names)?;
        let mut has_container = !listed_members.is_empty();
        let mut window = Vec::new();
        // The containers before `searched_end` are searched.
        let mut searched_end = 0;
        for window_start in (0..spool.seek(SeekFrom::End(0))?).step_by(CHUNK_BYTES) {
            spool.seek(SeekFrom::Start(window_start))?;
            window.clear();
            Read::by_ref(spool)
                .take((CHUNK_BYTES + TAR_BLOCK_BYTES) as u64)
                .read_to_end(&mut window)?;
            let zlib_index = (window_start == 0 && is_zlib_header(&window)).then_some(0);
            let mut indexes = Vec::from_iter(find_embedded_containers(&window).chain(zlib_index));
            indexes.retain(|index| *index < CHUNK_BYTES);
            indexes.sort_unstable();
            for start in indexes.iter().map(|index| window_start + *index as u64) {
                let listed_member = listed_members.range(..=start).next_back();
                if start < searched_end || listed_member.is_some_and(|(_, end)| start < *end) {
                    continue;
                }
                spool.seek(SeekFrom::Start(start))?;
                let mut input = Input::new(spool, self.remaining_bytes);
                if self.scan_embedded_container(&mut input, &mut names)? {
                    has_container = true;
                    searched_end = start + input.position;
                }
                input.error.map_or(Ok(()), Err)?;
            }
        }
        Ok(has_container)
    }

    /// Returns whether the consumed part of `input` is a container that has been searched completely.
    fn scan_embedded_container(
        &mut self,
        input: &mut Input,
        names: &mut MemberNames,
    ) -> io::Result<bool> {
        if let Some(header) = ZipHeader::parse(input) {
            self.secrets.has_version_control_data |= names.insert_name(&header.name);
            let error = match header.open_member(input) {
                Ok(mut content) => self.scan_member(&header.name, &mut content)?,
                Err(error) => Some(error),
            };
            let is_complete = error.is_none();
            self.report_error(error);
            return Ok(is_complete);
        }
        let bytes = input.peek_bytes(TAR_BLOCK_BYTES);
        let error = if is_zlib_header(bytes) && !is_tar_header(bytes) {
            self.scan_member(b"", &mut flate2::bufread::ZlibDecoder::new(&mut *input))?
        } else {
            self.scan_containers(Path::new(""), input)?
        };
        Ok(error.is_none() && input.position > 0)
    }

    /// Searches the members in the central directory of `spool`, and returns the end of each by its start.
    fn scan_zip_directory(
        &mut self,
        spool: &mut SpooledTempFile,
        names: &mut MemberNames,
    ) -> io::Result<BTreeMap<u64, u64>> {
        let mut members = BTreeMap::new();
        spool.rewind()?;
        let mut reader = BufReader::new(spool);
        let is_zip = reader.fill_buf()?.starts_with(ZIP_SIGNATURE);
        let mut archive = match zip::ZipArchive::new(reader) {
            Ok(archive) => archive,
            Err(error) => {
                self.report_error(is_zip.then(|| io::Error::other(error)));
                return Ok(members);
            }
        };
        for index in 0..archive.len() {
            let error = match archive.by_index(index) {
                Ok(mut member) => {
                    let name = member.name_raw().to_owned();
                    self.secrets.has_version_control_data |= names.insert_name(&name);
                    let data_start = member.data_start().unwrap_or_default();
                    let end = data_start.saturating_add(member.compressed_size());
                    members.insert(member.header_start(), end);
                    self.scan_member(&name, &mut member)?
                }
                Err(error) => Some(error.into()),
            };
            // The directory follows each member, so none is truncated.
            self.report_error(error.map(io::Error::other));
        }
        Ok(members)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sparse_member_beyond_the_limit_hides_no_key() {
        let directory = tempfile::tempdir().unwrap();
        let key_path = directory.path().join("key");
        hearth_io::key_file::write_key_file(&key_path, &hearth_core::SecretKey::generate())
            .unwrap();
        let key = fs_err::read(key_path).unwrap();
        let mut encoder = flate2::write::GzEncoder::new(Vec::new(), Default::default());
        encoder.write_all(&key.repeat(10)).unwrap();
        let compressed_key = encoder.finish().unwrap();
        for contents in [[&compressed_key[..], b"other"], [b"other", &compressed_key]] {
            let mut builder = tar::Builder::new(Vec::new());
            for content in contents {
                let mut header = tar::Header::new_gnu();
                header.set_entry_type(tar::EntryType::GNUSparse);
                header.set_size(content.len() as u64);
                let fields = header.as_gnu_mut().unwrap();
                fields.set_real_size(MAX_DECODED_BYTES + content.len() as u64);
                fields.sparse[0].set_offset(MAX_DECODED_BYTES);
                fields.sparse[0].set_length(content.len() as u64);
                builder.append_data(&mut header, "member", content).unwrap();
            }
            let archive = builder.into_inner().unwrap();
            let secrets = scan_file("sparse.tar".as_ref(), &archive[..]).unwrap();
            assert!(secrets.exceeds_limits && secrets.has_hearth_key);
        }
    }
}
