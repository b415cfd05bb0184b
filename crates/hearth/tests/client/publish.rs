//! The maintainers' commands.

use std::io::{BufRead, BufReader, Write};
use std::sync::mpsc;

use crate::build::{ROOT_RECIPE, format_command, write_root};
use crate::harness::{TestNetwork, assert_transcript, format_recipe, list_sample_recipes};

#[test]
fn publish_sends_only_changes_and_promote_builds_nothing() {
    let network = TestNetwork::start();
    network.write_file("recipes/all.toml", list_sample_recipes("2.36").concat());
    let mut transcript = network.record(&[
        "status",
        "publish recipes",
        "publish recipes --channel stagign",
        "publish recipes --channel staging --key-file network/keys/curator.key",
        "promote staging stable",
        "publish recipes --channel staging",
        "publish recipes --channel staging",
    ]);
    network.write_file("recipes/all.toml", list_sample_recipes("2.37").concat());
    transcript += &network.record(&[
        "publish recipes --channel staging",
        "--quiet status --channel staging --wait --timeout 120",
    ]);
    transcript += &network.record(&[
        "promote staging stable --release 1",
        "promote staging stable --release 2",
        "promote staging stable",
        "status",
        "status nosuch",
    ]);
    network.wait_for_mirror();
    transcript += &network.record(&["install lua"]);
    assert_transcript!(transcript);
}

#[test]
fn invalid_collection_appends_nothing() {
    let network = TestNetwork::start();
    let get_log_size = || {
        network
            .runtime
            .block_on(network.devnet.log.fetch_state())
            .unwrap()
            .log_size
    };
    let initial_size = get_log_size();
    network.write_file("recipes/good.toml", list_sample_recipes("2.36").concat());
    network.write_file(
        "recipes/typo.toml",
        format_recipe("curl", "8", &["zilb"], ""),
    );
    network.write_file("platform/a.toml", "[[package]]\nname = 'a'\nplatform = 'riscv-plan9'\nsynthetic = { cpu_ms = 0, output_bytes = 1 }\n");
    assert_transcript!(network.record(&[
        "publish platform --channel stable",
        "publish recipes --channel stable",
        "publish missing --channel stable"
    ]));
    assert_eq!(get_log_size(), initial_size);
}

#[test]
fn collection_that_spans_many_log_entries_is_published_whole() {
    let mut network = TestNetwork::start();
    for index in network.devnet.list_indexes(hearth_devnet::Role::Scheduler) {
        network.devnet.nodes[index].kill();
    }
    let mut recipes: Vec<_> = (0..2000)
        .map(|index| format_recipe(&format!("p{index}"), "1", &[], ""))
        .collect();
    network.write_file("recipes/all.toml", recipes.concat());
    assert_eq!(
        network.run_json("publish recipes --channel stable")["uploaded_recipe_count"],
        2000
    );
    recipes[7] = format_recipe("p7", "2", &[], "");
    network.write_file("recipes/all.toml", recipes.concat());
    assert_eq!(
        network.run_json("publish recipes --channel stable")["uploaded_recipe_count"],
        1
    );
    network.wait_for_mirror();
    assert_eq!(network.run_json("search").as_array().unwrap().len(), 2000);
}

#[test]
fn promote_lists_and_refuses_regressions() {
    let network = TestNetwork::start();
    write_root(&network);
    network.write_file("recipes/root.toml", ROOT_RECIPE);
    assert_transcript!(record_promotion(&network, |name| format_command(
        name, "", "exit 1", ""
    )));
}

#[test]
fn promote_refuses_inconclusive_packages() {
    assert_transcript!(record_promotion(
        &TestNetwork::start_without_dispute_proofs(),
        |name| format_recipe(name, "2.37", &[], "nondeterminism_kind = 'unique'")
    ));
}

/// `format_broken` returns a recipe that gets no binding.
fn record_promotion(network: &TestNetwork, format_broken: fn(&str) -> String) -> String {
    let mut recipes = list_sample_recipes("2.36");
    recipes.push(format_broken("broken"));
    network.publish(&recipes);
    recipes[0] = format_broken("libc");
    recipes.push(format_recipe("added", "1", &["libc"], ""));
    network.write_file("recipes/all.toml", recipes.concat());
    network.run("publish recipes --channel staging --wait --timeout 120");
    network.record(&[
        "promote staging stable",
        "promote staging stable --allow-regressions",
    ])
}

#[test]
fn source_with_a_dead_url_comes_from_the_network() {
    /// The SHA-256 of `hello\n`.
    const SHA256: &str = "5891b5b522d5df086d0ff0b110fbd9d21bb4fc7163af34d08286a2e846f6be03";
    let network = TestNetwork::start();
    network.write_file("recipes/sources/text", "hello\n");
    network.write_file("recipes/sources/tree/file", "other\n");
    let format_import =
        |name| format!("[[package]]\nname = '{name}'\nimport.path = 'sources/{name}'\n");
    network.publish(&["text", "tree"].map(format_import));
    let url = format!("{}/absent", network.devnet.genesis.services.mirror_urls[0]);
    let recipe = format!(
        "[[package]]\nname = 'renamed'\nimport = {{ url = '{url}', sha256 = '{SHA256}' }}\n"
    );
    network.publish(std::slice::from_ref(&recipe));
    hearth_io::remove_tree(&network.get_path("home/cache")).unwrap();
    let path = network.run_json("build recipes renamed")[0]["path"].clone();
    assert_eq!(std::fs::read(path.as_str().unwrap()).unwrap(), b"hello\n");

    network.write_file("recipes/all.toml", recipe.replace(SHA256, &"0".repeat(64)));
    let transcript = network.record(&["publish recipes --channel stable"]);
    assert!(
        transcript.contains("cannot download the source"),
        "{transcript}"
    );
}

/// Three files, each with its name as content, and their SHA-256.
const FILES: [(&str, &str); 3] = [
    (
        "a",
        "ca978112ca1bbdcafac231b39a23dc4da786eff8147c4e72b9807785afee48bb",
    ),
    (
        "b",
        "3e23e8160039594a33894f6564e1b1348bbd7a0088d42c4acb73eeaed59c009d",
    ),
    (
        "c",
        "2e7d2c03a9507ae265ecf5b5356885a53393a2029d241394997265a1a25aefc6",
    ),
];

/// Answers each request with its path. Returns the URL, and a receiver of the paths.
fn serve_paths() -> (String, mpsc::Receiver<String>) {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (sender, receiver) = mpsc::channel();
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let lines = BufReader::new(&stream).lines().map(Result::unwrap);
            let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
            let name = head[0].split(['/', ' ']).nth(2).unwrap();
            sender.send(name.to_owned()).unwrap();
            write!(stream, "HTTP/1.0 200 OK\r\n\r\n{name}").unwrap();
        }
    });
    (url, receiver)
}

#[test]
fn commands_download_only_the_sources_that_they_need() {
    let network = TestNetwork::start();
    let (url, requests) = serve_paths();
    let format_import = |name, (file, sha256)| {
        format!(
            "[[package]]\nname = '{name}'\nimport = {{ url = '{url}/{file}', sha256 = '{sha256}' }}\n"
        )
    };
    let write_recipes = |version, second_file| {
        let recipes = [
            format_import("first", FILES[0]),
            format_import("second", second_file),
            format_recipe("tool", version, &["first"], ""),
        ];
        network.write_file("recipes/all.toml", recipes.concat());
    };
    let run_uncached = |line: &str, expected_downloads: &str| {
        hearth_io::remove_tree(&network.get_path("home/cache")).unwrap();
        let report = network.run_json(line);
        assert_eq!(
            String::from_iter(requests.try_iter()),
            expected_downloads,
            "{line}"
        );
        report
    };
    let publish = |names: &str, expected_downloads| {
        run_uncached(
            &format!("publish recipes {names} --channel stable --wait --strict"),
            expected_downloads,
        )
    };
    write_recipes("1", FILES[1]);
    run_uncached("build recipes tool", "a");
    assert_eq!(publish("tool", "a")["package_count"], 2);
    assert_eq!(publish("second", "b")["package_count"], 3);
    assert_eq!(publish("", "")["is_new"], false);

    write_recipes("2", FILES[1]);
    let report = run_uncached("review recipes --no-fetch", "");
    assert_eq!(report["results"], serde_json::json!({"built": ["tool"]}));
    write_recipes("2", FILES[2]);
    for (names, expected_downloads, expected) in
        [("tool", "", &["tool"][..]), ("", "c", &["second", "tool"])]
    {
        let report = run_uncached(
            &format!("review recipes {names} --no-build"),
            expected_downloads,
        );
        let mut changed: Vec<String> = serde_json::from_value(report["changed"].clone()).unwrap();
        changed.sort();
        assert_eq!(changed, expected);
        assert_eq!(report["removed"], serde_json::json!([]));
    }
    assert_eq!(publish("tool", "")["uploaded_recipe_count"], 1);
}

#[test]
fn new_version_never_takes_the_released_source_of_its_old_digest() {
    let network = TestNetwork::start();
    let (url, _requests) = serve_paths();
    let dead_url = &network.devnet.genesis.services.mirror_urls[0];
    let format_import = |version, url: &str, file| {
        let sha256 = FILES[0].1;
        format!(
            "[[package]]\nname = 'tool'\nversion = '{version}'\nimport = {{ url = '{url}/{file}', sha256 = '{sha256}' }}\n"
        )
    };
    network.publish(&[format_import("1", &url, "a")]);
    for (url, version) in [&url, dead_url]
        .into_iter()
        .flat_map(|url| [(url, "2"), (url, "1+git2")])
    {
        hearth_io::remove_tree(&network.get_path("home/cache")).unwrap();
        network.write_file("recipes/all.toml", format_import(version, url, "b"));
        let transcript = network.record(&["publish recipes --channel stable"]);
        assert!(
            transcript.contains("source of version \"1\""),
            "{transcript}"
        );
        // The released version itself outlives its URL.
        network.write_file("recipes/all.toml", format_import("1", url, "b"));
        network.run("build recipes tool");
    }
}

#[test]
fn publish_does_not_undo_a_release_that_arrives_during_its_downloads() {
    let network = TestNetwork::start();
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let (content, sha256) = FILES[0];
    network.write_file(
        "slow/all.toml",
        format!("[[package]]\nname = 'data'\nimport = {{ url = 'http://{address}/', sha256 = '{sha256}' }}\n"),
    );
    let mut child = network
        .create_command("--quiet publish slow --channel stable")
        .spawn()
        .unwrap();
    let (mut stream, _) = listener.accept().unwrap();
    BufReader::new(&stream)
        .lines()
        .map(Result::unwrap)
        .find(String::is_empty);
    network.publish(&[format_recipe("library", "2", &[], "")]);
    write!(stream, "HTTP/1.0 200 OK\r\n\r\n{content}").unwrap();
    drop(stream);
    assert_eq!(child.wait().unwrap().code(), Some(3));
}

#[test]
fn patches_are_checked_wherever_the_import_is() {
    let workspace = crate::harness::Workspace::new();
    let header = "# Generated by `hearth import debian`, which replaces any change.\n";
    workspace.write_file("recipes/vendor/debian/template.toml", header);
    workspace.write_file(
        "recipes/vendor/debian/packages/app.toml",
        format_recipe("app", "1", &[], ""),
    );
    workspace.write_file(
        "recipes/vendor/patches/app.patch",
        "--- a/x\n+++ b/x\n@@ -1 +1 @@\n-1\n+2\n",
    );
    for directory in ["recipes", "recipes/vendor", "recipes/vendor/debian"] {
        let transcript = workspace.record(&[&format!("build {directory} app")]);
        assert!(transcript.contains("since the last import"), "{transcript}");
    }
}
