//! The properties of a program that decide its random streams and how its edits are dated.

use std::cell::OnceCell;
use std::fs::File;
use std::io::Read;

use rustix::fs::{Mode, OFlags};

const GO_NOTE_TYPE_AND_NAME: &[u8] = b"\x04\0\0\0Go\0\0";
const GO_NOTE_SEARCH_BYTES: u64 = 32 << 10;
const SHELLS: [&str; 5] = ["ash", "bash", "dash", "sh", "zsh"];

/// How the supervisor treats the program that a process runs.
#[derive(Default)]
pub(super) struct Program {
    /// The path of the executable.
    pub path: Vec<u8>,
    pub entry_address: u64,
    pub is_shell: bool,
    /// The environment announces a job server, as those of `make -j` and Cargo do.
    pub is_parallel_job: bool,
    is_go: OnceCell<bool>,
}

impl Program {
    pub(super) fn new(path: Vec<u8>, entry_address: u64, environment: &[&[u8]]) -> Self {
        let name = path.rsplit(|byte| *byte == b'/').next().unwrap_or_default();
        Self {
            entry_address,
            is_shell: SHELLS.iter().any(|shell| shell.as_bytes() == name),
            is_parallel_job: environment.iter().copied().any(announces_parallel_jobs),
            is_go: OnceCell::new(),
            path,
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
            memchr::memmem::find(&start, GO_NOTE_TYPE_AND_NAME).is_some()
        })
    }
}

fn announces_parallel_jobs(variable: &[u8]) -> bool {
    let variable = variable.strip_prefix(b"CARGO_").unwrap_or(variable);
    variable.strip_prefix(b"MAKEFLAGS=").is_some_and(|flags| {
        (flags.split(|byte| *byte == b' ')).any(|flag| flag.starts_with(b"-j") && flag != b"-j1")
    })
}
