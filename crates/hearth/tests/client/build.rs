//! `build` and `challenge`, with the host's shell as the toolchain.

use std::io::Write;
use std::process::{Command, Stdio};

use crate::harness::{TestNetwork, Workspace};

pub(crate) const ROOT_RECIPE: &str = "[[package]]\nname = 'root'\nimport.path = 'sources/root'\n";
const READ_RANDOM_BYTES: &str = "head -c 32 /dev/urandom > $out/random";

/// Copies `sh`, `head` and their libraries into the source of the package `root`.
pub(crate) fn write_root(workspace: &Workspace) {
    write_root_with(workspace, &["/bin/sh", "/usr/bin/head"]);
}

pub(crate) fn write_root_with(workspace: &Workspace, programs: &[&str]) {
    let libraries =
        String::from_utf8(Command::new("ldd").args(programs).output().unwrap().stdout).unwrap();
    let paths = libraries
        .split_whitespace()
        .filter(|word| word.starts_with('/') && !word.ends_with(':'));
    for path in paths.chain(programs.iter().copied()) {
        let copy = workspace.get_path(&format!("recipes/sources/root{path}"));
        std::fs::create_dir_all(copy.parent().unwrap()).unwrap();
        std::fs::copy(path, copy).unwrap();
    }
}

pub(crate) fn format_command(
    name: &str,
    package_fields: &str,
    script: &str,
    command_fields: &str,
) -> String {
    format!(
        "[[package]]\nname = '{name}'\n{package_fields}\n[package.command]\nroot = 'root'\nscript = '{script}'\n{command_fields}\n"
    )
}

fn create_workspace(recipes: &[String]) -> Workspace {
    let workspace = Workspace::new();
    write_root(&workspace);
    workspace.write_file(
        "recipes/all.toml",
        ROOT_RECIPE.to_owned() + &recipes.concat(),
    );
    workspace
}

/// Returns the exit code, and stdout followed by stderr.
fn run_failing(workspace: &Workspace, line: &str) -> (i32, String) {
    let output = workspace.create_command(line).output().unwrap();
    (
        output.status.code().unwrap(),
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap(),
    )
}

#[test]
fn build_mounts_the_runtime_closure_and_reuses_intact_outputs() {
    let workspace = create_workspace(&[
        format_command("tool", "", "echo > $out/file", ""),
        format_command("base", "", "echo base > $out/file", ""),
        format_command(
            "library",
            "runtime_dependencies = ['base']\nbuild_dependencies = ['tool']",
            "",
            "",
        ),
        format_command(
            "program",
            "build_dependencies = ['library']",
            "echo /pkg/* > $out/inputs",
            "",
        ),
    ]);
    let build_program = || {
        let report = &workspace.run_json("build recipes program")[0];
        let path = format!("{}/inputs", report["path"].as_str().unwrap());
        assert_eq!(
            std::fs::read_to_string(&path).unwrap(),
            "/pkg/base /pkg/library /pkg/program /pkg/root\n"
        );
        (path, report["build_seconds"].as_array().unwrap().len())
    };
    assert_eq!(build_program().1, 1);
    let (path, build_count) = build_program();
    assert_eq!(build_count, 0);
    std::fs::remove_file(path).unwrap();
    assert_eq!(build_program().1, 1);
}

#[test]
fn check_shows_differing_bytes_only_without_sealing() {
    let workspace = create_workspace(&[format_command("noisy", "", READ_RANDOM_BYTES, "")]);
    assert!(
        workspace
            .run("build recipes noisy --check")
            .contains("reproduced")
    );
    let (exit_code, text) = run_failing(&workspace, "build recipes noisy --check --isolated");
    assert!(
        exit_code == 3 && text.contains("\nrandom\n  bytes "),
        "{text}"
    );
}

#[test]
fn check_judges_each_output_by_itself() {
    let script = format!("{READ_RANDOM_BYTES}; {READ_RANDOM_BYTES}2; echo >$out/constant");
    let outputs = "outputs = { first = ['random'], second = ['random2'] }";
    let workspace = create_workspace(&[format_command("noisy", outputs, &script, "")]);
    let (_, text) = run_failing(&workspace, "build recipes noisy --check --isolated");
    let statuses = text
        .lines()
        .take(3)
        .filter_map(|line| line.split_whitespace().nth(1));
    assert_eq!(
        Vec::from_iter(statuses),
        ["differs", "differs", "reproduced"],
        "{text}"
    );
    assert!(
        text.contains("\nnoisy:first\n") && text.contains("\nnoisy:second\n"),
        "{text}"
    );
}

#[test]
fn errors_name_the_cause_and_logs_stay_text() {
    let workspace = create_workspace(&[format_command(
        "broken",
        "",
        r#"printf "\033[2Jcause\n"; exit 9"#,
        "",
    )]);
    for line in ["build recipes broken", "build recipes broken --verbose"] {
        let (exit_code, text) = run_failing(&workspace, line);
        assert!(
            exit_code == 3
                && text.contains("\\u{1b}[2Jcause\nhearth: the build exited with code 9"),
            "{text}"
        );
    }
    let (exit_code, text) = run_failing(&workspace, "build recipes brokn");
    assert!(
        exit_code == 2 && text.contains("did you mean broken?"),
        "{text}"
    );
    for (fields, expected) in [
        ("seal = { cpu_count = 0 }", "`cpu_count` is 0"),
        (
            "seal = { epoch = 2147483647 }",
            "later than the system clock",
        ),
        ("seal = { seed = 1 }\nprofile = 'isolated'", "no effect"),
    ] {
        workspace.write_file("recipes/bad.toml", format_command("bad", "", "", fields));
        let (exit_code, text) = run_failing(&workspace, "build recipes");
        assert!(
            exit_code == 2 && text.contains("bad.toml:7:") && text.contains(expected),
            "{text}"
        );
    }
}

#[test]
fn shell_runs_commands_in_the_sandbox_and_caches_nothing() {
    let workspace = create_workspace(&[format_command("hello", "", "echo in $PWD for $out", "")]);
    let mut command = workspace.create_command("build recipes hello --shell");
    let mut shell = command
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::null())
        .spawn()
        .unwrap();
    shell
        .stdin
        .take()
        .unwrap()
        .write_all(b"sh -euc \"$script\"\n")
        .unwrap();
    let output = shell.wait_with_output().unwrap();
    assert!(
        String::from_utf8_lossy(&output.stdout).contains("in /build for /pkg/hello"),
        "{output:?}"
    );
    assert!(workspace.run("build recipes hello").contains("built in"));
}

#[test]
fn challenge_confirms_a_sealed_build_and_not_a_nondeterministic_one() {
    let network = TestNetwork::start();
    check_challenges(&network);
    // The dependent is built on this machine's own copy of `noisy`.
    assert_eq!(
        network.run_json("challenge dependent")["is_confirmed"],
        true
    );
}

#[test]
fn challenge_refuses_the_dependent_of_an_inconclusive_package() {
    let network = TestNetwork::start_without_dispute_proofs();
    check_challenges(&network);
    let (exit_code, text) = run_failing(&network, "challenge dependent");
    assert!(
        exit_code == 3 && text.contains("blocked by its dependency noisy"),
        "{text}"
    );
}

fn check_challenges(network: &TestNetwork) {
    write_root(network);
    network.publish(&[
        ROOT_RECIPE.into(),
        format_command("sealed", "", READ_RANDOM_BYTES, "seal.seed = 7"),
        format_command(
            "noisy",
            "skip_serial = true",
            READ_RANDOM_BYTES,
            "profile = 'isolated'",
        ),
        format_command("dependent", "runtime_dependencies = ['noisy']", "", ""),
    ]);
    network.run("init --trust-file network/trust.toml --channel stable");
    let report = network.run_json("challenge sealed");
    assert_eq!(report["is_confirmed"], true);
    assert_eq!(report["agreeing_operators"].as_array().unwrap().len(), 3);

    let (exit_code, text) = run_failing(network, "challenge noisy");
    assert!(
        exit_code == 3 && text.contains("that of 0 operators") && text.contains("\nrandom\n"),
        "{text}"
    );
}

#[test]
fn keep_going_builds_the_rest_and_keep_failed_keeps_the_files() {
    let workspace = create_workspace(&[
        format_command("broken", "", "echo cause > config.log; false", ""),
        format_command("dependent", "build_dependencies = ['broken']", "", ""),
        format_command("unrelated", "", "", ""),
    ]);
    let (_, text) = run_failing(&workspace, "build recipes --jobs 1");
    assert!(!text.contains("unrelated"), "{text}");
    let (exit_code, text) = run_failing(
        &workspace,
        "build recipes --jobs 2 --keep-going --keep-failed",
    );
    assert!(
        exit_code == 3 && text.contains("unrelated  built") && !text.contains("dependent"),
        "{text}"
    );
    let directory = text
        .lines()
        .find_map(|line| line.strip_prefix("Kept the build's files in "))
        .unwrap();
    assert_eq!(
        std::fs::read(format!("{directory}/build/config.log")).unwrap(),
        b"cause\n"
    );
}

#[test]
fn failure_cancels_a_parallel_build() {
    let workspace = create_workspace(&[
        format_command("endless", "", "while true; do true; done", ""),
        format_command("failing", "", "echo cause; false", ""),
    ]);
    workspace.write_file("limits.toml", "timeout_seconds = 120");
    let (exit_code, text) = run_failing(
        &workspace,
        "build recipes --jobs 2 --verbose --limits-file limits.toml",
    );
    assert!(
        exit_code == 3 && text.contains("failing> cause") && !text.contains("timeout"),
        "{text}"
    );
}

#[test]
fn review_fetches_accepted_dependencies_and_reports_only_new_failures() {
    let mut network = TestNetwork::start();
    write_root(&network);
    let format_dependent = |name, dependency, script| {
        format_command(
            name,
            &format!("build_dependencies = ['{dependency}']"),
            script,
            "",
        )
    };
    let mut recipes = [
        format_dependent("library", "tool", "head /pkg/tool/file > $out/old"),
        format_command("obsolete", "", "", ""),
        format_command("tool", "", "echo > $out/file", ""),
        format_dependent("program", "library", "head /pkg/library/old"),
        format_dependent("plugin", "program", ""),
        format_dependent("broken", "library", "false"),
        ROOT_RECIPE.into(),
    ];
    network.write_file("recipes/all.toml", recipes.concat());
    run_failing(
        &network,
        "publish recipes --channel stable --wait --timeout 120",
    );
    network.wait_for_mirror();
    assert!(
        network
            .run("review recipes --channel stable")
            .contains("Nothing to rebuild")
    );

    recipes[0] = recipes[0].replace("/old", "/new");
    recipes[1] = format_command("new", "", "", "");
    recipes[2] = format_command("tool", "license = 'MIT'", "echo > $out/file", "");
    network.write_file("recipes/all.toml", recipes.concat());
    let (exit_code, text) = run_failing(&network, "review recipes --channel stable");
    for expected in [
        "Added (1): new\nChanged (1): library\nChanged in metadata only (1): tool\nRemoved (1): obsolete\nTo rebuild, at most (5)",
        "Still failing (1): broken\nNewly failing (1): program\nSkipped after a failure (1): plugin\n",
        "on the network: roughly",
        "Using the network's build of tool",
    ] {
        assert!(text.contains(expected), "{text}");
    }
    assert!(exit_code == 3 && !text.contains("Building tool"), "{text}");
    network.run("review recipes --channel stable --dependents 0");

    network.stop_nodes();
    let (exit_code, text) = run_failing(&network, "build recipes library --channel stable");
    assert!(exit_code == 0 && text.contains("Building tool"), "{text}");
}

#[test]
fn build_succeeds_with_an_absent_trust_file() {
    let workspace = create_workspace(&[
        format_command("library", "", "", ""),
        format_command("program", "build_dependencies = ['library']", "", ""),
    ]);
    let text = workspace.run("build recipes program --trust-file absent.toml");
    assert!(text.contains("built in"), "{text}");
}

#[test]
fn strict_publication_fails_with_a_failed_package() {
    let network = TestNetwork::start();
    write_root(&network);
    network.publish(&[
        ROOT_RECIPE.to_owned(),
        format_command("broken", "", "exit 1", ""),
    ]);
    let (exit_code, text) =
        run_failing(&network, "publish recipes --channel stable --wait --strict");
    assert!(
        exit_code == 3 && text.contains("1 package of stable release 1 cannot"),
        "{text}"
    );
}
