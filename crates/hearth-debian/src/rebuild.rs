//! Decides which changes in the archive give a source a new recipe.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use serde::{Deserialize, Serialize};

use crate::archive::compute_sha256;
use crate::index::Index;
use crate::link::Origin;
use crate::plan::Plan;

/// `docs/debian.md` defines the policies.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RebuildPolicy {
    /// A source keeps its root until it changes, or a source that it embeds does.
    Changed,
    /// As [`Self::Changed`], or until one of its declared build dependencies changes.
    Direct,
    /// Every root is current, and has the rebuilt binaries of the other sources.
    #[default]
    Transitive,
}

impl RebuildPolicy {
    pub const ALL: [Self; 3] = [Self::Changed, Self::Direct, Self::Transitive];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Changed => "changed",
            Self::Direct => "direct",
            Self::Transitive => "transitive",
        }
    }

    pub fn parse(text: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|policy| policy.as_str() == text)
    }

    /// Whether recipes of several imports coexist, so that a generated name must identify its content.
    pub(crate) fn keeps_recipes(self) -> bool {
        self != Self::Transitive
    }
}

/// Returns digests of all that must be unchanged for `source` to keep its recipe, if the policy keeps any:
/// its own, and `SOURCE=DIGEST` for each source that supplies an input.
///
/// It covers each input from another build, so the kept recipes have the edges of `plan`, and no cycle.
/// `recipe_digests` has that of each patched source: a binary from a newer root may need newer dependencies.
pub(crate) fn compute_rebuild_key(
    index: &Index,
    plan: &Plan,
    source: usize,
    recipe_digests: &BTreeMap<usize, String>,
) -> Option<String> {
    if !plan.policy.keeps_recipes() {
        return None;
    }
    let layers = &plan.layers[&source];
    let source = &index.sources[source];
    let embedded_sources: BTreeSet<_> = source
        .binaries
        .iter()
        .flat_map(|binary| &index.binaries[*binary].embedded_sources)
        .collect();
    let declared_dependencies: BTreeSet<_> = source
        .build_depends
        .iter()
        .chain(plan.overrides.get_extra_dependencies(&source.name))
        .filter(|_| plan.policy == RebuildPolicy::Direct)
        .flat_map(|relations| index.list_candidates(relations))
        .collect();
    let describe_binary = |binary: usize| {
        let binary = &index.binaries[binary];
        format!("{} {}", binary.name, binary.version)
    };
    let mut lines = BTreeSet::from([
        format!("source {} {:?}", source.version, source.requested_suite),
        format!("priority {:?}", source.priority.format_number()),
        format!("stage1 {}", layers.stage1.is_some()),
        format!(
            "overrides {}",
            plan.overrides.get_source(&source.name).format_fields()
        ),
    ]);
    let patch = plan.patches.get(&source.name);
    lines.extend(patch.map(|patch| format!("patch {}", patch.version_suffix)));
    lines.extend(
        source
            .files
            .iter()
            .map(|file| format!("file {}", file.sha256)),
    );
    let outputs = source.binaries.iter();
    lines.extend(outputs.map(|binary| format!("output {}", describe_binary(*binary))));
    let mut producer_lines: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
    let base_inputs = plan.base.iter().map(|binary| (*binary, Origin::Archive));
    for (binary, origin) in base_inputs.chain(layers.list_inputs()) {
        let input = &index.binaries[binary];
        if embedded_sources.contains(&input.source_name) {
            lines.insert(format!(
                "embedded {} {}",
                input.source_name, input.source_version
            ));
        }
        if let Some((producer, suffix)) = origin.get_producer() {
            let producer_name = &index.sources[producer].name;
            let digest = recipe_digests
                .get(&producer)
                .filter(|_| *producer_name != source.name);
            let line = format!("{suffix} {} {digest:?}", describe_binary(binary));
            producer_lines
                .entry(producer_name)
                .or_default()
                .insert(line);
        }
        if declared_dependencies.contains(&binary) {
            lines.insert(format!("declared {}", describe_binary(binary)));
        }
    }
    let compute_digest =
        |lines: BTreeSet<String>| compute_sha256(Vec::from_iter(lines).join("\n").as_bytes());
    let mut key = compute_digest(lines);
    for (name, lines) in producer_lines {
        key += &format!(" {name}={:.16}", compute_digest(lines));
    }
    Some(key)
}

/// Whether a recipe with `old_key` is current. It keeps its inputs from `retained_sources`, which
/// supply no new recipe.
pub(crate) fn is_same_key(old_key: &str, key: &str, retained_sources: &HashSet<&str>) -> bool {
    let is_compared = |word: &&str| {
        word.split_once('=')
            .is_none_or(|(source, _)| !retained_sources.contains(source))
    };
    old_key.split(' ').filter(is_compared).eq(key.split(' '))
}
