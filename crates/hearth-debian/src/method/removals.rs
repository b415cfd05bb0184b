//! Finds the installed binaries that a change to another of Debian's versions would make uninstallable.

use std::collections::{BTreeMap, HashMap};

use crate::control::Control;
use crate::installed::InstalledBinaries;
use crate::siblings::list_relation_groups;

/// Returns each of `checked_names` whose file violates a relation of another installed binary, with the cause.
/// `upgrades` has the file that apt would install for each binary that changes, and so for `checked_names`.
pub(super) fn list_breaking_upgrades<'a>(
    installed: &InstalledBinaries,
    upgrades: &HashMap<&str, Control>,
    checked_names: impl Iterator<Item = &'a str>,
) -> BTreeMap<&'a str, String> {
    // By each name that the installed or the new file has or provides.
    let mut changes = HashMap::<_, Vec<_>>::new();
    for name in checked_names {
        let files = [&installed.controls[name], &upgrades[name]];
        let provided_names = files
            .iter()
            .flat_map(|file| file.get_value("Provides").split(','))
            .filter_map(|text| text.trim().split([' ', '(']).next());
        for provided_name in provided_names.chain([name]) {
            changes
                .entry(provided_name)
                .or_default()
                .push((name, files));
        }
    }
    let mut causes = BTreeMap::new();
    if changes.is_empty() {
        return causes;
    }
    let mut controls = Vec::from_iter(installed.list_controls().map(|control| {
        let upgrade = upgrades.get(control.get_value("Package"));
        upgrade.filter(|_| control.is_native()).unwrap_or(control)
    }));
    controls.sort_by_key(|control| control.get_value("Package"));
    for dependent in &controls {
        let dependent_name = dependent.get_value("Package");
        for (alternatives, is_required) in list_relation_groups(dependent) {
            let is_match = |control: &Control| {
                alternatives
                    .iter()
                    .any(|relation| control.matches_relation(relation))
            };
            let targets = alternatives
                .iter()
                .filter_map(|relation| changes.get(&*relation.name));
            for &(name, [old, new]) in targets.flatten() {
                if name != dependent_name
                    && is_match(old) == is_required
                    && is_match(new) != is_required
                    && !(is_required && controls.iter().copied().any(is_match))
                {
                    let verb = if is_required {
                        "requires"
                    } else {
                        "conflicts with"
                    };
                    causes
                        .entry(name)
                        .or_insert_with(|| format!("{dependent_name} {verb} {}", alternatives[0]));
                }
            }
        }
    }
    causes
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `@` in `stanza` stands for `version`.
    fn create_control(stanza: &str, version: &str) -> Control {
        Control::parse(&format!("Version: @\n{stanza}").replace('@', version)).unwrap()
    }

    #[test]
    fn upgrade_is_breaking_exactly_if_it_would_remove_an_installed_binary() {
        let library = "Package: lib\nArchitecture: amd64\nProvides: abi (= @)";
        for (architecture, relation, is_rebuilt, expected) in [
            ("amd64", "Depends: lib (= @)", false, true),
            ("amd64", "Depends: lib (= @)", true, false),
            ("amd64", "Depends: lib (<< 1.1)", true, true),
            ("amd64", "Depends: lib (>= @)", false, false),
            ("all", "Pre-Depends: abi (= @)", false, true),
            ("amd64", "Depends: absent | lib (= @)", false, true),
            ("amd64", "Depends: lib (= @) | other", false, false),
            ("amd64", "Breaks: lib (>> @)", false, true),
            ("amd64", "Breaks: lib (<< @)", false, false),
            ("i386", "Conflicts: lib (>> @)", true, true),
        ] {
            let plugin = &format!("Package: plugin\nArchitecture: {architecture}\n{relation}");
            let status = [library, plugin, "Package: other\nArchitecture: all"].map(|stanza| {
                format!(
                    "{}Status: install ok installed\n\n",
                    create_control(stanza, "1")
                )
            });
            let mut upgrades = HashMap::from([("lib", create_control(library, "2"))]);
            upgrades.extend(is_rebuilt.then(|| ("plugin", create_control(plugin, "2"))));
            let installed = InstalledBinaries::parse(&status.concat());
            let causes = list_breaking_upgrades(&installed, &upgrades, ["lib"].into_iter());
            assert_eq!(!causes.is_empty(), expected, "{plugin} {is_rebuilt}");
        }
    }
}
