//! The TOML file in which curators list operators, and the update that brings the log to it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use hearth_core::{
    DrawPolicy, Format, MAX_ENTRY_BYTES, Operator, OperatorId, OperatorName, Platform, PublicKey,
    Roster, RosterUpdate, encode,
};
use hearth_io::{Diagnostic, TomlFile};
use hearth_verify::DrawRule;
use hearth_verify::weights::choose_weights;
use serde::{Deserialize, Serialize};
use toml::Spanned;

/// Leaves space in the log entry for 64 curator signatures.
const MAX_UPDATE_BYTES: usize = MAX_ENTRY_BYTES - 64 * 96 - 256;

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct Contents {
    #[serde(default)]
    operator: Vec<OperatorEntry>,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct OperatorEntry {
    name: Spanned<OperatorName>,
    root_key: Spanned<PublicKey>,
    /// Build slots times speed times availability, on each platform.
    capacity: BTreeMap<Platform, Spanned<f64>>,
    #[serde(default)]
    suspended: bool,
}

/// What the weight tool chose for one platform.
#[derive(Debug, Serialize)]
pub(crate) struct PlatformPlan {
    pub platform: Platform,
    pub operator_count: usize,
    /// Capacity above this adds no weight.
    pub capacity_cap: f64,
    /// The typical number of votes that an action needs with these weights.
    pub quorum_size: u32,
}

#[derive(Debug)]
pub(crate) struct RosterFile {
    file: TomlFile,
    entries: Vec<OperatorEntry>,
}

impl RosterFile {
    /// Reads `path` and checks everything that does not depend on the log.
    pub(crate) fn read(path: &Path) -> Result<Self, Diagnostic> {
        let file = TomlFile::read(path)?;
        let entries = file.parse::<Contents>()?.operator;
        let mut names = BTreeSet::new();
        let mut keys = BTreeSet::new();
        for entry in &entries {
            let name = entry.name.get_ref();
            let key = entry.root_key.get_ref();
            let invalid_capacity = entry
                .capacity
                .values()
                .find(|value| !(value.get_ref().is_finite() && *value.get_ref() > 0.0));
            let (span, problem, hint) = if !names.insert(name) {
                (
                    entry.name.span(),
                    "is listed twice",
                    "list each operator once",
                )
            } else if !key.is_strong() {
                let hint = "`hearth key show FILE` prints the public key";
                (
                    entry.root_key.span(),
                    "has a root key that is not a valid Ed25519 key",
                    hint,
                )
            } else if !keys.insert(key) {
                let hint = "each operator generates its own with `hearth key generate`";
                (
                    entry.root_key.span(),
                    "has another operator's root key",
                    hint,
                )
            } else if let Some(capacity) = invalid_capacity {
                let hint = "to stop drawing an operator, set `suspended = true`";
                (
                    capacity.span(),
                    "has a capacity that is not a positive number",
                    hint,
                )
            } else {
                continue;
            };
            let message = format!("operator {name} {problem}");
            return Err(file.create_diagnostic(span, message).with_hint(hint));
        }
        Ok(Self { file, entries })
    }

    /// Returns each entry's weights, with the cap that `policy` allows on each platform.
    fn compute_weights(
        &self,
        policy: &DrawPolicy,
    ) -> (Vec<BTreeMap<Platform, u32>>, Vec<PlatformPlan>) {
        let mut platforms = BTreeMap::<&Platform, Vec<(usize, f64)>>::new();
        for (index, entry) in self
            .entries
            .iter()
            .enumerate()
            .filter(|(_, entry)| !entry.suspended)
        {
            for (platform, capacity) in &entry.capacity {
                platforms
                    .entry(platform)
                    .or_default()
                    .push((index, *capacity.get_ref()));
            }
        }
        let mut weights = vec![BTreeMap::new(); self.entries.len()];
        let mut plans = Vec::new();
        for (platform, members) in platforms {
            let (indexes, capacities): (Vec<_>, Vec<_>) = members.into_iter().unzip();
            let plan = choose_weights(&capacities, policy);
            for (&index, &weight) in indexes.iter().zip(&plan.weights) {
                weights[index].insert(platform.clone(), weight);
            }
            plans.push(PlatformPlan {
                platform: platform.clone(),
                operator_count: indexes.len(),
                capacity_cap: plan.cap,
                quorum_size: DrawRule::new(plan.weights, policy, Format::LATEST).quorum_size(),
            });
        }
        (weights, plans)
    }

    /// Returns the update from `roster` towards this file, the weight plans, and the number of
    /// changes that did not fit in one log entry. An entry matches an operator by name or by key,
    /// so either one can change.
    pub(crate) fn create_update(
        &self,
        roster: &Roster,
        policy: &DrawPolicy,
    ) -> Result<(RosterUpdate, Vec<PlatformPlan>, usize), Diagnostic> {
        let (weights, plans) = self.compute_weights(policy);
        let ids_by_name: BTreeMap<_, _> = roster
            .operators
            .iter()
            .zip(0..)
            .map(|(operator, id)| (&operator.name, OperatorId(id)))
            .collect();
        let (mut operators, mut next_id) = (BTreeMap::new(), roster.operators.len() as u32);
        for (entry, weights) in self.entries.iter().zip(weights) {
            let name = entry.name.get_ref().clone();
            let root_key = *entry.root_key.get_ref();
            let key_owner = roster.root_key_owners.get(&root_key);
            let id = ids_by_name
                .get(&name)
                .or(key_owner)
                .copied()
                .unwrap_or_else(|| {
                    next_id += 1;
                    OperatorId(next_id - 1)
                });
            let message = format!("operator {name} has a root key that another operator has used");
            if key_owner.is_some_and(|owner| *owner != id)
                || operators
                    .insert(
                        id,
                        Operator {
                            name,
                            root_key,
                            weights,
                        },
                    )
                    .is_some()
            {
                let diagnostic = self.file.create_diagnostic(entry.root_key.span(), message);
                return Err(diagnostic.with_hint("generate a new key with `hearth key generate`"));
            }
        }
        let is_omitted = |id: &OperatorId| {
            !operators.contains_key(id) && !roster.operators[id.0 as usize].weights.is_empty()
        };
        if let Some((name, _)) = ids_by_name.iter().find(|(_, id)| is_omitted(id)) {
            let message = format!("operator {name} is in the roster but not in this file");
            return Err(Diagnostic::new(&self.file.path, message)
                .with_hint("keep its entry; to stop drawing it, set `suspended = true`"));
        }
        operators.retain(|id, operator| roster.get_operator(*id) != Some(operator));
        let change_count = operators.len();
        let mut byte_count = 0;
        let changes: BTreeMap<_, _> = operators
            .into_iter()
            .take_while(|change| {
                byte_count += encode(change).len();
                byte_count <= MAX_UPDATE_BYTES
            })
            .collect();
        let deferred_count = change_count - changes.len();
        Ok((
            RosterUpdate {
                previous: roster.hash,
                changes,
            },
            plans,
            deferred_count,
        ))
    }
}
