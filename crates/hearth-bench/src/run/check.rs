//! Checks everything that the log bound against the workload's ground truth.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use hearth_core::{
    ActionId, Binding, BlobRef, Content, Format, Level, OperatorId, OutputName, Outputs, PublicKey,
    Recipe, Record, Signable, SignatureBatch,
};
use hearth_executor::synthetic::{SyntheticInput, compute_interface};
use hearth_state::{Action, PackageStatus};
use rayon::prelude::*;

use super::observer::Observations;
use crate::behaviour::OutputVariant;
use crate::ground_truth::GroundTruth;
use crate::host::script::{PackageTable, create_package_table};
use crate::installability::OutputBinding;
use crate::outputs::{compute_forged_blob, create_package_nars};
use crate::rollout::RolloutMeasurements;
use crate::roster::{FleetRoster, PolicyName};
use crate::workload::{
    NondeterminismCause, NondeterminismKind, Package, Workload, strip_rename_suffix,
};

pub(super) struct Checker<'a> {
    pub(super) workload: &'a Workload,
    pub(super) ground_truth: &'a GroundTruth,
    pub(super) roster: &'a FleetRoster,
    pub(super) policy: PolicyName,
    /// The operator of each builder key, from the fleet and not from the log.
    pub(super) key_owners: HashMap<PublicKey, OperatorId>,
    pub(super) observations: &'a Observations,
}

/// What an honest run of one action reads.
struct HonestBuild<'a> {
    package: &'a Package,
    recipe: Arc<Recipe>,
    inputs: Vec<SyntheticInput>,
    /// Each machine has its own copy of such an input, so the checker cannot compute the output.
    embeds_local_input: bool,
}

impl HonestBuild<'_> {
    fn can_differ(&self, output: &OutputName) -> bool {
        let is_in_documentation =
            self.package.nondeterminism_cause == NondeterminismCause::Documentation;
        (self.embeds_local_input && output.is_default())
            || (!self.package.is_deterministic() && output.is_default() != is_in_documentation)
    }

    /// Colluders must not be able to move a reproducible output to `serial` or to local builds.
    fn check_escalation(&self, binding: &Binding) -> Result<()> {
        ensure!(
            binding.level == Level::Base
                || self
                    .recipe
                    .list_output_names()
                    .any(|name| self.can_differ(name)),
            "it was escalated although it is reproducible"
        );
        for (name, content) in &binding.outputs {
            ensure!(
                !content.is_local() || self.can_differ(name),
                "its reproducible output {name} is local"
            );
        }
        Ok(())
    }

    fn check_contents(&self, binding: &Binding) -> Result<()> {
        let is_variant = |variant| {
            let nars = create_package_nars(self.package, &self.recipe, &self.inputs, variant);
            Outputs::from_iter(
                nars.into_iter()
                    .map(|(name, nar)| (name, BlobRef::from_nar(&nar))),
            )
            .matches(&binding.outputs)
        };
        let is_two_valued = self.package.nondeterminism_kind == NondeterminismKind::TwoValued;
        ensure!(
            self.embeds_local_input
                || is_variant(OutputVariant::Canonical)
                || (is_two_valued && is_variant(OutputVariant::Alternative)),
            "no two honest builds give its outputs"
        );
        Ok(())
    }
}

fn is_forged(binding: &Binding) -> bool {
    let forgery = Content::Blob(compute_forged_blob(&binding.action));
    binding.outputs.values().any(|content| *content == forgery)
}

impl Checker<'_> {
    /// Fills in the violations, the bindings and the counts of forged and disputed actions.
    pub(super) fn check_run(&self, measurements: &mut RolloutMeasurements) -> Result<()> {
        let (packages, bindings) = (
            create_package_table(self.workload),
            &self.observations.bindings,
        );
        let builds = self.list_honest_builds(&packages)?;
        let check_binding = |(entry_index, binding): &(u64, Binding)| {
            let (action, build) = &builds[&binding.action];
            self.check_votes(*entry_index, binding, action)?;
            // Under `three`, colluders pass the rule at its stated risk.
            if self.policy == PolicyName::Default {
                ensure!(!is_forged(binding), "its output is forged");
                build.check_escalation(binding)?;
            }
            match is_forged(binding) {
                true => Ok(()),
                false => build.check_contents(binding),
            }
        };
        let results: Vec<_> = bindings.par_iter().map(check_binding).collect();
        let mut contents = HashMap::new();
        for ((_, binding), result) in bindings.iter().zip(results) {
            let (action, violations) = (binding.action, &mut measurements.violations);
            measurements.forged_accepted_count += u64::from(is_forged(binding));
            if let Err(cause) = result {
                violations.add(format!("P1: action {action} was bound, but {cause}"));
            }
            for (name, content) in &binding.outputs {
                if *contents.entry((action, name)).or_insert(content) != content {
                    violations.add(format!(
                        "P3: output {name} of action {action} has two bindings"
                    ));
                }
            }
        }
        self.check_completion(measurements)
    }

    fn list_honest_builds<'p>(
        &self,
        packages: &'p PackageTable,
    ) -> Result<HashMap<ActionId, (Action, HonestBuild<'p>)>> {
        let state = &self.observations.state;
        let (mut builds, mut interfaces) = (HashMap::new(), HashMap::new());
        for &id in &self.observations.scheduled_actions {
            let describe_gap = || format!("the observer's state lacks a row of action {id}");
            let action = state.get_action(&id)?.with_context(describe_gap)?;
            let origin = action.origin.with_context(describe_gap)?;
            let recipe = &state.get_package(&origin.package)?.recipe;
            let mut build = HonestBuild {
                package: &packages[strip_rename_suffix(recipe.name.as_str())],
                recipe: recipe.clone(),
                inputs: Vec::new(),
                embeds_local_input: false,
            };
            for input in state.get_spec(&id)?.with_context(describe_gap)?.inputs {
                let (node, _) = state.get_closure(&input)?.with_context(describe_gap)?;
                let producer = self.observations.producers[&input];
                let (blob, is_embedded) = (
                    node.content.get_blob(),
                    build.package.embeds(node.name.as_str()),
                );
                build.embeds_local_input |= is_embedded && node.content.is_local();
                build.inputs.push(SyntheticInput {
                    interface: (blob != Some(compute_forged_blob(&producer)))
                        .then(|| interfaces[&producer]),
                    content: blob.filter(|_| is_embedded).map(|blob| blob.id),
                });
            }
            interfaces.insert(id, compute_interface(recipe, &build.inputs));
            builds.insert(id, (action, build));
        }
        Ok(builds)
    }

    /// Checks the witnesses of the binding at `entry_index`, or else the votes that precede it.
    fn check_votes(&self, entry_index: u64, binding: &Binding, action: &Action) -> Result<()> {
        let Observations {
            state, signatures, ..
        } = self.observations;
        ensure!(
            action.seed.is_some_and(|(_, seed)| seed == binding.seed),
            "its seed is not the one of its draw"
        );
        let judge = self.roster.rule.create_judge(binding.seed, binding.action);
        let mut action = action.clone();
        action
            .records
            .retain(|record| record.leaf_index < entry_index);
        if binding.outputs.values().all(Content::is_local) {
            let votes = action.list_votes();
            ensure!(
                binding
                    .outputs
                    .keys()
                    .all(|name| judge.is_disputed(&votes, Level::Base, name)),
                "a local output has no dispute proof"
            );
            return Ok(());
        }
        let mut votes: Vec<_> = (binding.witnesses.iter())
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
        let (mut batch, mut operators) = (SignatureBatch::default(), BTreeSet::new());
        for (record, key_index, signature) in votes {
            let (key, operator) = (state.get_registry().get_keys().get(key_index.0 as usize))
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

#[cfg(test)]
mod tests {
    use hearth_core::Seed;

    use super::*;
    use crate::recipes::create_recipe;

    #[test]
    fn a_reproducible_package_may_only_be_bound_to_its_canonical_output_at_base() {
        let (package, action) = (Package::new("lua".to_owned(), 0.0, 100), ActionId([1; 32]));
        let build = HonestBuild {
            package: &package,
            recipe: Arc::new(create_recipe("lua", 100).unwrap()),
            inputs: Vec::new(),
            embeds_local_input: false,
        };
        let is_valid = |level, content| {
            let binding = Binding {
                action,
                seed: Seed([0; 32]),
                roster_sequence: 0,
                level,
                outputs: [(OutputName::get_default().clone(), content)].into(),
                witnesses: Vec::new(),
            };
            build
                .check_escalation(&binding)
                .and(build.check_contents(&binding))
                .is_ok()
        };
        let [canonical, unique] =
            [OutputVariant::Canonical, OutputVariant::Unique(7)].map(|variant| {
                let nars = create_package_nars(&package, &build.recipe, &[], variant);
                Content::Blob(BlobRef::from_nar(&nars[OutputName::get_default()]))
            });
        assert!(is_valid(Level::Base, canonical));
        assert!(!is_valid(Level::Base, unique));
        assert!(!is_valid(Level::Serial, canonical));
        assert!(!is_valid(Level::Base, Content::Local(action)));
    }
}
