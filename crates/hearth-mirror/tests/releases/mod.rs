//! The disk budget, and the availability of releases.

use hearth_api::mirror::{AVAILABILITY_PATH, LostOutput, ReleaseAvailability};
use hearth_blob::get_blob_path;
use hearth_core::{
    BlobRef, CommandJob, DependencyKind, Job, Outputs, Recipe, SandboxProfile, Schedule,
};
use hearth_evidence::fixture::{convert_to_v1, create_recipe, parse_name};
use hearth_io::wire::fetch_borsh;

use crate::common::{Network, append_vote, bind_outputs, wait_until};
use crate::durability::{check_blobs, list_missing_blobs, wait_for_copies, wait_for_health};
use crate::{AMPLE_BYTES, create_nar, list_lost_outputs, upload_output};

async fn list_unavailable_packages(
    network: &Network,
    mirror_index: usize,
    release: &str,
) -> Vec<String> {
    let url = network.get_url(
        mirror_index,
        &format!("{AVAILABILITY_PATH}/stable/{release}"),
    );
    let answer: ReleaseAvailability = fetch_borsh(network.http.get(url), 1 << 20).await.unwrap();
    assert_eq!(
        answer.unavailable_count as usize,
        answer.unavailable_packages.len()
    );
    answer
        .unavailable_packages
        .iter()
        .map(ToString::to_string)
        .collect()
}

pub(crate) async fn upload_outputs<const N: usize>(
    network: &Network,
    first_size: usize,
) -> [BlobRef; N] {
    let mut outputs = Vec::new();
    for index in 0..N {
        outputs.push(upload_output(network, 0, first_size + index).await.unwrap());
    }
    outputs.try_into().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn only_recomputable_outputs_of_old_releases_are_evicted() {
    let network = Network::start_with(1, |config| config.max_bound_bytes = Some(1)).await;
    let outputs @ [version_1, dissented, speculative, kept, old, latest] =
        upload_outputs(&network, 100).await;
    network
        .update_log(|log| {
            let recipe = convert_to_v1(create_recipe("version-1", &[]));
            log.publish_release(std::slice::from_ref(&recipe));
            bind_outputs(log, &recipe, version_1.into());
            let recipes = ["dissented", "speculative", "old", "kept", "latest"]
                .map(|name| create_recipe(name, &[]));
            log.publish_release(&recipes[..4]);
            let action = log.schedule_recipe(&recipes[0]);
            append_vote(log, 4, action, create_nar(0).0.into());
            (0..4).for_each(|number| append_vote(log, number, action, dissented.into()));
            let speculative_outputs = vec![(log.schedule_recipe(&recipes[1]), speculative.into())];
            log.append_schedule(Schedule {
                speculative_outputs,
                ..Schedule::default()
            });
            bind_outputs(log, &recipes[3], kept.into());
            bind_outputs(log, &recipes[2], old.into());
            log.publish_release(&recipes[3..]);
            bind_outputs(log, &recipes[4], latest.into());
        })
        .await;
    wait_until(async || !network.directories[0].contains(old.id)).await;
    assert_eq!(
        check_blobs(&network, 0, &outputs).await,
        [true, true, true, true, false, true]
    );
    assert_eq!(list_unavailable_packages(&network, 0, "2").await, ["old"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refuted_speculative_closure_is_kept_until_its_dependent_has_a_verdict() {
    let network = Network::start_with(1, |config| {
        (config.max_bound_bytes, config.max_variant_bytes) = (Some(1), Some(1))
    })
    .await;
    let outputs @ [base, refuted, bound, old] = upload_outputs(&network, 100).await;
    let dependent = network
        .update_log(|log| {
            let recipes = [
                create_recipe("base", &[]),
                create_recipe("library", &["base"]),
                create_recipe("dependent", &["library"]),
                create_recipe("old", &[]),
            ];
            log.publish_release(&recipes);
            bind_outputs(log, &recipes[0], base.into());
            let library = log.schedule_recipe(&recipes[1]);
            append_vote(log, 4, library, refuted.into());
            log.append_schedule(Schedule {
                speculative_outputs: vec![(library, refuted.into())],
                ..Schedule::default()
            });
            let dependent = log.schedule_recipe(&recipes[2]);
            (0..4).for_each(|number| append_vote(log, number, library, bound.into()));
            bind_outputs(log, &recipes[3], old.into());
            log.publish_release(&[create_recipe("other", &[])]);
            dependent
        })
        .await;
    wait_until(async || !network.directories[0].contains(old.id)).await;
    assert_eq!(
        check_blobs(&network, 0, &outputs).await,
        [true, true, true, false]
    );
    let outputs_of_dependent = Outputs::from(create_nar(0).0);
    network
        .update_log(|log| {
            (0..4).for_each(|number| {
                append_vote(log, number, dependent, outputs_of_dependent.clone())
            })
        })
        .await;
    // The bound output had dissent, so it stays.
    let expected = [false, false, true, false];
    wait_until(async || check_blobs(&network, 0, &outputs).await == expected).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_speculative_output_of_a_local_binding_becomes_a_variant() {
    for (max_variant_bytes, expected) in [(1, false), (AMPLE_BYTES, true)] {
        let network = Network::start_with(1, |config| {
            config.max_bound_bytes = Some(1);
            config.max_variant_bytes = Some(max_variant_bytes);
        })
        .await;
        let [speculative, old] = upload_outputs(&network, 100).await;
        network
            .update_log(|log| {
                let disputed = Recipe {
                    skips_serial: true,
                    ..create_recipe("disputed", &[])
                };
                let recipes = [disputed, create_recipe("old", &[])];
                log.publish_release(&recipes);
                let action = log.schedule_recipe(&recipes[0]);
                append_vote(log, 4, action, speculative.into());
                log.append_schedule(Schedule {
                    speculative_outputs: vec![(action, speculative.into())],
                    ..Schedule::default()
                });
                for number in 0..4 {
                    append_vote(log, number, action, create_nar(number.into()).0.into());
                }
                bind_outputs(log, &recipes[1], old.into());
                log.publish_release(&[create_recipe("other", &[])]);
            })
            .await;
        // `old` is the later candidate.
        let outputs = [speculative, old];
        wait_until(async || check_blobs(&network, 0, &outputs).await == [expected, false]).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_evicted_output_is_rebuilt_only_for_a_reader_or_a_new_release() {
    let network = Network::start_with(1, |config| config.max_bound_bytes = Some(350_000)).await;
    let outputs: [_; 6] = upload_outputs(&network, 100_000).await;
    let mut lost_outputs = Vec::new();
    for output in outputs {
        lost_outputs.push(LostOutput {
            action: network.bind_output(output).await,
            output,
        });
    }
    let expected_flags = [false, false, false, true, true, true];
    wait_until(async || check_blobs(&network, 0, &outputs).await == expected_flags).await;

    // A replay of the log does not take evicted outputs for damage.
    network.stop_mirror(0);
    std::fs::remove_file(network.directories[0].get_root().join("blobs.redb")).unwrap();
    network.start_mirror(0);
    wait_for_health(&network, 0, "ok").await;
    assert_eq!(check_blobs(&network, 0, &outputs).await, expected_flags);

    let url = network.get_url(0, &format!("/{}", get_blob_path(outputs[0].id)));
    assert_eq!(network.http.get(&url).send().await.unwrap().status(), 202);
    let reverted_recipe = create_recipe(&format!("package-{:.16}", outputs[1].id), &[]);
    network
        .update_log(|log| log.publish_release(&[reverted_recipe]))
        .await;
    wait_until(async || list_lost_outputs(&network, 0).await == lost_outputs[..2]).await;
    upload_outputs::<2>(&network, 100_000).await;
    wait_until(async || {
        check_blobs(&network, 0, &outputs).await == [true, true, false, false, false, true]
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_package_is_unavailable_while_no_mirror_stores_an_output_of_its_runtime_closure() {
    let network = Network::start(5, AMPLE_BYTES).await;
    let [library, reader, compiled, linked, bundle] = upload_outputs(&network, 100).await;
    let mut recipes = [
        create_recipe("library", &[]),
        create_recipe("reader", &["library:doc"]),
        create_recipe("compiled", &["library:doc"]),
        create_recipe("linked", &["library"]),
        create_recipe("bundle", &["reader"]),
    ];
    recipes[0].outputs = [(parse_name("doc"), ["doc".to_owned()].into())].into();
    recipes[2]
        .dependencies
        .insert(parse_name("library:doc"), DependencyKind::Build);
    network
        .update_log(|log| {
            log.publish_release(&recipes);
            let outputs = [
                (parse_name("out"), library),
                (parse_name("doc"), create_nar(50).0),
            ];
            bind_outputs(log, &recipes[0], Outputs::from_iter(outputs));
            for (recipe, output) in recipes[1..].iter().zip([reader, compiled, linked, bundle]) {
                bind_outputs(log, recipe, output.into());
            }
            log.publish_release(&recipes[..4]);
        })
        .await;
    for index in 0..5 {
        assert_eq!(
            list_unavailable_packages(&network, index, "1").await,
            ["bundle", "library", "reader"]
        );
        assert_eq!(
            list_unavailable_packages(&network, index, "2").await,
            ["library", "reader"]
        );
    }
    for name in ["linked", "library"] {
        let query = format!("1?package={name}&platform={}", recipes[0].platform);
        assert_eq!(
            list_unavailable_packages(&network, 0, &query).await,
            [""; 0]
        );
    }
    upload_output(&network, 0, 50).await.unwrap();
    for index in 0..5 {
        assert_eq!(
            list_unavailable_packages(&network, index, "1").await,
            [""; 0]
        );
    }
    let future_release = format!("{AVAILABILITY_PATH}/stable/2?min_size=1000");
    assert!(
        network
            .fetch_text(0, &future_release)
            .await
            .ends_with("of 1000 log entries")
    );
}

/// Its first dependency is its root.
pub(crate) fn create_command(name: &str, dependencies: &[&str], profile: SandboxProfile) -> Recipe {
    let job = CommandJob {
        script: String::new(),
        environment: Default::default(),
        sources: Default::default(),
        root: parse_name(dependencies[0]),
        root_scripts: Vec::new(),
        profile,
    };
    Recipe {
        job: Job::Command(job),
        ..create_recipe(name, dependencies)
    }
}

/// Binds each of `outputs` in a release of `recipes`.
pub(crate) async fn bind_release(network: &Network, recipes: &[Recipe], outputs: &[BlobRef]) {
    network
        .update_log(|log| {
            log.publish_release(recipes);
            for (recipe, &output) in recipes.iter().zip(outputs) {
                bind_outputs(log, recipe, output.into());
            }
        })
        .await;
}

pub(crate) async fn replace_release(network: &Network) {
    let recipes = [create_recipe("other", &[])];
    network
        .update_log(|log| log.publish_release(&recipes))
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_output_is_evicted_only_if_it_is_sealed_and_its_inputs_can_be_had() {
    let network = Network::start_with(3, |config| config.max_bound_bytes = Some(1)).await;
    let [root, isolated, orphan, sealed] = upload_outputs(&network, 100).await;
    let recipes = [
        create_recipe("root", &[]),
        create_command("isolated", &["root"], SandboxProfile::ISOLATED),
        create_command("lost", &["root"], SandboxProfile::ISOLATED),
        create_command("orphan", &["lost"], SandboxProfile::default()),
        create_command("sealed", &["isolated"], SandboxProfile::default()),
    ];
    let outputs = [root, isolated, create_nar(0).0, orphan, sealed];
    bind_release(&network, &recipes, &outputs).await;
    wait_until(async || list_lost_outputs(&network, 0).await.len() == 1).await;
    wait_for_copies(&network, &[root, isolated, orphan, sealed]).await;
    for index in [1, 2] {
        wait_until(async || list_lost_outputs(&network, index).await.len() == 1).await;
    }
    replace_release(&network).await;
    let count_copies = || outputs.map(|output| network.count_intact_copies(output));
    wait_until(async || matches!(count_copies(), [0, .., 0..=2])).await;
    assert_eq!(count_copies(), [0, 3, 0, 3, 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_evicted_output_is_rebuilt_by_its_first_producer_and_not_by_a_copy() {
    let network = Network::start_with(1, |config| config.max_bound_bytes = Some(1)).await;
    let [output] = upload_outputs(&network, 100).await;
    let recipes = [
        create_recipe("library", &[]),
        create_recipe("copy", &["library"]),
    ];
    let action = network
        .update_log(|log| {
            log.publish_release(&recipes);
            recipes
                .each_ref()
                .map(|recipe| bind_outputs(log, recipe, output.into()))[0]
        })
        .await;
    replace_release(&network).await;
    wait_until(async || !network.directories[0].contains(output.id)).await;
    network
        .fetch_text(0, &format!("/{}", get_blob_path(output.id)))
        .await;
    wait_until(async || !list_lost_outputs(&network, 0).await.is_empty()).await;
    assert_eq!(
        list_lost_outputs(&network, 0).await,
        [LostOutput { action, output }]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn late_dissent_keeps_outputs_within_the_variant_budget_and_restores_none() {
    let network = Network::start_with(1, |config| {
        (config.max_bound_bytes, config.max_variant_bytes) = (Some(1), Some(250_000))
    })
    .await;
    let outputs: [_; 5] = upload_outputs(&network, 100_000).await;
    let evicted_action = network.bind_output(outputs[0]).await;
    let recipes = ["a", "b", "c", "d"].map(|name| create_recipe(name, &[]));
    let withheld = create_nar(0).0;
    network
        .update_log(|log| {
            log.publish_release(&recipes);
            for (recipe, &output) in recipes.iter().zip(&outputs[1..]) {
                let action = bind_outputs(log, recipe, output.into());
                append_vote(log, 4, action, withheld.into());
            }
        })
        .await;
    replace_release(&network).await;
    let expected = [false, false, false, true, true];
    wait_until(async || check_blobs(&network, 0, &outputs).await == expected).await;

    let later_withheld = create_nar(1).0;
    network
        .update_log(|log| append_vote(log, 4, evicted_action, later_withheld.into()))
        .await;
    wait_until(async || {
        list_missing_blobs(&network, 0, 4)
            .await
            .contains(&later_withheld)
    })
    .await;
    assert_eq!(list_missing_blobs(&network, 0, 0).await, []);
    assert_eq!(check_blobs(&network, 0, &outputs).await, expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn absent_outputs_beyond_the_budget_are_not_rebuilt_although_their_inputs_are_lost() {
    let network = Network::start_with(1, |config| config.max_bound_bytes = Some(1)).await;
    let recipes = [create_recipe("top", &["base"]), create_recipe("base", &[])];
    let [top, base] = [0, 1].map(|size| create_nar(size).0);
    network
        .update_log(|log| log.publish_release(&recipes))
        .await;
    for (recipe, output) in [(&recipes[1], base), (&recipes[0], top)] {
        network
            .update_log(|log| bind_outputs(log, recipe, output.into()))
            .await;
    }
    wait_until(async || list_lost_outputs(&network, 0).await.len() == 2).await;
    network
        .update_log(|log| log.publish_release(&recipes[1..]))
        .await;
    wait_until(async || list_lost_outputs(&network, 0).await.len() == 1).await;
    assert_eq!(list_lost_outputs(&network, 0).await[0].output, base);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_evicted_output_that_a_release_reused_during_an_outage_is_expected_again() {
    let network = Network::start_with(1, |config| config.max_bound_bytes = Some(1)).await;
    let [output] = upload_outputs(&network, 100).await;
    let recipes = [create_recipe("library", &[])];
    bind_release(&network, &recipes, &[output]).await;
    replace_release(&network).await;
    wait_until(async || !network.directories[0].contains(output.id)).await;
    network.stop_mirror(0);
    bind_release(&network, &recipes, &[]).await;
    network.start_mirror(0);
    wait_until(async || {
        let text = network.fetch_text(0, "/health").await;
        assert_ne!(text, "ok\n");
        text.starts_with("missing or damaged blobs: 1;")
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn fsck_reports_a_requested_output_only_once_it_has_returned_or_a_release_uses_it() {
    let network = Network::start_with(1, |config| config.max_bound_bytes = Some(1)).await;
    let outputs: [_; 3] = upload_outputs(&network, 100).await;
    let recipes = ["returned", "reused", "pending"].map(|name| create_recipe(name, &[]));
    bind_release(&network, &recipes, &outputs).await;
    replace_release(&network).await;
    wait_for_health(&network, 0, "ok").await;
    let directory = &network.directories[0];
    let charter = &network.charter;
    for output in outputs {
        wait_until(async || !directory.contains(output.id)).await;
        let url = network.get_url(0, &format!("/{}", get_blob_path(output.id)));
        assert_eq!(network.http.get(url).send().await.unwrap().status(), 202);
    }
    assert_eq!(upload_output(&network, 0, 100).await.unwrap(), outputs[0]);
    bind_release(&network, &recipes[1..2], &[]).await;
    network.stop_mirror(0);
    directory.remove(outputs[0].id).unwrap();
    let problems =
        hearth_mirror::check_table(directory.get_root(), charter, charter.clone(), None, false);
    let mut expected = [0, 1].map(|index| format!("blob {} is missing", outputs[index].id));
    expected.sort();
    assert_eq!(problems.unwrap(), expected);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a speculative output is given up only after ten minutes"]
async fn a_speculative_output_that_was_given_up_is_rebuilt_once_it_is_bound() {
    let network = Network::start(1, AMPLE_BYTES).await;
    let output = create_nar(0).0;
    let action = network
        .update_log(|log| {
            let recipes = [create_recipe("library", &[])];
            log.publish_release(&recipes);
            let action = log.schedule_recipe(&recipes[0]);
            append_vote(log, 4, action, output.into());
            log.append_schedule(Schedule {
                speculative_outputs: vec![(action, output.into())],
                ..Schedule::default()
            });
            action
        })
        .await;
    let is_listed =
        async || list_lost_outputs(&network, 0).await == [LostOutput { action, output }];
    wait_until(is_listed).await;
    tokio::time::sleep(std::time::Duration::from_secs(590)).await;
    wait_until(async || !is_listed().await).await;
    network
        .update_log(|log| (0..4).for_each(|number| append_vote(log, number, action, output.into())))
        .await;
    wait_until(is_listed).await;
}
