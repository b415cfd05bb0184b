//! What the dashboard says about groups, advice, counts and changes is true.

use std::collections::BTreeSet;

use hearth_devnet::Role;

use crate::build::{ROOT_RECIPE, format_command, write_root};
use crate::dashboard::{
    Dashboard, UNIQUE, find_link, format_oversized_recipe, list_rows, publish_without_waiting,
};
use crate::dashboard_maintainer::{format_failure, list_titles};
use crate::harness::{TestNetwork, format_recipe, list_sample_recipes, skip_serial};

#[test]
fn advice_names_the_irreproducible_package_behind_a_reproducible_one() {
    let network = TestNetwork::start_with_operators(4);
    network.publish(&[
        skip_serial(&format_recipe("bottom", "1", &[], UNIQUE)),
        format_recipe("middle", "1", &["bottom"], "embedded_dependencies = []"),
        skip_serial(&format_recipe("top", "1", &["middle"], UNIQUE)),
    ]);
    let dashboard = Dashboard::start(&network);
    let rows = list_rows(&dashboard.wait_for_status("top", "needs_local_build"));
    let advice = rows.iter().find(|row| row.starts_with("top")).unwrap();
    assert!(advice.contains("other bytes of bottom"), "{advice}");
}

#[test]
fn failures_are_grouped_by_the_missing_library_and_the_exit_code() {
    let network = TestNetwork::start();
    write_root(&network);
    let recipes = [
        ("libssl", "echo libssl not found; exit 1"),
        ("wget", "echo libssl not found; exit 1"),
        ("zlib", "echo zlib not found; exit 1"),
        ("first", "exit 3"),
        ("second", "exit 137"),
    ];
    let recipes = recipes.map(|(name, script)| format_command(name, "", script, ""));
    network.publish(&[&recipes[..], &[ROOT_RECIPE.to_owned()]].concat());
    let report = network.run_json("disputes");
    let groups = report["failure_groups"].as_array().unwrap();
    assert_eq!(groups.len(), 4, "{groups:?}");
    let names = groups[0]["packages"].as_array().unwrap().iter();
    let names = BTreeSet::from_iter(names.flat_map(|name| name.as_str()));
    assert_eq!(names, BTreeSet::from(["libssl", "wget"]));

    let dashboard = Dashboard::start(&network);
    let path = "/channels/stable/failures";
    for text in ["code 3", "code 137", "zlib not found"] {
        dashboard.wait_for_text(path, text);
    }
    let rows = list_rows(&dashboard.wait_for_text(path, ">2</a>"));
    assert_eq!(rows[0], "2 libssl not found libssl wget");
    assert_eq!(rows.len(), 4 + recipes.len(), "{rows:?}");
}

#[test]
fn feed_reports_a_changed_error_and_no_repeated_one() {
    let network = TestNetwork::start();
    write_root(&network);
    for error in ["first cause", "second cause 1", "second cause 2"] {
        network.publish(&[ROOT_RECIPE.to_owned(), format_failure("tool", error)]);
    }
    let dashboard = Dashboard::start(&network);
    for text in ["first cause", "second cause 1", "second cause 2"] {
        dashboard.wait_for_text("/channels/stable/packages/tool/history", text);
    }
    let feed = dashboard.wait_for_text("/channels/stable/feed?packages=tool", "<rss");
    let expected = [2, 1].map(|sequence| format!("tool 1: failed in stable release {sequence}"));
    assert_eq!(list_titles(&feed), expected);
}

#[test]
fn history_and_feed_report_an_unbuildable_package() {
    let network = TestNetwork::start();
    let dashboard = Dashboard::start(&network);
    publish_without_waiting(&network, &[format_oversized_recipe("huge")]);
    dashboard.wait_for_text(
        "/channels/stable/packages/huge/history",
        "badge unbuildable",
    );
    dashboard.wait_for_text("/channels/stable/feed?packages=huge", "huge 1: unbuildable");
}

#[test]
fn feed_reports_one_yank_once_after_rebuilds() {
    let network = TestNetwork::start();
    let publish_version = |version| {
        network.publish(&[
            format_recipe("libc", version, &[], ""),
            format_recipe("tool", "1", &["libc"], ""),
        ]);
    };
    ["1", "2", "3"].into_iter().for_each(publish_version);
    network.run("yank tool 1 --channel stable --message broken");
    let dashboard = Dashboard::start(&network);
    let fetch_yank_ids = |sequence| {
        let text = format!("release {sequence}");
        dashboard.wait_for_text("/channels/stable/packages/tool/history", &text);
        let feed = dashboard.wait_for_text("/channels/stable/feed?packages=tool", "is yanked");
        let items = feed
            .split("<item>")
            .filter(|item| item.contains("is yanked"));
        let ids = items.map(|item| item.split("guid").nth(1).unwrap().to_owned());
        Vec::from_iter(ids)
    };
    let ids = fetch_yank_ids(3);
    assert_eq!(ids.len(), 1, "{ids:?}");
    publish_version("4");
    assert_eq!(fetch_yank_ids(4), ids);
}

#[test]
fn failure_after_an_abandoned_build_is_not_new() {
    let network = TestNetwork::start();
    write_root(&network);
    let failing_recipes = [ROOT_RECIPE.to_owned(), format_failure("tool", "invalid")];
    network.publish(&failing_recipes);
    let waiting_recipe = format_recipe("tool", "2", &["huge"], "");
    publish_without_waiting(
        &network,
        &[
            ROOT_RECIPE.to_owned(),
            format_oversized_recipe("huge"),
            waiting_recipe,
        ],
    );
    network.publish(&failing_recipes);
    let dashboard = Dashboard::start(&network);
    dashboard.wait_for_text("/channels/stable/packages/tool/history", "release 3");
    let page = dashboard.wait_for_text("/channels/stable/releases/3", "badge abandoned");
    assert!(page.contains("No new failure"), "{page}");
}

#[test]
fn counts_and_warnings_hold_while_every_mirror_is_down() {
    let mut network = TestNetwork::start();
    network.publish(&list_sample_recipes("1"));
    network.run("yank libc 1 --channel stable --message overflow");
    for role in [Role::Builder, Role::Mirror] {
        for index in network.devnet.list_indexes(role) {
            network.devnet.nodes[index].kill();
        }
    }
    let dashboard = Dashboard::start(&network);
    // The scheduler fails its health check too.
    dashboard.wait_for_text("/", "Unhealthy nodes: 2");
    let page = dashboard.wait_for_text("/", "operators are online");
    assert!(
        page.contains("<b>1</b>accepted") && page.contains("<b>3</b>yanked"),
        "{page}"
    );
    let page = dashboard.fetch_page(&find_link(&page, "status=accepted"));
    assert_eq!(list_rows(&page).len(), 1);
}

#[test]
fn overlapping_patterns_count_each_package_once() {
    let network = TestNetwork::start();
    let recipes = (0..300).map(|index| format_oversized_recipe(&format!("p{index:03}")));
    publish_without_waiting(&network, &Vec::from_iter(recipes));
    let dashboard = Dashboard::start(&network);
    dashboard.wait_for_text("/channels/stable/watch?packages=p*,p0*,p1*,p2*", "RSS feed");
}

#[test]
fn page_of_a_removed_package_links_to_its_history() {
    let network = TestNetwork::start();
    network.publish(&[format_recipe("old", "1", &[], "")]);
    network.publish(&[format_recipe("new", "1", &[], "")]);
    let dashboard = Dashboard::start(&network);
    let page = dashboard.wait_for_response("/channels/stable/packages/old", 404, "/history");
    assert!(
        page.contains("Release 2 of stable has no package"),
        "{page}"
    );
    dashboard.wait_for_text(&find_link(&page, "/history"), "removed");
}
