//! The states that `status` and `info` report.

use std::time::{Duration, Instant};

use hearth_devnet::Role;

use crate::harness::{TestNetwork, format_recipe, list_sample_recipes};

#[test]
fn yank_reaches_runtime_dependents_until_it_is_withdrawn() {
    let mut network = TestNetwork::start();
    let mut recipes = list_sample_recipes("1");
    recipes.push(format_recipe("editor", "1", &["lua"], ""));
    recipes.push(format_recipe("tool", "1", &["lua"], "").replace("runtime_", "build_"));
    network.publish(&recipes);
    network.run("yank libc 1 --channel stable --message overflow");
    assert_eq!(
        network.run("status --wait"),
        "stable release 1: 2 of 6 packages installable, 4 yanked\n\nYanks:\n  libc 1 is yanked: overflow\n"
    );
    for (name, expected) in [
        ("libc", "yanked"),
        ("editor", "yanked"),
        ("tool", "installable"),
    ] {
        assert_eq!(
            network.run_json(&format!("status {name}"))["package"]["status"],
            expected
        );
        let install = network.create_command(&format!("install {name}")).output();
        assert_eq!(install.unwrap().status.success(), expected == "installable");
    }
    assert_eq!(network.run_json("info editor")["yank"]["package"], "libc");

    network.run("yank libc 1 --channel stable --undo");
    assert_eq!(
        network.run("status"),
        "stable release 1: 6 of 6 packages installable\n"
    );

    // The log reports the yank of one package without a mirror.
    network.run("yank lua 5.4 --channel stable --message leak");
    let mirror_index = network.devnet.list_indexes(Role::Mirror)[0];
    network.devnet.nodes[mirror_index].kill();
    let package = &network.run_json("status editor")["package"];
    assert_eq!(package["status"], "yanked");
    assert_eq!(package["detail"], "lua 5.4 is yanked: leak");
}

#[test]
fn a_release_returns_unasked_after_every_mirror_and_builder_loses_its_disk() {
    let mut network = TestNetwork::start();
    network.publish(&list_sample_recipes("2.36"));
    let mirror = network.get_data_directory(Role::Mirror);
    let paths = ["libc", "zlib", "lua", "data"].map(|name| {
        let report = network.run_json(&format!("status {name}"));
        let id = report["package"]["output"]["id"].as_str().unwrap();
        mirror.join(format!("blobs/{}/{id}", &id[..2]))
    });
    network.restart_after(|network| {
        for role in [Role::Mirror, Role::Builder] {
            for index in network.devnet.list_indexes(role) {
                let directory = network.devnet.nodes[index].get_data_directory();
                hearth_io::tree::remove_tree(&directory).unwrap();
            }
        }
    });
    let deadline = Instant::now() + Duration::from_secs(60);
    while let Some(path) = paths.iter().find(|path| !path.exists()) {
        assert!(Instant::now() < deadline, "{path:?} is not restored");
        std::thread::sleep(Duration::from_millis(50));
    }
    network.run("install lua zlib data");
}
