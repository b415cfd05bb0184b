use crate::devnet::DevnetGuard;
use crate::workspace::Workspace;

#[test]
fn a_stale_roster_file_reverts_no_later_change() {
    let workspace = Workspace::new();
    let directory = workspace.get_path("network");
    let _guard = DevnetGuard(&directory);
    workspace.run("devnet up --directory network --operators 4");
    let submit_proposal = || {
        workspace.run("proposal sign proposal.json --key network/keys/curator.key");
        workspace.run("proposal submit proposal.json");
    };
    let propose = "roster propose roster.toml --output proposal.json";
    let submit_file = |text: &str| {
        workspace.write_file("roster.toml", text);
        workspace.run(propose);
        submit_proposal();
    };
    let old_key = workspace.run("key show network/keys/operator-2.key");
    let new_key = workspace.run("key generate new.key");
    for (old_text, new_text, name) in [
        ("capacity", "suspended = true\ncapacity", "operator-0"),
        (old_key.as_str(), new_key.as_str(), "operator-2"),
    ] {
        let stale_file = workspace.run("roster export");
        submit_file(&stale_file.replacen(old_text, new_text, 1));
        let entries = &stale_file[stale_file.find("[[operator]]").unwrap()..];
        for text in [&stale_file, entries] {
            workspace.write_file("roster.toml", text);
            let error = workspace.run_expecting(2, propose);
            assert!(error.contains(&format!("operator {name} ")), "{error}");
            assert!(error.contains("`hearth roster export`"), "{error}");
        }
    }

    // A later admission neither invalidates the file nor is undone by it.
    let stale_file = workspace.run("roster export");
    workspace.run("operator apply builder --name north --root-key root.key");
    workspace.run("roster admit north.json --output proposal.json");
    submit_proposal();
    let reinstating_file = stale_file.replace("suspended = true", "");
    workspace.write_file("roster.toml", &reinstating_file);
    assert!(workspace.run_expecting(2, propose).contains("no capacity"));
    submit_file(&reinstating_file.replace("{}", "{ x86_64-linux = 1 }"));
    let roster = workspace.run("roster show");
    assert!(roster.contains("north") && !roster.contains("suspended"));

    let later_file = stale_file.replacen("sequence = ", "sequence = 99", 1);
    workspace.write_file("roster.toml", &later_file);
    let error = workspace.run_expecting(2, propose);
    assert!(error.contains("the network is at roster"), "{error}");
}

#[test]
fn bad_roster_names_the_line_and_writes_no_proposal() {
    let workspace = Workspace::new();
    let [first, second] =
        ["first", "second"].map(|name| workspace.run(&format!("key generate {name}.key")));
    let format_entry = |name: &str, key: &str| {
        format!(
            "[[operator]]\nname = \"{name}\"\nroot_key = \"{key}\"\ncapacity = {{ x86_64-linux = 2 }}\n"
        )
    };
    let valid_entry = format_entry("b", &second);
    let small_order_key = format!("01{}", "0".repeat(62));
    let cases = [
        (format_entry("a", &second), 6, "listed twice"),
        (format_entry("b/c", &second), 6, "invalid operator name"),
        (format_entry("b", &first), 7, "another operator's root key"),
        (format_entry("b", &second[1..]), 7, "64 hexadecimal digits"),
        (
            format_entry("b", &small_order_key),
            7,
            "not a valid Ed25519 key",
        ),
        (
            valid_entry.replace("= 2", "= -2"),
            8,
            "not a positive number",
        ),
        (valid_entry.replace("capacity", "capcity"), 8, "`capacity`"),
    ];
    for (entry, line, expected) in cases {
        workspace.write_file("roster.toml", &(format_entry("a", &first) + &entry));
        let error = workspace.run_expecting(2, "roster propose roster.toml --output proposal.json");
        assert!(error.contains(&format!("roster.toml:{line}:")), "{error}");
        assert!(
            error.contains(expected) && error.contains("\nhint: "),
            "{error}"
        );
        assert!(!workspace.get_path("proposal.json").exists());
    }
}
