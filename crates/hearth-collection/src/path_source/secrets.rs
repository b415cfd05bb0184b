//! Recognizes private keys, netrc passwords and the data of version control systems.

use std::ffi::OsStr;
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::LazyLock;

use base64::Engine;
use base64::engine::general_purpose::{GeneralPurpose, NO_PAD};
use hearth_io::key_file::contains_private_key;
use regex::bytes::Regex;

use super::binary_keys::is_binary_key;
use super::containers::Container;

const VERSION_CONTROL_NAMES: &[&str] = &[
    ".bzr",
    ".fslckout",
    ".git",
    ".git-credentials",
    ".hg",
    ".jj",
    ".pijul",
    ".repo",
    ".sl",
    ".svn",
    "_darcs",
    "_FOSSIL_",
    "_MTN",
];
/// The entries by which a bare Git repository and the `CVS` directory of a checkout are known.
const VERSION_CONTROL_LAYOUTS: [[&str; 3]; 2] = [
    ["HEAD", "objects", "refs"],
    ["Entries", "Repository", "Root"],
];
const CHUNK_BYTES: u64 = 1 << 16;
/// The text after a key's header in which its body must start. It has room for PEM and OpenPGP headers.
const KEY_WINDOW_BYTES: usize = 512;
/// Consecutive chunks share this much, so that a header and its window are complete in one of them.
const OVERLAP_BYTES: usize = 2 * KEY_WINDOW_BYTES;
const MIN_KEY_LINE_BYTES: usize = 40;
/// Runs of this many lowercase letters make up 15% of random base64, and most of an identifier or a path.
const MIN_WORD_BYTES: usize = 3;
const MAX_KEY_WORD_PERCENT: usize = 40;
/// The number of containers and encodings around a searched file. A `.tar.gz` has two.
pub(super) const MAX_DEPTH: u32 = 12;
/// The total size of what one file holds.
pub(super) const MAX_DECODED_BYTES: u64 = 16 << 30;

const BASE64: GeneralPurpose = GeneralPurpose::new(
    &base64::alphabet::STANDARD,
    NO_PAD.with_decode_allow_trailing_bits(true),
);
/// A line break with its indentation, which may be escaped as in JSON.
const LINE_BREAK: &str = r"(?:\r?\n|\\r|\\n)+[ \t]*";
static BASE64_SEPARATOR: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(LINE_BREAK).expect("the pattern is valid"));
/// Each line but the last has at least 60 digits. The shortest key has 64.
static BASE64_RUN: LazyLock<Regex> = LazyLock::new(|| {
    let line = "[A-Za-z0-9+/]{60,}";
    Regex::new(&format!(
        "{line}(?:{LINE_BREAK}{line})*(?:{LINE_BREAK}[A-Za-z0-9+/]+)?"
    ))
    .expect("the pattern is valid")
});

/// PEM (RFC 7468), OpenSSH, OpenPGP, RFC 4716's variant for private keys, and PuTTY.
static KEY_HEADER: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"BEGIN [A-Z0-9 ]{0,32}PRIVATE KEY( BLOCK)? ?----|Private-Lines: [0-9]")
        .expect("the pattern is valid")
});
/// What lies between a header and its body in a plain, indented, commented, patched or JSON text.
static KEY_INDENTATION: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"^(?:[-+/\s#*;>]|\\[rnt])*\\?$").expect("the pattern is valid"));
/// A run that may be base64, or else a URL, whose path is no such run.
static KEY_LINE_OR_URL: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"://[A-Za-z0-9+/._~%:#?=&-]*|([A-Za-z0-9+/]+)").expect("the pattern is valid")
});
static AGE_KEY: LazyLock<Regex> =
    LazyLock::new(|| Regex::new("AGE-SECRET-KEY-1([0-9A-Z]{58})").expect("the pattern is valid"));
/// The extended format of gpg-agent's `private-keys-v1.d`.
static AGENT_KEY: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?m-u)^Key: \((protected-)?private-key\s+\(").expect("the pattern is valid")
});
static NETRC_PASSWORD: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?m-u)^([^#\n]*\s)?password\s+\S").expect("the pattern is valid")
});
static PATCHED_PATH: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"(?m-u)^\+\+\+ ([^\t\n]+)").expect("the pattern is valid"));

/// What a file contains.
#[derive(Debug, Default)]
pub(crate) struct FileSecrets {
    pub(crate) has_hearth_key: bool,
    pub(crate) has_other_key: bool,
    /// Whether it is a netrc file with a password.
    pub(crate) has_password: bool,
    /// Whether it is a patch or an archive that writes below `.git` or the like.
    pub(crate) has_version_control_data: bool,
    /// Whether the search ended at [`MAX_DEPTH`] or [`MAX_DECODED_BYTES`].
    pub(crate) exceeds_limits: bool,
    /// Why a member of an archive was not searched.
    pub(crate) archive_error: Option<String>,
}

pub(super) fn is_version_control_path(path: &Path, is_directory: bool) -> bool {
    let has_layout = |names: &[&str; 3]| names.iter().all(|name| path.join(name).exists());
    path.file_name().is_some_and(is_version_control_name)
        || is_directory && VERSION_CONTROL_LAYOUTS.iter().any(has_layout)
}

fn is_version_control_name(name: &OsStr) -> bool {
    VERSION_CONTROL_NAMES
        .iter()
        .any(|candidate| name.eq_ignore_ascii_case(candidate))
}

/// Searches `contents`, which are those of the file `path`, and whatever they hold in base64,
/// compressed or as an archive.
pub(crate) fn scan_file(path: &Path, mut contents: impl Read) -> io::Result<FileSecrets> {
    let mut search = Search::default();
    search.scan_stream(path, &mut contents, 0)?;
    Ok(search.secrets)
}

/// The search of one file.
#[derive(Default)]
struct Search {
    secrets: FileSecrets,
    decoded_bytes: u64,
}

impl Search {
    /// `depth` is the number of containers and encodings around `input`.
    fn scan_stream(&mut self, path: &Path, input: &mut dyn Read, depth: u32) -> io::Result<()> {
        let mut buffer = Vec::new();
        // What precedes an error of a decoder is searched too.
        let result = input.take(CHUNK_BYTES).read_to_end(&mut buffer);
        let Some(container) = Container::detect_format(&buffer) else {
            self.scan_plain_stream(path, buffer, input, depth)?;
            return result.map(drop);
        };
        let mut remaining = buffer.chain(&mut *input).take(MAX_DECODED_BYTES);
        let result = container.visit_members(path, &mut remaining, &mut |member_path, member| {
            self.secrets.has_version_control_data |=
                member_path.iter().any(is_version_control_name);
            self.scan_nested_stream(member_path, member, depth);
        });
        if let Err(error) = result {
            self.secrets.archive_error = Some(error.to_string());
        }
        self.secrets.exceeds_limits |= remaining.limit() == 0;
        self.scan_plain_stream(path, buffer, input, depth)
    }

    fn scan_nested_stream(&mut self, path: &Path, input: &mut dyn Read, parent_depth: u32) {
        self.secrets.exceeds_limits |= parent_depth == MAX_DEPTH;
        if !self.secrets.exceeds_limits {
            // Nobody can read what does not decode.
            let _ = self.scan_stream(path, input, parent_depth + 1);
        }
    }

    /// `buffer` is the start of the stream. In an ELF file only Hearth's keys count, because
    /// libraries such as GnuTLS embed the keys of their self-tests.
    fn scan_plain_stream(
        &mut self,
        path: &Path,
        mut buffer: Vec<u8>,
        input: &mut dyn Read,
        depth: u32,
    ) -> io::Result<()> {
        let is_patch = path
            .extension()
            .is_some_and(|extension| extension == "patch" || extension == "diff");
        let is_netrc = path
            .file_name()
            .is_some_and(|name| name == ".netrc" || name == "_netrc");
        let is_elf = buffer.starts_with(b"\x7fELF");
        let is_utf16 = matches!(buffer[..], [0xff, 0xfe, ..] | [0xfe, 0xff, ..]);
        self.secrets.has_other_key |= is_binary_key(&buffer);
        let mut result = Ok(buffer.len());
        while !matches!(result, Ok(0)) {
            if is_utf16 {
                // Every pattern is ASCII.
                buffer.retain(|byte| *byte != 0);
            }
            let secrets = &mut self.secrets;
            secrets.has_hearth_key |= contains_private_key(&buffer[..])?;
            secrets.has_password |= is_netrc && NETRC_PASSWORD.is_match(&buffer);
            secrets.has_version_control_data |= is_patch && patches_version_control_data(&buffer);
            if !is_elf {
                secrets.has_other_key |= contains_encoded_key(&buffer)
                    || contains_age_key(&buffer)
                    || AGENT_KEY.is_match(&buffer)
                    || buffer.starts_with(b"openssh-key-v1\0");
                for bytes in decode_base64_runs(&buffer) {
                    self.scan_nested_stream(Path::new(""), &mut &bytes[..], depth);
                }
            }
            let byte_count = result?;
            if depth > 0 {
                self.decoded_bytes += byte_count as u64;
            }
            if self.decoded_bytes > MAX_DECODED_BYTES {
                self.secrets.exceeds_limits = true;
                break;
            }
            buffer.drain(..buffer.len().saturating_sub(OVERLAP_BYTES));
            result = input.take(CHUNK_BYTES).read_to_end(&mut buffer);
        }
        Ok(())
    }
}

fn decode_base64_runs(text: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    BASE64_RUN.find_iter(text).flat_map(|run| {
        let digits = BASE64_SEPARATOR
            .replace_all(run.as_bytes(), b"")
            .into_owned();
        // A chunk may start inside a run. A run may start with the `n` of `\n`.
        let is_aligned = text[..run.start()]
            .last()
            .is_some_and(|byte| *byte != b'\\');
        (0..if is_aligned { 1 } else { 4 }).filter_map(move |offset| {
            let digits = &digits[offset..];
            let length = digits.len() - usize::from(digits.len() % 4 == 1);
            BASE64.decode(&digits[..length]).ok()
        })
    })
}

/// A manual's placeholder has no digit.
fn contains_age_key(bytes: &[u8]) -> bool {
    AGE_KEY
        .captures_iter(bytes)
        .any(|captures| captures[1].iter().any(u8::is_ascii_digit))
}

/// A header counts only with a line of base64 after it, since parsers and manuals quote it too. The
/// key may be indented, or quoted in JSON, in source code or in a patch. After other text, a line
/// that consists of words is an identifier or a path.
fn contains_encoded_key(bytes: &[u8]) -> bool {
    let is_key_line = |line: &[u8]| {
        line.len() >= MIN_KEY_LINE_BYTES
            && [
                u8::is_ascii_digit,
                u8::is_ascii_lowercase,
                u8::is_ascii_uppercase,
            ]
            .iter()
            .all(|is_in_class| line.iter().any(is_in_class))
    };
    KEY_HEADER.find_iter(bytes).any(|header| {
        let rest = &bytes[header.end()..];
        let window = &rest[..rest.len().min(KEY_WINDOW_BYTES)];
        let end = window.windows(5).position(|text| text == b"-END ");
        KEY_LINE_OR_URL
            .captures_iter(&window[..end.unwrap_or(window.len())])
            .filter_map(|captures| captures.get(1))
            .filter(|line| is_key_line(line.as_bytes()))
            .any(|line| {
                KEY_INDENTATION.is_match(&window[..line.start()])
                    || !consists_of_words(line.as_bytes())
            })
    })
}

/// The base64 of a DER sequence, which may follow the `n` of `\n`, never counts as words.
fn consists_of_words(text: &[u8]) -> bool {
    if let [b'M', b'A'..=b'I', ..] = text.strip_prefix(b"n").unwrap_or(text) {
        return false;
    }
    let run_lengths = text
        .split(|byte| !byte.is_ascii_lowercase())
        .map(<[u8]>::len);
    let word_bytes: usize = run_lengths.filter(|length| *length >= MIN_WORD_BYTES).sum();
    word_bytes * 100 > text.len() * MAX_KEY_WORD_PERCENT
}

fn patches_version_control_data(bytes: &[u8]) -> bool {
    PATCHED_PATH.captures_iter(bytes).any(|captures| {
        let path = Path::new(OsStr::from_bytes(&captures[1]));
        path.parent()
            .is_some_and(|parent| parent.iter().any(is_version_control_name))
    })
}
