//! Recognizes private keys, netrc passwords and the data of version control systems.

use std::collections::HashSet;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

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
const VERSION_CONTROL_LAYOUTS: [[&str; 3]; 3] = [
    ["HEAD", "objects", "refs"],
    ["HEAD", "objects", "packed-refs"],
    ["Entries", "Repository", "Root"],
];
/// The first bytes of a bundle of Git or Mercurial.
const VERSION_CONTROL_SIGNATURES: [&[u8]; 6] = [
    b"# v2 git bundle\n",
    b"# v3 git bundle\n",
    b"HG10BZ",
    b"HG10GZ",
    b"HG10UN",
    b"HG20\0",
];
/// The text after a key's header in which its body must start. It has room for PEM and OpenPGP headers.
pub(super) const KEY_WINDOW_BYTES: usize = 512;
const MIN_KEY_LINE_BYTES: usize = 40;
/// Runs of this many lowercase letters make up 15% of random base64, and most of an identifier or a path.
const MIN_WORD_BYTES: usize = 3;
const MAX_KEY_WORD_PERCENT: usize = 40;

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
/// A Hearth key that continues over several lines or string literals. It may lack its last
/// digits, because a transcription omits a short last row.
static WRAPPED_HEARTH_KEY: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r#"(?-u)hearth-secret-key-v1:(?:(?:[\s"'#*+,/>\\-]|\\[nr])*[0-9A-Fa-f]){56}"#)
        .expect("the pattern is valid")
});
/// The extended format of gpg-agent's `private-keys-v1.d`.
static AGENT_KEY: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?m-u)^Key: \((protected-)?private-key\s+\(").expect("the pattern is valid")
});
/// Readers differ on a `#` after the start of a line, so only a whole line is a comment.
static NETRC_PASSWORD: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r#"(?mi-u)^[ \t]*(?:[^#\s][^\n]*\s)?["']?password["']?\s+\S"#)
        .expect("the pattern is valid")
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
    /// Whether the search ended at its limit of levels or of bytes.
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

/// The members of one archive that belong to one of the [`VERSION_CONTROL_LAYOUTS`].
#[derive(Default)]
pub(super) struct MemberNames(HashSet<PathBuf>);

impl MemberNames {
    /// Returns whether the member `name` is version control data, or completes the layout of such data.
    pub(super) fn insert_name(&mut self, name: &[u8]) -> bool {
        let mut path = PathBuf::new();
        // Some zip programs for Windows write backslashes.
        for component in name.split(|byte| matches!(byte, b'/' | b'\\')) {
            let component = OsStr::from_bytes(component);
            if is_version_control_name(component) {
                return true;
            }
            for layout in VERSION_CONTROL_LAYOUTS {
                if layout.iter().any(|name| component == *name) {
                    self.0.insert(path.join(component));
                    if layout.iter().all(|name| self.0.contains(&path.join(name))) {
                        return true;
                    }
                }
            }
            if component != "." {
                path.push(component);
            }
        }
        false
    }
}

impl FileSecrets {
    /// Looks for the formats that are recognized only at the start of a file.
    pub(super) fn scan_first_bytes(&mut self, bytes: &[u8]) {
        self.has_other_key |= is_binary_key(bytes) || bytes.starts_with(b"openssh-key-v1\0");
        self.has_version_control_data |= VERSION_CONTROL_SIGNATURES
            .iter()
            .any(|signature| bytes.starts_with(signature));
    }

    /// `text` is a part of the file `path`.
    pub(super) fn scan_text(&mut self, path: &Path, text: &[u8]) {
        let is_patch = path
            .extension()
            .is_some_and(|extension| extension == "patch" || extension == "diff");
        let is_netrc = path
            .file_name()
            .is_some_and(|name| name == ".netrc" || name == "_netrc");
        self.has_hearth_key |= WRAPPED_HEARTH_KEY.is_match(text);
        self.has_password |= is_netrc && NETRC_PASSWORD.is_match(text);
        self.has_version_control_data |= is_patch && patches_version_control_data(text);
        self.has_other_key |=
            contains_encoded_key(text) || contains_age_key(text) || AGENT_KEY.is_match(text);
    }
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
pub(super) fn consists_of_words(text: &[u8]) -> bool {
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
