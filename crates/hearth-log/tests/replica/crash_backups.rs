//! Backups of crashed replicas, whose saved positions lag and whose tails may be stale.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use hearth_api::log::APPEND_PATH;
use hearth_log::{Layout, MissingBlobs, Options, RecoveryClient};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use crate::recovery::copy_directory;
use crate::support::cluster::Cluster;

/// The copy of one replica's directory, with the `committed` files that it has had.
struct CrashImage {
    directory: PathBuf,
    committed_files: Vec<Vec<u8>>,
}

fn read_commands(data_directory: &Path) -> BTreeSet<(u64, Bytes)> {
    let mut commands = BTreeSet::new();
    hearth_consensus::check_directory(&Layout::new(data_directory).raft_directory, |command| {
        commands.insert((command.index, command.bytes));
        Ok(())
    })
    .unwrap();
    commands
}

/// Runs a log through two leaders, of which the first ends with entries that no other replica has.
/// Returns images of every stage, and the commands of the final log.
async fn create_images(cluster: &mut Cluster) -> (Vec<CrashImage>, BTreeSet<(u64, Bytes)>) {
    let mut images = Vec::new();
    let mut committed_files = vec![Vec::new(); 3];
    let mut stop_and_copy = async |cluster: &mut Cluster, index| {
        cluster.stop_replica(index).await;
        let source = cluster.get_data_directory(index);
        let directory = cluster.get_data_directory(100 + images.len());
        copy_directory(&source, &directory);
        committed_files[index].push(std::fs::read(source.join("raft/committed")).unwrap());
        images.push(CrashImage {
            directory,
            committed_files: committed_files[index].clone(),
        });
    };
    cluster.append_all(&cluster.network.create_setup(4)).await;
    for index in 0..3 {
        cluster.fetch_checkpoint(index).await;
        stop_and_copy(cluster, index).await;
        cluster.start_replica(index);
        cluster.fetch_checkpoint(index).await;
    }
    cluster.accept_actions(0..1).await;
    let leader = cluster.find_leader().await;
    let followers = [1, 2].map(|offset| (leader + offset) % 3);
    for index in followers {
        cluster.fetch_checkpoint(index).await;
    }
    for index in followers {
        stop_and_copy(cluster, index).await;
    }
    for sequence in 100..130 {
        let body = hearth_io::wire::encode(&vec![cluster.network.create_delegation(0, sequence)]);
        let request = cluster
            .http
            .post([&cluster.urls[leader], APPEND_PATH].concat());
        let _ = request
            .body(body)
            .timeout(Duration::from_millis(10))
            .send()
            .await;
    }
    stop_and_copy(cluster, leader).await;
    for index in followers {
        cluster.start_replica(index);
    }
    let directory = cluster.get_data_directory(followers[0]);
    let declare = move || {
        RecoveryClient::open(&directory, Duration::from_secs(60))?
            .declare_lost([leader as u64].into())
    };
    tokio::task::spawn_blocking(declare).await.unwrap().unwrap();
    cluster
        .append_all(&[cluster.network.create_delegation(1, 100)])
        .await;
    for index in followers {
        cluster.fetch_checkpoint(index).await;
    }
    for index in followers {
        stop_and_copy(cluster, index).await;
    }
    let commands = read_commands(&cluster.get_data_directory(followers[1]));
    (images, commands)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_keeps_every_committed_entry_of_any_set_of_crash_backups() {
    let mut cluster = Cluster::start(3, Options::default()).await;
    let (images, final_commands) = create_images(&mut cluster).await;
    let genesis = &cluster.network.genesis;
    let mut config = cluster.get_config(3);
    for seed in 0..60 {
        let mut random = StdRng::seed_from_u64(seed);
        let root = tempfile::tempdir().unwrap();
        let location = root.path().to_str().unwrap();
        let mut selected_images = Vec::from_iter(&images);
        selected_images.shuffle(&mut random);
        let mut expected_commands = BTreeSet::new();
        for (index, image) in selected_images[..random.random_range(1..5)]
            .iter()
            .enumerate()
        {
            config.data_directory = root.path().join(format!("image-{index}"));
            copy_directory(&image.directory, &config.data_directory);
            let committed = image.committed_files.choose(&mut random).unwrap();
            std::fs::write(config.data_directory.join("raft/committed"), committed).unwrap();
            for name in ["raft/committed", "raft/durable-count"] {
                let path = config.data_directory.join(name);
                match random.random_range(0..6) {
                    0 => std::fs::remove_file(path).unwrap(),
                    1 => std::fs::write(path, "corrupt").unwrap(),
                    _ => {}
                }
            }
            let backup =
                hearth_log::create_backup(&config, genesis, location, MissingBlobs::Refuse);
            assert_eq!(backup.await.unwrap().omitted_entry_count, 0, "seed {seed}");
            expected_commands.extend(&read_commands(&image.directory) & &final_commands);
        }
        config.data_directory = root.path().join("restored");
        let restore = hearth_log::restore_backup(&config, genesis, location, MissingBlobs::Refuse);
        restore.await.unwrap();
        let lost_commands = &expected_commands - &read_commands(&config.data_directory);
        assert_eq!(lost_commands.len(), 0, "seed {seed}");
    }
}
