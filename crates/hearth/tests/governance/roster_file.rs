use crate::workspace::Workspace;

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
