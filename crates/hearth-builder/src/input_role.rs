//! How each mounted package relates to the recipe that is built.

use std::collections::BTreeMap;
use std::path::PathBuf;

use hearth_core::DependencyKind;
use hearth_sandbox::Input;

/// See the fields of [`Input`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct InputRole {
    distance: u32,
    is_runtime: bool,
}

impl InputRole {
    pub(crate) fn create_input(self, name: &str, tree: PathBuf) -> Input {
        Input {
            name: name.into(),
            trees: vec![tree],
            distance: self.distance,
            is_runtime: self.is_runtime,
        }
    }
}

/// Returns the role of each of `declared` and of everything that they need at run time.
pub(crate) fn assign_roles<K: Ord + Copy>(
    declared: impl IntoIterator<Item = (K, DependencyKind)>,
    list_runtime_dependencies: impl Fn(K) -> Vec<K>,
) -> BTreeMap<K, InputRole> {
    let mut roles: BTreeMap<K, InputRole> = BTreeMap::new();
    let mut queue: std::collections::VecDeque<_> = (declared.into_iter())
        .map(|(key, kind)| (key, 0, kind == DependencyKind::Runtime))
        .collect();
    while let Some((key, distance, is_runtime)) = queue.pop_front() {
        if roles
            .get(&key)
            .is_some_and(|role| role.is_runtime || !is_runtime)
        {
            continue;
        }
        roles
            .entry(key)
            .or_insert(InputRole {
                distance,
                is_runtime,
            })
            .is_runtime = is_runtime;
        let dependencies = list_runtime_dependencies(key).into_iter();
        queue.extend(dependencies.map(|key| (key, distance + 1, is_runtime)));
    }
    roles
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn build_dependency_in_the_runtime_closure_is_runtime() {
        let declared = [
            ("tool", DependencyKind::Build),
            ("zlib", DependencyKind::Build),
            ("png", DependencyKind::Runtime),
        ];
        let roles = assign_roles(declared, |name| match name {
            "png" => vec!["zlib"],
            "zlib" => vec!["libc"],
            "tool" => vec!["libc", "lua"],
            _ => Vec::new(),
        });
        let actual: Vec<_> = roles
            .iter()
            .map(|(name, role)| (*name, role.distance, role.is_runtime))
            .collect();
        let expected = [
            ("libc", 1, true),
            ("lua", 1, false),
            ("png", 0, true),
            ("tool", 0, false),
            ("zlib", 0, true),
        ];
        assert_eq!(actual, expected);
    }
}
