//! No command says that something is absent, unfinished or up to date unless the log confirms it.

use std::time::{Duration, Instant};

use hearth_devnet::Role;

use crate::harness::{TestNetwork, assert_transcript, format_recipe, list_sample_recipes};

fn stop_role(network: &mut TestNetwork, role: Role) {
    for index in network.devnet.list_indexes(role) {
        network.devnet.nodes[index].kill();
    }
}

#[test]
fn stale_first_source_hides_no_release() {
    let mut network = TestNetwork::start();
    network.publish(&list_sample_recipes("2.36"));
    network.run("install libc");
    network.copy_mirror("old");
    let mut recipes = list_sample_recipes("2.37");
    recipes.push(format_recipe("fix", "1", &[], ""));
    network.publish(&recipes);
    let mut transcript = network.record(&["upgrade --source old"]);
    for (index, line) in ["install fix", "install libc --release 2", "search fix"]
        .iter()
        .enumerate()
    {
        network.run(&format!(
            "--home client-{index} init --trust-file network/trust.toml --source old"
        ));
        transcript += &network.record(&[&format!("--home client-{index} {line}")]);
    }
    assert_transcript!(transcript);
}

#[test]
fn without_the_log_only_acceptance_is_an_answer() {
    let mut network = TestNetwork::start();
    let mut recipes = list_sample_recipes("2.36");
    network.publish(&recipes);
    stop_role(&mut network, Role::Builder);
    recipes.push(format_recipe("late", "1", &[], ""));
    network.write_file("recipes/all.toml", recipes.concat());
    network.run("publish recipes --channel stable");
    network.wait_for_mirror();
    let lines = [
        "install data",
        "upgrade",
        "install late",
        "install absent",
        "search absent",
        "diff data",
    ];
    let mut transcript = network.record(&lines);
    stop_role(&mut network, Role::Log);
    transcript += &network.record(&lines);
    let options = format!(
        "--no-mirrors --source {}",
        network.devnet.genesis.services.mirror_urls[0]
    );
    transcript += &network.record(&[
        "why late",
        "install data --release 3",
        &format!("upgrade {options}"),
        &format!("install late {options}"),
        &format!("install absent {options}"),
    ]);
    // Whether the evidence is older than 30 s by now depends on the machine's speed.
    let lines = transcript
        .split_inclusive('\n')
        .filter(|line| !line.contains("may not be the latest"));
    assert_transcript!(lines.collect::<String>());
}

#[test]
fn idle_log_is_cosigned_again_and_mirrors_follow() {
    let network = TestNetwork::start();
    network.publish(&list_sample_recipes("2.36"));
    let fetch_checkpoint = || {
        let release = &network.run_json("install data")["releases"][0];
        ["checkpoint_size", "cosigned_at"].map(|field| release[field].as_u64().unwrap())
    };
    let mut previous = fetch_checkpoint();
    let deadline = Instant::now() + Duration::from_secs(30);
    loop {
        std::thread::sleep(Duration::from_millis(500));
        let [size, time] = fetch_checkpoint();
        if size == previous[0] && time > previous[1] {
            return;
        }
        assert!(
            Instant::now() < deadline,
            "the checkpoint of size {size} is no longer current"
        );
        previous = [size, time];
    }
}

#[test]
fn waiting_for_a_superseded_release_fails_unless_it_was_built() {
    let mut network = TestNetwork::start();
    network.publish(&[format_recipe("data", "1", &[], "")]);
    stop_role(&mut network, Role::Builder);
    for version in ["2", "3"] {
        network.write_file("recipes/all.toml", format_recipe("data", version, &[], ""));
        network.run("publish recipes --channel stable");
    }
    let wait_for_release = |sequence| {
        let line = format!("status --release {sequence} --wait --timeout 120");
        network
            .create_command(&line)
            .output()
            .unwrap()
            .status
            .code()
    };
    assert_eq!([1, 2].map(wait_for_release), [Some(0), Some(3)]);
}

#[test]
fn inspection_answers_from_the_network_of_the_trust_file() {
    let network = TestNetwork::start();
    let other_network = TestNetwork::start();
    network.publish(&[format_recipe("data", "1", &[], "")]);
    other_network.publish(&[format_recipe("data", "2", &[], "")]);
    let mut command = network.create_command("--json why data --channel stable");
    let output = command
        .env(
            "HEARTH_TRUST_FILE",
            other_network.get_path("network/trust.toml"),
        )
        .output();
    let report: serde_json::Value = serde_json::from_slice(&output.unwrap().stdout).unwrap();
    assert_eq!(report["version"], "2");
    assert_eq!(network.run_json("why data")["version"], "1");
}

#[test]
fn status_comes_from_the_log_and_installable_from_a_mirror() {
    let mut network = TestNetwork::start();
    network.publish(&list_sample_recipes("2.36"));
    let fetch_status =
        |network: &TestNetwork| network.run_json("status lua")["package"]["status"].take();
    stop_role(&mut network, Role::Scheduler);
    assert_eq!(fetch_status(&network), "installable");
    stop_role(&mut network, Role::Mirror);
    assert_eq!(fetch_status(&network), "accepted");
    assert_transcript!(network.record(&["status", "-q status --wait --timeout 1", "disputes"]));
}

#[test]
fn waiting_continues_while_a_later_release_still_builds_the_packages() {
    let mut network = TestNetwork::start();
    stop_role(&mut network, Role::Scheduler);
    let mut recipes = String::new();
    for name in ["first", "second"] {
        recipes += &format_recipe(name, "1", &[], "");
        network.write_file("recipes/all.toml", &recipes);
        network.run("publish recipes --channel stable");
    }
    let output = network
        .create_command("status --release 1 --wait --timeout 1")
        .output();
    assert_eq!(output.unwrap().status.code(), Some(4));
    network.restart_after(|_| {});
    assert!(
        network
            .run("status --release 1 --wait --timeout 120")
            .contains("1 of 1 packages installable")
    );
}

#[test]
fn install_never_ignores_a_yank_or_a_release_that_the_log_reports() {
    let mut network = TestNetwork::start();
    network.publish(&list_sample_recipes("2.36"));
    network.copy_mirror("old");
    network.run("yank libc 2.36 --channel stable --message CVE");
    network.publish(&list_sample_recipes("2.37"));
    for home in ["first", "second", "third", "home"] {
        network.run(&format!(
            "--home {home} init --trust-file network/trust.toml --source old"
        ));
    }
    network.assert_failure("--home first install lua --release 1", 3, "is yanked");
    assert_eq!(
        network.run("--home second install libc"),
        "Installed libc 2.37\n"
    );

    stop_role(&mut network, Role::Mirror);
    network.assert_failure("install lua --release 1", 4, "a yanked version of libc");
    network.assert_failure("install data", 4, "the log has release 2");
    assert_eq!(network.run("list"), "");
    network.run("install data --release 1");
    network.run("install lua --release 1 --allow-yanked");

    stop_role(&mut network, Role::Log);
    network.assert_failure("install zlib", 4, "a yanked version of libc");
    let mut command = network.create_command("--home third install zlib");
    let output = command.output().unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.success() && stderr.contains("the log did not answer"),
        "{stderr}"
    );
}

#[test]
fn install_abandons_the_download_of_a_superseded_closure() {
    let mut network = TestNetwork::start();
    network.publish(&[format_recipe("tool", "1", &[], "")]);
    let statement = network
        .run_json("--home other export tool --channel stable --trust-file network/trust.toml");
    let id = statement["subject"][0]["digest"]["blake3"]
        .as_str()
        .unwrap();
    network.copy_mirror("copy");
    network.publish(&[format_recipe("tool", "2", &[], "")]);
    for index in network.devnet.list_indexes(Role::Builder) {
        network.devnet.nodes[index].kill();
    }
    for directory in [
        network.get_path("copy"),
        network.get_data_directory(Role::Mirror),
    ] {
        std::fs::remove_file(directory.join(format!("blobs/{}/{id}", &id[..2]))).unwrap();
    }
    network.run("--home new init --trust-file network/trust.toml --source copy");
    let start_time = std::time::Instant::now();
    assert_eq!(network.run("--home new install tool"), "Installed tool 2\n");
    // The wait for a restoration takes 128 s.
    assert!(start_time.elapsed().as_secs() < 100);
}
