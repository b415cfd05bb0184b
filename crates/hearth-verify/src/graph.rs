//! The result of verification: the status of every package in a build graph.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fmt;
use std::sync::Arc;

use hearth_core::{
    ActionDigest, ActionId, BlobRef, Charter, ClosureId, ClosureNode, ObjectId, OperatorId,
    OperatorName, Outcome, PackageName, PublicKey, Recipe, Release, Roster, Seed, Signature,
    Standing, Subscription,
};
use hearth_tlog::SignedCheckpoint;
use serde::Serialize;

use crate::{ActionSummary, CosignedTime, DrawRule, Freshness, Vote};

/// Resolves `recipe` to an action, or returns the first dependency that has no closure.
pub fn compute_action_id<'a>(
    recipe_id: &ObjectId,
    recipe: &'a Recipe,
    get_closure: impl Fn(&PackageName) -> Option<ClosureId>,
) -> Result<ActionId, &'a PackageName> {
    let inputs = recipe
        .dependencies
        .keys()
        .map(|name| get_closure(name).ok_or(name));
    let inputs: Vec<_> = inputs.collect::<Result<_, _>>()?;
    Ok(ActionId::new(
        &recipe.platform,
        &ActionDigest::new(recipe_id, &inputs),
    ))
}

/// The closure of `output` as built by `recipe`, if each runtime dependency has one.
pub fn compute_closure_id(
    recipe: &Recipe,
    output: BlobRef,
    get_closure: impl Fn(&PackageName) -> Option<ClosureId>,
) -> Option<ClosureId> {
    let runtime_dependencies = recipe
        .list_runtime_dependencies()
        .map(get_closure)
        .collect::<Option<_>>()?;
    Some(
        ClosureNode {
            name: recipe.name.clone(),
            output,
            runtime_dependencies,
        }
        .compute_id(),
    )
}

/// What the evidence proves about one package under the client's policy.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum Status {
    Accepted {
        output: BlobRef,
    },
    /// The action is disputed, and the policy takes the output that `operator` vouched for.
    Waived {
        output: BlobRef,
        operator: OperatorName,
    },
    Disputed,
    Failed,
    Inconclusive,
    /// The network accepted an output, but its witnesses do not satisfy `rule`.
    BelowPolicy {
        rule: String,
    },
    Pending,
    /// `dependency` has no output, so the action is not determined.
    Blocked {
        dependency: PackageName,
    },
    /// The log did not confirm that it holds nothing which changes the status `evidence`.
    NotKnown {
        evidence: Box<Status>,
        cosigned_at: CosignedTime,
    },
}

impl Status {
    /// The output that may be installed.
    pub fn get_output(&self) -> Option<BlobRef> {
        match self {
            Self::Accepted { output } | Self::Waived { output, .. } => Some(*output),
            _ => None,
        }
    }

    pub fn is_known(&self) -> bool {
        !matches!(self, Self::NotKnown { .. })
    }

    pub fn is_known_refusal(&self) -> bool {
        self.is_known() && self.get_output().is_none()
    }

    /// Whether signed records prove a refusal, as opposed to records being absent.
    pub fn is_proved_refusal(&self) -> bool {
        matches!(self, Self::Disputed | Self::Failed | Self::Inconclusive)
    }
}

impl fmt::Display for Status {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Accepted { .. } => write!(formatter, "accepted"),
            Self::Waived { operator, .. } => write!(
                formatter,
                "waived: disputed, using the output of {operator}"
            ),
            Self::Disputed => write!(formatter, "disputed: operators built different outputs"),
            Self::Failed => write!(formatter, "failed: operators agree that the build fails"),
            Self::Inconclusive => {
                write!(
                    formatter,
                    "inconclusive: every operator answered and too few agree"
                )
            }
            Self::BelowPolicy { rule } => write!(
                formatter,
                "not accepted: its witnesses do not satisfy {rule}"
            ),
            Self::Pending => write!(
                formatter,
                "pending: too few operators have vouched for an output"
            ),
            Self::Blocked { dependency } => {
                write!(formatter, "blocked by its dependency {dependency}")
            }
            Self::NotKnown {
                evidence,
                cosigned_at,
            } => write!(
                formatter,
                "not known: the log did not confirm the evidence of {cosigned_at}, by which it was {evidence}"
            ),
        }
    }
}

/// A record whose signature and delegation are verified.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct RecordReport {
    pub operator: OperatorId,
    pub key: PublicKey,
    pub signature: Signature,
    /// The root key that delegated to `key`.
    pub root_key: PublicKey,
    pub outcome: Outcome,
    pub standing: Standing,
    /// Whether `key` is revoked now. An advisory: `standing` alone says what the record counts for.
    pub is_revoked: bool,
}

impl RecordReport {
    /// The vote, if the record counts.
    pub fn to_vote(&self) -> Option<Vote> {
        let output = match (self.standing, self.outcome) {
            (Standing::Vouches, Outcome::Success { output }) => Some(output),
            (Standing::FirstFailure, Outcome::Failure { .. }) => None,
            _ => return None,
        };
        Some(Vote {
            operator: self.operator,
            output,
        })
    }

    pub fn vouches_for(&self, output: BlobRef) -> bool {
        self.standing == Standing::Vouches && self.outcome == Outcome::Success { output }
    }
}

/// The draw of one action.
#[derive(Debug, Clone)]
pub struct ActionDraw {
    pub seed: Seed,
    pub roster_sequence: u32,
    /// From the client's policy, or from the network's target if the policy has no draw rule.
    pub rule: Arc<DrawRule>,
}

#[derive(Debug, Clone)]
pub struct PackageReport {
    pub recipe_id: ObjectId,
    pub recipe: Arc<Recipe>,
    /// `None` if the package is blocked.
    pub action: Option<ActionId>,
    pub status: Status,
    /// `Some` if the status has an output.
    pub closure_id: Option<ClosureId>,
    /// `None` if the action is not scheduled, or if its result came from the client's cache.
    pub draw: Option<ActionDraw>,
    /// The records that the bundle shows. Only a detailed query asks for all of them.
    pub records: Vec<RecordReport>,
    pub(crate) has_evidence: bool,
    pub(crate) has_fixed_output: bool,
}

/// A package to install.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct ClosurePackage {
    pub name: PackageName,
    /// Free text. Escape it before display.
    pub version: String,
    pub action: ActionId,
    pub output: BlobRef,
    pub closure_id: ClosureId,
    pub runtime_dependencies: Vec<PackageName>,
    /// The operator whose output was taken, if this package's own action is waived.
    pub waived_by: Option<OperatorName>,
}

/// Why the requested packages cannot be installed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, thiserror::Error)]
pub struct Refusal {
    /// The package whose own action is not accepted.
    pub package: PackageName,
    pub action: ActionId,
    pub status: Status,
    /// The dependents through which it is needed, from a requested package down. It is empty if
    /// `package` was requested.
    pub required_by: Vec<PackageName>,
    /// The time of the evidence, if the user chose the sources.
    pub as_of: Option<CosignedTime>,
}

impl fmt::Display for Refusal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "package {} (action {}",
            self.package, self.action
        )?;
        if let Some(root) = self.required_by.first() {
            write!(formatter, ", required by {root}")?;
        }
        write!(formatter, ") is {}", self.status)?;
        self.as_of
            .map_or(Ok(()), |time| write!(formatter, ", as of {time}"))
    }
}

/// The build graph of the requested packages in one release, under one checkpoint.
#[derive(Debug, Clone)]
pub struct VerifiedGraph {
    pub checkpoint: SignedCheckpoint,
    pub cosigned_at: CosignedTime,
    pub freshness: Freshness,
    /// False if the log, which was to be asked, did not confirm the votes on the requested packages.
    pub has_all_votes: bool,
    pub charter: Charter,
    pub roster: Roster,
    pub release: Release,
    /// Each operator's latest subscription, for a detailed query.
    pub subscriptions: BTreeMap<OperatorId, Subscription>,
    pub roots: BTreeSet<PackageName>,
    /// Dependencies come before their dependents.
    pub packages: Vec<PackageReport>,
    pub(crate) package_indexes: HashMap<PackageName, usize>,
    pub(crate) policy_hash: [u8; 32],
}

impl VerifiedGraph {
    pub fn get_package(&self, name: &PackageName) -> Option<&PackageReport> {
        self.package_indexes
            .get(name)
            .map(|&index| &self.packages[index])
    }

    /// The requested packages.
    pub fn list_roots(&self) -> impl Iterator<Item = &PackageReport> {
        self.roots.iter().filter_map(|name| self.get_package(name))
    }

    /// Whether the release has expired. That does not change what is accepted.
    pub fn is_stale(&self, now_unix_seconds: u64) -> bool {
        now_unix_seconds > self.release.expires_at
    }

    /// The requested packages and their runtime closure, dependencies first, if every action of
    /// the build graph is accepted or waived.
    pub fn to_closure(&self) -> Result<Vec<ClosurePackage>, Box<Refusal>> {
        if let Some(refusal) = self.find_refusal() {
            return Err(Box::new(refusal));
        }
        let mut required_names: BTreeSet<_> = self.roots.iter().collect();
        let mut closure = Vec::new();
        for package in self.packages.iter().rev() {
            if required_names.contains(&package.recipe.name) {
                required_names.extend(package.recipe.list_runtime_dependencies());
                closure.push(package.to_closure_package().expect("no package is refused"));
            }
        }
        closure.reverse();
        Ok(closure)
    }

    /// A package that blocks the installation, preferring one whose refusal is proved, and then one whose refusal is known.
    pub fn find_refusal(&self) -> Option<Refusal> {
        self.find_refusal_below(self.roots.iter().collect())
    }

    /// [`Self::find_refusal`] for one of the requested packages.
    pub fn find_root_refusal(&self, root: &PackageName) -> Option<Refusal> {
        self.find_refusal_below([root].into())
    }

    fn find_refusal_below(&self, roots: BTreeSet<&PackageName>) -> Option<Refusal> {
        let is_refused = |package: &PackageReport| package.status.get_output().is_none();
        if !self.packages.iter().any(is_refused) {
            return None;
        }
        // Each required package, with the dependent through which it is required.
        let mut dependents: HashMap<_, _> = roots.into_iter().map(|root| (root, None)).collect();
        for package in self.packages.iter().rev() {
            if dependents.contains_key(&package.recipe.name) {
                for name in package.recipe.dependencies.keys() {
                    dependents.entry(name).or_insert(Some(&package.recipe.name));
                }
            }
        }
        let (package, action) = (self.packages.iter())
            .filter(|package| is_refused(package) && dependents.contains_key(&package.recipe.name))
            .filter_map(|package| Some((package, package.action?)))
            .min_by_key(|(each, _)| (!each.status.is_proved_refusal(), !each.status.is_known()))?;
        let path = std::iter::successors(dependents[&package.recipe.name], |name| dependents[name]);
        let mut required_by: Vec<_> = path.cloned().collect();
        required_by.reverse();
        Some(Refusal {
            package: package.recipe.name.clone(),
            action,
            status: package.status.clone(),
            required_by,
            as_of: (self.freshness == Freshness::AsOf).then_some(self.cosigned_at),
        })
    }

    /// The packages of the build graph that depend on a waiver, installed or not.
    pub fn list_waived(&self) -> impl Iterator<Item = &PackageReport> {
        self.packages
            .iter()
            .filter(|package| matches!(package.status, Status::Waived { .. }))
    }
}

impl PackageReport {
    /// Whether an entry that the bundle omits could change the status. A `Provisional` entry would
    /// restrict a waiver to its own variant.
    pub fn depends_on_absence(&self) -> bool {
        match self.status {
            Status::Accepted { .. } => false,
            Status::Waived { .. } => !self.has_fixed_output,
            _ => true,
        }
    }

    pub(crate) fn summarize_action(&self) -> ActionSummary {
        let votes = self.records.iter().filter_map(RecordReport::to_vote);
        ActionSummary {
            has_draw: self.draw.is_some(),
            has_evidence: self.has_evidence,
            has_fixed_output: self.has_fixed_output,
            votes: votes
                .map(|vote| (vote.operator, vote.output.is_some()))
                .collect(),
        }
    }

    fn to_closure_package(&self) -> Option<ClosurePackage> {
        Some(ClosurePackage {
            name: self.recipe.name.clone(),
            version: self.recipe.version.clone(),
            action: self.action?,
            output: self.status.get_output()?,
            closure_id: self.closure_id?,
            runtime_dependencies: self.recipe.list_runtime_dependencies().cloned().collect(),
            waived_by: match &self.status {
                Status::Waived { operator, .. } => Some(operator.clone()),
                _ => None,
            },
        })
    }
}
