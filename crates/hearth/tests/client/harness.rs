//! A small network and a client directory, and transcripts of commands for snapshots.

use std::fmt::Write;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::time::{Duration, Instant};

use hearth_core::DrawPolicy;
use hearth_devnet::{Devnet, DevnetOptions, Role};
use tempfile::TempDir;

pub(crate) const PROGRAM: &str = env!("CARGO_BIN_EXE_hearth");

/// A directory that is the working directory of every command, with the client's state in `home`.
pub(crate) struct Workspace(TempDir);

impl Drop for Workspace {
    fn drop(&mut self) {
        // `TempDir` cannot remove the store's read-only directories.
        let _ = hearth_io::remove_tree(self.0.path());
    }
}

impl Workspace {
    pub(crate) fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    pub(crate) fn get_path(&self, relative_path: &str) -> PathBuf {
        self.0.path().join(relative_path)
    }

    pub(crate) fn write_file(&self, relative_path: &str, contents: impl AsRef<[u8]>) {
        hearth_io::fs::write_atomic(&self.get_path(relative_path), contents.as_ref()).unwrap();
    }

    /// `line` holds the arguments, separated by spaces.
    pub(crate) fn create_command(&self, line: &str) -> Command {
        let mut command = Command::new(PROGRAM);
        command
            .args(line.split_whitespace())
            .current_dir(self.0.path())
            .env_clear()
            .env("PATH", "/usr/bin:/bin")
            .env("HEARTH_HOME", self.get_path("home"))
            .env("HEARTH_PUBLISHER_KEY_FILE", "network/keys/publisher.key");
        command
    }

    /// Returns the stdout of a command that must succeed.
    pub(crate) fn run(&self, line: &str) -> String {
        let output = self.create_command(line).output().unwrap();
        assert!(
            output.status.success(),
            "{}",
            self.format_output(line, &output, Duration::ZERO)
        );
        String::from_utf8(output.stdout).unwrap()
    }

    #[track_caller]
    pub(crate) fn assert_failure(&self, line: &str, expected_status: u8, expected_text: &str) {
        let transcript = self.record(&[line]);
        assert!(
            transcript.contains(&format!("[exit status: {expected_status}]"))
                && transcript.contains(expected_text),
            "{transcript}"
        );
    }

    pub(crate) fn run_json(&self, line: &str) -> serde_json::Value {
        serde_json::from_str(&self.run(&format!("--json {line}"))).unwrap()
    }

    /// Runs `lines`, and returns them with their output. Lines of stderr start with `! `.
    pub(crate) fn record(&self, lines: &[&str]) -> String {
        let record_line = |line: &&str| {
            let start = Instant::now();
            let output = self.create_command(line).output().unwrap();
            self.format_output(line, &output, start.elapsed())
        };
        lines.iter().map(record_line).collect()
    }

    fn format_output(&self, line: &str, output: &Output, elapsed: Duration) -> String {
        let mut text = format!("$ hearth {line}\n");
        // Progress lines appear only if a command is slow.
        let stderr = String::from_utf8_lossy(&output.stderr);
        for line in stderr.lines().filter(|line| {
            !line.ends_with("fetched and verified")
                && !line.starts_with("Uploaded ")
                && !line.starts_with("Downloaded ")
                && !line.contains("locally; building")
                // A loaded log can miss the timeout of 1 s, but only in a command that took as long.
                && (elapsed < Duration::from_secs(1) || !line.contains("is unconfirmed, because the log did not answer"))
        }) {
            writeln!(text, "! {line}").unwrap();
        }
        text += &String::from_utf8_lossy(&output.stdout);
        if !output.status.success() {
            writeln!(text, "[{}]", output.status).unwrap();
        }
        text.replace(self.0.path().to_str().unwrap(), "[WORKSPACE]")
    }

    pub(crate) fn get_directories(&self) -> hearth_client::Directories {
        hearth_client::Directories::under(&self.get_path("home"))
    }

    pub(crate) fn assert_valid_store(&self) {
        let report = hearth_client::check_store(&self.get_directories(), false).unwrap();
        assert_eq!(report.problems, Vec::<String>::new());
    }
}

/// One replica, scheduler and mirror, three operators, and an initialized client.
pub(crate) struct TestNetwork {
    /// Dropped first, so that no node outlives its directory.
    pub(crate) devnet: Devnet,
    workspace: Workspace,
    pub(crate) runtime: tokio::runtime::Runtime,
}

impl std::ops::Deref for TestNetwork {
    type Target = Workspace;

    fn deref(&self) -> &Workspace {
        &self.workspace
    }
}

impl TestNetwork {
    pub(crate) fn start() -> Self {
        Self::start_with_operators(3)
    }

    pub(crate) fn start_with_operators(operator_count: usize) -> Self {
        Self::start_with_policy(operator_count, DrawPolicy::DEFAULT)
    }

    /// The network and the client assume that two of the three operators may collude, so differing
    /// runs prove no dispute and end as inconclusive.
    pub(crate) fn start_without_dispute_proofs() -> Self {
        let policy = DrawPolicy {
            max_colluding_fraction: 0.5,
            ..DrawPolicy::DEFAULT
        };
        let network = Self::start_with_policy(3, policy);
        network.write_file("half.toml", "[draw]\nmax_colluding_fraction = 0.5\n");
        network.run("init --trust-file network/trust.toml --policy half.toml");
        network
    }

    fn start_with_policy(operator_count: usize, target_policy: DrawPolicy) -> Self {
        Self::start_with_edit(operator_count, target_policy, |_| {})
    }

    /// Calls `edit` before any node starts.
    pub(crate) fn start_with_edit(
        operator_count: usize,
        target_policy: DrawPolicy,
        edit: impl FnOnce(&mut Devnet),
    ) -> Self {
        let workspace = Workspace::new();
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let options = DevnetOptions {
            replica_count: 1,
            mirror_count: 1,
            operator_count,
            target_policy,
            ..DevnetOptions::new(workspace.get_path("network"), PROGRAM)
        };
        let mut devnet = runtime.block_on(async { Devnet::create(options) }).unwrap();
        edit(&mut devnet);
        runtime.block_on(devnet.start()).unwrap();
        workspace.run("init --trust-file network/trust.toml");
        Self {
            devnet,
            workspace,
            runtime,
        }
    }

    /// Publishes `recipes` on `stable`, and waits until the mirror serves the results.
    pub(crate) fn publish(&self, recipes: &[String]) {
        self.write_file("recipes/all.toml", recipes.concat());
        self.run("publish recipes --channel stable --allow-removals --wait --timeout 120");
        self.wait_for_mirror();
    }

    pub(crate) fn wait_for_mirror(&self) {
        let http = hearth_io::build_client(&Default::default()).unwrap();
        self.runtime.block_on(async {
            let log_size = self.devnet.log.fetch_state().await.unwrap().log_size;
            let url = &self.devnet.genesis.services.mirror_urls[0];
            let served_size =
                hearth_evidence::fetch_served_size(&http, url, log_size, Duration::from_secs(30));
            assert!(served_size.await.unwrap() >= log_size);
        });
    }

    pub(crate) fn get_data_directory(&self, role: Role) -> PathBuf {
        self.devnet.nodes[self.devnet.list_indexes(role)[0]].get_data_directory()
    }

    /// Runs `work` while every node is stopped.
    pub(crate) fn restart_after(&mut self, work: impl FnOnce(&Self)) {
        self.stop_nodes();
        work(self);
        self.devnet
            .nodes
            .iter_mut()
            .for_each(|node| node.start().unwrap());
        for index in 0..self.devnet.nodes.len() {
            self.runtime
                .block_on(self.devnet.wait_until_healthy(index))
                .unwrap();
        }
    }

    pub(crate) fn stop_nodes(&mut self) {
        self.devnet.nodes.iter_mut().for_each(|node| node.kill());
    }

    /// Copies the mirror's files to `relative_path`.
    pub(crate) fn copy_mirror(&mut self, relative_path: &str) {
        self.restart_after(|network| {
            copy_tree(
                &network.get_data_directory(Role::Mirror),
                &network.get_path(relative_path),
            )
        });
    }
}

pub(crate) fn copy_tree(from: &Path, to: &Path) {
    assert!(
        Command::new("cp")
            .arg("-a")
            .args([from, to])
            .status()
            .unwrap()
            .success()
    );
}

/// Formats the recipe of a synthetic package. `fields` is added to its job.
pub(crate) fn format_recipe(
    name: &str,
    version: &str,
    dependencies: &[&str],
    fields: &str,
) -> String {
    let size = if fields.contains("output_bytes") {
        ""
    } else {
        "output_bytes = 1000"
    };
    format!(
        "[[package]]\nname = {name:?}\nversion = {version:?}\ndescription = \"The {name} package\"\n\
         runtime_dependencies = {dependencies:?}\n[package.synthetic]\ncpu_ms = 0\n{size}\n{fields}\n"
    )
}

pub(crate) fn skip_serial(recipe: &str) -> String {
    recipe.replace("[[package]]", "[[package]]\nskip_serial = true")
}

/// `libc` at `libc_version`, `zlib` and `lua`, which need it, and the independent `data`.
pub(crate) fn list_sample_recipes(libc_version: &str) -> Vec<String> {
    vec![
        format_recipe("libc", libc_version, &[], ""),
        format_recipe("zlib", "1.3", &["libc"], ""),
        format_recipe("lua", "5.4", &["libc"], ""),
        format_recipe("data", "1", &[], ""),
    ]
}

/// Compares a transcript with the snapshot that is named after the test.
macro_rules! assert_transcript {
    ($text:expr) => {
        insta::with_settings!({omit_expression => true, filters => vec![
            (r"[0-9a-f]{64}", "[ID]"),
            (r"\b[0-9a-f]{16}\b", "[ID]"),
            (r"[0-9-]{10}T[0-9:]{8}Z( \([^)]* ago\))?", "[TIME]"),
            (r"for \w+-linux", "for [PLATFORM]"),
            (r"127\.0\.0\.1:[0-9]+", "[ADDRESS]"),
            (r"[0-9.]+ [kM]?B\b", "[SIZE]"),
            (r"[0-9]+ log entries, but this client has seen [0-9]+", "[N] log entries, but this client has seen [M]"),
        ]}, { insta::assert_snapshot!($text) })
    };
}
pub(crate) use assert_transcript;
