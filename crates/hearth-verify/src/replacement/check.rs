//! What the recipe of a check compares, and a check that the policy accepts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use hearth_core::{
    BlobRef, CommandJob, DependencyKind, Job, OutputRef, PackageName, Recipe, Release, SourceName,
};

use super::ReplacementError;
use crate::{PackageReport, Status, VerifiedGraph};

/// The name of the generated package that compares the old and the new libraries of a release.
pub const CHECK_NAME: &str = "hearth-replacement";
/// The names of the new libraries, separated by spaces.
const LIBRARIES_VARIABLE: &str = "HEARTH_LIBRARIES";
/// One line `SOURCE PACKAGE OUTPUT` for each old output.
const OLD_OUTPUTS_VARIABLE: &str = "HEARTH_OLD_OUTPUTS";

pub fn get_check_name() -> &'static PackageName {
    static NAME: LazyLock<PackageName> =
        LazyLock::new(|| CHECK_NAME.parse().expect("the name is valid"));
    &NAME
}

/// The part of a check's recipe that a client interprets.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct CheckScope {
    pub libraries: BTreeSet<PackageName>,
    /// The earlier contents that the check compares with its dependency of the same name.
    pub old_outputs: BTreeSet<(OutputRef, BlobRef)>,
}

impl CheckScope {
    /// Returns `None` unless `recipe` has each old output as a source, and mounts the new one.
    pub fn from_recipe(recipe: &Recipe) -> Option<Self> {
        let Job::Command(job) = &recipe.job else {
            return None;
        };
        let is_mounted =
            |output: &OutputRef| recipe.dependencies.get(output) == Some(&DependencyKind::Build);
        let parse_library = |text: &str| {
            let output = OutputRef::from(text.parse::<PackageName>().ok()?);
            is_mounted(&output).then_some(output.package)
        };
        let parse_old_output = |line: &str| {
            let (source, output) = line.split_once(' ')?;
            let output: OutputRef = output.replace(' ', ":").parse().ok()?;
            is_mounted(&output).then_some((output, *job.sources.get(source)?))
        };
        let libraries = job.environment.get(LIBRARIES_VARIABLE)?.split(' ');
        let old_outputs = job.environment.get(OLD_OUTPUTS_VARIABLE)?.lines();
        Some(Self {
            libraries: libraries.map(parse_library).collect::<Option<_>>()?,
            old_outputs: old_outputs.map(parse_old_output).collect::<Option<_>>()?,
        })
    }

    /// Adds the variables, the sources and the dependencies that [`Self::from_recipe`] reads.
    pub fn add_to_job(
        &self,
        job: &mut CommandJob,
        dependencies: &mut BTreeMap<OutputRef, DependencyKind>,
    ) {
        let mut lines = Vec::new();
        for (output, blob) in &self.old_outputs {
            let source = Self::add_source(job, *blob);
            lines.push(format!("{source} {} {}", output.package, output.output));
            dependencies.insert(output.clone(), DependencyKind::Build);
        }
        for library in &self.libraries {
            dependencies.insert(library.clone().into(), DependencyKind::Build);
        }
        let libraries = Vec::from_iter(self.libraries.iter().map(PackageName::as_str));
        job.environment
            .insert(LIBRARIES_VARIABLE.to_owned(), libraries.join(" "));
        job.environment
            .insert(OLD_OUTPUTS_VARIABLE.to_owned(), lines.join("\n"));
    }

    /// Makes the earlier output `blob` a source of `job`, and returns the source's name.
    pub fn add_source(job: &mut CommandJob, blob: BlobRef) -> SourceName {
        let name: SourceName = format!("old-{:.32}", blob.id)
            .parse()
            .expect("the name is valid");
        job.sources.insert(name.clone(), blob);
        name
    }
}

/// A check that the client's policy accepts, with the build graph of the new libraries.
#[derive(Debug, Clone)]
pub struct Replacement {
    /// The release whose trailer names the check.
    pub release: Release,
    pub graph: VerifiedGraph,
    pub(super) scope: CheckScope,
    /// The libraries and all packages that they need at run time. A composed closure takes each of
    /// them from `graph`.
    pub(super) replaced_set: BTreeSet<PackageName>,
}

impl Replacement {
    /// `graph` is the result of a query for the check. Yanks are not applied.
    pub fn new(release: Release, graph: VerifiedGraph) -> Result<Self, ReplacementError> {
        if release.domain.is_none() || release.domain != graph.release.domain {
            return Err(ReplacementError::OtherDomain);
        }
        let check = graph
            .get_package(get_check_name())
            .ok_or(ReplacementError::MalformedCheck)?;
        if let Some(refusal) = graph.find_root_refusal(&get_check_name().clone().into()) {
            return Err(Box::new(refusal).into());
        }
        if !matches!(check.status, Status::Accepted { .. }) {
            return Err(ReplacementError::UnwitnessedCheck(check.status.clone()));
        }
        let scope =
            CheckScope::from_recipe(&check.recipe).ok_or(ReplacementError::MalformedCheck)?;
        let mut replaced_set = scope.libraries.clone();
        for package in graph.packages.iter().rev() {
            if replaced_set.contains(&package.recipe.name) {
                let inputs = package.recipe.list_runtime_dependencies();
                replaced_set.extend(inputs.map(|input| input.package.clone()));
            }
        }
        Ok(Self {
            release,
            graph,
            scope,
            replaced_set,
        })
    }

    pub fn get_check(&self) -> &PackageReport {
        self.graph
            .get_package(get_check_name())
            .expect("`new` requires the check")
    }

    pub fn get_scope(&self) -> &CheckScope {
        &self.scope
    }

    pub fn get_replaced_set(&self) -> &BTreeSet<PackageName> {
        &self.replaced_set
    }

    /// Returns the new build of `name`, if a composed closure takes it from the check's release.
    pub fn get_new_package(&self, name: &PackageName) -> Option<&PackageReport> {
        self.graph
            .get_package(name)
            .filter(|_| self.replaced_set.contains(name))
    }
}
