//! Resolves a build graph in order: each action id follows from the usable outputs below it.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use hearth_core::{
    ActionId, Content, Format, OutputName, OutputRef, Package, PackageName, resolve_action,
};

use crate::assess::Assessor;
use crate::client_state::PolicyResults;
use crate::log_view::{ActionEntries, LogView};
use crate::signatures::SignatureQueue;
use crate::{EvidenceError, OutputReport, PackageReport, Policy, Query, RecordReport, Status};

pub(crate) struct Resolver<'a> {
    policy: &'a Policy,
    view: &'a LogView,
    query: &'a Query,
    known_results: PolicyResults<'a>,
    assessor: Assessor<'a>,
    packages: Vec<PackageReport>,
    package_indexes: HashMap<PackageName, usize>,
    /// The outputs whose runtime closure holds a local one.
    locally_dependent_outputs: HashSet<OutputRef>,
}

impl<'a> Resolver<'a> {
    pub(crate) fn new(
        policy: &'a Policy,
        view: &'a LogView,
        query: &'a Query,
        known_results: PolicyResults<'a>,
        signatures: &'a mut SignatureQueue,
    ) -> Self {
        Self {
            policy,
            view,
            query,
            known_results,
            assessor: Assessor::new(policy, view, signatures),
            packages: Vec::new(),
            package_indexes: HashMap::new(),
            locally_dependent_outputs: HashSet::new(),
        }
    }

    /// Returns a report on each of `packages`, the build graph of the query, and their indexes by name.
    pub(crate) fn resolve_packages(
        mut self,
        packages: &[Arc<Package>],
    ) -> Result<(Vec<PackageReport>, HashMap<PackageName, usize>), EvidenceError> {
        let query = self.query;
        let mut needed_outputs = HashMap::<_, BTreeSet<_>>::with_capacity(packages.len());
        let inputs = packages
            .iter()
            .flat_map(|package| package.recipe.dependencies.keys());
        for output in inputs.chain(&query.roots) {
            needed_outputs
                .entry(&output.package)
                .or_default()
                .insert(&output.output);
        }
        let foreign_names = list_installed_of_other_platforms(packages, query);
        for package in packages {
            let name = &package.recipe.name;
            let mut report = self.resolve_package(package)?;
            mark_needed_outputs(&mut report, needed_outputs.remove(name).unwrap_or_default());
            if foreign_names.contains(name) {
                let platform = package.recipe.platform.clone();
                report.outputs[0].status = Status::OtherPlatform { platform };
            }
            report.update_status();
            self.package_indexes
                .insert(name.clone(), self.packages.len());
            self.packages.push(report);
        }
        Ok((self.packages, self.package_indexes))
    }

    fn resolve_package(&mut self, package: &Arc<Package>) -> Result<PackageReport, EvidenceError> {
        let (recipe, recipe_id) = (&package.recipe, package.recipe.compute_id());
        let mut status = Status::Pending;
        let resolved = resolve_action(recipe_id, recipe, |input| {
            let dependency = &self.packages[*self.package_indexes.get(&input.package)?];
            let closure_id = dependency.get_output(&input.output)?.closure_id;
            if closure_id.is_none() {
                status = Status::Blocked {
                    dependency: input.package.clone(),
                };
            }
            closure_id
        });
        let mut report = PackageReport {
            package: package.clone(),
            recipe_id,
            recipe: recipe.clone(),
            action: None,
            spec: None,
            outputs: recipe
                .list_output_names()
                .map(|name| create_output(name, status.clone()))
                .collect(),
            status,
            draw: None,
            records: Vec::new(),
            binding_count: 0,
            has_fixed_output: false,
            lacks_waived_record: false,
        };
        if let Some((action, spec)) = resolved {
            report.action = Some(action);
            self.assess_package(action, &mut report)?;
            for output in &mut report.outputs {
                let node = output
                    .content
                    .map(|content| spec.create_closure(recipe, &output.name, content));
                output.closure_id = node.map(|node| node.compute_id());
            }
            report.spec = Some(spec);
        }
        Ok(report)
    }

    fn assess_package(
        &mut self,
        action: ActionId,
        report: &mut PackageReport,
    ) -> Result<(), EvidenceError> {
        let no_entries = ActionEntries::default();
        let entries = self.view.actions.get(&action).unwrap_or(&no_entries);
        let needs_later_rules = self.query.needs_later_rules
            && self
                .query
                .list_package_names()
                .any(|name| *name == report.recipe.name);
        let assessment =
            self.assessor
                .assess_action(action, &report.recipe, entries, needs_later_rules)?;
        report.draw = assessment.draw;
        report.records = assessment.records;
        report.binding_count = entries.bindings.len() as u32;
        report.has_fixed_output = !entries.bindings.is_empty() || entries.provisional.is_some();
        for (index, (output, status)) in report
            .outputs
            .iter_mut()
            .zip(assessment.statuses)
            .enumerate()
        {
            let binding = entries
                .bindings
                .iter()
                .find(|each| each.outputs.contains_key(&output.name));
            output.bound_level = binding.map(|binding| binding.level);
            output.content = match status {
                Status::Accepted { output } => Some(output.map_or(Content::Empty, Content::Blob)),
                Status::BuiltLocally => Some(Content::Local(action)),
                _ => self.known_results.get_content(action, index),
            };
            output.status = match output.content {
                Some(Content::Local(_)) => Status::BuiltLocally,
                Some(content) => Status::Accepted {
                    output: content.get_blob(),
                },
                None => status,
            };
        }
        match report.recipe.get_format() {
            Format::V1 => self.waive_v1_dispute(report, entries),
            Format::V2 | Format::V3 => self.waive_local_outputs(report, entries),
        }
        Ok(())
    }

    /// If the log fixes an output for dependents, only that one can be waived: no dependent was
    /// built against another.
    fn waive_v1_dispute(&self, report: &mut PackageReport, entries: &ActionEntries) {
        let fixed_output = entries
            .get_v1_output()
            .map(|blob| (OutputName::get_default().clone(), Content::Blob(blob)));
        if report.outputs[0].status == Status::Disputed
            && let Some(record) =
                self.find_waived_record(report, &fixed_output.into_iter().collect())
        {
            let output = &mut report.outputs[0];
            self.waive_output(output, &record);
            output.content = Some(
                output
                    .status
                    .get_blob()
                    .map_or(Content::Empty, Content::Blob),
            );
        }
    }

    /// Takes every local output from one run, unless the package needs another local output at run
    /// time: the operator built it against a private copy of that input, which no record names.
    fn waive_local_outputs(&mut self, report: &mut PackageReport, entries: &ActionEntries) {
        let is_local = |output: &OutputReport| output.content.is_some_and(|each| each.is_local());
        let has_local_output = report.outputs.iter().any(is_local);
        if !has_local_output && self.locally_dependent_outputs.is_empty() {
            return;
        }
        let has_local_input = report
            .recipe
            .list_runtime_dependencies()
            .any(|input| self.locally_dependent_outputs.contains(input));
        let record = (has_local_output && !has_local_input).then(|| {
            let known_outputs = report
                .outputs
                .iter()
                .filter_map(|each| Some((each.name.clone(), each.content?)));
            let bound_outputs = entries
                .bindings
                .iter()
                .flat_map(|each| each.outputs.clone());
            self.find_waived_record(report, &bound_outputs.chain(known_outputs).collect())
        });
        report.lacks_waived_record = matches!(record, Some(None))
            && self
                .policy
                .waivers
                .iter()
                .any(|waiver| waiver.covers(&report.recipe.name));
        let record = record.flatten();
        for output in &mut report.outputs {
            if let Some(record) = record.as_ref().filter(|_| is_local(output)) {
                self.waive_output(output, record);
            }
            if has_local_input || is_local(output) {
                let package = report.recipe.name.clone();
                let output = output.name.clone();
                self.locally_dependent_outputs
                    .insert(OutputRef { package, output });
            }
        }
    }

    /// Returns a run that a waiver permits, that reproduces `bound_outputs` and that is not known to
    /// be unavailable: the installed one, or else that of the first waiver at the lowest level.
    fn find_waived_record(
        &self,
        report: &PackageReport,
        bound_outputs: &BTreeMap<OutputName, Content>,
    ) -> Option<RecordReport> {
        let is_available = |record: &RecordReport| {
            let runs = record.get_vouched_outputs().into_iter();
            runs.flat_map(|run| run.values())
                .all(|blob| !self.query.unavailable_variants.contains(&blob.id))
        };
        let installed = report
            .action
            .and_then(|action| self.query.installed_variants.get(&action));
        let rank_record = |record: &RecordReport| {
            let waiver_index = self.policy.waivers.iter().position(|waiver| {
                waiver.root_key == record.root_key && waiver.covers(&report.recipe.name)
            })?;
            let is_installed =
                installed.is_some_and(|outputs| record.vouches_for(record.level, outputs));
            (is_installed || !record.is_revoked).then_some((
                !is_installed,
                waiver_index,
                record.level,
            ))
        };
        report
            .records
            .iter()
            .filter(|record| {
                record.vouches_for(record.level, bound_outputs) && is_available(record)
            })
            .filter_map(|record| Some((rank_record(record)?, record)))
            .min_by_key(|(rank, _)| *rank)
            .map(|(_, record)| record.clone())
    }

    fn waive_output(&self, output: &mut OutputReport, record: &RecordReport) {
        if let Some((run, operator)) = record
            .get_vouched_outputs()
            .zip(self.view.get_roster().get_operator(record.operator))
        {
            output.status = Status::Waived {
                output: run.get(&output.name).copied(),
                operator: operator.name.clone(),
            };
        }
    }
}

fn create_output(name: &OutputName, status: Status) -> OutputReport {
    OutputReport {
        name: name.clone(),
        status,
        content: None,
        closure_id: None,
        bound_level: None,
        is_needed: false,
    }
}

fn mark_needed_outputs(report: &mut PackageReport, mut names: BTreeSet<&OutputName>) {
    for output in &mut report.outputs {
        output.is_needed = names.remove(&output.name);
    }
    let create_missing = |name| OutputReport {
        is_needed: true,
        ..create_output(name, Status::NoSuchOutput)
    };
    report.outputs.extend(names.into_iter().map(create_missing));
}

/// Only a version 1 build graph can hold another platform's package.
fn list_installed_of_other_platforms<'a>(
    packages: &'a [Arc<Package>],
    query: &'a Query,
) -> HashSet<&'a PackageName> {
    let recipes = packages.iter().map(|package| &package.recipe);
    if recipes
        .clone()
        .all(|recipe| recipe.platform == query.platform)
    {
        return HashSet::new();
    }
    let mut names: HashSet<_> = query.roots.iter().map(|root| &root.package).collect();
    for recipe in recipes.rev() {
        if names.contains(&recipe.name) {
            names.extend(
                recipe
                    .list_runtime_dependencies()
                    .map(|input| &input.package),
            );
        }
        if recipe.platform == query.platform {
            names.remove(&recipe.name);
        }
    }
    names
}
