//! Which programs see real file times. The table is part of the profile's version.
//!
//! A program that *records* file times (tar, gzip, ar, Python) must see them clamped to the epoch.
//! A program that *compares* them (make) must see real ones, or it would keep a stale target. A
//! program that *copies* them (cp -p) must see real ones too, or a new file would look old to make.

use std::cell::OnceCell;
use std::fs::File;
use std::io::Read;

use rustix::fs::{Mode, OFlags};

const GO_NOTE_TYPE_AND_NAME: &[u8] = b"\x04\0\0\0Go\0\0";
const GO_NOTE_SEARCH_BYTES: u64 = 32 << 10;
const SHELLS: [&str; 5] = ["ash", "bash", "dash", "sh", "zsh"];
const MAKE_PROGRAMS: [&str; 2] = ["gmake", "make"];
const OTHER_REAL_FILE_TIME_PROGRAMS: [&str; 10] = [
    "[", "cargo", "cp", "install", "mv", "ninja", "rsync", "samu", "test", "touch",
];
const AUTOTOOLS_SCRIPTS: [&str; 5] = [
    "aclocal",
    "autoheader",
    "autom4te",
    "automake",
    "autoreconf",
];

/// How the supervisor treats the program that a process runs.
#[derive(Default)]
pub(super) struct Program {
    /// The path of the executable.
    pub path: Vec<u8>,
    pub is_shell: bool,
    pub sees_real_file_times: bool,
    /// Make warns about every file that is newer than its clock, and cannot print the time.
    pub sees_real_clock: bool,
    /// The program may read far more than a seed from `/dev/urandom`.
    pub reads_bulk_randomness: bool,
    is_go: OnceCell<bool>,
}

impl Program {
    pub(super) fn classify(path: Vec<u8>, arguments: &[&[u8]]) -> Self {
        let name = String::from_utf8_lossy(get_file_name(&path)).into_owned();
        let name = name.as_str();
        let (is_shell, is_make) = (SHELLS.contains(&name), MAKE_PROGRAMS.contains(&name));
        let sees_real_file_times = is_shell
            || is_make
            || OTHER_REAL_FILE_TIME_PROGRAMS.contains(&name)
            || compares_file_times(name, arguments.get(1..).unwrap_or_default());
        let reads_bulk_randomness = matches!(name, "dd" | "head");
        Self {
            path,
            is_shell,
            sees_real_file_times,
            sees_real_clock: is_make,
            reads_bulk_randomness,
            is_go: OnceCell::new(),
        }
    }

    /// Looks for the note with Go's build id, which linkers put at the start of the executable.
    pub(super) fn is_go(&self) -> bool {
        *self.is_go.get_or_init(|| {
            let mut start = Vec::new();
            let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
            if let Ok(file) = rustix::fs::open(&self.path[..], flags, Mode::empty()) {
                let _ = File::from(file)
                    .take(GO_NOTE_SEARCH_BYTES)
                    .read_to_end(&mut start);
            }
            start
                .windows(GO_NOTE_TYPE_AND_NAME.len())
                .any(|window| window == GO_NOTE_TYPE_AND_NAME)
        })
    }
}

/// Recognizes the uses in which a program that can also print file times only compares them.
fn compares_file_times(name: &str, arguments: &[&[u8]]) -> bool {
    let has_prefix = |prefix: &str| {
        arguments
            .iter()
            .any(|argument| argument.starts_with(prefix.as_bytes()))
    };
    let has_flag = |flag: u8| {
        (arguments.iter()).any(|argument| matches!(argument, [b'-', rest @ ..] if rest.first() != Some(&b'-') && rest.contains(&flag)))
    };
    match name {
        "ls" => has_flag(b't') && !has_flag(b'l'),
        "find" => has_prefix("-newer") || has_prefix("-cnewer"),
        "cmake" => has_prefix("cmake_depends") || has_prefix("--check-build-system"),
        "perl" => arguments.iter().take(2).any(|script| {
            AUTOTOOLS_SCRIPTS
                .iter()
                .any(|prefix| get_file_name(script).starts_with(prefix.as_bytes()))
        }),
        _ => false,
    }
}

fn get_file_name(path: &[u8]) -> &[u8] {
    path.rsplit(|byte| *byte == b'/').next().unwrap_or(path)
}
