//! Decides which requested packages come from a base release, and fetches the evidence for them.

use std::collections::{BTreeMap, BTreeSet};

use hearth_core::{ActionId, OutputRef, PackageName};
use hearth_evidence::{FetchError, LookupError};
use hearth_verify::{
    ComposedClosure, ComposedGraph, Embedder, Query, Refusal, ReplacementError, ReplacementTrailer,
    Status, VerifiedGraph,
};

use super::{AcceptedCheck, InstalledReplacement, ReplacedRoots};
use crate::{Client, ClientError};

/// The bases from which a package may come.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum BaseConstraint {
    /// The newest base that accepts it, if the release calls for one.
    Newest {
        /// The release of the installed build. A root never moves to an older one.
        min_sequence: u64,
        /// Whether the installed closure is replaced, so that the plain one would undo a fix.
        is_replaced: bool,
    },
    /// A pin or a lock excludes every replacement.
    Plain,
    /// A pin or a lock names this base.
    Exact {
        sequence: u64,
        /// The index of the closure's check among those that the release lists.
        check_index: usize,
        /// The check of the installed closure, which its yank does not take away.
        installed_check: Option<ActionId>,
        /// Whether the yank of another check takes nothing away either.
        allows_yanked: bool,
    },
}

impl BaseConstraint {
    pub const ANY: Self = Self::Newest {
        min_sequence: 0,
        is_replaced: false,
    };
}

/// A requested package that is in no list comes from the requested release, or is refused by it.
#[derive(Debug, Default)]
pub struct ReplacementPlan {
    pub groups: Vec<ReplacedRoots>,
    pub failures: Vec<(BTreeSet<PackageName>, ClientError)>,
    /// The builds that may hold replaced code, in the closures of the packages that do not fail.
    pub embedders: BTreeSet<Embedder>,
    /// Escape them before display.
    pub warnings: BTreeSet<String>,
}

/// A requested package that may come from a base.
struct Candidate {
    package: PackageName,
    roots: Vec<OutputRef>,
    constraint: BaseConstraint,
    /// Why the requested release does not have it.
    refusal: Option<Refusal>,
}

impl From<&InstalledReplacement> for BaseConstraint {
    fn from(replacement: &InstalledReplacement) -> Self {
        Self::Exact {
            sequence: replacement.base_sequence,
            check_index: replacement.check_index,
            installed_check: Some(replacement.check_action),
            allows_yanked: false,
        }
    }
}

impl Candidate {
    fn allows_base(&self, base_sequence: u64) -> bool {
        match self.constraint {
            BaseConstraint::Newest { min_sequence, .. } => base_sequence >= min_sequence,
            BaseConstraint::Plain => false,
            BaseConstraint::Exact { sequence, .. } => base_sequence == sequence,
        }
    }

    /// Returns the index of the check that a pin or a lock names.
    fn get_check_index(&self) -> Option<usize> {
        match self.constraint {
            BaseConstraint::Exact { check_index, .. } => Some(check_index),
            _ => None,
        }
    }

    /// Whether no replacement of `libraries` applies, because its closure in `graph` has none of them.
    fn is_unaffected(&self, graph: &VerifiedGraph, libraries: &BTreeSet<PackageName>) -> bool {
        let closure = graph.to_closure_of(&self.roots);
        !self.is_exact()
            && closure.is_ok_and(|closure| {
                !closure
                    .iter()
                    .any(|output| libraries.contains(&output.name))
            })
    }

    fn is_exact(&self) -> bool {
        matches!(self.constraint, BaseConstraint::Exact { .. })
    }
}

impl ReplacementPlan {
    fn add_failure(&mut self, package: PackageName, error: ClientError) {
        self.failures.push(([package].into(), error));
    }

    /// Records that `candidate` gets no replacement because of `reason`.
    fn decline_candidate(&mut self, candidate: Candidate, reason: String) {
        let package = candidate.package;
        match (candidate.constraint, candidate.refusal) {
            (BaseConstraint::Newest { .. }, Some(refusal)) => {
                let refusal = Box::new(refusal);
                self.add_failure(package, ClientError::NotReplaced { refusal, reason });
            }
            (BaseConstraint::Newest { .. }, None) => {
                self.warnings
                    .insert(format!("a replacement is not used, because {reason}"));
            }
            _ => self.add_failure(package, ClientError::UnusableReplacement(reason)),
        }
    }

    /// Adds the `candidates` that `graph` accepts, and returns the others.
    fn add_base(
        &mut self,
        graph: ComposedGraph,
        check: &AcceptedCheck,
        candidates: Vec<Candidate>,
    ) -> Vec<Candidate> {
        let mut refused_candidates = Vec::new();
        let mut roots = BTreeSet::new();
        for candidate in candidates {
            match find_package_refusal(&graph.base, &candidate.roots) {
                Some(refusal) if refusal.status.is_known() => refused_candidates.push(candidate),
                Some(refusal) => self.add_failure(candidate.package, Box::new(refusal).into()),
                // A base may have the library of a newer check, which its fallback has not compared.
                None if check.skipped_yank.is_some()
                    && candidate.refusal.is_some()
                    && matches!(
                        graph.compose_closure(&candidate.roots),
                        Err(ReplacementError::UnlistedOutput(_))
                    ) =>
                {
                    refused_candidates.push(candidate)
                }
                None => roots.extend(self.compose_candidate(&graph, check, candidate)),
            }
        }
        if !roots.is_empty() {
            self.embedders.extend(graph.list_embedders(&roots));
            let format_warning = |yank| format!("an earlier replacement is used, because {yank}");
            self.warnings
                .extend(check.skipped_yank.iter().map(format_warning));
            self.groups.push(ReplacedRoots {
                graph,
                roots,
                channel_head: check.channel_head.clone(),
                check_index: check.index,
            });
        }
        refused_candidates
    }

    /// Returns the roots of `candidate`, which the base of `graph` accepts, if they are replaced.
    fn compose_candidate(
        &mut self,
        graph: &ComposedGraph,
        check: &AcceptedCheck,
        candidate: Candidate,
    ) -> Vec<OutputRef> {
        // An earlier release that was rebuilt with the libraries of a fallback supplies its closure unchanged.
        let libraries = &graph.replacement.get_scope().libraries;
        let is_rebuilt_for_fallback = |closure: &ComposedClosure| {
            check.index > 0
                && graph.base.release.sequence != graph.replacement.release.sequence
                && closure
                    .packages
                    .iter()
                    .any(|package| libraries.contains(&package.name))
        };
        let result = if candidate.is_unaffected(&graph.base, libraries) {
            Ok(None)
        } else {
            graph.compose_closure(&candidate.roots).map(Some)
        };
        match result {
            Ok(Some(closure))
                if !closure.replaced_packages.is_empty() || is_rebuilt_for_fallback(&closure) =>
            {
                if let Some(refusal) = candidate
                    .refusal
                    .filter(|refusal| refusal.status.is_proved_refusal())
                {
                    self.warnings.insert(format!(
                        "{} is not rebuilt, so its replacement stays: {refusal}",
                        candidate.package
                    ));
                }
                return candidate.roots;
            }
            Ok(_) if candidate.is_exact() => {
                self.decline_candidate(candidate, "it changes nothing in the closure".to_owned())
            }
            Ok(_) if candidate.refusal.is_none() => self
                .embedders
                .extend(graph.list_embedders(&candidate.roots)),
            Ok(_) => {
                if let Some(Embedder {
                    package, library, ..
                }) = graph.list_embedders(&candidate.roots).first()
                {
                    let reason = format!(
                        "{package} is still affected: it was built with {} {}, and does not load it at run time",
                        library.name, library.old_version
                    );
                    self.decline_candidate(candidate, reason);
                }
            }
            Err(ReplacementError::Refused(refusal)) if !refusal.status.is_known() => {
                self.add_failure(candidate.package, refusal.into())
            }
            // The check is in force, so the plain closure would have the unfixed library.
            Err(error) if candidate.refusal.is_none() => self.add_failure(
                candidate.package,
                ClientError::UnusableReplacement(error.to_string()),
            ),
            Err(error) => self.decline_candidate(candidate, error.to_string()),
        }
        Vec::new()
    }
}

/// Prefers a refusal that the log has confirmed.
fn find_package_refusal(graph: &VerifiedGraph, roots: &[OutputRef]) -> Option<Refusal> {
    let refusals = roots
        .iter()
        .filter_map(|root| graph.find_root_refusal(root));
    refusals.min_by_key(|refusal| !refusal.status.is_known())
}

/// Returns the package of `error`, if it says that a release has none of that name.
fn get_absent_package(error: &ClientError) -> Option<&PackageName> {
    match error {
        ClientError::Evidence(FetchError::NotFound {
            claim: LookupError::UnknownPackage(name),
            ..
        }) => Some(name),
        _ => None,
    }
}

fn list_candidates(
    graph: &VerifiedGraph,
    trailer: Option<&ReplacementTrailer>,
    get_constraint: impl Fn(&PackageName) -> BaseConstraint,
) -> Vec<Candidate> {
    let mut roots_by_package = BTreeMap::<_, Vec<_>>::new();
    for root in &graph.roots {
        roots_by_package
            .entry(&root.package)
            .or_default()
            .push(root.clone());
    }
    let create_candidate = |(package, roots): (&PackageName, Vec<OutputRef>)| {
        let constraint = get_constraint(package);
        let find_refusal = || find_package_refusal(graph, &roots);
        let refusal = match (constraint, trailer) {
            (BaseConstraint::Exact { .. }, _) => None,
            (BaseConstraint::Plain, _) | (_, None) => return None,
            (_, Some(ReplacementTrailer::Check { .. })) => {
                find_refusal().is_none().then_some(None)?
            }
            // A source must not hold a client at the replacement by withholding the rebuild.
            (_, Some(ReplacementTrailer::Bases(_))) => Some(find_refusal().filter(|refusal| {
                refusal.status.is_known() && refusal.status != Status::NoSuchOutput
            })?),
        };
        Some(Candidate {
            package: package.clone(),
            roots,
            constraint,
            refusal,
        })
    };
    roots_by_package
        .into_iter()
        .filter_map(create_candidate)
        .collect()
}

impl Client {
    /// Applies the trailer of the release of `graph`, which is the result of `query`, to its roots.
    /// It sends no request if there is none, or if no root needs it.
    pub async fn plan_replacements(
        &self,
        query: &Query,
        graph: &VerifiedGraph,
        get_constraint: impl Fn(&PackageName) -> BaseConstraint,
    ) -> ReplacementPlan {
        let allows_replacements = self.get_policy().allows_replacements;
        let trailer =
            ReplacementTrailer::from_release(&graph.release).filter(|_| allows_replacements);
        let mut candidates_by_check = BTreeMap::<_, Vec<_>>::new();
        for candidate in list_candidates(graph, trailer.as_ref(), get_constraint) {
            let index = candidate.get_check_index();
            candidates_by_check
                .entry(index)
                .or_default()
                .push(candidate);
        }
        let mut plan = ReplacementPlan::default();
        for mut candidates in candidates_by_check.into_values() {
            if let Some(trailer) = &trailer
                && let Err(error) = self
                    .add_candidates(&mut plan, query, graph, trailer, &mut candidates)
                    .await
            {
                let packages = candidates.drain(..).map(|candidate| candidate.package);
                plan.failures.push((packages.collect(), error));
            }
            for candidate in candidates.into_iter().filter(Candidate::is_exact) {
                let reason = if allows_replacements {
                    "the release has no such base"
                } else {
                    "the policy sets `replacements = false`"
                };
                plan.decline_candidate(candidate, reason.to_owned());
            }
        }
        plan
    }

    /// Takes each of `candidates` that it decides. An error concerns those that remain. There is at least
    /// one, and all have the same check index.
    async fn add_candidates(
        &self,
        plan: &mut ReplacementPlan,
        query: &Query,
        graph: &VerifiedGraph,
        trailer: &ReplacementTrailer,
        candidates: &mut Vec<Candidate>,
    ) -> Result<(), ClientError> {
        let result = match candidates[0].get_check_index() {
            Some(index) => self.fetch_listed_check(query, &graph.release, index).await,
            None => self.select_check(query, &graph.release).await,
        };
        let check = match result {
            Ok(Some(check)) => check,
            Ok(None) => return Ok(()),
            Err(ClientError::UnusableReplacement(reason)) => {
                for candidate in candidates.drain(..) {
                    if let (
                        BaseConstraint::Newest {
                            is_replaced: true, ..
                        },
                        None,
                    ) = (candidate.constraint, &candidate.refusal)
                    {
                        plan.add_failure(
                            candidate.package,
                            ClientError::UnusableReplacement(reason.clone()),
                        );
                    } else {
                        plan.decline_candidate(candidate, reason.clone());
                    }
                }
                return Ok(());
            }
            Err(error @ (ClientError::UnconfirmedYank(_) | ClientError::UnseenYank(_))) => {
                let libraries = self.list_libraries(query, &graph.release).await?;
                candidates.retain(|candidate| !candidate.is_unaffected(graph, &libraries));
                return if candidates.is_empty() {
                    Ok(())
                } else {
                    Err(error)
                };
            }
            Err(error) => return Err(error),
        };
        if let Some(yank) = &check.yank {
            let action = check.replacement.get_check().action;
            let is_withdrawn = |candidate: &mut Candidate| !matches!(candidate.constraint, BaseConstraint::Exact { installed_check, allows_yanked, .. } if allows_yanked || installed_check == action);
            for candidate in candidates.extract_if(.., is_withdrawn) {
                plan.decline_candidate(candidate, yank.to_string());
            }
        }
        for &sequence in trailer.list_bases(&graph.release) {
            let base = if sequence == graph.release.sequence {
                Some(graph.clone())
            } else {
                self.fetch_base(query, sequence, candidates).await?
            };
            let Some(base) = base else {
                continue;
            };
            let is_in_base = |candidate: &mut Candidate| {
                candidate.allows_base(sequence) && base.roots.contains(&candidate.roots[0])
            };
            let composed = ComposedGraph::new(base.clone(), check.replacement.clone())
                .map_err(|error| ClientError::UnusableReplacement(error.to_string()))?;
            let base_candidates = candidates.extract_if(.., is_in_base).collect();
            candidates.extend(plan.add_base(composed, &check, base_candidates));
        }
        Ok(())
    }

    /// Verifies the `candidates` that release `sequence` has and may supply, if there are any.
    async fn fetch_base(
        &self,
        query: &Query,
        sequence: u64,
        candidates: &[Candidate],
    ) -> Result<Option<VerifiedGraph>, ClientError> {
        let candidates = candidates
            .iter()
            .filter(|candidate| candidate.allows_base(sequence));
        let query = Query {
            release_sequence: Some(sequence),
            roots: candidates
                .flat_map(|candidate| candidate.roots.clone())
                .collect(),
            ..query.clone()
        };
        self.fetch_present_roots(query).await
    }

    /// [`Self::fetch_graph`] for those roots of `query` that its release has, if there are any.
    pub async fn fetch_present_roots(
        &self,
        mut query: Query,
    ) -> Result<Option<VerifiedGraph>, ClientError> {
        while !query.roots.is_empty() {
            let error = match self.fetch_graph(query.clone()).await {
                Ok(graph) => return Ok(Some(graph)),
                Err(error) => error,
            };
            let root_count = query.roots.len();
            query
                .roots
                .retain(|root| Some(&root.package) != get_absent_package(&error));
            if query.roots.len() == root_count {
                return Err(error);
            }
        }
        Ok(None)
    }
}
