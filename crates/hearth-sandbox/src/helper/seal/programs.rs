//! The properties of a program that decide its random streams and how its edits are dated.

use std::cell::OnceCell;
use std::fs::File;
use std::io::Read;

use hearth_core::SandboxFeatures;
use rustix::fs::{Mode, OFlags};

use super::go_symbols::GoSymbolSection;
use super::go_timers::Breakpoint;
use super::stub::{MONOTONIC_READINGS_OFFSET, StubVariant};
use super::tracee::Tracee;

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
    pub features: SandboxFeatures,
    pub stub_variant: StubVariant,
    is_go: OnceCell<bool>,
    go_symbols: OnceCell<Option<GoSymbolSection>>,
    /// Set before the second thread starts.
    pub go_breakpoints: OnceCell<Option<Vec<Breakpoint>>>,
}

impl Program {
    pub(super) fn new(
        path: Vec<u8>,
        entry_address: u64,
        environment: &[&[u8]],
        features: SandboxFeatures,
        stub_variant: StubVariant,
    ) -> Self {
        let name = path.rsplit(|byte| *byte == b'/').next().unwrap_or_default();
        Self {
            entry_address,
            is_shell: SHELLS.iter().any(|shell| shell.as_bytes() == name),
            is_parallel_job: environment.iter().copied().any(announces_parallel_jobs),
            features,
            stub_variant,
            path,
            ..Self::default()
        }
    }

    /// Returns the address of the stub's variable at `offset`.
    pub(super) fn get_variable_address(&self, offset: u64) -> u64 {
        self.stub_variant.get_private_address() + offset
    }

    /// Returns the latest time that the thread has read from the monotonic clock.
    pub(super) fn read_monotonic_reading(&self, tracee: Tracee) -> Option<u64> {
        let offset = MONOTONIC_READINGS_OFFSET + u64::from(tracee.0 as u8) * 8;
        let [reading] = tracee.read_words(self.get_variable_address(offset))?;
        Some(reading)
    }

    fn open_executable(&self) -> Option<File> {
        let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
        Some(
            rustix::fs::open(&self.path[..], flags, Mode::empty())
                .ok()?
                .into(),
        )
    }

    pub(super) fn get_go_symbols(&self) -> Option<&GoSymbolSection> {
        let find_symbols = || {
            let executable = self
                .features
                .counts_go_timers
                .then(|| self.open_executable())??;
            GoSymbolSection::find_in_file(&executable, self.features)
        };
        self.go_symbols.get_or_init(find_symbols).as_ref()
    }

    pub(super) fn get_go_breakpoints(&self) -> Option<&[Breakpoint]> {
        self.go_breakpoints.get()?.as_deref()
    }

    /// Looks for Go's sections, or the note with its build id at the start of the executable.
    pub(super) fn is_go(&self) -> bool {
        *self.is_go.get_or_init(|| {
            let mut start = Vec::new();
            if let Some(file) = self.open_executable() {
                let _ = file.take(GO_NOTE_SEARCH_BYTES).read_to_end(&mut start);
            }
            memchr::memmem::find(&start, GO_NOTE_TYPE_AND_NAME).is_some()
                || self.get_go_symbols().is_some()
        })
    }
}

fn announces_parallel_jobs(variable: &[u8]) -> bool {
    let variable = variable.strip_prefix(b"CARGO_").unwrap_or(variable);
    variable.strip_prefix(b"MAKEFLAGS=").is_some_and(|flags| {
        flags
            .split(|byte| *byte == b' ')
            .any(|flag| flag.starts_with(b"-j") && flag != b"-j1")
    })
}
