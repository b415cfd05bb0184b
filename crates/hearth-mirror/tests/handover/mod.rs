//! The last copies of evicted outputs, and changes to the set of mirrors.

use std::time::Duration;

use hearth_api::mirror::PRIMARY_BLOBS_PATH;
use hearth_blob::get_blob_path;
use hearth_blob::{BlobDirectory, Durability};
use hearth_core::{BlobRef, CharterChange, SandboxProfile};
use hearth_evidence::fixture::{create_recipe, derive_key};
use hearth_io::wire::{encode, fetch_borsh};
use hearth_transfer::rank_mirrors;

use crate::AMPLE_BYTES;
use crate::common::{Network, append_vote, wait_until};
use crate::durability::{check_blobs, wait_for_copies, wait_for_health};
use crate::releases::{bind_release, create_command, replace_release, upload_outputs};

/// Amends the charter to list only the mirrors with `indexes`.
async fn amend_mirrors(network: &Network, indexes: &[usize]) {
    let mut services = network.charter.services.clone();
    services.mirror_urls = indexes
        .iter()
        .map(|&index| network.get_url(index, ""))
        .collect();
    let change = CharterChange::Services(services);
    network
        .update_log(|log| log.amend_charter(&[derive_key("curator")], change))
        .await;
}

fn create_earlier_profile() -> SandboxProfile {
    let SandboxProfile::Sealed(mut parameters) = SandboxProfile::default() else {
        panic!("the default profile is not `sealed`");
    };
    parameters.version = 2;
    SandboxProfile::Sealed(parameters)
}

/// Restarts a mirror without its table of blobs and its copy of `output`.
fn restart_without_output(network: &Network, index: usize, output: BlobRef) {
    network.stop_mirror(index);
    let directory = &network.directories[index];
    directory.remove(output.id).unwrap();
    std::fs::remove_file(directory.get_root().join("blobs.redb")).unwrap();
    network.start_mirror(index);
}

/// Waits until a mirror reports that it waits for another. It must not be healthy before.
async fn wait_for_blocked_handover(network: &Network, index: usize) {
    wait_until(async || {
        let health = network.fetch_text(index, "/health").await;
        assert_ne!(health, "ok\n");
        health.contains("waiting for blobs")
    })
    .await;
}

/// Supersedes the outputs of a command with `profile`, and of a later sealed one. Returns both once
/// the second has been evicted.
async fn supersede_commands(network: &Network, profile: SandboxProfile) -> [BlobRef; 2] {
    let outputs @ [_, first, second] = upload_outputs(network, 100).await;
    let recipes = [
        create_recipe("root", &[]),
        create_command("first", &["root"], profile),
        create_command("second", &["root"], SandboxProfile::default()),
    ];
    bind_release(network, &recipes, &outputs).await;
    wait_for_copies(network, &outputs).await;
    replace_release(network).await;
    wait_until(async || network.count_intact_copies(second) <= 2).await;
    [first, second]
}

#[tokio::test(flavor = "multi_thread")]
async fn the_last_copy_of_a_command_output_is_kept_and_follows_the_charter() {
    let network = Network::start_with(3, |config| config.max_bound_bytes = Some(1)).await;
    let [_, output] = supersede_commands(&network, SandboxProfile::default()).await;
    let ranks = rank_mirrors(output.id, &network.charter.services.mirror_urls);
    for index in [ranks[0], ranks[1]] {
        assert_eq!(check_blobs(&network, index, &[output]).await, [true]);
    }
    for rank in 1..3 {
        amend_mirrors(&network, &ranks[rank..]).await;
        wait_for_health(&network, ranks[rank], "ok").await;
        network.stop_mirror(ranks[rank - 1]);
        assert_eq!(check_blobs(&network, ranks[rank], &[output]).await, [true]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_command_output_is_not_evicted_while_its_primary_mirror_is_down() {
    let network = Network::start_with(3, |config| config.max_bound_bytes = Some(1)).await;
    let outputs @ [_, command, synthetic] = upload_outputs(&network, 100).await;
    let recipes = [
        create_recipe("root", &[]),
        create_command("command", &["root"], SandboxProfile::default()),
        create_recipe("synthetic", &[]),
    ];
    bind_release(&network, &recipes, &outputs).await;
    wait_for_copies(&network, &outputs).await;
    let ranks = rank_mirrors(command.id, &network.charter.services.mirror_urls);
    network.stop_mirror(ranks[0]);
    replace_release(&network).await;
    for index in [ranks[1], ranks[2]] {
        wait_until(async || !network.directories[index].contains(synthetic.id)).await;
        assert_eq!(check_blobs(&network, index, &[command]).await, [true]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_output_of_an_earlier_sandbox_keeps_three_copies() {
    let network = Network::start_with(3, |config| config.max_bound_bytes = Some(1)).await;
    let [output, _] = supersede_commands(&network, create_earlier_profile()).await;
    assert_eq!(network.count_intact_copies(output), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mirror_is_healthy_only_once_it_has_copied_its_new_share_from_removed_mirrors() {
    let network = Network::start(6, AMPLE_BYTES).await;
    let outputs: [_; 24] = upload_outputs(&network, 100).await;
    let recipes = outputs.map(|output| create_recipe(&format!("package-{:.16}", output.id), &[]));
    bind_release(&network, &recipes, &outputs).await;
    wait_for_health(&network, 0, "ok").await;
    amend_mirrors(&network, &[0]).await;
    wait_for_health(&network, 0, "ok").await;
    assert_eq!(check_blobs(&network, 0, &outputs).await, [true; 24]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_is_pending_at_a_change_of_mirrors_fails_the_health_check() {
    let network = Network::start(2, AMPLE_BYTES).await;
    let [output] = upload_outputs(&network, 100).await;
    let kept_index = usize::from(network.directories[0].contains(output.id));
    wait_for_health(&network, kept_index, "ok").await;
    network.stop_mirror(1 - kept_index);
    network.bind_output(output).await;
    amend_mirrors(&network, &[kept_index]).await;
    let fetch_health = async || network.fetch_text(kept_index, "/health").await;
    wait_until(async || !fetch_health().await.starts_with("checking")).await;
    let health = fetch_health().await;
    assert!(health.contains("missing or damaged blobs: 1"), "{health}");
    network.start_mirror(1 - kept_index);
    wait_for_health(&network, kept_index, "ok").await;
    assert_eq!(check_blobs(&network, kept_index, &[output]).await, [true]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_handover_waits_for_a_removed_mirror_that_does_not_answer() {
    let network = Network::start(2, AMPLE_BYTES).await;
    let variants: [_; 2] = upload_outputs(&network, 100).await;
    let recipe = create_recipe("disputed", &[]);
    network
        .update_log(|log| {
            log.publish_release(std::slice::from_ref(&recipe));
            let action = log.schedule_recipe(&recipe);
            append_vote(log, 0, action, variants[0].into());
            append_vote(log, 1, action, variants[1].into());
        })
        .await;
    wait_for_copies(&network, &variants).await;
    network.stop_mirror(1);
    network.directories[0].remove(variants[0].id).unwrap();
    amend_mirrors(&network, &[0]).await;
    let wait = tokio::time::timeout(Duration::from_secs(3), wait_for_health(&network, 0, "ok"));
    assert!(
        wait.await.is_err(),
        "the mirror is healthy without the variant"
    );
    network.start_mirror(1);
    wait_for_health(&network, 0, "ok").await;
    assert_eq!(check_blobs(&network, 0, &variants).await, [true; 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replay_expects_an_output_of_an_earlier_sandbox_only_if_a_mirror_stores_it() {
    let network = Network::start_with(3, |config| config.max_bound_bytes = Some(1)).await;
    let [output, _] = supersede_commands(&network, create_earlier_profile()).await;
    restart_without_output(&network, 0, output);
    wait_for_health(&network, 0, "ok").await;
    assert_eq!(network.count_intact_copies(output), 3);
    (0..3).for_each(|index| network.stop_mirror(index));
    (0..3).for_each(|index| restart_without_output(&network, index, output));
    wait_for_health(&network, 0, "ok").await;
    assert_eq!(crate::list_lost_outputs(&network, 0).await, []);
    let url = network.get_url(0, &format!("/{}", get_blob_path(output.id)));
    assert_eq!(network.http.get(url).send().await.unwrap().status(), 202);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_restores_no_output_of_an_earlier_sandbox_on_a_short_disk() {
    let network = Network::start_with(1, |config| {
        (config.max_bound_bytes, config.min_free_bytes) = (Some(1), Some(1 << 60))
    })
    .await;
    let outputs = [100, 101].map(|size| crate::create_nar(size).0);
    let recipes = [
        create_recipe("root", &[]),
        create_command("command", &["root"], create_earlier_profile()),
    ];
    network.stop_mirror(0);
    std::fs::remove_file(network.directories[0].get_root().join("blobs.redb")).unwrap();
    bind_release(&network, &recipes, &outputs).await;
    network
        .update_log(|log| log.publish_release(&recipes[..1]))
        .await;
    network.start_mirror(0);
    wait_until(async || {
        !network
            .fetch_text(0, "/health")
            .await
            .contains("catching up")
    })
    .await;
    let url = network.get_url(0, &format!("/{}", get_blob_path(outputs[1].id)));
    assert_eq!(network.http.get(url).send().await.unwrap().status(), 404);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_row_of_a_confirmed_copy_is_on_disk() {
    let network = Network::start(1, AMPLE_BYTES).await;
    wait_for_health(&network, 0, "ok").await;
    let [output] = upload_outputs(&network, 100).await;
    network.bind_output(output).await;
    let request = network.http.post(network.get_url(0, PRIMARY_BLOBS_PATH));
    let flags = fetch_borsh::<Vec<bool>>(request.body(encode(&vec![output.id])), 100).await;
    assert_eq!(flags.unwrap(), [true]);
    let root = network.directories[0].get_root();
    let copy = tempfile::tempdir().unwrap();
    std::fs::copy(root.join("blobs.redb"), copy.path().join("blobs.redb")).unwrap();
    let problems = hearth_mirror::check_table(
        copy.path(),
        &network.charter,
        network.charter.clone(),
        None,
        false,
    );
    assert_eq!(
        problems.unwrap(),
        [format!("blob {} is missing", output.id)]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_table_waits_for_listed_mirrors_and_a_plain_restart_does_not() {
    let network = Network::start_with(3, |config| config.max_bound_bytes = Some(1)).await;
    let [output, evicted] = supersede_commands(&network, create_earlier_profile()).await;
    let ranks = rank_mirrors(evicted.id, &network.charter.services.mirror_urls);
    let index = ranks[2];
    let peer_indexes = [ranks[0], ranks[1]];
    peer_indexes
        .iter()
        .for_each(|&index| network.stop_mirror(index));
    restart_without_output(&network, index, output);
    wait_for_blocked_handover(&network, index).await;
    peer_indexes
        .iter()
        .for_each(|&index| network.start_mirror(index));
    wait_for_health(&network, index, "ok").await;
    assert_eq!(network.count_intact_copies(output), 3);

    network.stop_mirror(ranks[0]);
    network.stop_mirror(index);
    network.start_mirror(index);
    wait_for_health(&network, index, "ok").await;
    assert_eq!(check_blobs(&network, index, &[evicted]).await, [false]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_evicted_output_survives_the_loss_of_one_file() {
    let network = Network::start_with(3, |config| config.max_bound_bytes = Some(1)).await;
    let [_, output] = supersede_commands(&network, SandboxProfile::default()).await;
    // Each mirror runs another eviction pass meanwhile.
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(network.count_intact_copies(output), 2);
    let index = rank_mirrors(output.id, &network.charter.services.mirror_urls)[0];
    network.directories[index].remove(output.id).unwrap();
    wait_until(async || network.count_intact_copies(output) == 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn mirrors_with_low_disk_space_keep_two_copies_and_fetch_no_third() {
    let mut network = Network::start_with(3, |config| config.max_bound_bytes = Some(1)).await;
    let [output, _] = supersede_commands(&network, create_earlier_profile()).await;
    (0..3).for_each(|index| network.stop_mirror(index));
    for index in 0..3 {
        network.configs[index].min_free_bytes = Some(1 << 60);
        network.start_mirror(index);
    }
    wait_until(async || network.count_intact_copies(output) < 3).await;
    let lacks_output = |&index: &usize| !network.directories[index].contains(output.id);
    let index = (0..3).find(lacks_output).unwrap();
    restart_without_output(&network, index, output);
    // No blob is missing, and no handover is pending.
    wait_until(async || {
        let health = network.fetch_text(index, "/health").await;
        health.starts_with("the disk is full") && !health.contains(';')
    })
    .await;
    assert_eq!(network.count_intact_copies(output), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_table_does_not_wait_for_a_mirror_that_has_completed_its_handover() {
    let network = Network::start_with(3, |config| config.max_bound_bytes = Some(1)).await;
    let [output, _] = supersede_commands(&network, create_earlier_profile()).await;
    (0..3).for_each(|index| network.stop_mirror(index));
    (0..3).for_each(|index| restart_without_output(&network, index, output));
    amend_mirrors(&network, &[0, 1]).await;
    for index in [0, 1] {
        wait_for_health(&network, index, "ok").await;
    }
    network.stop_mirror(2);
    restart_without_output(&network, 0, output);
    wait_for_health(&network, 0, "ok").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removed_mirror_is_awaited_again_if_its_successors_never_completed_their_handovers() {
    let network = Network::start(5, AMPLE_BYTES).await;
    let urls = &network.charter.services.mirror_urls;
    let mut outputs = (100..).map(|size| crate::create_nar(size).0);
    let output = outputs.find(|output| rank_mirrors(output.id, urls)[4] == 0);
    network.bind_output(output.unwrap()).await;
    (1..4).for_each(|index| network.stop_mirror(index));
    amend_mirrors(&network, &[0, 1, 2, 3]).await;
    wait_for_health(&network, 0, "ok").await;
    network.stop_mirror(4);
    amend_mirrors(&network, &[0]).await;
    wait_for_blocked_handover(&network, 0).await;
    let health = network.fetch_text(0, "/health").await;
    assert!(health.contains(&urls[4]), "{health}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mirror_that_cannot_open_its_table_hands_over_its_blobs() {
    let network = Network::start(2, AMPLE_BYTES).await;
    let [output] = upload_outputs(&network, 100).await;
    network.bind_output(output).await;
    wait_for_copies(&network, &[output]).await;
    network.stop_mirror(1);
    let path = network.directories[1].get_root().join("blobs.redb");
    std::fs::remove_file(&path).unwrap();
    std::fs::create_dir(&path).unwrap();
    network.directories[0].remove(output.id).unwrap();
    amend_mirrors(&network, &[0]).await;
    network.start_mirror(1);
    wait_for_health(&network, 0, "ok").await;
    assert_eq!(check_blobs(&network, 0, &[output]).await, [true]);
    assert_eq!(check_blobs(&network, 1, &[output]).await, [false]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replay_restores_the_third_copies_that_fit_once_they_are_compressed() {
    let network = Network::start_with(3, |config| config.max_bound_bytes = Some(500_000)).await;
    let mut recipes = vec![create_recipe("root", &[])];
    let profile = SandboxProfile::default;
    recipes
        .extend((0..8).map(|index| create_command(&format!("tool-{index}"), &["root"], profile())));
    // The running mirror's sweep would delete another writer's temporary files from its shards.
    let staging_directory = tempfile::tempdir().unwrap();
    let staged_blobs = BlobDirectory::open(staging_directory.path(), Durability::Unsynced).unwrap();
    let insert_output = |byte| {
        let nar = hearth_blob::Tree::from_contents(vec![byte; 100_000]).to_nar();
        let blob = staged_blobs.insert_nar(&nar).unwrap();
        let path = network.directories[0].get_path(blob.id);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::rename(staged_blobs.get_path(blob.id), path).unwrap();
        blob
    };
    wait_for_health(&network, 0, "ok").await;
    let outputs = Vec::from_iter((0..9).map(insert_output));
    bind_release(&network, &recipes, &outputs).await;
    wait_for_copies(&network, &outputs).await;
    network
        .update_log(|log| log.publish_release(&recipes[..1]))
        .await;
    let index = rank_mirrors(outputs[1].id, &network.charter.services.mirror_urls)[2];
    // No copy may arrive before the replay has evicted.
    (0..3).for_each(|index| network.stop_mirror(index));
    for output in &outputs[1..] {
        network.directories[index].remove(output.id).unwrap();
    }
    restart_without_output(&network, index, outputs[0]);
    wait_for_blocked_handover(&network, index).await;
    (1..3).for_each(|offset| network.start_mirror((index + offset) % 3));
    wait_for_health(&network, index, "ok").await;
    assert_eq!(check_blobs(&network, index, &outputs).await, [true; 9]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_table_learns_from_a_removed_mirror_that_an_earlier_one_is_retired() {
    let network = Network::start_with(3, |config| config.max_bound_bytes = Some(1)).await;
    let [output, _] = supersede_commands(&network, create_earlier_profile()).await;
    (0..3).for_each(|index| network.stop_mirror(index));
    (1..3).for_each(|index| restart_without_output(&network, index, output));
    restart_without_output(&network, 0, output);
    amend_mirrors(&network, &[1]).await;
    wait_for_health(&network, 1, "ok").await;
    [0, 2]
        .into_iter()
        .for_each(|index| network.stop_mirror(index));
    amend_mirrors(&network, &[0]).await;
    restart_without_output(&network, 0, output);
    wait_for_health(&network, 0, "ok").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mirror_with_a_misspelled_url_takes_over_the_last_copies() {
    let mut network = Network::start_with(3, |config| config.max_bound_bytes = Some(1)).await;
    let [_, output] = supersede_commands(&network, SandboxProfile::default()).await;
    let index = rank_mirrors(output.id, &network.charter.services.mirror_urls)[2];
    network.stop_mirror(index);
    network.configs[index].url = Some(network.get_url(index, "").replace("127.0.0.1", "localhost"));
    network.start_mirror(index);
    amend_mirrors(&network, &[index]).await;
    wait_for_health(&network, index, "ok").await;
    assert_eq!(check_blobs(&network, index, &[output]).await, [true]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_check_that_a_holder_did_not_answer_is_repeated_when_it_answers() {
    let mut network = Network::start_with(3, |config| config.max_bound_bytes = Some(1)).await;
    let [_, output] = supersede_commands(&network, SandboxProfile::default()).await;
    let ranks = rank_mirrors(output.id, &network.charter.services.mirror_urls);
    wait_for_health(&network, ranks[2], "ok").await;
    ranks[1..]
        .iter()
        .for_each(|&index| network.stop_mirror(index));
    network.start_mirror(ranks[2]);
    wait_for_health(&network, ranks[2], "ok").await;
    network.configs[ranks[1]].min_free_bytes = Some(1 << 60);
    restart_without_output(&network, ranks[1], output);
    wait_until(async || network.directories[ranks[2]].contains(output.id)).await;
}
