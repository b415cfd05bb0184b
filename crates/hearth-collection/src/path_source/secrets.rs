//! Recognizes private keys, netrc passwords and the data of version control systems.

use std::ffi::OsStr;
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::LazyLock;

use hearth_io::key_file::contains_private_key;
use regex::bytes::Regex;

use super::binary_keys::is_binary_key;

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

/// PEM (RFC 7468), OpenSSH, OpenPGP, RFC 4716's variant for private keys, and PuTTY.
static KEY_HEADER: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"BEGIN [A-Z0-9 ]{0,32}PRIVATE KEY( BLOCK)? ?----|Private-Lines: [0-9]")
        .expect("the pattern is valid")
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
    /// Whether it is a patch that writes below `.git` or the like.
    pub(crate) has_version_control_data: bool,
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

/// Searches `contents`, which are those of the file `path`. In an ELF file only Hearth's keys count,
/// because libraries such as GnuTLS embed the keys of their self-tests.
pub(crate) fn scan_file(path: &Path, mut contents: impl Read) -> io::Result<FileSecrets> {
    let is_patch = path
        .extension()
        .is_some_and(|extension| extension == "patch" || extension == "diff");
    let is_netrc = path
        .file_name()
        .is_some_and(|name| name == ".netrc" || name == "_netrc");
    let mut read_chunk =
        |buffer: &mut Vec<u8>| contents.by_ref().take(CHUNK_BYTES).read_to_end(buffer);
    let mut buffer = Vec::new();
    read_chunk(&mut buffer)?;
    let is_elf = buffer.starts_with(b"\x7fELF");
    let is_utf16 = matches!(buffer[..], [0xff, 0xfe, ..] | [0xfe, 0xff, ..]);
    let mut secrets = FileSecrets {
        has_other_key: is_binary_key(&buffer),
        ..FileSecrets::default()
    };
    loop {
        if is_utf16 {
            // Every pattern is ASCII.
            buffer.retain(|byte| *byte != 0);
        }
        secrets.has_hearth_key |= contains_private_key(&buffer[..])?;
        secrets.has_other_key |= !is_elf
            && (contains_encoded_key(&buffer)
                || contains_age_key(&buffer)
                || AGENT_KEY.is_match(&buffer));
        secrets.has_password |= is_netrc && NETRC_PASSWORD.is_match(&buffer);
        secrets.has_version_control_data |= is_patch && patches_version_control_data(&buffer);
        buffer.drain(..buffer.len().saturating_sub(OVERLAP_BYTES));
        if read_chunk(&mut buffer)? == 0 {
            return Ok(secrets);
        }
    }
}

/// A manual's placeholder has no digit.
fn contains_age_key(bytes: &[u8]) -> bool {
    AGE_KEY
        .captures_iter(bytes)
        .any(|captures| captures[1].iter().any(u8::is_ascii_digit))
}

/// A header counts only with a line of base64 after it, since parsers and manuals quote it too. The
/// key may be indented, or quoted in JSON, in source code or in a patch.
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
        window[..end.unwrap_or(window.len())]
            .split(|byte| !byte.is_ascii_alphanumeric() && !b"+/".contains(byte))
            .any(is_key_line)
    })
}

fn patches_version_control_data(bytes: &[u8]) -> bool {
    PATCHED_PATH.captures_iter(bytes).any(|captures| {
        let path = Path::new(OsStr::from_bytes(&captures[1]));
        path.parent()
            .is_some_and(|parent| parent.iter().any(is_version_control_name))
    })
}
