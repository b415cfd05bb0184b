//! `hearth sync` reproduces a project's lock file.

use crate::harness::{TestNetwork, assert_transcript, format_recipe, list_sample_recipes};

#[test]
fn lock_file_fixes_the_release_on_another_client_and_offline() {
    let mut network = TestNetwork::start();
    network.publish(&list_sample_recipes("2.36"));
    let mut transcript = network.record(&["sync"]);
    network.write_file("hearth.toml", "packages = ['lua', 'data']\n");
    transcript += &network.record(&["sync --locked", "-q sync", "list"]);
    network.publish(&list_sample_recipes("2.37"));
    network.write_file("hearth.toml", "\u{feff}packages = ['zlib', 'lua']\r\n");
    transcript += &network.record(&["sync --locked", "-q sync", "list --all --project"]);
    let lock_path = network.get_path("hearth.lock");
    let lock = std::fs::read_to_string(&lock_path).unwrap();

    network.run("--home other init --trust-file network/trust.toml");
    network.write_file("hearth.lock", lock.replace("release = 1", "release = 2"));
    transcript += &network.record(&[
        "-q --home other sync",
        "-q sync --update",
        "-q sync --update",
        "list --project",
    ]);
    assert_transcript!(
        transcript + &lock.replace(hearth_core::Platform::get_host().as_str(), "PLATFORM")
    );
    let old_lock = lock.replace('\n', "\r\n");
    network.write_file("hearth.lock", &old_lock);
    network.run("--home other sync --locked");

    network.stop_nodes();
    network.run("sync --locked");
    let listing = network.run("list --all --project");
    assert!(listing.contains("2.36"), "{listing}");
    assert_eq!(network.run("--home other list --all --project"), listing);
    assert_eq!(std::fs::read_to_string(&lock_path).unwrap(), old_lock);
    // What one policy accepted is no answer for another.
    network.write_file("four.toml", "[draw]\nmin_operators = 4\n");
    assert!(
        network
            .record(&["sync --policy four.toml"])
            .contains("exit status: 4")
    );

    std::fs::remove_file(network.get_path("hearth.toml")).unwrap();
    network.run("gc");
    assert_eq!(network.run_json("fsck")["tree_count"], 0);
}

#[test]
fn lock_file_is_checked_against_its_release_and_written_through_a_symlink() {
    let network = TestNetwork::start();
    network.publish(&list_sample_recipes("2.36"));
    network.write_file("hearth.toml", "packages = ['lua']");
    network.run("sync");
    network.publish(&list_sample_recipes("2.37"));
    let [lock_path, shared_path] =
        ["hearth.lock", "shared.lock"].map(|name| network.get_path(name));
    let lock = std::fs::read_to_string(&lock_path).unwrap();
    for release in ["release = 2", "release = 99"] {
        network.write_file("hearth.lock", lock.replace("release = 1", release));
        assert!(
            network.record(&["sync --locked"]).contains("exit status"),
            "{release}"
        );
    }

    std::fs::remove_file(&lock_path).unwrap();
    std::os::unix::fs::symlink("shared.lock", &lock_path).unwrap();
    assert!(network.record(&["sync"]).contains("symlink") && !shared_path.exists());
    network.write_file("shared.lock", "unrelated");
    assert!(network.record(&["sync --update"]).contains("symlink"));
    assert_eq!(std::fs::read_to_string(&shared_path).unwrap(), "unrelated");
    network.write_file("shared.lock", &lock);
    network.run("sync --update");
    assert!(lock_path.is_symlink());
    assert!(
        std::fs::read_to_string(&shared_path)
            .unwrap()
            .contains("release = 2")
    );
}

#[test]
fn update_never_moves_the_lock_file_to_an_older_release() {
    let mut network = TestNetwork::start();
    network.publish(&list_sample_recipes("2.36"));
    network.copy_mirror("old");
    network.publish(&list_sample_recipes("2.37"));
    network.write_file("hearth.toml", "packages = ['lua']");
    network.run("sync");
    let read_lock = || std::fs::read_to_string(network.get_path("hearth.lock")).unwrap();
    let expected_lock = read_lock();
    network.run("--home other init --trust-file network/trust.toml --source old --no-mirrors");
    network.assert_failure("--home other sync --update", 4, "hearth.lock has release 2");
    assert_eq!(read_lock(), expected_lock);
    assert_eq!(network.run("--home other list --project"), "");
}

#[test]
fn sync_takes_no_other_build_of_a_yanked_version_from_the_store() {
    let network = TestNetwork::start();
    network.write_file("hearth.toml", "packages = ['library']");
    let [yanked_lock, installed_lock] =
        ["output_bytes = 1000", "output_bytes = 2000"].map(|size| {
            network.publish(&[format_recipe("library", "1", &[], size)]);
            network.run("sync --update");
            std::fs::read(network.get_path("hearth.lock")).unwrap()
        });
    network.run("yank library 1 --channel stable --message corrupt");
    network.wait_for_mirror();
    network.run("info library");
    network.write_file("hearth.lock", &yanked_lock);
    network.assert_failure("sync", 3, "is yanked");
    network.write_file("hearth.lock", installed_lock);
    network.run("sync");
    network.write_file("hearth.lock", yanked_lock);
    network.run("sync --allow-yanked");
}
