//! A temporary directory in which tests run the real binary.

use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use tempfile::TempDir;

pub(crate) struct Workspace {
    nodes: Vec<(String, Child)>,
    directory: TempDir,
}

impl Workspace {
    pub(crate) fn new() -> Self {
        Self {
            nodes: Vec::new(),
            directory: tempfile::tempdir().unwrap(),
        }
    }

    pub(crate) fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub(crate) fn write_file(&self, name: &str, text: &str) {
        hearth_io::fs::write_atomic(&self.get_path(name), text.as_bytes()).unwrap();
    }

    pub(crate) fn create_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_hearth"));
        command
            .args(arguments.split_whitespace())
            .current_dir(self.directory.path())
            .env("HEARTH_HOME", self.get_path("home"))
            .env("HEARTH_TRUST_FILE", "network/trust.toml")
            .env("TMPDIR", self.directory.path());
        command
    }

    /// Checks the exit code, and returns stdout for 0 and stderr otherwise.
    #[track_caller]
    pub(crate) fn run_expecting(&self, expected_code: i32, arguments: &str) -> String {
        let output = self.create_command(arguments).output().unwrap();
        let [stdout, stderr] =
            [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        assert_eq!(
            output.status.code(),
            Some(expected_code),
            "hearth {arguments}\n{stdout}{stderr}"
        );
        if expected_code == 0 { stdout } else { stderr }
            .trim()
            .to_owned()
    }

    #[track_caller]
    pub(crate) fn run(&self, arguments: &str) -> String {
        self.run_expecting(0, arguments)
    }

    pub(crate) fn run_for_stderr(&self, arguments: &str) -> String {
        String::from_utf8(self.create_command(arguments).output().unwrap().stderr).unwrap()
    }

    /// Starts the node in `directory`, after stopping any that runs there.
    pub(crate) fn start_node(&mut self, role: &str, directory: &str) {
        self.stop_node(directory);
        let mut command = self.create_command(&format!(
            "node {role} --exit-with-stdin --config {directory}/config.toml"
        ));
        let child = command
            .env("HEARTH_LOG", "off")
            .stdin(Stdio::piped())
            .spawn()
            .unwrap();
        self.nodes.push((directory.to_owned(), child));
    }

    pub(crate) fn stop_node(&mut self, directory: &str) {
        for (_, mut child) in self.nodes.extract_if(.., |node| node.0 == directory) {
            child.kill().unwrap();
            child.wait().unwrap();
        }
    }
}

impl Drop for Workspace {
    fn drop(&mut self) {
        while let Some((directory, _)) = self.nodes.last() {
            self.stop_node(&directory.clone());
        }
    }
}
