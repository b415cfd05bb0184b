//! What a program sees under `/pkg`: whole closures, with at most one build of each package.
//!
//! The roots of a profile may come from different releases, and so need different builds of one
//! package. A view omits each root that conflicts with one that it already holds.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::path::PathBuf;

use hearth_core::{ClosureId, PackageName};
use serde::Serialize;

use crate::{InstalledPackage, Manifest, Store, TreeId};

/// A root that a view omits, because it needs another build of `dependency` than `other_package`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Conflict {
    pub package: PackageName,
    pub dependency: PackageName,
    pub other_package: PackageName,
}

/// The outputs of one build that appear together at `/pkg/<name>`.
#[derive(Debug)]
pub struct ViewPackage<'a> {
    pub name: &'a PackageName,
    outputs: Vec<&'a InstalledPackage>,
}

impl ViewPackage<'_> {
    pub(crate) fn list_parts(&self) -> BTreeSet<TreeId> {
        self.outputs
            .iter()
            .filter_map(|output| output.get_tree_id())
            .collect()
    }

    pub fn compute_tree_id(&self) -> TreeId {
        TreeId::from_parts(&self.list_parts())
    }

    /// Returns the path of its tree, or else those of the parts of that union, or else none. The
    /// store has no union of outputs that come from two profiles.
    pub fn list_stored_paths(&self, store: &Store) -> Vec<PathBuf> {
        let ids = [[self.compute_tree_id()].into(), self.list_parts()]
            .into_iter()
            .find(|ids| ids.iter().all(|id| store.contains(*id)));
        ids.into_iter()
            .flatten()
            .map(|id| store.get_path(id))
            .collect()
    }

    /// Returns whether `output` is a further output of the same build.
    fn is_sibling(&self, output: &InstalledPackage) -> bool {
        self.outputs.iter().all(|each| are_siblings(each, output))
    }

    /// One closure may hold outputs that [`Self::is_sibling`] would not join, because a later
    /// install recorded another action for some of them.
    fn has_only_siblings(&self) -> bool {
        self.outputs.iter().enumerate().all(|(index, output)| {
            self.outputs[..index]
                .iter()
                .all(|each| are_siblings(each, output))
        })
    }
}

fn are_siblings(left: &InstalledPackage, right: &InstalledPackage) -> bool {
    // Two runs of one action may differ.
    let has_produced = |local: &InstalledPackage, other: &InstalledPackage| {
        local
            .local_run
            .as_ref()
            .is_none_or(|run| run.outputs.get(&other.output_name) == other.output.as_ref())
    };
    left.output_name != right.output_name
        && left.action == right.action
        && has_produced(left, right)
        && has_produced(right, left)
}

#[derive(Debug, Default)]
pub struct View<'a> {
    /// The closure of each root in turn, breadth first, without repetition.
    pub packages: Vec<ViewPackage<'a>>,
    /// How many of `packages` are the closure of the primary root.
    pub primary_count: usize,
    pub conflicts: Vec<Conflict>,
    /// The variants of an output share one id, so two profiles may give it different contents.
    outputs: HashMap<ClosureId, &'a InstalledPackage>,
    /// The index of each package, and the root that added it.
    indexes: HashMap<&'a PackageName, (usize, &'a PackageName)>,
}

impl<'a> View<'a> {
    /// Selects the root `primary`, and then the others from the newest release to the oldest.
    pub fn new(manifest: &'a Manifest, primary: Option<&PackageName>) -> Self {
        let mut view = Self::default();
        view.add_roots(manifest, primary);
        view
    }

    /// Selects the root `primary` of `manifest`, and then the roots of `enclosing`. An output that
    /// `store` lacks does not join a package of the primary closure.
    pub fn with_enclosing(
        manifest: &'a Manifest,
        primary: &'a PackageName,
        enclosing: &'a Manifest,
        store: &Store,
    ) -> Self {
        let mut view = Self::default();
        view.add_root(manifest, primary)
            .expect("an empty view has no conflict");
        view.primary_count = view.packages.len();
        let own_counts = Vec::from_iter(view.packages.iter().map(|each| each.outputs.len()));
        view.add_roots(enclosing, None);
        for (package, own_count) in view.packages.iter_mut().zip(own_counts) {
            let mut outputs = package.outputs.split_off(own_count);
            outputs.retain(|each| each.get_tree_id().is_none_or(|id| store.contains(id)));
            package.outputs.extend(outputs);
        }
        view
    }

    fn add_roots(&mut self, manifest: &'a Manifest, primary: Option<&PackageName>) {
        let mut roots = Vec::from_iter(
            manifest
                .roots
                .iter()
                .map(|(name, root)| (&name.package, root)),
        );
        roots.dedup_by_key(|(name, _)| *name);
        roots.sort_by_key(|&(name, root)| {
            let sequence = Reverse(root.release_sequence);
            (Some(name) != primary, &root.channel, sequence)
        });
        for (name, _) in roots {
            if let Err(conflict) = self.add_root(manifest, name) {
                self.conflicts.push(conflict);
            } else if Some(name) == primary {
                self.primary_count = self.packages.len();
            }
        }
    }

    /// Adds the whole closure of the requested outputs of `root`, or nothing.
    fn add_root(&mut self, manifest: &'a Manifest, root: &'a PackageName) -> Result<(), Conflict> {
        let mut queue = VecDeque::from_iter(
            manifest
                .list_roots_of(root)
                .map(|(_, each)| each.closure_id),
        );
        let mut visited_outputs = HashMap::new();
        let mut new_outputs = Vec::new();
        while let Some(id) = queue.pop_front() {
            let output = &manifest.packages[&id];
            let known = self.outputs.get(&id);
            if known.is_some_and(|known| std::ptr::eq(*known, output))
                || visited_outputs.insert(id, output).is_some()
            {
                continue;
            }
            if let Some(&(index, other_root)) = self.indexes.get(&output.name)
                && !known.map_or_else(
                    || self.packages[index].is_sibling(output),
                    |known| known.output == output.output,
                )
            {
                return Err(Conflict {
                    package: root.clone(),
                    dependency: output.name.clone(),
                    other_package: other_root.clone(),
                });
            }
            new_outputs.extend(known.is_none().then_some(output));
            queue.extend(&output.runtime_dependencies);
        }
        self.outputs.extend(visited_outputs);
        for output in new_outputs {
            let (index, _) = *self.indexes.entry(&output.name).or_insert_with(|| {
                self.packages.push(ViewPackage {
                    name: &output.name,
                    outputs: Vec::new(),
                });
                (self.packages.len() - 1, root)
            });
            self.packages[index].outputs.push(output);
        }
        Ok(())
    }
}

impl Manifest {
    /// Returns the requested outputs of each root package, in name order.
    pub(crate) fn list_root_packages(&self) -> Vec<ViewPackage<'_>> {
        let outputs = Vec::from_iter(
            self.roots
                .values()
                .map(|root| &self.packages[&root.closure_id]),
        );
        outputs
            .chunk_by(|left, right| left.name == right.name)
            .map(|outputs| ViewPackage {
                name: &outputs[0].name,
                outputs: outputs.to_vec(),
            })
            .collect()
    }

    /// Returns the unions that any view needs, each with a package that it shows.
    pub(crate) fn list_unions(&self) -> BTreeMap<TreeId, ViewPackage<'_>> {
        if self
            .packages
            .values()
            .all(|each| each.output_name.is_default() && each.output.is_some())
        {
            return BTreeMap::new();
        }
        let view = View::new(self, None);
        let mut packages = self.list_root_packages();
        // Otherwise no order of the roots has a conflict, so all views are equal.
        if !view.conflicts.is_empty() || !view.packages.iter().all(ViewPackage::has_only_siblings) {
            let views = self
                .roots
                .keys()
                .map(|name| View::new(self, Some(&name.package)));
            packages.extend(
                views
                    .flat_map(|view| view.packages)
                    .filter(|each| each.list_parts().len() != 1),
            );
        }
        packages
            .into_iter()
            .chain(view.packages)
            .map(|package| (package.compute_tree_id(), package))
            .filter(|(id, _)| matches!(id, TreeId::Union(_)))
            .collect()
    }

    /// Returns every tree that the generation needs, with the name of its package.
    pub(crate) fn list_trees(&self) -> impl Iterator<Item = (TreeId, &PackageName)> {
        let outputs = self
            .packages
            .values()
            .filter_map(|each| Some((each.get_tree_id()?, &each.name)));
        outputs.chain(
            self.list_unions()
                .into_iter()
                .map(|(id, package)| (id, package.name)),
        )
    }
}

#[cfg(test)]
mod tests {
    use hearth_core::{ActionId, BlobRef};

    use super::*;
    use crate::LocalRun;

    fn create_output(name: &str, action_byte: u8, content: &str) -> InstalledPackage {
        InstalledPackage {
            name: "tool".parse().unwrap(),
            output_name: name.parse().unwrap(),
            version: "1".into(),
            action: ActionId([action_byte; 32]),
            output: Some(BlobRef::from_nar(content.as_bytes())),
            sibling_blob_ids: Vec::new(),
            replaces_accepted_output: false,
            runtime_dependencies: Vec::new(),
            waived_by: None,
            local_run: None,
        }
    }

    /// Returns roots `p0` to `p7`. The output of each root is the text that `contents` has for it.
    fn create_manifest(dependencies: &[Vec<u8>], contents: &[&str]) -> Manifest {
        let mut manifest = Manifest::default();
        for (index, content) in contents.iter().enumerate() {
            let closure_id = ClosureId([index as u8; 32]);
            let package = InstalledPackage {
                name: format!("p{index}").parse().unwrap(),
                runtime_dependencies: Vec::from_iter(
                    dependencies[index]
                        .iter()
                        .map(|index| ClosureId([*index; 32])),
                ),
                ..create_output("out", index as u8, content)
            };
            let root = serde_json::json!({
                "channel": "stable", "release_sequence": 1, "expires_at": 0,
                "closure_id": closure_id, "policy_id": "", "waived_packages": [],
            });
            manifest.roots.insert(
                package.to_output_ref(),
                serde_json::from_value(root).unwrap(),
            );
            manifest.packages.insert(closure_id, package);
        }
        manifest
    }

    #[test]
    fn enclosing_root_is_visible_exactly_if_it_agrees_on_each_variant() {
        use rand::{RngExt, SeedableRng};
        let store = Store::new("/absent".as_ref());
        for seed in 0..200 {
            let mut random = rand::rngs::StdRng::seed_from_u64(seed);
            let dependencies = Vec::from_iter(
                (0..8).map(|index| Vec::from_iter((0..index).filter(|_| random.random_bool(0.3)))),
            );
            let contents = [(); 8].map(|()| {
                if random.random_bool(0.2) {
                    "other"
                } else {
                    "own"
                }
            });
            let own = create_manifest(&dependencies, &["own"; 8]);
            let enclosing = create_manifest(&dependencies, &contents);
            let primary_id = ClosureId([random.random_range(0..8); 32]);
            let primary_ids = own.list_closure([primary_id]);
            let view =
                View::with_enclosing(&own, &own.packages[&primary_id].name, &enclosing, &store);
            for (id, package) in &enclosing.packages {
                let agrees = enclosing
                    .list_closure([*id])
                    .intersection(&primary_ids)
                    .all(|id| own.packages[id] == enclosing.packages[id]);
                let is_visible = view.packages.iter().any(|each| *each.name == package.name);
                assert_eq!(
                    is_visible,
                    agrees || primary_ids.contains(id),
                    "seed {seed}"
                );
            }
        }
    }

    #[test]
    fn only_outputs_of_one_run_share_a_directory() {
        let mut local = create_output("out", 1, "local");
        let library = create_output("lib", 1, "reproduced");
        let outputs =
            [&local, &library].map(|each| (each.output_name.clone(), each.output.unwrap()));
        local.local_run = Some(LocalRun {
            required_outputs: None,
            inputs: BTreeSet::new(),
            outputs: outputs.into_iter().collect(),
        });
        let package = ViewPackage {
            name: &local.name,
            outputs: vec![&local],
        };
        assert!(package.is_sibling(&library));
        assert!(!package.is_sibling(&create_output("lib", 1, "another run")));
        assert!(!package.is_sibling(&create_output("lib", 2, "reproduced")));
    }
}
