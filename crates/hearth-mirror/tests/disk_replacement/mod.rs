//! While every mirror is healthy, any one disk may be replaced.

use hearth_blob::get_blob_path;
use hearth_core::{BlobId, BlobRef, SandboxProfile};
use hearth_evidence::fixture::{TestLog, create_recipe};
use hearth_mirror::{Config, Mirror};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use crate::AMPLE_BYTES;
use crate::common::{Network, append_vote, bind_outputs, wait_until};
use crate::durability::{check_blobs, wait_for_copies, wait_for_health};
use crate::releases::{bind_release, create_command, upload_outputs};

const MIRROR_COUNT: usize = 3;

#[derive(Debug, Clone, Copy)]
enum Event {
    /// It supersedes the previous release, whose outputs the mirrors then evict.
    Release,
    /// Every mirror restarts without its table, and is queried during the replay.
    Replay,
    /// A reader requests a copy that gives EIO.
    ReadError,
}

/// Binds the outputs of two commands. The second has dissent first, and exceeds `max_variant_bytes`.
async fn publish_commands(network: &Network, number: usize) -> [BlobRef; 2] {
    let outputs @ [agreed, dissented] = upload_outputs(network, 200 + 2 * number).await;
    let create_tool = |name| {
        let profile = SandboxProfile::default();
        create_command(&format!("{name}-{number}"), &["root"], profile)
    };
    let recipes = [
        create_recipe("root", &[]),
        create_tool("agreed"),
        create_tool("dissented"),
    ];
    let append_entries = |log: &mut TestLog| {
        log.publish_release(&recipes);
        bind_outputs(log, &recipes[1], agreed.into());
        let action = log.schedule_recipe(&recipes[2]);
        append_vote(log, 4, action, crate::create_nar(0).0.into());
        (0..4).for_each(|key_number| append_vote(log, key_number, action, dissented.into()));
    };
    network.update_log(append_entries).await;
    wait_for_copies(network, &outputs).await;
    outputs
}

/// Makes reads of a mirror's copy of `id` give EIO, as those of the unmapped address 0 do, and
/// requests that copy.
async fn request_unreadable_copy(network: &Network, index: usize, id: BlobId) {
    let path = network.directories[index].get_path(id);
    let link = path.with_extension("link");
    std::os::unix::fs::symlink("/proc/self/mem", &link).unwrap();
    std::fs::rename(link, path).unwrap();
    let url_path = format!("/{}", get_blob_path(id));
    network.fetch_text(index, &url_path).await;
}

async fn wait_until_all_healthy(network: &Network) {
    for index in 0..MIRROR_COUNT {
        wait_for_health(network, index, "ok").await;
    }
}

async fn run_events(seed: u64) {
    let mut rng = StdRng::seed_from_u64(seed);
    let network = Network::start_with(MIRROR_COUNT, |config| {
        config.max_bound_bytes = Some(1);
        config.max_variant_bytes = Some(1);
    })
    .await;
    let root_outputs: [_; 1] = upload_outputs(&network, 100).await;
    bind_release(&network, &[create_recipe("root", &[])], &root_outputs).await;
    let mut outputs = publish_commands(&network, 0).await.to_vec();
    let mut events = [
        Event::Release,
        Event::Release,
        Event::Replay,
        Event::ReadError,
    ];
    events.shuffle(&mut rng);
    for event in events {
        wait_until_all_healthy(&network).await;
        match event {
            Event::Release => outputs.extend(publish_commands(&network, outputs.len()).await),
            Event::Replay => {
                for (index, directory) in network.directories.iter().enumerate() {
                    network.stop_mirror(index);
                    std::fs::remove_file(directory.get_root().join("blobs.redb")).unwrap();
                    network.start_mirror(index);
                    check_blobs(&network, index, &outputs).await;
                }
            }
            Event::ReadError => {
                // No mirror evicts an output with dissent, so each has this file.
                let id = outputs[2 * rng.random_range(0..outputs.len() / 2) + 1].id;
                let index = rng.random_range(0..MIRROR_COUNT);
                request_unreadable_copy(&network, index, id).await;
            }
        }
        wait_until_all_healthy(&network).await;
        let index = rng.random_range(0..MIRROR_COUNT);
        println!("seed {seed}: {event:?}, then a new disk for mirror {index}");
        network.stop_mirror(index);
        std::fs::remove_dir_all(network.directories[index].get_root()).unwrap();
        network.start_mirror(index);
    }
    for output in outputs {
        wait_until(async || network.count_intact_copies(output) >= 2).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_sequence_of_permitted_replacements_loses_an_output() {
    futures::future::join_all((0..2).map(run_events)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unreadable_last_copy_is_kept_and_used_again_once_it_is_readable() {
    let network = Network::start(1, AMPLE_BYTES).await;
    // The second is unbound, so the repair queue never holds it.
    let outputs: [_; 2] = upload_outputs(&network, 100).await;
    network.bind_output(outputs[0]).await;
    let directory = &network.directories[0];
    let saved_path = directory.get_root().join("saved");
    for output in outputs {
        std::fs::copy(directory.get_path(output.id), &saved_path).unwrap();
        request_unreadable_copy(&network, 0, output.id).await;
        let moved_path = directory
            .get_root()
            .join(format!("unreadable/{}", output.id));
        assert!(moved_path.is_symlink());
        if output == outputs[0] {
            assert_ne!(network.fetch_text(0, "/health").await, "ok\n");
        }
        std::fs::rename(&saved_path, moved_path).unwrap();
        wait_for_copies(&network, &[output]).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_directory_of_another_network_is_refused() {
    let networks = [
        Network::start(1, AMPLE_BYTES).await,
        Network::start(1, AMPLE_BYTES).await,
    ];
    let root = networks[0].directories[0].get_root();
    let marker_path = root.join(format!(
        "network-{}",
        networks[0].charter.compute_network_id()
    ));
    // a58d3112 wrote no marker, and the table may be deleted.
    for path in [marker_path, root.join("blobs.redb")] {
        wait_for_health(&networks[0], 0, "ok").await;
        networks[0].stop_mirror(0);
        std::fs::remove_file(path).unwrap();
        let result = Mirror::open(Config {
            trust_file: networks[1].configs[0].trust_file.clone(),
            ..networks[0].configs[0].clone()
        });
        let message = result.err().unwrap().to_string();
        assert!(message.contains("belongs to network"), "{message}");
        networks[0].start_mirror(0);
    }
}
