//! Followers of the log whose state is damaged or lost.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use hearth_api::mirror::{AVAILABILITY_PATH, ReleaseAvailability};
use hearth_devnet::Role;
use hearth_io::wire::fetch_borsh;
use hearth_store::DiskStore;

use crate::dashboard::Dashboard;
use crate::harness::{TestNetwork, format_recipe};

/// Replaces the state at `path` by one run of unused rows, damages that, and returns its path.
fn write_damaged_run(path: &Path) -> PathBuf {
    const UNUSED_TABLE: u8 = 200;
    let create_row = |index| {
        let mut key = [index; 33];
        key[0] = UNUSED_TABLE;
        Ok((key, hearth_core::hash_in_domain("row", &index).repeat(128)))
    };
    drop(DiskStore::import_rows(path, (0..=u8::MAX).map(create_row)).unwrap());
    let mut entries = path.with_extension("runs").read_dir().unwrap();
    let run_path = entries.next().unwrap().unwrap().path();
    let mut content = std::fs::read(&run_path).unwrap();
    let middle = content.len() / 2;
    content[middle] ^= 1;
    std::fs::write(&run_path, content).unwrap();
    run_path
}

fn wait_until(description: &str, condition: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition() {
        assert!(
            Instant::now() < deadline,
            "timed out waiting for {description}"
        );
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[test]
fn a_damaged_run_is_rebuilt_without_an_exit() {
    let mut network = TestNetwork::start();
    let index = network.devnet.list_indexes(Role::Scheduler)[0];
    let scheduler = &mut network.devnet.nodes[index];
    scheduler.kill();
    let run_path = write_damaged_run(&scheduler.get_data_directory().join("state.redb"));
    scheduler.start().unwrap();
    // The scrub removes the file, and the publication overlaps the scheduler's reaction.
    wait_until("the scrub", || !run_path.exists());
    network.publish(&[format_recipe("zlib", "1", &[], "")]);

    let directory = network.get_directories().cache.join("dashboard");
    std::fs::create_dir_all(&directory).unwrap();
    let network_id = network.devnet.genesis.compute_network_id();
    let path = directory.join(format!("{network_id}.redb"));
    write_damaged_run(&path);
    let old_file = std::fs::File::open(&path).unwrap();
    let dashboard = Dashboard::spawn(&network);
    wait_until("a new state", || {
        old_file.metadata().unwrap().nlink() == 0 && path.exists()
    });
    dashboard.wait_for_text("/channels/stable/packages/zlib", "badge installable");
}

#[test]
fn an_empty_mirror_copies_a_snapshot_and_knows_every_release() {
    let mut network = TestNetwork::start();
    let names = ["zlib", "curl", "jq", "git"];
    let recipes = names.map(|name| format_recipe(name, "1", &[], ""));
    network.publish(&recipes[..1]);
    network.publish(&recipes[..3]);
    let directory = network.get_data_directory(Role::Mirror);
    let index = network.devnet.list_indexes(Role::Mirror)[0];
    let config = &mut network.devnet.nodes[index].config;
    config.insert("min_snapshot_lag".to_owned(), 1.into());
    network.restart_after(|_| {
        for name in ["evidence", "state.redb", "blobs.redb"] {
            hearth_io::remove_tree(&directory.join(name)).unwrap();
        }
    });
    // Only a state that was copied from a snapshot has a run at this size.
    assert!(directory.join("state.runs").exists());
    let count_installable = |sequence| {
        let url = &network.devnet.genesis.services.mirror_urls[0];
        let http = hearth_io::build_client(&Default::default()).unwrap();
        let request = http.get(format!("{url}{AVAILABILITY_PATH}/stable/{sequence}"));
        let response = fetch_borsh(request, 1 << 20);
        let availability: ReleaseAvailability = network.runtime.block_on(response).unwrap();
        availability.installable_count
    };
    assert_eq!([1, 2].map(count_installable), [1, 3]);
    network.publish(&recipes[2..]);
    assert_eq!([1, 2, 3].map(count_installable), [1, 3, 2]);
    network.run("install jq git");
}
