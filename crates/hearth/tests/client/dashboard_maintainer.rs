//! The dashboard's pages for a maintainer: failures, disputes, searches, histories, feeds and trends.

use hearth_blob::Tree;
use hearth_core::{DrawPolicy, Outcome};
use hearth_devnet::Role;

use crate::build::{ROOT_RECIPE, format_command, write_root};
use crate::dashboard::{Dashboard, UNIQUE, find_link, list_rows, publish_without_waiting};
use crate::harness::{TestNetwork, format_recipe, skip_serial};
use crate::inspect::append_record;

pub(crate) fn format_failure(name: &str, error: &str) -> String {
    format_command(
        name,
        "version = '1'",
        &format!("echo \"{name}.c:1: error: {error}\"; exit 1"),
        "",
    )
}

pub(crate) fn list_titles(feed: &str) -> Vec<&str> {
    let items = feed.split("<item><title>").skip(1);
    items.map(|item| item.split_once('<').unwrap().0).collect()
}

#[test]
fn error_lines_histories_and_feeds_survive_a_restart() {
    let mut network = TestNetwork::start();
    let dashboard = Dashboard::start(&network);
    write_root(&network);
    let mut recipes = vec![
        ROOT_RECIPE.to_owned(),
        format_recipe("first", "0", &[], ""),
        format_recipe("plugin", "1", &["first"], ""),
        format_failure("other", "invalid syntax"),
        format_recipe("old", "1", &[], ""),
    ];
    network.publish(&recipes);
    recipes[1] = format_recipe("first", "0", &[], "output_bytes = 7");
    network.publish(&recipes);
    recipes[1] = format_failure("first", "<b> is missing");
    recipes[4] = format_failure("second", "<b> is missing");
    network.publish(&recipes);
    let groups = &network.run_json("disputes")["failure_groups"];
    assert_eq!(groups[0]["packages"].as_array().unwrap().len(), 2);
    assert_eq!(groups[1]["error_line"], "other.c:1: error: invalid syntax");

    let line = "first.c:1: error: &lt;b&gt; is missing";
    let check_pages = |dashboard: &Dashboard| {
        for text in [line, "second.c:1", "invalid syntax"] {
            dashboard.wait_for_text("/channels/stable/failures", text);
        }
        let page = dashboard.fetch_page("/channels/stable/failures");
        assert_eq!(
            list_rows(&page)[..3],
            [
                format!("2 {line} first second"),
                "1 other.c:1: error: invalid syntax other".to_owned(),
                format!("first failed 1 {line}")
            ]
        );
        dashboard.wait_for_text(
            &format!("/channels/stable/failures{}", find_link(&page, "cause=")),
            "Packages (2 of 3)",
        );
        let page = dashboard.fetch_page("/channels/stable/failures?text=SYNTAX+error");
        assert_eq!(
            list_rows(&page)[1..],
            ["other failed 0 other.c:1: error: invalid syntax"]
        );

        let page = dashboard.wait_for_status("first", "failed");
        assert!(page.contains(line), "{page}");
        let page = dashboard.wait_for_text(&find_link(&page, "/history"), "badge failed");
        assert_eq!(
            list_rows(&page),
            [
                &format!("release 3 recipe 1 failed {line}"),
                "release 2 recipe 0 accepted",
                "release 1 added 0 accepted"
            ]
        );
        let page =
            dashboard.wait_for_text("/channels/stable/packages/plugin/history", "badge blocked");
        assert_eq!(list_rows(&page)[0], "release 3 dependency 1 blocked");

        let page = dashboard.fetch_page("/channels/stable/watch?packages=pl*,+first+old");
        assert_eq!(
            list_rows(&page),
            [
                &format!("first 1 failed history {line}"),
                "plugin 1 blocked history"
            ]
        );
        assert!(page.contains("has no package old."), "{page}");
        let feed = dashboard.wait_for_text(&find_link(&page, "/feed"), "is removed");
        assert_eq!(
            list_titles(&feed),
            [
                "first 1: failed in stable release 3",
                "plugin 1: blocked in stable release 3",
                "old is removed in stable release 3",
                "first 0: accepted in stable release 1",
                "plugin 1: accepted in stable release 1",
                "old 1: accepted in stable release 1",
            ]
        );
        assert!(
            feed.contains("error: &amp;lt;b&amp;gt; is missing</description>"),
            "{feed}"
        );
    };
    check_pages(&dashboard);

    dashboard.terminate();
    let mirror_index = network.devnet.list_indexes(Role::Mirror)[0];
    network.devnet.nodes[mirror_index].kill();
    let dashboard = Dashboard::start(&network);
    dashboard.wait_for_text("/channels/stable/failures", line);
    dashboard.wait_for_text("/channels/stable/packages/old/history", "removed");
}

#[test]
fn feed_has_the_removal_under_a_prefix_and_the_yank_of_an_earlier_version() {
    let network = TestNetwork::start();
    let dashboard = Dashboard::start(&network);
    let path = "/channels/stable/feed?packages=lib*";
    let removed_recipe = format_recipe("libold", "1", &[], "");
    network.publish(&[
        format_recipe("libnew", "1", &[], ""),
        removed_recipe.clone(),
        format_recipe("other", "1", &[], ""),
    ]);
    network.publish(&[format_recipe("libnew", "2", &[], "")]);
    network.run("yank libnew 1 --release 1 --channel stable --message broken");
    for text in ["is removed", "is yanked", "libnew 2: accepted"] {
        dashboard.wait_for_text(path, text);
    }
    assert_eq!(
        list_titles(&dashboard.wait_for_text(path, "<rss")),
        [
            "libnew 2: accepted in stable release 2",
            "libold is removed in stable release 2",
            "libnew is yanked in stable release 1",
            "libnew 1: accepted in stable release 1",
            "libold 1: accepted in stable release 1",
        ]
    );
    network.publish(&[removed_recipe]);
    let feed = dashboard.wait_for_text(path, "libnew is removed");
    assert_eq!(feed.matches("<title>libold is removed").count(), 1);
}

#[test]
fn failures_of_any_earlier_release_get_their_error_lines() {
    let network = TestNetwork::start();
    write_root(&network);
    for error in ["first cause", "second cause", "third cause"] {
        network.publish(&[ROOT_RECIPE.to_owned(), format_failure("tool", error)]);
    }
    for version in ["2", "3"] {
        network.publish(&[format_recipe("tool", version, &[], "")]);
    }
    let dashboard = Dashboard::start(&network);
    let page = dashboard.wait_for_text("/channels/stable/failures?release=1", "first cause");
    assert!(!page.contains("Failures whose log"), "{page}");
    dashboard.wait_for_text("/channels/stable/packages/tool?release=2", "second cause");
    dashboard.wait_for_text("/channels/stable/packages/tool/history", "third cause");
}

#[test]
fn rebuild_that_ends_while_the_dashboard_is_stopped_has_no_times() {
    let mut network = TestNetwork::start();
    let builder_indexes = network.devnet.list_indexes(Role::Builder);
    builder_indexes
        .iter()
        .for_each(|&index| network.devnet.nodes[index].kill());
    let dashboard = Dashboard::start(&network);
    let recipes =
        Vec::from_iter((0..7).map(|index| format_recipe(&format!("library{index}"), "1", &[], "")));
    publish_without_waiting(&network, &recipes);
    dashboard.wait_for_text("/trends", "Latest <b>7</b>, highest <b>7</b>");
    drop(dashboard);
    for index in builder_indexes {
        network.devnet.nodes[index].start().unwrap();
    }
    network.run("status --wait --timeout 120");

    let dashboard = Dashboard::start(&network);
    let page = dashboard.wait_for_text("/trends?period=day", "Latest <b>100.00%</b>");
    assert!(page.contains("highest <b>7</b>"), "{page}");
    let page = dashboard.fetch_page("/");
    assert!(
        page.contains("Nothing is being built") && !page.contains("<svg"),
        "{page}"
    );
}

#[test]
fn counts_and_advice_match_the_packages_that_need_a_local_build() {
    let network = TestNetwork::start_with_operators(4);
    write_root(&network);
    let format_unique = |name: &str| skip_serial(&format_recipe(name, "1", &[], UNIQUE));
    let manual_fields = format!(
        "{UNIQUE}\nnondeterminism_cause = 'documentation'\n[package.outputs]\ndoc = ['manual']"
    );
    let mut recipes = vec![
        ROOT_RECIPE.to_owned(),
        format_failure("tool", "invalid syntax"),
        format_recipe("wrapper", "1", &["tool"], "embedded_dependencies = []"),
        format_recipe(
            "generated",
            "1",
            &["tool"],
            "embedded_dependencies = ['tool']",
        )
        .replace("runtime_dependencies", "build_dependencies"),
        format_recipe("manual", "1", &[], &manual_fields),
    ];
    recipes.extend((0..54).map(|index| format_unique(&format!("random{index}"))));
    network.publish(&recipes);
    recipes[1] = format_unique("tool");
    network.publish(&recipes);
    let dashboard = Dashboard::start(&network);

    let mut mismatches = Vec::new();
    let mut check = |label, is_expected: bool| mismatches.extend((!is_expected).then_some(label));
    let page = dashboard.wait_for_text("/", "<b>58</b>needs a local build");
    let page = dashboard.wait_for_text(&find_link(&page, "status=needs_local_build"), "<table>");
    check("the count opens as many rows", list_rows(&page).len() == 58);
    let page = dashboard.wait_for_text("/channels/stable/disputes", "<table>");
    check("every dispute is listed", list_rows(&page).len() == 57);
    let page = dashboard.fetch_page("/channels/stable/releases/2");
    check(
        "the summary counts the rows",
        page.contains(
            "Newly: <span class=\"option\"><b>3</b> <span class=\"badge needs_local_build\">",
        ) && !page.contains("badge disputed"),
    );
    let rows = list_rows(&dashboard.wait_for_status("generated", "needs_local_build"));
    check(
        "the advice names the tool",
        rows[0].contains("other bytes of tool")
            && !rows[0].contains("from the recipe")
            && rows[1].contains("from the recipe"),
    );
    assert_eq!(mismatches, [""; 0]);
}

#[test]
fn search_covers_every_channel_and_stays_in_an_old_release() {
    let network = TestNetwork::start();
    network.publish(&[format_recipe("library", "1", &[], "")]);
    network.publish(&[format_recipe("library", "2", &[], "")]);
    network.write_file("other/all.toml", format_recipe("preview", "1", &[], ""));
    network.run("publish other --channel staging --wait --timeout 120");
    let dashboard = Dashboard::start(&network);
    let page = dashboard.fetch_page("/search?name=preview");
    assert!(
        matches!(&list_rows(&page)[..], [row] if row.starts_with("preview in staging 1")),
        "{page}"
    );
    let page = dashboard.fetch_page("/channels/stable?release=1");
    assert!(
        page.contains("<input type=\"hidden\" name=\"release\" value=\"1\">"),
        "{page}"
    );
    let page = dashboard.fetch_page("/search?name=lib&channel=stable&release=1&status=");
    assert!(list_rows(&page)[0].starts_with("library 1"), "{page}");
}

#[test]
fn links_reach_the_packages_of_a_second_platform() {
    const PLATFORM: &str = "riscv64-linux";
    let network = TestNetwork::start_with_edit(3, DrawPolicy::DEFAULT, |devnet| {
        for operator in &mut devnet.operators {
            operator.weights.insert(PLATFORM.parse().unwrap(), 1);
        }
    });
    let dashboard = Dashboard::start(&network);
    let format_foreign = |name, dependencies| {
        format_recipe(name, "2", dependencies, "").replace(
            "[[package]]",
            &format!("[[package]]\nplatform = '{PLATFORM}'"),
        )
    };
    publish_without_waiting(
        &network,
        &[
            format_recipe("library", "1", &[], ""),
            format_foreign("library", &[]),
            format_foreign("plugin", &["library"]),
        ],
    );
    let page = dashboard.wait_for_status("library", "installable");
    assert!(!page.contains("plugin"), "{page}");
    let page = dashboard.wait_for_text(&find_link(&page, "library?platform="), "<dt>Draw</dt>");
    // No machine builds for that platform, so the operators' failures are appended directly.
    let action = find_link(&page, "/actions/")
        .trim_start_matches("/actions/")
        .parse()
        .unwrap();
    for index in 0..3 {
        append_record(
            &network,
            index,
            action,
            Tree::from_contents("error: unknown opcode").to_nar(),
            |log| Outcome::Failure { log },
        );
    }
    let page = dashboard.wait_for_text("/channels/stable/failures", "unknown opcode");
    assert_eq!(
        list_rows(&page)[1],
        format!("library ({PLATFORM}) failed 1 error: unknown opcode")
    );
    let page = dashboard.wait_for_text(&find_link(&page, "/packages/"), "badge failed");
    dashboard.wait_for_text(&find_link(&page, "/history"), "unknown opcode");
    dashboard.wait_for_status("plugin", "blocked");
    network.run(&format!(
        "yank plugin 2 --channel stable --platform {PLATFORM} --message overflow"
    ));
    dashboard.wait_for_text("/", "plugin 2 is yanked");
}
