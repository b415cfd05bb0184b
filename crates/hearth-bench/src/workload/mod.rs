//! The workload files: `packages.jsonl`, `fleet.json`, `events.jsonl` and `bounds.json`.
//!
//! Readers ignore unknown fields and files. Durations and sizes in the files are final: the time
//! and size factors were applied by the generator.

mod events;
mod fleet;

use std::collections::HashMap;
use std::io::{BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::Platform;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use events::*;
pub use fleet::*;
pub use hearth_core::{NondeterminismCause, NondeterminismKind};

const PACKAGES_FILE: &str = "packages.jsonl";
const FLEET_FILE: &str = "fleet.json";
const EVENTS_FILE: &str = "events.jsonl";
const BOUNDS_FILE: &str = "bounds.json";
/// The size of an unpacked tree over that of its download, as measured on Debian's packages.
const UNPACKED_SIZE_RATIO: f64 = 2.9;
/// A revision appends this to the names of the packages that must have no history.
pub(crate) const RENAME_SUFFIX: &str = "--renamed";

/// Returns the name in `packages.jsonl` of the package whose recipe has `recipe_name`.
pub(crate) fn strip_rename_suffix(recipe_name: &str) -> &str {
    recipe_name
        .strip_suffix(RENAME_SUFFIX)
        .unwrap_or(recipe_name)
}

/// One line of `packages.jsonl`.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Package {
    pub name: String,
    /// `None` is the host's. A package has the platform of its dependencies.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub platform: Option<Platform>,
    /// Both build and runtime dependencies. Each precedes this package in the file.
    pub deps: Vec<String>,
    /// Dependencies that are not installed with this package, even if `deps` lists them too.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub build_deps: Vec<String>,
    /// The dependencies whose differing bytes reach this package's output. `None` means all.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub embedded_deps: Option<Vec<String>>,
    /// The duration of a run on a machine of speed 1.
    pub cpu_ms: f64,
    pub output_bytes: u64,
    #[serde(default)]
    pub nondeterminism_probability: f64,
    #[serde(default)]
    pub nondeterminism_kind: NondeterminismKind,
    #[serde(default)]
    pub nondeterminism_cause: NondeterminismCause,
    /// How often users ask for the package, relative to the others.
    #[serde(default = "get_default_demand")]
    pub demand: f64,
}

fn get_default_demand() -> f64 {
    1.0
}

impl Package {
    /// Returns a deterministic package without dependencies.
    pub(crate) fn new(name: String, cpu_ms: f64, output_bytes: u64) -> Self {
        Self {
            name,
            platform: None,
            deps: Vec::new(),
            build_deps: Vec::new(),
            embedded_deps: None,
            cpu_ms,
            output_bytes,
            nondeterminism_probability: 0.0,
            nondeterminism_kind: NondeterminismKind::None,
            nondeterminism_cause: NondeterminismCause::Irreducible,
            demand: get_default_demand(),
        }
    }

    pub fn get_platform(&self) -> Platform {
        self.platform.clone().unwrap_or_else(Platform::get_host)
    }

    /// Whether a difference in the dependency `dependency_name` reaches this package's output.
    pub fn embeds(&self, dependency_name: &str) -> bool {
        let dependency_name = strip_rename_suffix(dependency_name);
        self.embedded_deps
            .as_ref()
            .is_none_or(|names| names.iter().any(|name| name == dependency_name))
    }

    pub fn is_deterministic(&self) -> bool {
        self.nondeterminism_kind == NondeterminismKind::None
            || self.nondeterminism_probability <= 0.0
    }

    /// Whether `out` is expected to pass the draw rule at no level. A voucher scores +1 and any other
    /// operator -1/2, so the score only rises if more than a third of the runs agree.
    pub(crate) fn never_agrees(&self) -> bool {
        self.nondeterminism_kind == NondeterminismKind::Unique
            && self.nondeterminism_cause == NondeterminismCause::Irreducible
            && self.nondeterminism_probability >= 2.0 / 3.0
    }
}

/// The fields of `bounds.json` that readers use. The file and every field are optional.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Metadata {
    pub final_revision: Option<String>,
    pub time_factor: Option<f64>,
    pub size_factor: Option<f64>,
}

/// A validated workload. Packages are referred to by their index in `packages`.
#[derive(Debug, Clone, PartialEq)]
pub struct Workload {
    pub packages: Vec<Package>,
    /// The indexes of each package's direct dependencies, sorted and lower than its own.
    pub dependencies: Vec<Vec<usize>>,
    pub fleet: Fleet,
    /// Sorted by phase, then by time, then by position in the file.
    pub events: Vec<Event>,
    pub metadata: Metadata,
    package_indexes: HashMap<String, usize>,
}

impl Workload {
    /// Validates the parts and resolves dependency names.
    pub fn new(
        packages: Vec<Package>,
        fleet: Fleet,
        mut events: Vec<Event>,
        metadata: Metadata,
    ) -> Result<Self> {
        fleet.validate()?;
        let platforms = fleet.list_platforms();
        let mut package_indexes = HashMap::with_capacity(packages.len());
        let mut dependencies = Vec::with_capacity(packages.len());
        for (index, package) in packages.iter().enumerate() {
            let name = &package.name;
            let mut resolved = Vec::<usize>::with_capacity(package.deps.len());
            for dependency in package.deps.iter().chain(&package.build_deps) {
                resolved.push(*package_indexes.get(dependency).with_context(|| {
                    format!("package {name:?} depends on {dependency:?}, which does not precede it")
                })?);
            }
            resolved.sort_unstable();
            resolved.dedup();
            let platform = package.get_platform();
            ensure!(
                resolved
                    .iter()
                    .all(|&index| packages[index].get_platform() == platform),
                "package {name:?} has a dependency whose platform is not {platform}"
            );
            ensure!(
                platforms.contains(&platform),
                "package {name:?} has platform {platform}, which no machine has"
            );
            for embedded in package.embedded_deps.iter().flatten() {
                ensure!(
                    package_indexes
                        .get(embedded)
                        .is_some_and(|index| resolved.contains(index)),
                    "embedded_deps of package {name:?} lists {embedded:?}, which is not a dependency"
                );
            }
            dependencies.push(resolved);
            ensure!(
                !name.ends_with(RENAME_SUFFIX),
                "package {name:?} ends with the reserved suffix {RENAME_SUFFIX:?}"
            );
            ensure!(
                package.cpu_ms >= 0.0 && package.demand >= 0.0,
                "package {name:?} has a negative cpu_ms or demand"
            );
            ensure!(
                package_indexes.insert(name.clone(), index).is_none(),
                "package {name:?} is defined twice"
            );
        }
        events.sort_by(|left, right| {
            left.phase
                .cmp(&right.phase)
                .then(left.at_ms.total_cmp(&right.at_ms))
        });
        Ok(Self {
            packages,
            dependencies,
            fleet,
            events,
            metadata,
            package_indexes,
        })
    }

    pub fn load(directory: &Path) -> Result<Self> {
        let bounds_path = directory.join(BOUNDS_FILE);
        let metadata = if bounds_path.exists() {
            read_json(&bounds_path)?
        } else {
            Metadata::default()
        };
        Self::new(
            read_json_lines(&directory.join(PACKAGES_FILE))?,
            read_json(&directory.join(FLEET_FILE))?,
            read_json_lines(&directory.join(EVENTS_FILE))?,
            metadata,
        )
        .with_context(|| format!("invalid workload in {}", directory.display()))
    }

    /// Writes the four files. `bounds` must include the fields of [`Metadata`].
    pub fn save(&self, directory: &Path, bounds: &impl Serialize) -> Result<()> {
        fs_err::create_dir_all(directory)?;
        write_json_lines(&directory.join(PACKAGES_FILE), &self.packages)?;
        write_json_lines(&directory.join(EVENTS_FILE), &self.events)?;
        write_json(&directory.join(FLEET_FILE), &self.fleet)?;
        write_json(&directory.join(BOUNDS_FILE), bounds)
    }

    /// Accepts the name in `packages.jsonl` or in a recipe.
    pub fn find_package(&self, name: &str) -> Result<usize> {
        let index = self.package_indexes.get(strip_rename_suffix(name));
        index
            .copied()
            .with_context(|| format!("unknown package {name:?}"))
    }

    /// Identifies what the setup phase builds under `options`. Links apply only after it.
    pub(crate) fn compute_setup_hash(&self, options: &impl Serialize) -> [u8; 32] {
        let machines = self.fleet.list_machines().map(|(operator, machine)| {
            let behaviour = self.fleet.operators[operator].behaviour;
            let Machine {
                slots,
                speed,
                key_count,
                churn,
                ..
            } = *machine;
            (
                operator,
                behaviour,
                slots,
                speed,
                key_count,
                churn,
                &machine.platform,
            )
        });
        let events = self
            .get_phase_events(Phase::Setup)
            .filter(|event| !matches!(event.kind, EventKind::DefineProfiles { .. }));
        let setup = (
            &self.packages,
            Vec::from_iter(machines),
            Vec::from_iter(events),
            options,
        );
        let json = serde_json::to_vec(&setup).expect("the keys are strings");
        blake3::hash(&json).into()
    }

    pub(crate) fn get_size_factor(&self) -> f64 {
        self.metadata.size_factor.unwrap_or(1.0)
    }

    /// Returns the `output_bytes` that fit in `unpacked_gib` of a machine's disk. Synthetic outputs
    /// are incompressible, so their size stands for a real output's download.
    pub(crate) fn compute_cache_bytes(&self, unpacked_gib: u32) -> u64 {
        ((u64::from(unpacked_gib) << 30) as f64 * self.get_size_factor() / UNPACKED_SIZE_RATIO)
            as u64
    }

    pub(crate) fn get_phase_events(&self, phase: Phase) -> impl Iterator<Item = &Event> {
        self.events.iter().filter(move |event| event.phase == phase)
    }

    /// Extends `marks` to every transitive dependent of a marked package.
    pub(crate) fn mark_dependents(&self, marks: &mut [bool]) {
        for (index, dependencies) in self.dependencies.iter().enumerate() {
            marks[index] |= dependencies.iter().any(|&dependency| marks[dependency]);
        }
    }

    /// Returns `roots` and their transitive dependencies, in topological order.
    pub fn compute_build_graph(&self, roots: &[usize]) -> Vec<usize> {
        self.list_reachable(roots, |_, _| true)
    }

    /// Returns the packages that an install of `roots` contains, in topological order.
    pub fn compute_runtime_closure(&self, roots: &[usize]) -> Vec<usize> {
        self.list_reachable(roots, |package, dependency| {
            !package.build_deps.contains(&dependency.name)
        })
    }

    fn list_reachable(
        &self,
        roots: &[usize],
        follows_edge: fn(&Package, &Package) -> bool,
    ) -> Vec<usize> {
        let mut is_member = vec![false; self.packages.len()];
        let mut pending = roots.to_vec();
        let mut closure = Vec::new();
        while let Some(index) = pending.pop() {
            if !std::mem::replace(&mut is_member[index], true) {
                closure.push(index);
                pending.extend(self.dependencies[index].iter().filter(|&&dependency| {
                    follows_edge(&self.packages[index], &self.packages[dependency])
                }));
            }
        }
        closure.sort_unstable();
        closure
    }
}

fn read_text(path: &Path) -> Result<String> {
    let text = fs_err::read_to_string(path)?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    serde_json::from_str(&read_text(path)?).with_context(|| format!("invalid {}", path.display()))
}

fn read_json_lines<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    read_text(path)?
        .lines()
        .zip(1..)
        .filter(|(line, _)| !line.trim().is_empty())
        .map(|(line, line_number)| {
            serde_json::from_str(line)
                .with_context(|| format!("invalid {}:{line_number}", path.display()))
        })
        .collect()
}

pub(crate) fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    Ok(fs_err::write(
        path,
        serde_json::to_string_pretty(value)? + "\n",
    )?)
}

pub(crate) fn write_json_lines(path: &Path, values: &[impl Serialize]) -> Result<()> {
    let mut writer = BufWriter::new(fs_err::File::create(path)?);
    for value in values {
        serde_json::to_writer(&mut writer, value)?;
        writer.write_all(b"\n")?;
    }
    Ok(writer.flush()?)
}
