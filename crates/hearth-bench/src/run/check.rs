//! Checks everything that the log bound against the workload's ground truth.
//!
//! What was scheduled and which action each package has follow from the log's entries. The product's
//! state supplies only statuses to compare, votes, and preimages that are checked against their ids.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use hearth_core::{
    Binding, Content, Format, Level, OperatorId, OutputName, OutputRef, PublicKey, Record,
    Signable, SignatureBatch, resolve_action,
};
use hearth_executor::synthetic::{SyntheticInput, compute_interface};
use hearth_state::{ActionStatus, PackageStatus};
use rayon::prelude::*;

use super::honest_build::{HonestBuild, HonestBuilds};
use super::observer::Observations;
use crate::ground_truth::GroundTruth;
use crate::host::script::{PackageTable, create_package_table};
use crate::installability::OutputBinding;
use crate::outputs::compute_forged_blob;
use crate::rollout::RolloutMeasurements;
use crate::roster::{FleetRoster, PolicyName};
use crate::workload::{Package, Workload, strip_rename_suffix};

pub(super) struct Checker<'a> {
    pub(super) workload: &'a Workload,
    pub(super) ground_truth: &'a GroundTruth,
    pub(super) roster: &'a FleetRoster,
    pub(super) policy: PolicyName,
    /// The operator of each builder key, from the fleet and not from the log.
    pub(super) key_owners: HashMap<PublicKey, OperatorId>,
    pub(super) observations: &'a Observations,
    /// Indexed like the workload's packages.
    pub(super) final_packages: Vec<Arc<hearth_core::Package>>,
}

fn is_forged(binding: &Binding) -> bool {
    let forgery = Content::Blob(compute_forged_blob(&binding.action));
    binding.outputs.values().any(|content| *content == forgery)
}

impl Checker<'_> {
    /// Fills in the violations, the bindings and the counts of forged and disputed actions.
    pub(super) fn check_run(&self, measurements: &mut RolloutMeasurements) -> Result<()> {
        let packages = create_package_table(self.workload);
        let bindings = &self.observations.bindings;
        let builds = self.list_honest_builds(&packages)?;
        let check_binding = |(entry_index, binding): &(u64, Binding)| {
            let build = builds
                .get(&binding.action)
                .context("it was never scheduled")?;
            self.check_votes(*entry_index, binding)?;
            // Under `three`, colluders pass the rule at its stated risk.
            if self.policy == PolicyName::Default {
                ensure!(!is_forged(binding), "its output is forged");
                build.check_escalation(binding)?;
            }
            if is_forged(binding) {
                Ok(())
            } else {
                build.check_contents(&binding.outputs, &builds)
            }
        };
        let results: Vec<_> = bindings.par_iter().map(check_binding).collect();
        let mut contents = HashMap::<_, BTreeMap<_, _>>::new();
        for ((_, binding), result) in bindings.iter().zip(results) {
            let action = binding.action;
            let violations = &mut measurements.violations;
            measurements.forged_accepted_count += u64::from(is_forged(binding));
            if let Err(cause) = result {
                violations.add(format!("P1: action {action} was bound, but {cause}"));
            }
            let bound_outputs = contents.entry(action).or_default();
            let has_earlier_binding = !bound_outputs.is_empty();
            for (name, content) in &binding.outputs {
                if bound_outputs.entry(name.clone()).or_insert(*content) != content {
                    violations.add(format!(
                        "P3: output {name} of action {action} has two bindings"
                    ));
                }
            }
            if let Some(build) = builds.get(&action)
                && has_earlier_binding
                && self.policy == PolicyName::Default
                && build.check_contents(bound_outputs, &builds).is_err()
            {
                violations.add(format!("P1: the bindings of action {action} mix two runs"));
            }
        }
        self.check_verdicts(measurements)?;
        self.check_resolution(measurements);
        self.check_completion(measurements)
    }

    fn list_honest_builds<'p>(&self, packages: &'p PackageTable) -> Result<HonestBuilds<'p>> {
        let state = &self.observations.state;
        let mut builds = HashMap::new();
        let mut interfaces = HashMap::new();
        for &id in &self.observations.requested_actions {
            let Some(action) = state.get_action(&id)?.filter(|_| !builds.contains_key(&id)) else {
                continue;
            };
            let describe_gap = || format!("the observer's state lacks a row of action {id}");
            let origin = action.origin.with_context(describe_gap)?;
            let recipe = &state.get_package(&origin.package)?.recipe;
            let spec = state.get_spec(&id)?.with_context(describe_gap)?;
            ensure!(
                spec.recipe == recipe.compute_id() && spec.compute_id(recipe) == id,
                "the observer's state has a wrong preimage of action {id}"
            );
            let package = &packages[strip_rename_suffix(recipe.name.as_str())];
            let mut build = HonestBuild::new(package, recipe.clone());
            for input in spec.inputs {
                let (node, _) = state.get_closure(&input)?.with_context(describe_gap)?;
                ensure!(
                    node.compute_id() == input,
                    "the observer's state has a wrong preimage of closure {input}"
                );
                let producer = self.observations.producers[&input];
                let blob = node.content.get_blob();
                let is_embedded = package.embeds(node.name.as_str());
                if let (Content::Local(action), true) = (node.content, is_embedded) {
                    build.local_inputs.push((build.inputs.len(), action));
                }
                build.inputs.push(SyntheticInput {
                    interface: (blob != Some(compute_forged_blob(&producer)))
                        .then(|| interfaces[&producer]),
                    content: blob.filter(|_| is_embedded).map(|blob| blob.id),
                });
            }
            interfaces.insert(id, compute_interface(recipe, &build.inputs));
            builds.insert(id, build);
        }
        Ok(builds)
    }

    /// Replicas admit a record only for a scheduled action, so each such action needs a verdict.
    fn check_verdicts(&self, measurements: &mut RolloutMeasurements) -> Result<()> {
        let observations = self.observations;
        for id in &observations.recorded_actions {
            let status = observations
                .state
                .get_action(id)?
                .map(|action| action.status);
            if !observations.acceptances.contains_key(id)
                && !matches!(
                    status,
                    Some(ActionStatus::Failed | ActionStatus::Inconclusive)
                )
            {
                let violation = format!("P4: action {id} has records and no verdict: {status:?}");
                measurements.violations.add(violation);
            }
        }
        Ok(())
    }

    /// Resolves the final revision from the bindings alone, and compares the product's actions.
    fn check_resolution(&self, measurements: &mut RolloutMeasurements) {
        let revision = &self.observations.revisions[&self.ground_truth.final_revision];
        let mut closures = HashMap::new();
        for (index, package) in self.final_packages.iter().enumerate() {
            let recipe = &package.recipe;
            let get_closure = |input: &OutputRef| closures.get(&input.package).copied();
            let resolved = resolve_action(recipe.compute_id(), recipe, get_closure);
            let mut acceptance = None;
            if let Some((action, spec)) = &resolved {
                acceptance = self.observations.acceptances.get(action);
                closures.extend(acceptance.map(|acceptance| {
                    let closure =
                        spec.create_closure(recipe, OutputName::get_default(), acceptance.content);
                    (&recipe.name, closure.compute_id())
                }));
            }
            let action = resolved.map(|(action, _)| action);
            if action != revision.get_action(index)
                || acceptance.is_some() != revision.is_installable_with_local_builds(index)
            {
                measurements.violations.add(format!(
                    "P1: package {} resolves to action {action:?}, but is {:?} with action {:?}",
                    recipe.name,
                    revision.get_status(index),
                    revision.get_action(index)
                ));
            }
        }
    }

    /// Checks the witnesses of the binding at `entry_index`, or else the votes that precede it.
    fn check_votes(&self, entry_index: u64, binding: &Binding) -> Result<()> {
        let Observations {
            state, signatures, ..
        } = self.observations;
        let mut action = state
            .get_action(&binding.action)?
            .context("it has no votes")?;
        ensure!(
            action.seed.is_some_and(|(_, seed)| seed == binding.seed),
            "its seed is not the one of its draw"
        );
        let rule = &self.roster.platforms[&action.platform].rule;
        let judge = rule.create_judge(binding.seed, binding.action);
        action
            .records
            .retain(|record| record.leaf_index < entry_index);
        if binding.outputs.values().all(Content::is_local) {
            let votes = action.list_votes();
            let repeats = action.list_repeats();
            let judge = judge.with_repeats(&repeats);
            ensure!(
                binding
                    .outputs
                    .keys()
                    .all(|name| judge.is_disputed(&votes, Level::Base, name)),
                "a local output has no dispute proof"
            );
            return Ok(());
        }
        let mut votes: Vec<_> = binding
            .witnesses
            .iter()
            .map(|witness| {
                (
                    binding.to_record(Format::V2),
                    witness.key_index,
                    witness.signature,
                )
            })
            .collect();
        if votes.is_empty() {
            for vote in action.list_vouchers(binding.level, &binding.outputs) {
                let record = Record::new(
                    binding.action,
                    vote.level,
                    action.get_outcome(&vote).clone(),
                );
                votes.push((record, vote.key_index, signatures[&vote.leaf_index]));
            }
        }
        let mut batch = SignatureBatch::default();
        let mut operators = BTreeSet::new();
        for (record, key_index, signature) in votes {
            let (key, operator) = state
                .get_registry()
                .get_keys()
                .get(key_index.0 as usize)
                .and_then(|entry| self.key_owners.get_key_value(&entry.key))
                .context("a witness key is unknown")?;
            batch.push(key, &record.to_message(state.get_network()), &signature);
            operators.insert(*operator);
        }
        ensure!(batch.is_valid(), "a witness signature is invalid");
        ensure!(
            judge.check_vouchers(operators).is_some(),
            "its distinct operators do not pass the policy"
        );
        Ok(())
    }

    /// Every package of the final revision needs a verdict. A scored one may be uninstallable only
    /// downstream of a truly nondeterministic package that has no accepted output.
    fn check_completion(&self, measurements: &mut RolloutMeasurements) -> Result<()> {
        let revision = &self.observations.revisions[&self.ground_truth.final_revision];
        measurements.propagation = self
            .observations
            .compute_propagation(self.workload, self.ground_truth)?;
        let mut is_excused = vec![false; self.workload.packages.len()];
        for (index, package) in self.workload.packages.iter().enumerate() {
            let binding = revision.get_binding(index);
            measurements.bindings.push(binding);
            if binding == OutputBinding::Local
                || revision.get_status(index) == PackageStatus::Inconclusive
            {
                measurements.disputed_count += u64::from(self.ground_truth.is_invalidated[index]);
                is_excused[index] = !package.is_deterministic();
            }
        }
        self.workload.mark_dependents(&mut is_excused);
        for (index, Package { name, .. }) in self.workload.packages.iter().enumerate() {
            if measurements.propagation.is_deferred[index] {
                continue;
            }
            let status = revision.get_status(index);
            let must_be_installable = self.ground_truth.is_scored[index] && !is_excused[index];
            if matches!(status, PackageStatus::Waiting | PackageStatus::Building)
                || (must_be_installable && measurements.installable_ms[index].is_none())
            {
                let mut violation =
                    format!("P4: package {name} is unfinished, with status {status:?}");
                if let Some(id) = revision.get_action(index) {
                    violation += &match self.observations.state.get_action(&id)? {
                        None => format!(": action {id} is not scheduled"),
                        Some(action) => format!(
                            ": action {id} is {:?} with {} records",
                            action.status,
                            action.records.len()
                        ),
                    };
                }
                measurements.violations.add(violation);
            }
        }
        Ok(())
    }
}
