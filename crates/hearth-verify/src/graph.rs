//! The result of verification: the status of every package in a build graph.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use hearth_core::{
    ActionId, Advisory, Amendment, BlobId, BlobRef, Charter, ClosureId, MultiSigned, OperatorId,
    OperatorName, OutputName, OutputRef, PackageName, Release, RiskDivisors, Roster, Subscription,
};
use hearth_tlog::SignedCheckpoint;
use serde::Serialize;

use crate::{
    CosignedTime, Freshness, KnownAdvisories, OutputReport, PackageReport, Refusal, Status,
};

/// One output to install.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct ClosurePackage {
    pub name: PackageName,
    pub output_name: OutputName,
    /// Free text. Escape it before display.
    pub version: String,
    pub action: ActionId,
    /// `None` if the output has no files, or is built locally.
    pub output: Option<BlobRef>,
    /// The other accepted outputs of its build, which the yank of a combination names.
    #[serde(skip)]
    pub sibling_blob_ids: Vec<BlobId>,
    pub is_built_locally: bool,
    pub closure_id: ClosureId,
    pub runtime_dependencies: Vec<OutputRef>,
    /// The operator whose variant was taken, if this output is waived.
    pub waived_by: Option<OperatorName>,
}

/// The build graph of the requested outputs in one release, under one checkpoint.
#[derive(Debug, Clone)]
pub struct VerifiedGraph {
    pub checkpoint: SignedCheckpoint,
    pub cosigned_at: CosignedTime,
    pub freshness: Freshness,
    /// False if the log, which was to be asked, did not confirm the votes on the requested packages.
    pub has_all_votes: bool,
    pub charter: Charter,
    /// The chain from the genesis to `charter`.
    pub amendments: Vec<MultiSigned<Amendment>>,
    /// Those of the seeds under `charter`.
    pub risk_divisors: RiskDivisors,
    pub roster: Roster,
    pub(crate) known_rosters: crate::KnownRosters,
    pub release: Release,
    pub release_signer: hearth_core::PublicKey,
    /// The current yanks of any version of `packages` by leaf index, or of the whole channel if
    /// there is no package. It includes those that the client saw in earlier bundles.
    pub advisories: BTreeMap<u64, Advisory>,
    /// The packages for which the log reports a yank that `advisories` lacks. It names no version.
    pub unseen_yanks: crate::UnseenYanks,
    /// The latest release that the log reports, if the query is for the latest and `release` is older.
    pub newer_sequence: Option<u64>,
    /// Each operator's latest subscription, for a detailed query.
    pub subscriptions: BTreeMap<OperatorId, Subscription>,
    pub roots: BTreeSet<OutputRef>,
    /// Dependencies come before their dependents.
    pub packages: Vec<PackageReport>,
    pub(crate) package_indexes: HashMap<PackageName, usize>,
    pub(crate) known_advisories: KnownAdvisories,
    pub(crate) policy_hash: [u8; 32],
}

fn get_names(output: &OutputRef) -> (&PackageName, &OutputName) {
    (&output.package, &output.output)
}

impl VerifiedGraph {
    pub fn get_package(&self, name: &PackageName) -> Option<&PackageReport> {
        Some(&self.packages[*self.package_indexes.get(name)?])
    }

    pub fn get_output(&self, output: &OutputRef) -> Option<&OutputReport> {
        self.get_package(&output.package)?
            .get_output(&output.output)
    }

    /// The package of each requested output.
    pub fn list_roots(&self) -> impl Iterator<Item = &PackageReport> {
        self.roots
            .iter()
            .filter_map(|root| self.get_package(&root.package))
    }

    /// Returns a yank that covers `version` of the package `name`, or one of its needed outputs.
    pub fn find_yank(&self, name: &PackageName, version: &str) -> Option<&Advisory> {
        self.find_output_yank(name, version, None).or_else(|| {
            self.get_package(name)?
                .outputs
                .iter()
                .filter(|output| output.is_needed)
                .find_map(|output| self.find_output_yank(name, version, output.status.get_blob()))
        })
    }

    pub fn find_output_yank(
        &self,
        name: &PackageName,
        version: &str,
        blob: Option<BlobRef>,
    ) -> Option<&Advisory> {
        let outputs = self
            .get_package(name)
            .into_iter()
            .flat_map(|each| &each.outputs);
        let build = Vec::from_iter(outputs.filter_map(|each| Some(each.status.get_blob()?.id)));
        self.advisories
            .values()
            .find(|each| each.covers_output(name, version, blob, &build))
    }

    /// Whether the release has expired. That does not change what is accepted.
    pub fn is_stale(&self, now_unix_seconds: u64) -> bool {
        now_unix_seconds > self.release.expires_at
    }

    /// The requested outputs and their runtime closure, dependencies first, if they are usable.
    pub fn to_closure(&self) -> Result<Vec<ClosurePackage>, Box<Refusal>> {
        self.to_closure_of(&self.roots)
    }

    /// [`Self::to_closure`] for any outputs of the graph's packages.
    pub fn to_closure_of<'a>(
        &'a self,
        roots: impl IntoIterator<Item = &'a OutputRef>,
    ) -> Result<Vec<ClosurePackage>, Box<Refusal>> {
        let roots = Vec::from_iter(roots);
        if let Some(refusal) = self.find_refusal_below(&roots) {
            return Err(Box::new(refusal));
        }
        let mut required: HashSet<_> = roots.into_iter().map(get_names).collect();
        let mut closure = Vec::new();
        for package in self.packages.iter().rev() {
            let length = closure.len();
            for output in package.outputs.iter().rev() {
                if required.contains(&(&package.recipe.name, &output.name)) {
                    closure.push(
                        create_closure_package(package, output).expect("no output is refused"),
                    );
                }
            }
            if closure.len() > length {
                required.extend(package.recipe.list_runtime_dependencies().map(get_names));
            }
        }
        closure.reverse();
        Ok(closure)
    }

    /// An output that blocks the installation, preferring one whose refusal is proved, and then one
    /// whose refusal is known.
    pub fn find_refusal(&self) -> Option<Refusal> {
        self.find_refusal_below(&Vec::from_iter(&self.roots))
    }

    /// [`Self::find_refusal`] for one output.
    pub fn find_root_refusal(&self, root: &OutputRef) -> Option<Refusal> {
        self.find_refusal_below(&[root])
    }

    fn find_refusal_below(&self, roots: &[&OutputRef]) -> Option<Refusal> {
        let is_refused = |name: &&OutputRef| {
            self.get_output(name)
                .is_some_and(|each| !each.status.is_usable())
        };
        // A breadth-first search. Each refused output has the index of the one that needs it.
        let mut refused = Vec::from_iter(
            roots
                .iter()
                .copied()
                .filter(is_refused)
                .map(|root| (root, None)),
        );
        let mut visited = HashSet::new();
        let mut causes = Vec::new();
        let mut index = 0;
        while let Some(&(name, _)) = refused.get(index) {
            let package = self.get_package(&name.package)?;
            if let Some(action) = package.action {
                causes.push((index, action, &package.get_output(&name.output)?.status));
            }
            if visited.insert(&name.package) {
                let inputs = package.recipe.dependencies.keys().filter(is_refused);
                refused.extend(inputs.map(|input| (input, Some(index))));
            }
            index += 1;
        }
        let (index, action, status) = causes
            .into_iter()
            .min_by_key(|(.., status)| status.get_rank())?;
        let path = std::iter::successors(refused[index].1, |&dependent| refused[dependent].1);
        let mut required_by =
            Vec::from_iter(path.map(|dependent| refused[dependent].0.package.clone()));
        required_by.reverse();
        let OutputRef { package, output } = refused[index].0.clone();
        Some(Refusal {
            package,
            output,
            action,
            status: status.clone(),
            required_by,
            as_of: (self.freshness == Freshness::AsOf).then_some(self.cosigned_at),
        })
    }

    /// The packages of the build graph with a needed output that is waived, installed or not.
    pub fn list_waived(&self) -> impl Iterator<Item = &PackageReport> {
        let is_waived =
            |each: &OutputReport| each.is_needed && matches!(each.status, Status::Waived { .. });
        self.packages
            .iter()
            .filter(move |package| package.outputs.iter().any(is_waived))
    }
}

fn create_closure_package(
    package: &PackageReport,
    output: &OutputReport,
) -> Option<ClosurePackage> {
    Some(ClosurePackage {
        name: package.recipe.name.clone(),
        output_name: output.name.clone(),
        version: package.recipe.version.clone(),
        action: package.action?,
        output: output.status.get_blob(),
        sibling_blob_ids: package
            .outputs
            .iter()
            .filter(|each| each.name != output.name)
            .filter_map(|each| Some(each.status.get_blob()?.id))
            .collect(),
        is_built_locally: output.status == Status::BuiltLocally,
        closure_id: output.closure_id?,
        runtime_dependencies: package
            .recipe
            .list_runtime_dependencies()
            .cloned()
            .collect(),
        waived_by: match &output.status {
            Status::Waived { operator, .. } => Some(operator.clone()),
            _ => None,
        },
    })
}
