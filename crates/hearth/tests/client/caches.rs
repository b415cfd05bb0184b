//! Builders that serve their inputs to each other.

use std::time::{Duration, Instant};

use hearth_blob::BlobDirectory;
use hearth_devnet::Role;

use crate::harness::{TestNetwork, format_recipe};

const TIMEOUT: Duration = Duration::from_secs(120);

#[test]
fn one_setting_makes_a_builder_serve_the_fleet_and_its_loss_stops_no_build() {
    let mut network = TestNetwork::start_with_operators(4);
    let index = network.devnet.list_indexes(Role::Builder)[0];
    let node = &mut network.devnet.nodes[index];
    node.kill();
    node.config
        .extend(toml::toml! { serve_cache.listen = "127.0.0.1:0" });
    node.start().unwrap();
    let served = BlobDirectory::open_read_only(node.get_data_directory().join("served"));
    let publish_version = |network: &TestNetwork, version: &str| {
        network.publish(&[
            format_recipe("library", version, &[], ""),
            format_recipe("app", "1", &["library"], ""),
        ]);
    };
    let deadline = Instant::now() + TIMEOUT;
    let mut version = 0;
    while served.list_ids().unwrap_or_default().is_empty() {
        let node = &mut network.devnet.nodes[index];
        node.check_running().unwrap();
        assert!(
            Instant::now() < deadline,
            "no input reached the cache in {version} releases; its log:\n{}",
            std::fs::read_to_string(node.get_log_path()).unwrap()
        );
        std::thread::sleep(Duration::from_secs(2));
        version += 1;
        publish_version(&network, &version.to_string());
    }
    network.devnet.nodes[index].kill();
    publish_version(&network, "last");
    network.run("install app");
}
