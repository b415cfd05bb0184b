//! Generates the check of one platform from the verified build graphs of its bases.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fmt::Write;

use hearth_core::{
    BlobRef, CommandJob, DependencyKind, DerivationId, Job, Metadata, OutputRef, Package,
    PackageName, Platform, Recipe, SandboxProfile, format_library_suffix, hash_in_domain,
};
use hearth_state::PackageGraph;
use hearth_verify::{CheckScope, PackageReport, Status, VerifiedGraph, get_check_name};

use super::{DECLARATIONS_VARIABLE, Declaration, get_declarations, parse_declarations};

const COMPARISON_SCRIPT: &str = include_str!("compare.sh");
/// The outputs that are compared only if a package needs them at run time.
const AUXILIARY_OUTPUTS: [&str; 2] = ["debug", "doc"];
const VERSION_DIGIT_COUNT: usize = 8;
const FULL_REBUILD_HINT: &str = "remove `replaces` to roll the change out by the rebuild alone";

/// The libraries of one platform that replace a version of some base.
pub(super) struct CheckGenerator<'a> {
    pub(super) graph: &'a PackageGraph,
    /// Indexed like `graph`.
    pub(super) derivation_ids: &'a [DerivationId],
    pub(super) platform: &'a Platform,
    pub(super) libraries: BTreeMap<&'a PackageName, &'a Declaration>,
    pub(super) template: Option<&'a Recipe>,
}

/// The build graph of the replaced set and of the tested packages in one base.
pub(super) struct BaseGraph {
    graph: VerifiedGraph,
    derivation_ids: HashMap<PackageName, DerivationId>,
}

impl BaseGraph {
    pub(super) fn new(graph: VerifiedGraph) -> Self {
        let mut derivation_ids = HashMap::new();
        for package in &graph.packages {
            let inputs = package.recipe.dependencies.keys();
            let inputs = Vec::from_iter(inputs.map(|input| derivation_ids[&input.package]));
            derivation_ids.insert(
                package.recipe.name.clone(),
                DerivationId::new(&package.recipe_id, &inputs),
            );
        }
        Self {
            graph,
            derivation_ids,
        }
    }

    /// Whether a template entered the version of `check`, of which this is the build graph.
    pub(super) fn has_template(&self, check: &Recipe) -> bool {
        let libraries = parse_declarations(check).unwrap_or_default().into_keys();
        let derivation_ids = libraries.map(|name| self.derivation_ids.get(&name));
        get_declarations(check).is_some_and(|declarations| {
            let digest = compute_digest(derivation_ids.collect(), declarations, None);
            !check.version.starts_with(&digest)
        })
    }
}

/// Returns the start of the version of a check whose libraries have `derivation_ids`.
fn compute_digest(
    derivation_ids: Vec<Option<&DerivationId>>,
    declarations: &str,
    template: Option<&Recipe>,
) -> String {
    let hash = hash_in_domain(
        "replacement-check",
        &(derivation_ids, declarations, template),
    );
    hex::encode(&hash[..VERSION_DIGIT_COUNT / 2])
}

impl<'a> CheckGenerator<'a> {
    fn find_recipe(&self, name: &PackageName) -> Option<&'a Recipe> {
        let index = self.graph.find_package(name, self.platform)?;
        Some(&self.graph.get_package(index).recipe)
    }

    fn find_derivation_id(&self, name: &PackageName) -> Option<&DerivationId> {
        self.derivation_ids
            .get(self.graph.find_package(name, self.platform)? as usize)
    }

    fn is_unchanged(&self, name: &PackageName, base: &BaseGraph) -> bool {
        self.find_derivation_id(name) == base.derivation_ids.get(name)
    }

    fn format_declarations(&self) -> String {
        serde_json::to_string(&self.libraries).expect("each key is a name")
    }

    /// Returns a digest of the new libraries and of what the collection declares, and then one of each
    /// library's name and version. The bases are left out, so that an unrelated release keeps the check.
    pub(super) fn compute_version(&self) -> String {
        let derivation_ids = Vec::from_iter(
            self.libraries
                .keys()
                .map(|name| self.find_derivation_id(name)),
        );
        let digest = compute_digest(derivation_ids, &self.format_declarations(), self.template);
        let library_digests = self.libraries.keys().map(|&name| {
            let version = self.find_recipe(name).map(|recipe| &recipe.version);
            hex::encode(hash_in_domain("replacement-library", &(name, version)))
        });
        digest + &format_library_suffix(library_digests)
    }

    /// Whether the published `check`, with the build graph `graph`, still compares and tests what clients get.
    pub(super) fn is_current(&self, check: &Recipe, graph: &BaseGraph) -> bool {
        // A test runs on the base's build of each dependency, so the check may mount only unchanged ones.
        let has_tests = self
            .libraries
            .values()
            .any(|declaration| !declaration.tests.is_empty());
        get_declarations(check) == Some(&self.format_declarations())
            && check.dependencies.keys().all(|OutputRef { package, .. }| {
                if has_tests || self.libraries.contains_key(package) {
                    self.is_unchanged(package, graph)
                } else {
                    self.find_recipe(package).is_some()
                }
            })
    }

    /// Returns an error at the table `replaces` of the first library.
    pub(super) fn create_error(&self, message: String, hint: &str) -> anyhow::Error {
        let declaration = self.libraries.values().next();
        declaration
            .expect("a check has a library")
            .create_error(message, hint)
    }

    /// Returns the outputs that `name` needs at run time, directly or not.
    fn list_runtime_closure(&self, name: &PackageName) -> BTreeSet<&'a OutputRef> {
        let list_inputs = |name: &PackageName| {
            self.find_recipe(name)
                .into_iter()
                .flat_map(Recipe::list_runtime_dependencies)
        };
        let mut closure = BTreeSet::new();
        let mut stack = Vec::from_iter(list_inputs(name));
        while let Some(output) = stack.pop() {
            if closure.insert(output) {
                stack.extend(list_inputs(&output.package));
            }
        }
        closure
    }

    /// Returns each package of the replaced set, with the declaration of a library that brings it.
    fn list_replaced_set(&self) -> BTreeMap<&'a PackageName, &'a Declaration> {
        let mut packages = self.libraries.clone();
        for (library, declaration) in &self.libraries {
            for output in self.list_runtime_closure(library) {
                packages.entry(&output.package).or_insert(declaration);
            }
        }
        packages
    }

    /// Returns the packages whose earlier builds [`Self::create_check`] needs.
    pub(super) fn list_base_packages(&self) -> BTreeSet<&'a PackageName> {
        let tests = self
            .libraries
            .values()
            .flat_map(|declaration| declaration.tests.keys());
        self.list_replaced_set().into_keys().chain(tests).collect()
    }

    /// Returns `None` if no base has an accepted output to compare.
    pub(super) fn create_check(&self, bases: &[BaseGraph]) -> anyhow::Result<Option<Package>> {
        let replaced_set = self.list_replaced_set();
        let mut scope = CheckScope {
            libraries: self.libraries.keys().copied().cloned().collect(),
            ..CheckScope::default()
        };
        for base in bases {
            for (&name, declaration) in &replaced_set {
                if let Some(old) = base
                    .graph
                    .get_package(name)
                    .filter(|_| !self.is_unchanged(name, base))
                {
                    let outputs = self
                        .list_old_outputs(old)
                        .map_err(|message| declaration.create_error(message, FULL_REBUILD_HINT))?;
                    scope.old_outputs.extend(outputs);
                }
            }
        }
        if scope.old_outputs.is_empty() {
            return Ok(None);
        }
        let (mut job, mut dependencies) = self.create_job()?;
        let template_script = std::mem::replace(&mut job.script, COMPARISON_SCRIPT.to_owned());
        self.add_tests(&mut job, &mut dependencies, bases)?;
        job.script += &template_script;
        scope.add_to_job(&mut job, &mut dependencies);
        job.environment
            .insert(DECLARATIONS_VARIABLE.to_owned(), self.format_declarations());
        let names = Vec::from_iter(self.libraries.keys().map(|name| name.as_str()));
        let library = self.find_recipe(scope.libraries.first().expect("a check has a library"));
        let recipe = Recipe {
            format: library
                .expect("the collection has each library")
                .format
                .clone(),
            platform: self.platform.clone(),
            dependencies,
            ..Recipe::new(
                get_check_name().clone(),
                self.compute_version(),
                Job::Command(job),
            )
        };
        Ok(Some(Package {
            recipe: recipe.into(),
            metadata: Metadata {
                description: format!(
                    "Checks that earlier builds can run on the new {}",
                    names.join(", ")
                ),
                ..Metadata::default()
            },
        }))
    }

    /// Returns the outputs of `old` to compare, or why no client could replace it.
    fn list_old_outputs(&self, old: &PackageReport) -> Result<Vec<(OutputRef, BlobRef)>, String> {
        let Recipe { name, version, .. } = &*old.recipe;
        let new = self
            .find_recipe(name)
            .expect("the collection has the replaced set");
        if let Some(declaration) = self.libraries.get(name)
            && !declaration.versions.contains(version)
            && *version != new.version
        {
            return Ok(Vec::new());
        }
        if old.recipe.outputs != new.outputs {
            return Err(format!(
                "{name} has other `outputs` than the build of {version:?} that it replaces"
            ));
        }
        let closure = self.list_runtime_closure(name);
        if let Some(input) = old
            .recipe
            .list_runtime_dependencies()
            .find(|input| !closure.contains(input))
        {
            return Err(format!(
                "{name} no longer needs {input} at run time, which the dependents of {version:?} may use"
            ));
        }
        let mut outputs = Vec::new();
        for output in &old.outputs {
            let reference = OutputRef {
                package: name.clone(),
                output: output.name.clone(),
            };
            let is_needed = || output.name.is_default() || self.is_runtime_dependency(&reference);
            match output.status {
                Status::Accepted { output: Some(blob) }
                    if !AUXILIARY_OUTPUTS.contains(&output.name.as_str()) || is_needed() =>
                {
                    outputs.push((reference, blob));
                }
                Status::BuiltLocally | Status::Waived { .. } if is_needed() => {
                    return Err(format!(
                        "{reference} {version:?} does not reproduce, so no check can compare it"
                    ));
                }
                _ => {}
            }
        }
        Ok(outputs)
    }

    fn is_runtime_dependency(&self, output: &OutputRef) -> bool {
        let index = self.graph.find_package(&output.package, self.platform);
        index
            .into_iter()
            .flat_map(|index| self.graph.get_dependents(index))
            .any(|&dependent| {
                self.graph
                    .get_package(dependent)
                    .recipe
                    .dependencies
                    .get(output)
                    == Some(&DependencyKind::Runtime)
            })
    }

    /// Returns the command of the template, or else an empty one with the root of a library.
    fn create_job(&self) -> anyhow::Result<(CommandJob, BTreeMap<OutputRef, DependencyKind>)> {
        if let Some(Recipe {
            job: Job::Command(job),
            dependencies,
            ..
        }) = self.template
        {
            let mut dependencies = dependencies.clone();
            for (input, kind) in &mut dependencies {
                if *kind == DependencyKind::Runtime {
                    *kind = DependencyKind::Build;
                }
                self.check_template_input(input).map_err(|message| {
                    self.create_error(
                        message,
                        "give it an imported root, which waits for no rebuild",
                    )
                })?;
            }
            return Ok((job.clone(), dependencies));
        }
        let copy_root = |name: &&PackageName| {
            let library = self.find_recipe(name)?;
            let Job::Command(job) = &library.job else {
                return None;
            };
            let mut dependencies = library.dependencies.clone();
            dependencies.retain(|input, kind| {
                input.package == job.root || matches!(kind, DependencyKind::Root(_))
            });
            dependencies.insert(job.root.clone().into(), DependencyKind::Build);
            let job = CommandJob {
                script: String::new(),
                environment: BTreeMap::new(),
                sources: BTreeMap::new(),
                profile: SandboxProfile::default(),
                ..job.clone()
            };
            Some((job, dependencies))
        };
        self.libraries.keys().find_map(copy_root).ok_or_else(|| {
            self.create_error(
                "the replacing package is no command, so its check has no root".to_owned(),
                "add a table [template.replacement] with a `root` and a `script`, which may be empty",
            )
        })
    }

    /// Fails unless the check can get `input` without the rebuild.
    fn check_template_input(&self, input: &OutputRef) -> Result<(), String> {
        let index = self.graph.find_package(&input.package, self.platform);
        let index = index.ok_or(format!(
            "the template `replacement` needs {input}, which the release lacks for {}",
            self.platform
        ))?;
        let build_graph = self
            .graph
            .list_build_graph(self.graph.get_dependencies(index));
        let mut names = build_graph
            .into_iter()
            .map(|index| &self.graph.get_package(index).recipe.name);
        match names.find(|name| self.libraries.contains_key(name)) {
            Some(library) => Err(format!(
                "the template `replacement` needs {input}, which is rebuilt after {library}"
            )),
            None => Ok(()),
        }
    }

    /// Appends a run of each test on the earlier build from each base that has one.
    fn add_tests(
        &self,
        job: &mut CommandJob,
        dependencies: &mut BTreeMap<OutputRef, DependencyKind>,
        bases: &[BaseGraph],
    ) -> anyhow::Result<()> {
        let replaced_set = self.list_replaced_set();
        let mut runs = BTreeSet::new();
        for (library, declaration) in &self.libraries {
            for (name, command) in &declaration.tests {
                let root = OutputRef::from(name.clone());
                let mut is_tested = false;
                for base in bases
                    .iter()
                    .filter(|base| base.graph.get_package(name).is_some())
                {
                    let closure = base.graph.to_closure_of([&root]).unwrap_or_default();
                    let (mounted_outputs, old_outputs): (Vec<_>, Vec<_>) =
                        closure.iter().rev().partition(|output| {
                            replaced_set.contains_key(&output.name)
                                || self.is_unchanged(&output.name, base)
                        });
                    if closure.iter().all(|output| output.name != **library)
                        || old_outputs
                            .iter()
                            .any(|output| output.is_built_locally || output.waived_by.is_some())
                    {
                        continue;
                    }
                    for output in mounted_outputs {
                        let input = OutputRef {
                            package: output.name.clone(),
                            output: output.output_name.clone(),
                        };
                        dependencies.insert(input, DependencyKind::Build);
                    }
                    let blobs = old_outputs.iter().filter_map(|output| output.output);
                    let paths = Vec::from_iter(
                        blobs.map(|blob| format!("/src/{}", CheckScope::add_source(job, blob))),
                    );
                    runs.insert((name, command, paths));
                    is_tested = true;
                }
                if !is_tested {
                    return Err(declaration.create_error(
                        format!("no earlier release has an accepted, reproducible build of {name} that needs {library} at run time"),
                        "name such a package in `replaces.tests`",
                    ));
                }
            }
        }
        for (index, (name, command, paths)) in runs.into_iter().enumerate() {
            let _ = write!(
                job.script,
                "echo 'testing the earlier build of {name}'\n(\nmkdir test-{index}\ncd test-{index}\n\
                 for old in {}; do PATH=$old/bin:$PATH; LD_LIBRARY_PATH=$old/lib${{LD_LIBRARY_PATH:+:$LD_LIBRARY_PATH}}; done\n\
                 export old LD_LIBRARY_PATH\neval '{}'\n)\n",
                Vec::from_iter(paths.into_iter().rev()).join(" "),
                command.replace('\'', r"'\''"),
            );
        }
        Ok(())
    }
}
