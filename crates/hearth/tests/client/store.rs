//! The store stays valid under concurrent installs, kills and write errors.

use std::os::unix::process::CommandExt;
use std::process::Stdio;
use std::time::Duration;

use hearth_client::{Store, check_store};

use crate::harness::{TestNetwork, format_recipe, list_sample_recipes};

const PACKAGE_COUNT: usize = 12;

/// Publishes `p0`, `p1`, ..., and `all`, which needs them.
fn publish_wide_closure(network: &TestNetwork) -> Vec<String> {
    let names: Vec<_> = (0..PACKAGE_COUNT)
        .map(|index| format!("p{index}"))
        .collect();
    let mut recipes: Vec<_> = names
        .iter()
        .map(|name| format_recipe(name, "1", &["libc"], "output_bytes = 300_000"))
        .collect();
    recipes.push(format_recipe(
        "all",
        "1",
        &names.iter().map(String::as_str).collect::<Vec<_>>(),
        "",
    ));
    recipes.extend(list_sample_recipes("2.36"));
    network.publish(&recipes);
    names
}

fn count_roots(network: &TestNetwork) -> usize {
    network.run_json("list").as_array().unwrap().len()
}

#[test]
fn concurrent_installs_and_collections_lose_no_package() {
    let network = TestNetwork::start();
    let lines = publish_wide_closure(&network)
        .into_iter()
        .flat_map(|name| [format!("-q install {name}"), "gc --keep 0".into()]);
    let children: Vec<_> = lines
        .map(|line| {
            network
                .create_command(&line)
                .stdout(Stdio::null())
                .stderr(Stdio::piped())
                .spawn()
                .unwrap()
        })
        .collect();
    for output in children
        .into_iter()
        .map(|child| child.wait_with_output().unwrap())
    {
        assert!(
            output.status.success(),
            "{}",
            String::from_utf8_lossy(&output.stderr)
        );
    }
    assert_eq!(count_roots(&network), PACKAGE_COUNT);
    network.assert_valid_store();
}

#[test]
fn kill_at_any_time_leaves_the_old_or_the_new_profile() {
    let network = TestNetwork::start();
    publish_wide_closure(&network);
    network.run("install data");
    let mut delay = Duration::from_millis(1);
    // The delay grows until an install outlasts it, so the kills cover every phase on any machine.
    while count_roots(&network) == 1 {
        assert!(
            delay < Duration::from_secs(60),
            "the install never finished"
        );
        let mut child = network
            .create_command("-q install all")
            .stdout(Stdio::null())
            .spawn()
            .unwrap();
        std::thread::sleep(delay);
        child.kill().unwrap();
        child.wait().unwrap();
        network.assert_valid_store();
        delay = delay.mul_f64(1.15);
    }
    assert_eq!(
        network.run_json("list --all").as_array().unwrap().len(),
        PACKAGE_COUNT + 3
    );
}

#[test]
fn staged_trees_are_reused_only_if_their_hash_matches() {
    let network = TestNetwork::start();
    network.publish(&list_sample_recipes("2.36"));
    network.run("install lua");
    let store = Store::new(&network.get_directories().data);
    let ids = store.list_ids().unwrap();
    let get_staging_path =
        |index: usize| network.get_path(&format!("home/data/staging/{}", ids[index]));
    let writable = std::os::unix::fs::PermissionsExt::from_mode(0o755);
    std::fs::set_permissions(store.get_path(ids[0]), writable).unwrap();
    std::fs::rename(store.get_path(ids[0]), get_staging_path(0)).unwrap();
    hearth_io::remove_tree(&store.get_path(ids[1])).unwrap();
    std::fs::write(get_staging_path(1), "truncated by a power loss").unwrap();
    let report = network.run_json("install lua");
    let sources = report["sources"].as_array().unwrap();
    let fetched_bytes: u64 = sources
        .iter()
        .map(|source| source["byte_count"].as_u64().unwrap())
        .sum();
    assert!(
        (1000..2000).contains(&fetched_bytes),
        "expected one blob: {report}"
    );
    network.assert_valid_store();
}

#[test]
fn write_error_leaves_the_old_profile_and_frees_the_space() {
    let network = TestNetwork::start();
    publish_wide_closure(&network);
    network.run("install data");
    let mut command = network.create_command("install all");
    let limit_file_size = || {
        let limit = libc::rlimit {
            rlim_cur: 100_000,
            rlim_max: 100_000,
        };
        // SAFETY: both calls are async-signal-safe, and `limit` outlives the second.
        let result = unsafe {
            libc::signal(libc::SIGXFSZ, libc::SIG_IGN);
            libc::setrlimit(libc::RLIMIT_FSIZE, &limit)
        };
        if result == 0 {
            Ok(())
        } else {
            Err(std::io::Error::last_os_error())
        }
    };
    // SAFETY: the closure neither allocates nor takes a lock.
    let output = unsafe { command.pre_exec(limit_file_size) }
        .output()
        .unwrap();
    assert_eq!(
        output.status.code(),
        Some(1),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    assert_eq!(count_roots(&network), 1);
    assert_eq!(
        std::fs::read_dir(network.get_path("home/data/staging"))
            .unwrap()
            .count(),
        0
    );
    network.assert_valid_store();
    network.run("install all");
}

#[test]
fn check_finds_a_modified_tree_and_an_upgrade_restores_it() {
    let network = TestNetwork::start();
    network.publish(&list_sample_recipes("2.36"));
    network.run("install lua");
    let directories = network.get_directories();
    let store = Store::new(&directories.data);
    let path = store.get_path(store.list_ids().unwrap()[0]);
    hearth_io::remove_tree(&path).unwrap();
    std::fs::write(path, "modified").unwrap();
    assert!(check_store(&directories, true).unwrap().problems[0].contains("hashes to"));
    assert!(
        check_store(&directories, false).unwrap().problems[0].contains("which the store lacks")
    );
    assert_eq!(network.run_json("upgrade")["fetched_blob_count"], 1);
    network.assert_valid_store();
}

/// The pages of a file whose writeback failed read correctly, and no flush writes them again.
#[test]
fn staged_files_of_another_process_are_written_again() {
    let network = TestNetwork::start();
    network.publish(&list_sample_recipes("2.36"));
    network.run("install data");
    let store = Store::new(&network.get_directories().data);
    let id = store.list_ids().unwrap()[0];
    let staging_path = network.get_path(&format!("home/data/staging/{id}"));
    let writable = std::os::unix::fs::PermissionsExt::from_mode(0o755);
    std::fs::set_permissions(store.get_path(id), writable).unwrap();
    std::fs::rename(store.get_path(id), &staging_path).unwrap();
    let staged_file = std::fs::File::open(staging_path.join("data")).unwrap();
    network.run("install data");
    network.assert_valid_store();
    let link_count = std::os::unix::fs::MetadataExt::nlink(&staged_file.metadata().unwrap());
    assert_eq!(link_count, 0);
}

#[test]
fn repair_removes_a_tree_with_an_unreadable_file() {
    const CAP_DAC_OVERRIDE: libc::c_ulong = 1;
    const CAP_DAC_READ_SEARCH: libc::c_ulong = 2;
    let network = TestNetwork::start();
    network.publish(&[format_recipe("data", "1", &[], "")]);
    network.run("install data");
    let store = Store::new(&network.get_directories().data);
    let path = store.get_path(store.list_ids().unwrap()[0]).join("data");
    std::fs::set_permissions(path, std::os::unix::fs::PermissionsExt::from_mode(0o0)).unwrap();
    let drop_capabilities = || {
        for capability in [CAP_DAC_OVERRIDE, CAP_DAC_READ_SEARCH] {
            // SAFETY: the call takes no pointer. It fails for a user other than root.
            unsafe { libc::prctl(libc::PR_CAPBSET_DROP, capability) };
        }
        Ok(())
    };
    let mut command = network.create_command("fsck --repair");
    // SAFETY: the closure neither allocates nor takes a lock.
    let output = unsafe { command.pre_exec(drop_capabilities) }
        .output()
        .unwrap();
    assert_eq!(output.status.code(), Some(3), "{output:?}");
    assert_eq!(network.run_json("upgrade")["fetched_blob_count"], 1);
    network.assert_valid_store();
}
