//! Proposals that cannot be logged.

use crate::devnet::DevnetGuard;
use crate::workspace::Workspace;

#[test]
fn a_refused_proposal_names_its_cause() {
    let workspace = Workspace::new();
    let directory = workspace.get_path("network");
    let _guard = DevnetGuard(&directory);
    workspace.run("devnet up --directory network --operators 3");
    let write_charter = |key: &str, edit_value: &dyn Fn(&mut toml::Value)| {
        let mut charter: toml::Table = workspace.run("network show").parse().unwrap();
        edit_value(&mut charter["services"][key]);
        workspace.write_file("charter.toml", &charter.to_string());
    };

    for key in ["mirror_urls", "schedulers"] {
        write_charter(key, &|list| list.as_array_mut().unwrap().clear());
        let error = workspace.run_expecting(2, "network propose charter.toml --output empty.json");
        assert!(error.contains(&format!("`{key}` is empty")), "{error}");
    }

    let roster: serde_json::Value =
        serde_json::from_str(&workspace.run("--json roster show")).unwrap();
    for number in [4, 5] {
        let format_entry = |operator: &serde_json::Value| {
            format!(
                "[[operator]]\nname = {}\nroot_key = {}\ncapacity = {{ x86_64-linux = {number}00 }}\n",
                operator["name"], operator["root_key"]
            )
        };
        let operators = roster["operators"].as_array().unwrap();
        workspace.write_file(
            "roster.toml",
            &String::from_iter(operators.iter().map(format_entry)),
        );
        workspace.run(&format!(
            "roster propose roster.toml --output roster-{number}.json"
        ));
        write_charter("target_policy", &|policy| {
            policy["min_operators"] = number.into()
        });
        workspace.run(&format!(
            "network propose charter.toml --output charter-{number}.json"
        ));
    }
    for subject in ["roster", "charter"] {
        for number in [4, 5] {
            workspace.run(&format!(
                "proposal sign {subject}-{number}.json --key network/keys/curator.key"
            ));
        }
        workspace.run(&format!("proposal submit {subject}-4.json"));
        let error = workspace.run_expecting(3, &format!("proposal submit {subject}-5.json"));
        assert!(
            error.contains(&format!("the {subject} has changed since")),
            "{error}"
        );
        assert!(error.contains("propose the change again"), "{error}");
    }
}
