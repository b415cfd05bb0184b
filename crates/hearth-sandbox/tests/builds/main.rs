//! Real builds in both profiles, with the host's `/usr` as the root dependency.

mod dependencies;
mod host_faults;
mod imports;
mod isolation;
mod limits;
mod open_bugs;
mod sealing;
mod signals;

use std::collections::BTreeMap;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use hearth_core::SandboxProfile;
use hearth_io::remove_tree;
use hearth_sandbox::{Build, Console, HostError, Input, Limits, Mount, Outcome, run_build};
use tokio_util::sync::CancellationToken;

const ISOLATED_VERSION_2: SandboxProfile = SandboxProfile::Isolated { version: 2 };

fn list_profiles() -> [SandboxProfile; 2] {
    [SandboxProfile::ISOLATED, SandboxProfile::default()]
}

struct Fixture {
    directory: PathBuf,
    profile: SandboxProfile,
    inputs: Vec<Input>,
    sources: Vec<Mount>,
    limits: Limits,
    cancel: CancellationToken,
}

impl Fixture {
    /// The root merges the host's `/usr` with a few links. Nothing is copied.
    fn new(profile: SandboxProfile) -> Self {
        let directory = tempfile::tempdir().unwrap().keep();
        let root = directory.join("root");
        std::fs::create_dir_all(root.join("etc/alternatives")).unwrap();
        symlink("pkg/root", root.join("usr")).unwrap();
        symlink("/usr/bin/gcc", root.join("etc/alternatives/cc")).unwrap();
        let mut inputs = vec![create_input("root", &root)];
        inputs[0].trees.push("/usr".into());
        let limits = Limits {
            timeout_seconds: 120,
            ..Limits::default()
        };
        Self {
            directory,
            profile,
            inputs,
            sources: Vec::new(),
            limits,
            cancel: CancellationToken::new(),
        }
    }

    /// Compiles `code` with the host's C compiler, and shows the program at `/src/<name>`.
    fn add_c_program(&mut self, name: &str, code: &str, flags: &[&str]) {
        let path = self.directory.join(name);
        std::fs::write(path.with_extension("c"), code).unwrap();
        let mut compiler = std::process::Command::new("cc");
        compiler
            .arg(path.with_extension("c"))
            .arg("-pthread")
            .args(flags)
            .arg("-o")
            .arg(&path);
        assert!(compiler.status().unwrap().success());
        self.sources.push(create_mount(name, &path));
    }

    fn run_script(&self, script: &str) -> Result<Outcome, HostError> {
        self.run_with_console(script, Console::Capture)
    }

    fn run_with_console(&self, script: &str, console: Console<'_>) -> Result<Outcome, HostError> {
        run_build(&Build {
            target: hearth_sandbox::Target::Package("test"),
            outputs: &BTreeMap::new(),
            script,
            environment: &BTreeMap::new(),
            root: "root",
            profile: &self.profile,
            format: hearth_core::Format::LATEST,
            inputs: &self.inputs,
            sources: &self.sources,
            scratch_directory: &self.directory.join("scratch"),
            limits: &self.limits,
            cancel: &self.cancel,
            console,
        })
    }

    /// Returns the log of a script that must succeed.
    fn read_log(&self, script: &str) -> String {
        match self.run_script(script).unwrap() {
            Outcome::Success { log, .. } => String::from_utf8_lossy(&log).into_owned(),
            Outcome::Failure { exit_code, log } => {
                panic!(
                    "{} exited with {exit_code}: {}",
                    self.profile.get_name(),
                    String::from_utf8_lossy(&log)
                )
            }
        }
    }
}

impl Drop for Fixture {
    fn drop(&mut self) {
        remove_tree(&self.directory).unwrap();
    }
}

/// Returns a declared build dependency.
fn create_input(name: &str, path: &Path) -> Input {
    Input {
        name: name.into(),
        trees: vec![path.into()],
        is_layered: false,
        distance: 0,
        runtime_tree_count: 0,
    }
}

fn create_mount(name: &str, path: &Path) -> Mount {
    Mount {
        name: name.into(),
        path: path.into(),
    }
}
