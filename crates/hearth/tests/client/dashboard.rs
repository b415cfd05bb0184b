//! The dashboard's pages, as HTML. `tests/interop/dashboard.sh` loads them in a browser.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use hearth_blob::Tree;
use hearth_core::{BlobRef, Level, Outcome, Record, Signed, Submission};
use hearth_devnet::Role;
use hearth_io::HttpClient;

use crate::build::{ROOT_RECIPE, format_command, write_root};
use crate::harness::{TestNetwork, format_recipe, list_sample_recipes};
use crate::inspect::{append_record, get_action, read_builder_key};

pub(crate) const UNIQUE: &str = "nondeterminism_probability = 1.0\nnondeterminism_kind = 'unique'";

pub(crate) struct Dashboard {
    process: Child,
    url: String,
    http: HttpClient,
    runtime: tokio::runtime::Handle,
}

impl Drop for Dashboard {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

impl Dashboard {
    pub(crate) fn start(network: &TestNetwork) -> Self {
        let dashboard = Self::spawn(network);
        dashboard.wait_for_text("/cluster", "badge healthy");
        dashboard
    }

    pub(crate) fn spawn(network: &TestNetwork) -> Self {
        let mut command = network.create_command("dashboard --listen 127.0.0.1:0");
        let mut process = command.stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(process.stdout.take().unwrap()).lines();
        Self {
            url: lines.next().unwrap().unwrap(),
            http: hearth_io::build_client(&Default::default()).unwrap(),
            runtime: network.runtime.handle().clone(),
            process,
        }
    }

    /// Stops the process with SIGTERM. A drop uses SIGKILL.
    pub(crate) fn terminate(mut self) {
        let script = format!("kill {}", self.process.id());
        assert!(
            Command::new("sh")
                .args(["-c", &script])
                .status()
                .unwrap()
                .success()
        );
        assert!(self.process.wait().unwrap().success());
    }

    /// Waits for a current page that contains `expected`. A slow node makes a page say "not known".
    pub(crate) fn wait_for_text(&self, path: &str, expected: &str) -> String {
        self.wait_for_response(path, 200, expected)
    }

    pub(crate) fn wait_for_response(
        &self,
        path: &str,
        expected_status: u16,
        expected: &str,
    ) -> String {
        let deadline = Instant::now() + Duration::from_secs(60);
        loop {
            let (status, page) = self.runtime.block_on(async {
                let response = self
                    .http
                    .get(format!("{}{path}", self.url))
                    .send()
                    .await
                    .unwrap();
                (response.status(), response.text().await.unwrap())
            });
            if status == expected_status && page.contains(expected) {
                return page;
            }
            assert!(
                Instant::now() < deadline,
                "{path} lacks {expected:?}: {page}"
            );
            std::thread::sleep(Duration::from_millis(100));
        }
    }

    pub(crate) fn fetch_page(&self, path: &str) -> String {
        self.wait_for_text(path, "<h1>")
    }

    /// Returns the page of a package, whose first badge is its status.
    pub(crate) fn wait_for_status(&self, name: &str, status: &str) -> String {
        let path = format!("/channels/stable/packages/{name}");
        self.wait_for_text(&path, &format!("<p><span class=\"badge {status}\">"))
    }
}

/// Returns the text of each table row, with one space between its parts.
pub(crate) fn list_rows(page: &str) -> Vec<String> {
    let strip_tags = |row: &str| {
        let parts = row
            .split('<')
            .filter_map(|part| Some(part.split_once('>')?.1));
        Vec::from_iter(parts.flat_map(str::split_whitespace)).join(" ")
    };
    let rows = page.split("<tr><td").skip(1);
    rows.map(|row| strip_tags(row.split_once("</tr>").unwrap().0))
        .collect()
}

pub(crate) fn find_link(page: &str, pattern: &str) -> String {
    let mut links = page
        .split("href=\"")
        .filter_map(|part| Some(part.split_once('"')?.0));
    let link = links.find(|link| link.contains(pattern));
    link.unwrap_or_else(|| panic!("no link has {pattern:?}: {page}"))
        .replace("&amp;", "&")
}

pub(crate) fn publish_without_waiting(network: &TestNetwork, recipes: &[String]) {
    network.write_file("recipes/all.toml", recipes.concat());
    network.run("publish recipes --channel stable");
}

pub(crate) fn format_oversized_recipe(name: &str) -> String {
    format_recipe(name, "1", &[], "").replace(
        "[package.synthetic]",
        "resources = { memory = '4000 GiB' }\n[package.synthetic]",
    )
}

#[test]
fn yanked_package_and_its_dependents_have_no_install_command() {
    let network = TestNetwork::start();
    let dashboard = Dashboard::start(&network);
    network.publish(&list_sample_recipes("1"));
    assert!(
        dashboard
            .wait_for_status("zlib", "installable")
            .contains("hearth install zlib")
    );
    dashboard.wait_for_text("/", "<b>4</b>installable");

    // The first page after the yank uses no earlier report.
    network.run("yank libc 1 --channel stable --message <b>overflow");
    assert!(!dashboard.fetch_page("/").contains("<b>4</b>installable"));
    for name in ["libc", "zlib"] {
        let page = dashboard.fetch_page(&format!("/channels/stable/packages/{name}"));
        assert!(
            page.contains("badge yanked") && !page.contains("hearth install"),
            "{page}"
        );
        assert!(
            page.contains("libc 1 is yanked: &lt;b&gt;overflow"),
            "{page}"
        );
    }
    assert!(
        dashboard
            .wait_for_text("/", "<b>1</b>installable")
            .contains("<b>3</b>yanked")
    );
    let page = dashboard.wait_for_text("/channels/stable?status=installable", "<table>");
    assert_eq!(list_rows(&page), ["data 1 installable The data package"]);

    network.run("yank libc 1 --channel stable --undo");
    dashboard.wait_for_status("zlib", "installable");
}

#[test]
fn front_page_follows_a_rebuild_to_its_end_and_keeps_refreshing() {
    let mut network = TestNetwork::start();
    let dashboard = Dashboard::start(&network);
    // Each package depends on the previous one, so pages fetch reports during the rebuild.
    let recipes = (0..12).map(|index| match index {
        0 => format_recipe("link0", "1", &[], ""),
        _ => format_recipe(
            &format!("link{index}"),
            "1",
            &[&format!("link{}", index - 1)],
            "",
        ),
    });
    publish_without_waiting(&network, &Vec::from_iter(recipes));
    dashboard.wait_for_text("/", "installable</a>");
    let page = dashboard.wait_for_text("/", "<b>12</b>installable");
    assert!(
        page.contains("/refresh.js") && !page.contains("http-equiv"),
        "{page}"
    );

    let mirror_index = network.devnet.list_indexes(Role::Mirror)[0];
    network.devnet.nodes[mirror_index].kill();
    dashboard.wait_for_text("/", "Unhealthy nodes: 1");
    assert!(
        !dashboard
            .wait_for_text("/", "<b>12</b>accepted")
            .contains("</b>installable")
    );
    assert!(
        !dashboard
            .wait_for_status("link3", "accepted")
            .contains("hearth install")
    );
}

#[test]
fn pages_and_commands_agree_on_packages_that_cannot_be_installed() {
    let network = TestNetwork::start();
    let dashboard = Dashboard::start(&network);
    write_root(&network);
    let mut recipes = vec![
        ROOT_RECIPE.to_owned(),
        format_command("broken", "", "exit 1", ""),
        format_recipe("plugin", "1", &["broken"], ""),
        format_oversized_recipe("huge"),
        format_recipe("viewer", "1", &["huge"], ""),
    ];
    publish_without_waiting(&network, &recipes);
    for (name, status) in [
        ("root", "installable"),
        ("broken", "failed"),
        ("plugin", "blocked"),
        ("huge", "unbuildable"),
        ("viewer", "waiting"),
    ] {
        let page = dashboard.wait_for_status(name, status);
        assert_eq!(
            page.contains("hearth install"),
            status == "installable",
            "{page}"
        );
        assert_eq!(
            network.run_json(&format!("status {name}"))["package"]["status"],
            status
        );
        let page = dashboard.wait_for_text(&format!("/channels/stable?status={status}"), "<table>");
        assert!(
            matches!(&list_rows(&page)[..], [row] if row.starts_with(name)),
            "{page}"
        );
        dashboard.wait_for_text("/", &format!("<b>1</b>{status}"));
    }
    dashboard.wait_for_text("/channels/stable/packages/huge", "4096000 MiB of memory");
    dashboard.wait_for_text("/channels/stable/failures", "badge unbuildable");

    recipes.truncate(3);
    network.publish(&recipes);
    // The action of `huge` is drawn and may still finish, but that of `viewer` is never scheduled.
    let page = dashboard.fetch_page("/channels/stable/releases/1");
    assert!(page.contains("</b>abandoned"), "{page}");
    let progress = &network.run_json("status --release 1")["progress"];
    for status in ["building", "waiting", "unbuildable"] {
        assert!(!page.contains(&format!("</b>{status}")), "{page}");
        assert_eq!(progress[format!("{status}_count")], 0);
    }
    dashboard.wait_for_status("viewer?release=1", "abandoned");
}

#[test]
fn every_unbuildable_package_is_listed_as_such() {
    let network = TestNetwork::start();
    let dashboard = Dashboard::start(&network);
    let count = hearth_api::status::MAX_LISTED_PACKAGE_COUNT + 10;
    let recipes = (0..count).map(|index| format_oversized_recipe(&format!("huge{index}")));
    publish_without_waiting(&network, &Vec::from_iter(recipes));
    dashboard.wait_for_text("/", &format!("<b>{count}</b>unbuildable"));
    dashboard.wait_for_text("/channels/stable?status=building", "None.");
    assert_eq!(
        network.run_json("status")["progress"]["unbuildable_count"],
        count
    );
}

#[test]
fn output_that_rebuilds_do_not_restore_is_lost() {
    let mut network = TestNetwork::start();
    let dashboard = Dashboard::start(&network);
    let builder_indexes = network.devnet.list_indexes(Role::Builder);
    builder_indexes
        .iter()
        .for_each(|&index| network.devnet.nodes[index].kill());
    publish_without_waiting(&network, &[format_recipe("library", "1", &[], "")]);
    // Every operator vouches for bytes that no build gives and that no mirror receives.
    dashboard.wait_for_text("/channels/stable/packages/library", "<dt>Draw</dt>");
    let outputs = BlobRef::from_nar(&Tree::from_contents("never uploaded").to_nar()).into();
    let record = Record::new(
        get_action(&network, "library"),
        Level::Base,
        Outcome::Success { outputs },
    );
    for index in 0..builder_indexes.len() {
        let signed = Signed::new(
            &network.devnet.network,
            &read_builder_key(&network, index),
            record.clone(),
        );
        let append = network.devnet.log.append(Submission::Record(signed));
        network.runtime.block_on(append).unwrap();
    }
    dashboard.wait_for_status("library", "accepted");

    for index in builder_indexes {
        network.devnet.nodes[index].start().unwrap();
    }
    let text = network.run("status --wait --timeout 120");
    assert!(
        text.contains("0 of 1 packages installable, 1 lost"),
        "{text}"
    );
    assert_eq!(
        network.run_json("status library")["package"]["status"],
        "lost"
    );
    assert!(
        dashboard
            .wait_for_status("library", "lost")
            .contains("rebuilds gave other bytes")
    );
    dashboard.wait_for_text("/", "<b>1</b>lost");
}

#[test]
fn estimate_learns_that_builds_take_longer() {
    let network = TestNetwork::start();
    let dashboard = Dashboard::start(&network);
    let list_recipes = |cpu_ms: u32| {
        let recipes = (0..40).map(|index| format_recipe(&format!("library{index}"), "1", &[], ""));
        Vec::from_iter(
            recipes.map(|recipe| recipe.replace("cpu_ms = 0", &format!("cpu_ms = {cpu_ms}"))),
        )
    };
    network.publish(&list_recipes(200));
    publish_without_waiting(&network, &list_recipes(1000));
    // Each operator runs every package on four slots, so the rest takes at least 250 ms for each.
    // Load only adds to that, and the durations of the first release would give a fifth of it.
    loop {
        let status = network.run_json("status");
        let building_count = status["progress"]["building_count"].as_u64().unwrap();
        assert!(building_count > 0, "no estimate covered the slower builds");
        if building_count <= 28
            && status["estimated_remaining_ms"]
                .as_u64()
                .is_some_and(|ms| building_count >= 12 && ms >= building_count * 150)
        {
            break;
        }
        std::thread::sleep(Duration::from_millis(100));
    }
    dashboard.wait_for_text("/", "</b> left.");
}

#[test]
fn comparison_lists_new_results_of_unchanged_recipes() {
    let network = TestNetwork::start_with_operators(4);
    let dashboard = Dashboard::start(&network);
    write_root(&network);
    let list_recipes = |script, stamp_fields, extra_name| {
        [
            ROOT_RECIPE.to_owned(),
            format_command("library", "version = '1'", script, ""),
            format_recipe("plugin", "1", &["library"], ""),
            format_recipe("stamp", "1", &[], stamp_fields),
            format_recipe("clock", "1", &["stamp"], "embedded_dependencies = []"),
            format_recipe(extra_name, "1", &[], ""),
        ]
    };
    network.publish(&list_recipes("echo compiled; echo > $out/file", "", "old"));
    network.publish(&list_recipes("exit 1", UNIQUE, "new"));
    let page = dashboard.fetch_page("/channels/stable/releases/2");
    assert_eq!(
        list_rows(&page),
        [
            "clock dependency accepted 1 needs a local build 1",
            "library recipe accepted 1 failed 1",
            "stamp recipe accepted 1 needs a local build 1",
            "plugin dependency accepted 1 blocked 1",
            "new added accepted 1",
            "old removed accepted 1",
        ]
    );
    assert!(
        dashboard
            .fetch_page(&find_link(&page, "/packages/old"))
            .contains("This page shows release 1")
    );

    // The links of release 1 stay in it, and reach the log of a successful build.
    let page = dashboard.fetch_page("/channels/stable/releases/1");
    let page = dashboard.wait_for_text(&find_link(&page, "/packages/library"), "--release 1");
    dashboard.wait_for_text(&find_link(&page, "/runs/"), "<pre>compiled");

    let page = dashboard.wait_for_status("clock", "needs_local_build");
    assert!(
        page.contains("--build-locally") && !page.contains("built_locally"),
        "{page}"
    );
    let row = &list_rows(&page)[0];
    assert!(
        row.starts_with("stamp local build")
            && row.contains("skip_serial = true")
            && row.contains("hearth diff stamp"),
        "{row}"
    );
}

#[test]
fn operator_page_has_every_build_and_the_state_of_each_machine() {
    let mut network = TestNetwork::start_with_operators(4);
    let dashboard = Dashboard::start(&network);
    let mut recipes = Vec::from_iter(
        (0..40).map(|index| format_recipe(&format!("library{index}"), "1", &[], "")),
    );
    recipes.push(format_recipe(
        "race",
        "1",
        &[],
        &format!("{UNIQUE}\nnondeterminism_cause = 'scheduling'"),
    ));
    network.publish(&recipes);
    let paths = Vec::from_iter(
        network
            .devnet
            .operators
            .iter()
            .map(|operator| format!("/operators/{}", operator.name)),
    );
    let pages = Vec::from_iter(
        paths
            .iter()
            .map(|path| dashboard.wait_for_text(path, "badge online")),
    );
    let count_matches = |text| {
        pages
            .iter()
            .map(|page| page.matches(text).count())
            .sum::<usize>()
    };
    // Three operators agree on each of the 41 packages.
    assert!(count_matches("badge agreed") >= 3 * 41 && count_matches("<time>") >= 3 * 41);
    // The first runs of `race` differ from the serial runs that were accepted.
    let index = pages
        .iter()
        .position(|page| page.contains("Contradicted results (1)"))
        .unwrap();

    // A record that is not its operator's first is contradicted too.
    for contents in ["first", "second"] {
        let action = get_action(&network, "library0");
        let nar = Tree::from_contents(contents).to_nar();
        append_record(&network, index, action, nar, |blob| Outcome::Success {
            outputs: blob.into(),
        });
    }
    assert!(
        dashboard
            .fetch_page(&paths[index])
            .contains("Contradicted results (3)")
    );

    let builder_index = network.devnet.list_indexes(Role::Builder)[index];
    network.devnet.nodes[builder_index].kill();
    let page = dashboard.wait_for_text(&paths[index], "badge offline");
    assert!(list_rows(&page)[0].contains("s ago"), "{page}");
    let page = dashboard.wait_for_text("/operators", "0 of 1 online");
    assert_eq!(page.matches("1 of 1 online").count(), 3);
}

#[test]
fn comparison_lists_disputes_that_leave_the_status_unchanged() {
    let network = TestNetwork::start();
    let format_cause = |cause| format!("{UNIQUE}\nnondeterminism_cause = '{cause}'");
    let packages = [
        (
            "manual",
            &[][..],
            format_cause("documentation") + "\n[package.outputs]\ndoc = ['manual']",
        ),
        ("parallel", &[], format_cause("scheduling")),
        ("plugin", &["random"], UNIQUE.to_owned()),
    ];
    for version in ["1", "2"] {
        let mut recipes = vec![format_recipe("random", "1", &[], UNIQUE)];
        for (name, dependencies, fields) in &packages {
            let fields = format!(
                "embedded_dependencies = []\n{}",
                if version == "2" { fields } else { "" }
            );
            recipes.push(format_recipe(name, version, dependencies, &fields));
        }
        network.publish(&recipes);
    }
    let dashboard = Dashboard::start(&network);
    let page = dashboard.fetch_page("/channels/stable/releases/2");
    assert!(
        page.contains("<b>3</b> <span class=\"badge disputed\">"),
        "{page}"
    );
}

#[test]
fn disputes_page_lists_an_open_action_once_it_escalates() {
    let network = TestNetwork::start();
    let dashboard = Dashboard::start(&network);
    // No builder takes it, so it has only the records that this test appends.
    publish_without_waiting(&network, &[format_oversized_recipe("huge")]);
    let page = dashboard.wait_for_status("huge", "unbuildable");
    let action = find_link(&page, "/actions/");
    let action = action.rsplit('/').next().unwrap().parse().unwrap();
    let path = "/channels/stable/disputes";
    dashboard.wait_for_text(path, "reproduce: <b>0</b>");
    for index in 0..network.devnet.operators.len() {
        let nar = Tree::from_contents(format!("variant {index}")).to_nar();
        append_record(&network, index, action, nar, |blob| Outcome::Success {
            outputs: blob.into(),
        });
    }
    dashboard.wait_for_text(path, "now build it again on one CPU");
}
