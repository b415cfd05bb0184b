//! `why`, `diff`, `disputes`, `logs`, `audit` and `export`.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use hearth_api::mirror::{MAX_RUN_LOG_BYTES, RUN_LOGS_PATH, RunLog, compute_run_log_id};
use hearth_blob::Tree;
use hearth_core::{
    ActionId, BlobRef, DerivationId, Level, Outcome, Record, Schedule, SecretKey, Signed,
    Submission, resolve_action,
};
use hearth_devnet::Role;
use hearth_io::key_file::read_key_file;
use hearth_transfer::{Content, UploadAuthorization, Uploader};

use crate::harness::{
    TestNetwork, assert_transcript, format_recipe, list_sample_recipes, skip_serial,
};

/// Replaces what depends on the seed or on nondeterministic bytes.
fn normalize_transcript(text: &str) -> String {
    let normalize_line = |line: &str| match line.trim_start().split_once(' ') {
        Some(("1" | "2" | "3", _)) if line.contains("operator-") => "[DRAW STEP]\n".to_owned(),
        Some(("-" | "+" | "bytes", _)) => "[BYTE RANGE]\n".to_owned(),
        _ if line.starts_with("The best score is") => "[BEST SCORE]\n".to_owned(),
        // The draw decides which operators ran before the dispute was proved.
        Some(("---" | "+++", _)) => format!("{}\n", line.trim_end_matches(" (serial)")),
        _ => format!("{line}\n"),
    };
    text.lines().map(normalize_line).collect()
}

pub(crate) fn read_builder_key(network: &TestNetwork, index: usize) -> SecretKey {
    let devnet = &network.devnet;
    read_key_file(&devnet.nodes[devnet.list_indexes(Role::Builder)[index]].get_key_path()).unwrap()
}

pub(crate) fn get_action(network: &TestNetwork, package: &str) -> ActionId {
    network.run_json(&format!("why {package}"))["action"]
        .as_str()
        .unwrap()
        .parse()
        .unwrap()
}

/// Returns the mirror's file of each variant of `output`. An upload may follow its record.
pub(crate) fn wait_for_variants(network: &TestNetwork, output: &str) -> Vec<PathBuf> {
    let report = network.run_json(&format!("why {output}"));
    let deadline = Instant::now() + Duration::from_secs(60);
    let wait_for_file = |group: &serde_json::Value| {
        let id = group["blob"]["id"].as_str().unwrap();
        let path = network
            .get_data_directory(Role::Mirror)
            .join(format!("blobs/{}/{id}", &id[..2]));
        while !path.exists() {
            assert!(Instant::now() < deadline, "variant {id} was not uploaded");
            std::thread::sleep(Duration::from_millis(50));
        }
        path
    };
    report["outputs"]
        .as_array()
        .unwrap()
        .iter()
        .map(wait_for_file)
        .collect()
}

/// Uploads `nar` and appends a record of it, as builder `index`.
pub(crate) fn append_record(
    network: &TestNetwork,
    index: usize,
    action: ActionId,
    nar: Vec<u8>,
    create_outcome: fn(BlobRef) -> Outcome,
) {
    let genesis = &network.devnet.genesis;
    let blob = BlobRef::from_nar(&nar);
    let key = read_builder_key(network, index);
    let body = Record::new(action, Level::Base, create_outcome(blob));
    let authorization = UploadAuthorization::sign(&genesis.compute_network_id(), &key, blob);
    let record = Signed::new(&genesis.compute_network_id(), &key, body);
    let uploader = Uploader::new(
        hearth_io::build_client(&Default::default()).unwrap(),
        genesis,
        str::to_owned,
    );
    network.runtime.block_on(async {
        uploader
            .upload_to_mirror(&authorization, Content::Nar(nar.into()), None)
            .await
            .unwrap();
        network
            .devnet
            .log
            .append(Submission::Record(record))
            .await
            .unwrap();
    });
}

#[test]
fn dispute_is_ranked_explained_and_compared() {
    let network = TestNetwork::start();
    let unique = "nondeterminism_probability = 1.0\nnondeterminism_kind = \"unique\"";
    let format_cause = |cause| format!("{unique}\nnondeterminism_cause = \"{cause}\"");
    network.publish(&[
        format_recipe("libc", "1\n  action   forged", &[], ""),
        format_recipe("stamp", "1", &["libc"], unique),
        format_recipe("noise", "1", &[], unique),
        format_recipe("race", "1", &[], &format_cause("scheduling")),
        format_recipe("manual", "1", &[], &format_cause("documentation")),
        format_recipe("reader", "1", &["manual:doc"], ""),
        format_recipe("clock", "1", &["stamp"], "embedded_dependencies = []"),
        format_recipe("desktop", "1", &["clock"], ""),
    ]);
    wait_for_variants(&network, "stamp");
    wait_for_variants(&network, "manual:doc");
    let disputes = network.run_json("disputes");
    let summarize = |each: &serde_json::Value| {
        format!(
            "{} {} {}",
            each["name"], each["stage"], each["affected_count"]
        )
        .replace('"', "")
    };
    assert_eq!(
        Vec::from_iter(
            disputes["disputes"]
                .as_array()
                .unwrap()
                .iter()
                .map(summarize)
        ),
        [
            "stamp local_build 3",
            "noise local_build 1",
            "reader local_build 1",
            "manual output 1",
            "race serial 0"
        ]
    );
    assert_transcript!(normalize_transcript(&network.record(&[
        "disputes",
        "disputes --release 9",
        "why absent",
        "diff stamp operator-2 operator-0",
        "diff manual operator-2 operator-0",
        "diff stamp nobody",
        "diff stamp --max-size 10",
        "export stamp",
    ])));
    for (line, expected) in [
        ("why libc", "1\\n  action   forged"),
        ("why stamp", "stamp is built locally"),
        ("why race", "serial, after a proved dispute"),
        ("why manual", "doc is built locally"),
        (
            "why desktop",
            "`hearth install --build-locally desktop` builds stamp on this machine",
        ),
        ("diff libc", "libc has one output"),
    ] {
        let text = network.run(line);
        assert!(text.contains(expected), "{text}");
    }
    network.run("install --build-locally stamp");
    let statement = network.run_json("export stamp");
    assert_eq!(
        statement["subject"][0]["annotations"]["status"],
        "built_locally"
    );

    for name in ["stamp", "noise", "race"] {
        let report = network.run_json(&format!("diff {name}"));
        let left = &report["left"];
        let right = &report["right"];
        assert_eq!(left["level"], right["level"], "{report}");
        assert_ne!(left["operators"], right["operators"], "{report}");
    }
    let report = network.run_json("why stamp");
    let output = &report["outputs"][2]["blob"];
    let prefix = output["id"].as_str().unwrap()[..8].to_uppercase();
    let difference = network.run_json(&format!("diff stamp {prefix}"));
    assert_eq!(
        (
            &difference["left"]["blob"],
            &difference["difference"]["file_count"]
        ),
        (output, &1.into())
    );
}

#[test]
fn local_dependency_is_explained_for_its_dependents() {
    let (transcript, blocking_path) = record_explanations(TestNetwork::start());
    assert_transcript!(transcript);
    assert_eq!(blocking_path, serde_json::json!([]));
}

#[test]
fn inconclusive_dependency_is_named_as_the_blocker() {
    let (transcript, blocking_path) =
        record_explanations(TestNetwork::start_without_dispute_proofs());
    assert_transcript!(transcript);
    assert_eq!(
        blocking_path,
        serde_json::json!(["desktop", "clock", "stamp"])
    );
}

/// Returns the transcript, and the blocking path of `desktop`.
fn record_explanations(mut network: TestNetwork) -> (String, serde_json::Value) {
    let unique = "nondeterminism_probability = 1.0\nnondeterminism_kind = \"unique\"";
    network.publish(&[
        format_recipe("libc", "1", &[], ""),
        skip_serial(&format_recipe("stamp", "1", &["libc"], unique)),
        skip_serial(&format_recipe("clock", "1", &["stamp"], "")),
        skip_serial(&format_recipe("desktop", "1", &["clock"], "")),
    ]);
    let variant_paths = wait_for_variants(&network, "stamp");
    let transcript = normalize_transcript(&network.record(&[
        "disputes",
        "why libc",
        "why desktop",
        "diff stamp",
        "diff clock --channel stable --release 1 --policy three",
        "export desktop",
    ]));
    let blocking_path = network.run_json("why desktop")["blocking_path"].take();

    network.stop_nodes();
    std::fs::remove_file(&variant_paths[0]).unwrap();
    let line = format!(
        "diff stamp --no-mirrors --source {}",
        network.get_data_directory(Role::Mirror).display()
    );
    assert_eq!(
        network.run_json(&line)["left"]["operators"][0],
        "operator-1"
    );
    (transcript, blocking_path)
}

#[test]
fn package_that_no_machine_can_build_is_listed() {
    let network = TestNetwork::start();
    network.write_file(
        "recipes/all.toml",
        format_recipe("huge", "1", &[], "[package.resources]\ncpu_count = 60000"),
    );
    network.run("publish recipes --channel stable");
    let deadline = Instant::now() + Duration::from_secs(60);
    while !network.run("disputes").contains("unbuildable") {
        assert!(Instant::now() < deadline, "{}", network.run("status"));
        std::thread::sleep(Duration::from_millis(200));
    }
    let text = network.record(&["logs huge"]);
    assert!(
        text.contains("no build of huge has finished") && text.contains("status: 3"),
        "{text}"
    );
}

#[test]
fn audit_reports_what_a_mirror_omits() {
    let mut network = TestNetwork::start();
    network.publish(&list_sample_recipes("1"));
    network.run("install lua");
    let mut transcript = network.record(&["audit"]);
    network.copy_mirror("copy");
    network.run("init --trust-file network/trust.toml --no-mirrors --source copy");

    let nar = Tree::from_contents("forged").to_nar();
    append_record(&network, 1, get_action(&network, "libc"), nar, |output| {
        Outcome::Success {
            outputs: output.into(),
        }
    });
    let key = read_builder_key(&network, 0).public_key();
    network.run(&format!(
        "operator revoke {key} --root-key network/keys/operator-0.key"
    ));
    network.write_file("strict.toml", "[draw]\nmin_operators = 4");
    transcript += &network.record(&["audit", "audit --policy strict.toml"]);
    network.stop_nodes();
    assert_transcript!(transcript + &network.record(&["audit"]));
}

#[test]
fn failure_log_is_shown_as_text() {
    let mut network = TestNetwork::start();
    for index in network.devnet.list_indexes(Role::Builder) {
        network.devnet.nodes[index].kill();
    }
    network.write_file("recipes/all.toml", format_recipe("broken", "1", &[], ""));
    network.run("publish recipes --channel stable");
    network.wait_for_mirror();
    let action = get_action(&network, "broken");
    // Records need a draw, and a scheduler need not ask for one while no builder is online.
    network.runtime.block_on(schedule_only_package(&network));
    for (index, text) in ["cc: error\n", "cc: error\n", "\x1b[2Jcleared\n"]
        .into_iter()
        .enumerate()
    {
        append_record(
            &network,
            index,
            action,
            Tree::from_contents(text).to_nar(),
            |log| Outcome::Failure { log },
        );
    }
    network.wait_for_mirror();
    let lines = [
        "why broken",
        "logs broken",
        "logs broken --operator operator-2",
        "logs broken --operator nobody",
    ];
    assert_transcript!(normalize_transcript(&network.record(&lines)));
}

async fn schedule_only_package(network: &TestNetwork) {
    let devnet = &network.devnet;
    let collection = hearth_collection::load_collection(
        &network.get_path("recipes"),
        &network.get_path("cache"),
    )
    .await
    .unwrap();
    let package = &collection.get_graph().get_packages()[0];
    let (action, _) = resolve_action(package.recipe_id, &package.recipe, |_| None).unwrap();
    let schedule = Schedule {
        actions: vec![(DerivationId::new(&package.recipe_id, &[]), action)],
        ..Schedule::default()
    };
    let key = read_key_file(&devnet.nodes[devnet.list_indexes(Role::Scheduler)[0]].get_key_path())
        .unwrap();
    let signed = Signed::new(&devnet.genesis.compute_network_id(), &key, schedule);
    devnet
        .log
        .append(Submission::Schedule(signed))
        .await
        .unwrap();
}

#[test]
fn log_of_a_successful_run_needs_its_builders_signature() {
    let network = TestNetwork::start();
    network.publish(&[format_recipe("lib", "1", &[], "")]);
    let genesis = &network.devnet.genesis;
    let action = get_action(&network, "lib");
    let uploader = Uploader::new(
        hearth_io::build_client(&Default::default()).unwrap(),
        genesis,
        str::to_owned,
    );
    let upload_log = |owner: &SecretKey, signer: &SecretKey, text: Vec<u8>| {
        let signed = Signed::new(
            &genesis.compute_network_id(),
            signer,
            RunLog { action, text },
        );
        let id = compute_run_log_id(&action, &owner.public_key());
        let result = network.runtime.block_on(uploader.upload_file(
            RUN_LOGS_PATH,
            id,
            hearth_core::encode(&signed).into(),
        ));
        result.map_err(|error| error.get_status().map(|status| status.as_u16()))
    };
    let [key, other_key] = [1, 2].map(|index| read_builder_key(&network, index));
    let stranger = SecretKey::generate();
    assert_eq!(
        upload_log(&other_key, &key, b"framed".into()),
        Err(Some(403))
    );
    assert_eq!(
        upload_log(&stranger, &stranger, b"unknown".into()),
        Err(Some(403))
    );
    assert!(upload_log(&key, &key, vec![0; MAX_RUN_LOG_BYTES + 1]).is_err());
    assert_eq!(upload_log(&key, &key, b"make: done\n".into()), Ok(()));
    let mut transcript = network.record(&["logs lib", "logs lib --operator operator-2"]);

    let id = compute_run_log_id(&action, &key.public_key());
    let path = network
        .get_data_directory(Role::Mirror)
        .join(format!("run-logs/{id}"));
    let mut bytes = std::fs::read(&path).unwrap();
    bytes[40] ^= 1;
    std::fs::write(&path, bytes).unwrap();
    transcript += &network.record(&["logs lib"]);
    assert_transcript!(transcript);
}

/// Installs operator 0's variant of `library`, under the stored policy `waiver.toml`.
fn install_waived_library() -> TestNetwork {
    let network = TestNetwork::start();
    let unique = "nondeterminism_probability = 1.0\nnondeterminism_kind = 'unique'";
    network.publish(&[skip_serial(&format_recipe("library", "1", &[], unique))]);
    let root_key = network.devnet.operators[0].root_key.public_key();
    network.write_file(
        "waiver.toml",
        format!("[[waivers]]\nroot_key = '{root_key}'\n"),
    );
    network.run("init --trust-file network/trust.toml --policy waiver.toml");
    wait_for_variants(&network, "library");
    network.run("install library");
    network
}

#[test]
fn challenge_does_not_take_a_waived_variant_as_the_networks_output() {
    install_waived_library().assert_failure("challenge library", 3, "has no accepted output");
}

#[test]
fn audit_reports_the_revoked_key_of_a_waived_variant() {
    let network = install_waived_library();
    assert!(network.run("audit").contains("no revoked key"));
    let key = read_builder_key(&network, 0).public_key();
    network.run(&format!(
        "operator revoke {key} --root-key network/keys/operator-0.key"
    ));
    let report = network.run("audit");
    assert!(
        report.contains("passes only with the revoked keys of operator-0"),
        "{report}"
    );
}

#[test]
fn audit_refuses_a_variant_whose_waiver_is_removed() {
    install_waived_library().assert_failure(
        "audit --policy default",
        3,
        "a waived variant of library",
    );
}

#[test]
fn audit_is_unconfirmed_if_its_only_source_lacks_a_yank() {
    let mut network = TestNetwork::start();
    network.publish(&[format_recipe("data", "1", &[], "")]);
    network.copy_mirror("copy");
    network.run("--home other init --trust-file network/trust.toml --no-mirrors --source copy");
    network.run("--home other install data");
    network.run("--home other audit");
    network.run("yank data 1 --channel stable --message CVE");
    network.assert_failure("--home other audit", 4, "the log did not confirm");
}

#[test]
fn audit_ignores_the_revoked_key_of_a_replaced_variant() {
    let network = install_waived_library();
    network.run("install library --policy default --build-locally");
    let key = read_builder_key(&network, 0).public_key();
    network.run(&format!(
        "operator revoke {key} --root-key network/keys/operator-0.key"
    ));
    let report = network.run("audit");
    assert!(report.contains("no revoked key"), "{report}");
}

#[test]
fn revocation_that_only_the_log_has_is_shown() {
    let mut network = TestNetwork::start();
    network.publish(&[format_recipe("data", "1", &[], "")]);
    let mirror_index = network.devnet.list_indexes(Role::Mirror)[0];
    network.devnet.nodes[mirror_index].kill();
    let key = read_builder_key(&network, 0).public_key();
    network.run(&format!(
        "operator revoke {key} --root-key network/keys/operator-0.key"
    ));
    let arguments = format!(
        "data --source {}",
        network.get_data_directory(Role::Mirror).display()
    );
    assert_eq!(
        network.run_json(&format!("why {arguments}"))["revoked_vouchers"][0],
        "operator-0"
    );
    assert!(
        network
            .run(&format!("export {arguments}"))
            .contains("\"isRevoked\": true")
    );
}

#[test]
fn release_without_a_trust_domain_causes_a_warning() {
    use hearth_evidence::fixture::{TestLog, convert_to_v1, create_recipe};
    let workspace = crate::harness::Workspace::new();
    let mut log = TestLog::new(4, hearth_core::DrawPolicy::DEFAULT);
    let recipe = convert_to_v1(create_recipe("lib", &[]));
    log.publish_release(std::slice::from_ref(&recipe));
    log.build_recipe(&recipe);
    log.write_mirror(&workspace.get_path("mirror"));
    workspace.write_file("trust.toml", hearth_api::format_trust_file(&log.genesis));
    workspace.run("init --trust-file trust.toml --no-mirrors --source mirror");
    let transcript = workspace.record(&["why lib"]);
    assert!(transcript.contains("only per draw"), "{transcript}");
}
