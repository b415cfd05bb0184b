//! What a program sees under `/pkg`: whole closures, with at most one build of each package.
//!
//! The roots of a profile may come from different releases, and so need different builds of one
//! package. A view omits each root that conflicts with one that it already holds.

use std::cmp::Reverse;
use std::collections::{HashMap, VecDeque};

use hearth_core::{ClosureId, PackageName};
use serde::Serialize;

use crate::{InstalledPackage, Manifest};

/// A root that a view omits, because it needs another build of `dependency` than `other_package`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Conflict {
    pub package: PackageName,
    pub dependency: PackageName,
    pub other_package: PackageName,
}

#[derive(Debug)]
pub struct View<'a> {
    /// The closure of each root in turn, breadth first, without repetition.
    pub packages: Vec<&'a InstalledPackage>,
    /// How many of `packages` are the closure of the primary root.
    pub primary_count: usize,
    pub conflicts: Vec<Conflict>,
    /// The build of each package, and the root that selected it.
    selections: HashMap<&'a PackageName, (ClosureId, &'a PackageName)>,
}

impl<'a> View<'a> {
    /// Selects the root `primary`, and then the others from the newest release to the oldest.
    pub fn new(manifest: &'a Manifest, primary: Option<&PackageName>) -> Self {
        let mut view = Self {
            packages: Vec::new(),
            primary_count: 0,
            conflicts: Vec::new(),
            selections: HashMap::new(),
        };
        let mut roots = Vec::from_iter(&manifest.roots);
        roots.sort_by_key(|&(name, root)| {
            let sequence = Reverse(root.release_sequence);
            (Some(name) != primary, &root.channel, sequence)
        });
        for (name, root) in roots {
            if let Err(conflict) = view.add_root(manifest, name, root.closure_id) {
                view.conflicts.push(conflict);
            } else if Some(name) == primary {
                view.primary_count = view.packages.len();
            }
        }
        view
    }

    /// Adds the whole closure of `root`, or nothing.
    fn add_root(
        &mut self,
        manifest: &'a Manifest,
        root: &'a PackageName,
        root_id: ClosureId,
    ) -> Result<(), Conflict> {
        let (initial_count, mut queue) = (self.packages.len(), VecDeque::from([root_id]));
        while let Some(id) = queue.pop_front() {
            let package = &manifest.packages[&id];
            match self.selections.get(&package.name).copied() {
                None => {
                    self.selections.insert(&package.name, (id, root));
                    self.packages.push(package);
                    queue.extend(&package.runtime_dependencies);
                }
                Some((selected_id, _)) if selected_id == id => {}
                Some((_, other_root)) => {
                    for added in self.packages.drain(initial_count..) {
                        self.selections.remove(&added.name);
                    }
                    return Err(Conflict {
                        package: root.clone(),
                        dependency: package.name.clone(),
                        other_package: other_root.clone(),
                    });
                }
            }
        }
        Ok(())
    }
}
