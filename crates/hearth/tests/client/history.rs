//! A client's answers never go backward, whatever its sources and the log do.

use std::time::Duration;

use hearth_collection::{PublishOptions, Publisher, load_collection};
use hearth_devnet::Role;

use crate::harness::{
    TestNetwork, assert_transcript, copy_tree, format_recipe, list_sample_recipes,
};

#[test]
fn old_copy_of_a_mirror_cannot_replay_an_old_release() {
    let mut network = TestNetwork::start();
    network.publish(&list_sample_recipes("2.36"));
    network.copy_mirror("old");
    network.publish(&list_sample_recipes("2.37"));
    assert_transcript!(network.record(&[
        "install libc",
        "upgrade --source old --no-mirrors",
        "install lua --source old",
        "install libc --release 1",
        "upgrade --source old --no-mirrors",
    ]));
}

#[test]
fn damaged_state_is_an_error_instead_of_a_fresh_start() {
    let network = TestNetwork::start();
    network.publish(&list_sample_recipes("2.36"));
    network.run("install data");
    let path = network.get_path(&format!(
        "home/data/networks/{}/state",
        network.devnet.network
    ));
    let mut bytes = std::fs::read(&path).unwrap();
    bytes[20] ^= 1;
    std::fs::write(path, bytes).unwrap();
    assert_transcript!(network.record(&["install lua", "list"]));
}

#[test]
fn forked_log_stops_the_client_and_leaves_a_proof() {
    let mut network = TestNetwork::start();
    network.restart_after(|network| {
        copy_tree(
            &network.get_data_directory(Role::Log),
            &network.get_path("backup"),
        )
    });
    network.publish(&[format_recipe("data", "1", &[], "")]);
    network.run("install data");
    // The only replica is a majority, so restoring its backup makes it sign a second history.
    network.restart_after(|network| {
        for node in &network.devnet.nodes {
            hearth_io::remove_tree(&node.get_data_directory()).unwrap();
        }
        copy_tree(
            &network.get_path("backup"),
            &network.get_data_directory(Role::Log),
        );
    });
    network.publish(&list_sample_recipes("2.36"));
    let mut transcript = network.record(&["install lua"]);
    network.stop_nodes();
    transcript += &network.record(&["upgrade", "list"]);
    assert_transcript!(transcript);

    let path = format!(
        "home/data/networks/{}/inconsistent-checkpoints.json",
        network.devnet.network
    );
    let proof: serde_json::Value =
        serde_json::from_slice(&std::fs::read(network.get_path(&path)).unwrap()).unwrap();
    let [known, received] = ["known_checkpoint", "received_checkpoint"].map(|name| {
        let signed =
            hearth_tlog::SignedCheckpoint::parse(proof[name].as_str().unwrap().as_bytes()).unwrap();
        hearth_verify::verify_checkpoint(&signed, &network.devnet.genesis, &Default::default())
            .unwrap();
        signed.checkpoint
    });
    let parse_hash = |value: &serde_json::Value| {
        value
            .as_str()
            .unwrap()
            .parse::<hearth_core::BlobId>()
            .unwrap()
            .0
    };
    let hashes: Vec<_> = proof["consistency_proof"]
        .as_array()
        .unwrap()
        .iter()
        .map(parse_hash)
        .collect();
    let prefix_root = parse_hash(&proof["received_prefix_root"]);
    hearth_tlog::verify_consistency(
        &hashes,
        known.size,
        &prefix_root,
        received.size,
        &received.root,
    )
    .unwrap();
    assert_ne!(prefix_root, known.root);
}

#[test]
fn expired_release_installs_and_is_shown_as_stale() {
    let network = TestNetwork::start();
    network.write_file("recipes/all.toml", format_recipe("data", "1", &[], ""));
    let http = hearth_io::build_client(&Default::default()).unwrap();
    let publisher = Publisher::new(
        http,
        network.devnet.genesis.clone(),
        network.devnet.publisher_key.clone(),
        Default::default(),
    );
    let options = PublishOptions {
        lifetime: Some(Duration::ZERO),
        ..PublishOptions::new("stable".parse().unwrap())
    };
    let expires_at = network.runtime.block_on(async {
        let collection = load_collection(&network.get_path("recipes"), &network.get_path("cache"))
            .await
            .unwrap();
        publisher
            .publish_collection(&collection, &options)
            .await
            .unwrap()
            .release
            .expires_at
    });
    network.run("status --wait --timeout 120");
    network.wait_for_mirror();
    while hearth_client::get_unix_seconds() <= expires_at {
        std::thread::sleep(Duration::from_millis(100));
    }
    let mut transcript =
        network.record(&["install data", "list", "publish recipes --channel stable"]);
    network.wait_for_mirror();
    transcript += &network.record(&["upgrade", "list"]);
    assert_transcript!(transcript);
}
