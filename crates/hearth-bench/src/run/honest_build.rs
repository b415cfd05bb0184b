//! The outputs that honest runs of an action can agree on.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, OnceLock};

use anyhow::{Result, ensure};
use hearth_core::{ActionId, Binding, BlobRef, Content, Level, OutputName, Outputs, Recipe};
use hearth_executor::synthetic::SyntheticInput;

use crate::behaviour::OutputVariant;
use crate::outputs::create_package_nars;
use crate::workload::{NondeterminismCause, NondeterminismKind, Package};

/// The most combinations of local copies that are tried, the likeliest first. Operators cannot
/// agree on an output that has nearly as many variants.
const MAX_INPUT_COMBINATION_COUNT: usize = 256;

pub(super) type HonestBuilds<'a> = HashMap<ActionId, HonestBuild<'a>>;

/// What an honest run of one action reads.
pub(super) struct HonestBuild<'a> {
    package: &'a Package,
    recipe: Arc<Recipe>,
    pub(super) inputs: Vec<SyntheticInput>,
    /// The embedded inputs of which each machine builds its own copy: an index into `inputs`, and
    /// the action that builds it.
    pub(super) local_inputs: Vec<(usize, ActionId)>,
    repeatable_outputs: OnceLock<Vec<Outputs>>,
}

impl<'a> HonestBuild<'a> {
    pub(super) fn new(package: &'a Package, recipe: Arc<Recipe>) -> Self {
        Self {
            package,
            recipe,
            inputs: Vec::new(),
            local_inputs: Vec::new(),
            repeatable_outputs: OnceLock::new(),
        }
    }

    fn can_differ(&self, output: &OutputName, level: Level) -> bool {
        let is_affected = match self.package.nondeterminism_cause {
            NondeterminismCause::Documentation => !output.is_default(),
            NondeterminismCause::Irreducible => output.is_default(),
            NondeterminismCause::Scheduling | NondeterminismCause::Processor => {
                output.is_default() && level == Level::Base
            }
        };
        (!self.local_inputs.is_empty() && output.is_default())
            || (!self.package.is_deterministic() && is_affected)
    }

    /// Colluders must not be able to move a reproducible output to `serial` or to local builds.
    pub(super) fn check_escalation(&self, binding: &Binding) -> Result<()> {
        ensure!(
            binding.level == Level::Base
                || self
                    .recipe
                    .list_output_names()
                    .any(|name| self.can_differ(name, Level::Base)),
            "it was escalated although it is reproducible"
        );
        for (name, content) in &binding.outputs {
            ensure!(
                !content.is_local() || self.can_differ(name, Level::Serial),
                "its output {name} is local although it reproduces at the serial level"
            );
        }
        Ok(())
    }

    pub(super) fn check_contents(
        &self,
        contents: &BTreeMap<OutputName, Content>,
        builds: &HonestBuilds,
    ) -> Result<()> {
        ensure!(
            contents.values().all(|content| content.is_local())
                || self
                    .list_repeatable_outputs(builds)
                    .iter()
                    .any(|outputs| outputs.matches(contents)),
            "no two honest builds give its outputs"
        );
        Ok(())
    }

    /// Returns what two honest machines can both produce, over every repeatable variant of the
    /// package and of each local input.
    fn list_repeatable_outputs(&self, builds: &HonestBuilds) -> &[Outputs] {
        self.repeatable_outputs.get_or_init(|| {
            let mut combinations = vec![self.inputs.clone()];
            for (index, action) in &self.local_inputs {
                let copies = builds[action].list_repeatable_outputs(builds).iter();
                let combine = |copy: &Outputs| {
                    let content = copy.get_default().map(|blob| blob.id);
                    combinations.iter().cloned().map(move |mut inputs| {
                        inputs[*index].content = content;
                        inputs
                    })
                };
                combinations = copies
                    .flat_map(combine)
                    .take(MAX_INPUT_COMBINATION_COUNT)
                    .collect();
            }
            let is_two_valued = self.package.nondeterminism_kind == NondeterminismKind::TwoValued;
            let variants = [OutputVariant::Canonical, OutputVariant::Alternative];
            let mut outputs = Vec::new();
            for inputs in &combinations {
                for variant in &variants[..1 + usize::from(is_two_valued)] {
                    let nars = create_package_nars(self.package, &self.recipe, inputs, *variant);
                    let blobs = nars
                        .into_iter()
                        .map(|(name, nar)| (name, BlobRef::from_nar(&nar)));
                    outputs.push(blobs.collect());
                }
            }
            outputs
        })
    }
}

#[cfg(test)]
mod tests {
    use hearth_core::Seed;

    use super::*;
    use crate::recipes::create_recipe;

    const ACTION: ActionId = ActionId([1; 32]);

    fn create_build(package: &Package) -> HonestBuild<'_> {
        HonestBuild::new(
            package,
            Arc::new(create_recipe(&package.name, 100).unwrap()),
        )
    }

    fn compute_output(
        build: &HonestBuild,
        inputs: &[SyntheticInput],
        variant: OutputVariant,
    ) -> BlobRef {
        let nars = create_package_nars(build.package, &build.recipe, inputs, variant);
        BlobRef::from_nar(&nars[OutputName::get_default()])
    }

    fn is_valid(
        build: &HonestBuild,
        builds: &HonestBuilds,
        level: Level,
        content: Content,
    ) -> bool {
        let binding = Binding {
            action: ACTION,
            seed: Seed([0; 32]),
            roster_sequence: 0,
            level,
            outputs: [(OutputName::get_default().clone(), content)].into(),
            witnesses: Vec::new(),
        };
        build
            .check_escalation(&binding)
            .and(build.check_contents(&binding.outputs, builds))
            .is_ok()
    }

    #[test]
    fn a_reproducible_package_may_only_be_bound_to_its_canonical_output_at_base() {
        let package = Package::new("lua".to_owned(), 0.0, 100);
        let build = create_build(&package);
        let builds = HashMap::new();
        let [canonical, unique] = [OutputVariant::Canonical, OutputVariant::Unique(7)]
            .map(|variant| Content::Blob(compute_output(&build, &[], variant)));
        assert!(is_valid(&build, &builds, Level::Base, canonical));
        assert!(!is_valid(&build, &builds, Level::Base, unique));
        assert!(!is_valid(&build, &builds, Level::Serial, canonical));
        assert!(!is_valid(
            &build,
            &builds,
            Level::Base,
            Content::Local(ACTION)
        ));
    }

    #[test]
    fn only_a_cause_that_the_serial_level_leaves_makes_out_local() {
        use NondeterminismCause::{Documentation, Irreducible, Processor, Scheduling};
        for cause in [Scheduling, Processor, Documentation, Irreducible] {
            let package = Package {
                nondeterminism_kind: NondeterminismKind::Unique,
                nondeterminism_probability: 1.0,
                nondeterminism_cause: cause,
                ..Package::new("lua".to_owned(), 0.0, 100)
            };
            let build = create_build(&package);
            let content = Content::Local(ACTION);
            assert_eq!(
                is_valid(&build, &HashMap::new(), Level::Base, content),
                cause == Irreducible
            );
        }
    }

    #[test]
    fn an_output_that_embeds_a_local_input_must_embed_a_repeatable_copy() {
        let library = Package {
            nondeterminism_kind: NondeterminismKind::TwoValued,
            nondeterminism_probability: 0.5,
            ..Package::new("library".to_owned(), 0.0, 100)
        };
        let program = Package::new("program".to_owned(), 0.0, 100);
        let library_action = ActionId([2; 32]);
        let builds = HashMap::from([(library_action, create_build(&library))]);
        let mut build = create_build(&program);
        build.inputs.push(SyntheticInput {
            interface: None,
            content: None,
        });
        build.local_inputs.push((0, library_action));
        for (variant, is_expected) in [
            (OutputVariant::Canonical, true),
            (OutputVariant::Alternative, true),
            (OutputVariant::Unique(7), false),
        ] {
            let input = SyntheticInput {
                content: Some(compute_output(&builds[&library_action], &[], variant).id),
                ..build.inputs[0]
            };
            let output = Content::Blob(compute_output(&build, &[input], OutputVariant::Canonical));
            assert_eq!(is_valid(&build, &builds, Level::Base, output), is_expected);
        }
    }
}
