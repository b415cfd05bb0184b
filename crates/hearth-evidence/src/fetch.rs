//! Gets a verified graph from untrusted sources, and from the log what no source can prove.
//!
//! Each verified bundle advances the client's state at once, and the other sources are then asked
//! to extend that state. So no answer goes backward within a query, and a fork between two sources
//! is found.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::future::join_all;
use hearth_core::{Charter, PackageName};
use hearth_io::{HttpClient, SourceLocation};
use hearth_verify::{
    ClientState, ClosurePackage, Confirmation, ConfirmationRequest, Confirmations, CosignedTime,
    Detail, EvidenceError, ForkProof, Freshness, MAX_CONFIRMED_ACTION_COUNT,
    MAX_CONFIRMED_PACKAGE_COUNT, PackageReport, Status, VerifiedGraph, Verifier, YankQuery,
};
use tokio::time::{Instant, sleep, timeout};

use crate::confirm::fetch_confirmations;
use crate::race::Race;
use crate::{FetchError, LookupError, ReadError};

/// How long the log is asked about an answer that holds without it.
const OPTIONAL_LOG_TIMEOUT: Duration = Duration::from_secs(1);
/// How long the log is asked about an answer that needs it. It covers a leader election.
const REQUIRED_LOG_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a source is asked for its checkpoint alone.
const HEAD_TIMEOUT: Duration = Duration::from_secs(1);
/// How long servers are asked again for a checkpoint with the signatures that the policy adds to a
/// majority. The log publishes a checkpoint once a majority has signed it.
const SIGNATURE_TIMEOUT: Duration = Duration::from_secs(10);
const SIGNATURE_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Without the log, a server is asked again after a negative answer, this often and for this long. It may
/// be a load balancer, of whose servers one is behind.
const MAX_REPEAT_COUNT: usize = 8;
const REPEAT_TIMEOUT: Duration = Duration::from_secs(1);
/// If no source has a valid answer, a server with an invalid one is asked again, this often and until this
/// time after the start of the fetch. It may be a cache, of whose upstream servers one is corrupt.
const MAX_INVALID_RETRY_COUNT: usize = 2;
const INVALID_RETRY_TIMEOUT: Duration = Duration::from_secs(5);
/// The log is asked again only if a bundle has open actions or packages that the last request did not name.
const MAX_CONFIRMATION_COUNT: usize = 16;

/// What an installable graph needs besides valid evidence. A refusal always needs the log.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Recency {
    /// A current checkpoint. With an older one, the log and the other sources are asked. A source can
    /// omit a yank or a release under a current checkpoint, so this is not enough for an install.
    Current,
    /// The log is asked briefly, even if the checkpoint is current.
    PreferConfirmed,
    /// The caller gives no answer without the log's confirmation.
    RequireConfirmed,
}

/// What a client needs to start downloads while the signatures are checked.
#[derive(Debug, Clone)]
pub struct Preview {
    /// As in [`Verifier::verify_with_preview`].
    pub closure: Vec<ClosurePackage>,
    /// The sources that another one overtook, which would probably delay the blobs too.
    pub slow_sources: Vec<SourceLocation>,
}

/// Answers one query.
pub struct GraphFetcher<'a> {
    http: &'a HttpClient,
    verifier: Arc<Verifier>,
    /// The newest verified charter, or `None` if the log is not to be asked.
    charter: Option<Charter>,
    confirmations: Option<Confirmations>,
    remaining_confirmation_count: usize,
    /// Set once a refusal concerns a bound action, whose votes only a detailed bundle shows in full.
    needs_all_votes: bool,
}

/// What the sources have answered so far.
#[derive(Default)]
struct Responses<'a> {
    best: Option<(&'a SourceLocation, VerifiedGraph)>,
    claims: Vec<(&'a SourceLocation, LookupError)>,
    /// Whether the log has yet to be asked about one of `claims`.
    has_new_claim: bool,
    failures: Vec<(SourceLocation, String)>,
    lagging_sources: Vec<&'a SourceLocation>,
    /// The servers whose checkpoint lacked only signatures that the policy adds to a majority.
    undersigned_sources: Vec<&'a SourceLocation>,
    signature_deadline: Option<Instant>,
    /// The other servers whose latest bundle did not verify.
    invalid_sources: Vec<&'a SourceLocation>,
    invalid_retry_count: usize,
    repeat_count: usize,
    repeat_deadline: Option<Instant>,
}

enum NextStep {
    Finish,
    AskRemainingSources,
    /// The log holds entries that the graph lacks.
    AskAllSources,
}

/// Returns the answer of `sources` alone, as of its checkpoint's time.
pub async fn fetch_graph(
    http: &HttpClient,
    sources: &[SourceLocation],
    verifier: Arc<Verifier>,
    on_preview: impl Fn(Preview) + Send + Sync + 'static,
) -> Result<VerifiedGraph, FetchError> {
    GraphFetcher::new(http, verifier, None)
        .fetch_graph(sources, |_| Recency::Current, on_preview)
        .await
}

impl<'a> GraphFetcher<'a> {
    /// The replicas of `charter`, or of a newer one, confirm the answer. Without a charter, it is
    /// as of the sources' checkpoint.
    pub fn new(http: &'a HttpClient, verifier: Arc<Verifier>, charter: Option<Charter>) -> Self {
        Self {
            http,
            verifier,
            charter,
            confirmations: None,
            remaining_confirmation_count: MAX_CONFIRMATION_COUNT,
            needs_all_votes: false,
        }
    }

    /// Asks the replicas of `charter`, which the log holds, from now on.
    pub fn set_charter(&mut self, charter: Charter) {
        self.charter = Some(charter);
        self.remaining_confirmation_count = MAX_CONFIRMATION_COUNT;
    }

    /// Includes every graph that was verified and not returned, also after an error.
    pub fn get_state(&self) -> &ClientState {
        self.verifier.get_state()
    }

    /// Returns the first graph that is as recent as `get_recency` requires of it, or else the most
    /// informative one. `on_preview` may be called for several sources.
    pub async fn fetch_graph(
        &mut self,
        sources: &[SourceLocation],
        get_recency: impl Fn(&VerifiedGraph) -> Recency,
        on_preview: impl Fn(Preview) + Send + Sync + 'static,
    ) -> Result<VerifiedGraph, FetchError> {
        let on_preview: Arc<dyn Fn(Preview) + Send + Sync> = Arc::new(on_preview);
        let mut remaining = Vec::from_iter(sources);
        let mut responses = Responses::default();
        let started_at = Instant::now();
        loop {
            let received = self
                .receive_graph(&mut remaining, &mut responses, &on_preview)
                .await?;
            let Some((source, graph)) = received else {
                remaining = responses.wait_for_signatures().await;
                if remaining.is_empty() && self.charter.is_none() {
                    remaining = responses.list_repeated_sources(self.http);
                }
                if remaining.is_empty() && started_at.elapsed() < INVALID_RETRY_TIMEOUT {
                    remaining = responses.take_invalid_sources();
                }
                if !remaining.is_empty() {
                    continue;
                }
                if !self.refute_claims(&mut responses).await? {
                    break;
                }
                remaining = Vec::from_iter(sources);
                continue;
            };
            let recency = if graph.packages.iter().any(PackageReport::depends_on_absence) {
                Recency::RequireConfirmed
            } else {
                get_recency(&graph)
            };
            match self.check_recency(&graph, recency).await {
                NextStep::Finish => {
                    responses.best = Some((source, graph));
                    break;
                }
                NextStep::AskRemainingSources => {}
                NextStep::AskAllSources => remaining = Vec::from_iter(sources),
            }
            Arc::make_mut(&mut self.verifier).record_graph(&graph);
            let is_bound_and_refused = |each: &PackageReport| {
                matches!(
                    each.status,
                    Status::BelowPolicy { .. }
                        | Status::NoSuchOutput
                        | Status::OtherPlatform { .. }
                )
            };
            if !self.needs_all_votes
                && self.confirmations.is_some()
                && graph.packages.iter().any(is_bound_and_refused)
            {
                self.needs_all_votes = true;
                remaining = Vec::from_iter(sources);
            }
            if responses
                .best
                .as_ref()
                .is_none_or(|(_, best)| rank_graph(&graph) > rank_graph(best))
            {
                responses.best = Some((source, graph));
            }
        }
        let Some((source, mut graph)) = responses.best.take() else {
            return Err(self.explain_failure(responses).await);
        };
        if !responses.lagging_sources.is_empty() {
            // Replicas that this graph's charter has replaced cannot prove a fork.
            Arc::make_mut(&mut self.verifier).record_graph(&graph);
        }
        let comparisons = responses
            .lagging_sources
            .iter()
            .map(|lagging_source| self.find_fork(lagging_source, source));
        if let Some(proof) = join_all(comparisons).await.into_iter().flatten().next() {
            return Err(FetchError::Fork(proof));
        }
        // Another source may have shown an advisory that this one omits.
        graph.merge_advisories(&self.verifier.get_state().advisories);
        graph.freshness = self.get_freshness(&graph);
        if let Some(confirmations) = &self.confirmations {
            graph.unseen_yanks = confirmations.list_unseen_yanks(&graph);
            graph.newer_sequence = confirmations.find_newer_sequence(&graph);
        }
        if self.charter.is_some() {
            graph.has_all_votes = self.confirmations.as_ref().is_some_and(|confirmations| {
                confirmations.confirms_release(&graph)
                    && graph
                        .list_roots()
                        .all(|root| confirmations.confirms_package(root))
            });
            graph.mark_unconfirmed(self.confirmations.as_ref());
        }
        Ok(graph)
    }

    /// Returns the first valid graph from `remaining`, and removes each source that has answered.
    async fn receive_graph<'s>(
        &self,
        remaining: &mut Vec<&'s SourceLocation>,
        responses: &mut Responses<'s>,
        on_preview: &Arc<dyn Fn(Preview) + Send + Sync>,
    ) -> Result<Option<(&'s SourceLocation, VerifiedGraph)>, FetchError>
    where
        'a: 's,
    {
        let mut request = self.verifier.create_request();
        request.min_size = self
            .confirmations
            .as_ref()
            .and_then(|each| each.get_lower_bound(|response| response.log_size))
            .unwrap_or(0);
        if self.needs_all_votes {
            request.detail = Detail::Graph;
        }
        let mut race = Race::new(self.http, remaining.clone(), request);
        if let Some((_, best)) = &responses.best {
            let is_outdated = matches!(self.get_freshness(best), Freshness::Outdated);
            race.ask_all_sources(is_outdated);
        }
        while let Some((source, result)) = race.receive_response().await {
            remaining.retain(|other| *other != source);
            let bundle = match result {
                Ok(bundle) => bundle,
                Err(error) => {
                    if matches!(source, SourceLocation::Http(_))
                        && matches!(error, ReadError::Corrupt(_))
                    {
                        responses.invalid_sources.push(source);
                    }
                    responses.record_error(source, error);
                    continue;
                }
            };
            let verifier = self.verifier.clone();
            let on_preview = on_preview.clone();
            let slow_sources = race.list_slow_sources();
            let task = tokio::task::spawn_blocking(move || {
                verifier.verify_with_preview(&bundle, |closure| {
                    on_preview(Preview {
                        closure,
                        slow_sources,
                    });
                })
            });
            match task
                .await
                .unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
            {
                Ok(graph) => return Ok(Some((source, graph))),
                Err(EvidenceError::Fork(proof)) => return Err(FetchError::Fork(proof)),
                Err(error) => {
                    if matches!(source, SourceLocation::Http(_)) {
                        if self.lacks_policy_signatures(&error) {
                            responses.undersigned_sources.push(source);
                        } else {
                            responses.invalid_sources.push(source);
                        }
                    }
                    responses.failures.retain(|(other, _)| other != source);
                    responses.failures.push(describe_failure(source, &error));
                }
            }
        }
        Ok(None)
    }

    fn lacks_policy_signatures(&self, error: &EvidenceError) -> bool {
        let rule = &self.verifier.get_policy().checkpoint;
        matches!(error, EvidenceError::TooFewSignatures { required_count, .. }
            if [rule.min_replicas, rule.min_cosigners].contains(required_count))
    }

    async fn check_recency(&mut self, graph: &VerifiedGraph, recency: Recency) -> NextStep {
        let query = self.verifier.get_query();
        let is_pinned = query.release_sequence.is_some();
        let detail = query.detail;
        let packages = list_packages_to_confirm(graph, detail);
        let is_current = is_current(graph);
        let recency = match recency {
            _ if has_yanked_closure(graph) => Recency::RequireConfirmed,
            // A pinned release need not be the latest, but its yanks still change.
            Recency::RequireConfirmed if is_pinned && packages.is_empty() => {
                Recency::PreferConfirmed
            }
            Recency::Current if has_yanked_package(graph) => Recency::PreferConfirmed,
            _ => recency,
        };
        let is_complete = |confirmations: &Confirmations| {
            confirmations.confirms_release(graph)
                // A detailed graph shows revocations, which a confirmation does not list.
                && (detail == Detail::Minimal || is_current || confirmations.is_covered_by(graph))
                && packages.iter().all(|each| {
                    !confirmations.is_requested(each) || confirmations.confirms_package(each)
                })
        };
        match &self.confirmations {
            None if recency == Recency::Current && is_current => return NextStep::Finish,
            // Even a graph that the log contradicts may be the best, so its yanks must be known.
            Some(earlier) if !earlier.covers_packages(graph) => {}
            Some(earlier) if !is_complete(earlier) => return NextStep::AskRemainingSources,
            Some(earlier) if packages.iter().all(|each| earlier.is_requested(each)) => {
                return NextStep::Finish;
            }
            // This graph lags behind the log, and one refusal is an answer.
            Some(earlier)
                if !earlier.is_covered_by(graph)
                    && packages.iter().any(|each| earlier.is_requested(each)) =>
            {
                return NextStep::Finish;
            }
            _ => {}
        }
        if let Some(charter) = &mut self.charter
            && charter.sequence < graph.charter.sequence
        {
            charter.clone_from(&graph.charter);
        }
        let actions = packages.iter().filter_map(|package| package.action);
        let mut request = self
            .verifier
            .create_confirmation_request(rand::random(), actions);
        let checkpoint = &graph.checkpoint.checkpoint;
        request.checkpoint = Some((checkpoint.size, checkpoint.root));
        // During a rollout the log is always ahead of the sources. Evidence that is newer than the
        // query's start need only be complete as of its own checkpoint.
        request.is_as_of_checkpoint = self
            .confirmations
            .as_ref()
            .is_some_and(|earlier| earlier.is_covered_by(graph));
        match self
            .ask_log(request, Some(graph), recency, is_complete)
            .await
        {
            Some(true) => NextStep::Finish,
            Some(false) => NextStep::AskAllSources,
            None if recency != Recency::RequireConfirmed && is_current => NextStep::Finish,
            None => NextStep::AskRemainingSources,
        }
    }

    /// Returns whether the log's answer satisfies `is_sufficient`, or `None` if there is no answer.
    async fn ask_log(
        &mut self,
        request: ConfirmationRequest,
        graph: Option<&VerifiedGraph>,
        recency: Recency,
        is_sufficient: impl Fn(&Confirmations) -> bool,
    ) -> Option<bool> {
        // A log that stays silent is not asked again.
        let remaining_count =
            std::mem::take(&mut self.remaining_confirmation_count).checked_sub(1)?;
        let timeout = match recency {
            Recency::RequireConfirmed => REQUIRED_LOG_TIMEOUT,
            _ => OPTIONAL_LOG_TIMEOUT,
        };
        let network = self.verifier.compute_network_id();
        let charter = self.charter.as_ref()?;
        // The response replaces the earlier one, so it covers the packages of earlier graphs too.
        let earlier = self.confirmations.as_ref();
        let yank_query =
            earlier.map_or_else(YankQuery::default, |all| all.get_yank_query().clone());
        let yank_query = graph.into_iter().fold(yank_query, YankQuery::with_graph);
        let confirmations = fetch_confirmations(
            self.http,
            network,
            charter,
            (request, yank_query),
            timeout,
            &is_sufficient,
        )
        .await?;
        self.remaining_confirmation_count = remaining_count;
        Some(is_sufficient(self.confirmations.insert(confirmations)))
    }

    fn get_freshness(&self, graph: &VerifiedGraph) -> Freshness {
        let confirmations = self.confirmations.as_ref();
        match confirmations
            .filter(|all| all.covers_packages(graph) || all.contradicts_release(graph))
        {
            _ if self.charter.is_none() => Freshness::AsOf,
            Some(all) if all.confirms_release(graph) => Freshness::Confirmed,
            Some(_) => Freshness::Outdated,
            None if is_current(graph) => Freshness::Current,
            None => Freshness::Old,
        }
    }

    /// Asks the log about the sources' claims that the query has no answer. Fails if it agrees.
    /// Returns whether the sources should be asked again.
    async fn refute_claims(&mut self, responses: &mut Responses<'_>) -> Result<bool, FetchError> {
        if !std::mem::take(&mut responses.has_new_claim) {
            return Ok(false);
        }
        let queried_names =
            BTreeSet::from_iter(self.verifier.get_query().list_package_names().cloned());
        let names: BTreeSet<_> = responses
            .claims
            .iter()
            .filter_map(|(_, claim)| match claim {
                LookupError::UnknownPackage(name) => queried_names.get(name).cloned(),
                _ => None,
            })
            .collect();
        // The response replaces the one that may have confirmed a part of the best graph.
        let actions = responses
            .best
            .iter()
            .flat_map(|(_, graph)| {
                list_packages_to_confirm(graph, self.verifier.get_query().detail)
            })
            .filter_map(|package| package.action);
        let mut request = self
            .verifier
            .create_confirmation_request(rand::random(), actions);
        request.packages = names
            .into_iter()
            .take(MAX_CONFIRMED_PACKAGE_COUNT)
            .collect();
        let verifier = self.verifier.clone();
        let is_confirmed =
            |all: &Confirmations| responses.find_confirmed_claim(&verifier, all).is_some();
        let best = responses.best.as_ref().map(|(_, graph)| graph);
        let is_refuted = self
            .ask_log(request, best, Recency::RequireConfirmed, is_confirmed)
            .await
            == Some(false);
        match self
            .confirmations
            .as_ref()
            .and_then(|all| responses.find_confirmed_claim(&verifier, all))
        {
            Some(claim) => Err(FetchError::NotFound { claim, as_of: None }),
            None => Ok(is_refuted),
        }
    }

    async fn explain_failure(&self, responses: Responses<'_>) -> FetchError {
        let verifier = self.verifier.to_head_verifier();
        let date_claim = async |(source, claim): &(&SourceLocation, LookupError)| {
            let head = self
                .fetch_head(source, &verifier)
                .await
                .and_then(Result::ok);
            (
                head.map_or(CosignedTime(None), |head| head.cosigned_at),
                claim.clone(),
            )
        };
        let claims = join_all(responses.claims.iter().map(date_claim)).await;
        match claims.into_iter().max_by_key(|(time, _)| *time) {
            None => FetchError::Unavailable(responses.failures),
            Some((_, claim @ LookupError::TooLarge)) => FetchError::NotFound { claim, as_of: None },
            Some((time, claim)) if self.charter.is_none() => FetchError::NotFound {
                claim,
                as_of: Some(time),
            },
            Some((cosigned_at, claim)) => FetchError::NotKnown { claim, cosigned_at },
        }
    }

    /// Checks that the checkpoint of `newer_source` extends that of `lagging_source`.
    async fn find_fork(
        &self,
        lagging_source: &SourceLocation,
        newer_source: &SourceLocation,
    ) -> Option<Box<ForkProof>> {
        let mut verifier = self.verifier.to_head_verifier();
        let older = self.fetch_head(lagging_source, &verifier).await?.ok()?;
        verifier.record_graph(&older);
        match self.fetch_head(newer_source, &verifier).await? {
            Err(EvidenceError::Fork(proof)) => Some(proof),
            _ => None,
        }
    }

    async fn fetch_head(
        &self,
        source: &SourceLocation,
        verifier: &Verifier,
    ) -> Option<Result<VerifiedGraph, EvidenceError>> {
        let mut race = Race::new(self.http, vec![source], verifier.create_request());
        let (_, bundle) = timeout(HEAD_TIMEOUT, race.receive_response())
            .await
            .ok()??;
        Some(verifier.verify_bundle(&bundle.ok()?))
    }
}

impl<'a> Responses<'a> {
    /// Returns the `undersigned_sources` to ask again, or none after [`SIGNATURE_TIMEOUT`].
    async fn wait_for_signatures(&mut self) -> Vec<&'a SourceLocation> {
        let sources = std::mem::take(&mut self.undersigned_sources);
        let now = Instant::now();
        if sources.is_empty()
            || now
                >= *self
                    .signature_deadline
                    .get_or_insert(now + SIGNATURE_TIMEOUT)
        {
            return Vec::new();
        }
        sleep(SIGNATURE_RETRY_DELAY).await;
        sources
    }

    /// Returns the `invalid_sources` to ask again, or none if any source has given a usable answer.
    fn take_invalid_sources(&mut self) -> Vec<&'a SourceLocation> {
        let sources = std::mem::take(&mut self.invalid_sources);
        self.invalid_retry_count += 1;
        let has_answer = self.best.is_some() || !self.claims.is_empty();
        if has_answer || self.invalid_retry_count > MAX_INVALID_RETRY_COUNT {
            return Vec::new();
        }
        sources
    }

    /// Returns the servers whose negative answers are to be checked on new connections.
    fn list_repeated_sources(&mut self, http: &HttpClient) -> Vec<&'a SourceLocation> {
        let deadline = *self
            .repeat_deadline
            .get_or_insert(Instant::now() + REPEAT_TIMEOUT);
        if self.repeat_count == MAX_REPEAT_COUNT || Instant::now() >= deadline {
            return Vec::new();
        }
        self.repeat_count += 1;
        let mut sources = match &self.best {
            None => Vec::from_iter(self.claims.iter().map(|(source, _)| *source)),
            Some((source, graph))
                if graph
                    .packages
                    .iter()
                    .any(|package| package.depends_on_absence() && !package.status.is_usable()) =>
            {
                vec![*source]
            }
            Some(_) => Vec::new(),
        };
        sources.retain(|source| {
            source
                .get_url()
                .inspect(|url| http.discard_connections(url))
                .is_some()
        });
        sources
    }

    fn record_error(&mut self, source: &'a SourceLocation, error: ReadError) {
        let is_lagging = matches!(error, ReadError::Behind { .. }) || error.is_unavailable();
        if is_lagging && !self.lagging_sources.contains(&source) {
            self.lagging_sources.push(source);
        }
        match error {
            ReadError::Lookup(claim) => {
                self.has_new_claim |= self.claims.iter().all(|(_, known)| *known != claim);
                let claim = (source, claim);
                if !self.claims.contains(&claim) {
                    self.claims.push(claim);
                }
            }
            error => {
                self.failures.retain(|(other, _)| other != source);
                self.failures.push(describe_failure(source, &error));
            }
        }
    }

    /// The log's own reason that the query has no answer. A source only names the package to check.
    fn find_confirmed_claim(
        &self,
        verifier: &Verifier,
        confirmations: &Confirmations,
    ) -> Option<LookupError> {
        let query = verifier.get_query();
        let channel = query.channel.clone();
        if confirmations.has_majority(|each| each.latest_sequence == 0) {
            return Some(LookupError::UnknownChannel(channel));
        }
        if let Some(sequence) = query.release_sequence
            && confirmations.has_majority(|each| !(1..=each.latest_sequence).contains(&sequence))
        {
            return Some(LookupError::UnknownRelease { channel, sequence });
        }
        if let Some(cause) = confirmations.find_release_error() {
            return Some(LookupError::InvalidRelease(cause.clone()));
        }
        let supports = |response: &Confirmation, claim: &LookupError| matches!(claim, LookupError::UnknownPackage(name) if response.missing_packages.contains(name));
        let mut claims = self.claims.iter().map(|(_, claim)| claim);
        claims
            .find(|claim| confirmations.has_majority(|each| supports(each, claim)))
            .cloned()
    }
}

fn is_current(graph: &VerifiedGraph) -> bool {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    graph.cosigned_at.is_current(now.as_secs())
}

/// Such a graph can cause a refusal that a withheld advisory would withdraw.
fn has_yanked_package(graph: &VerifiedGraph) -> bool {
    graph.advisories.values().any(|yank| {
        graph.get_package(&yank.package).is_some_and(|each| {
            graph
                .find_yank(&yank.package, &each.recipe.version)
                .is_some()
        })
    })
}

/// An install of such a graph is refused, if the log confirms the yank.
fn has_yanked_closure(graph: &VerifiedGraph) -> bool {
    let is_yanked = |package: &ClosurePackage| {
        graph
            .find_output_yank(&package.name, &package.version, package.output)
            .is_some()
    };
    has_yanked_package(graph)
        && graph
            .to_closure()
            .is_ok_and(|closure| closure.iter().any(is_yanked))
}

/// Returns one refused package with an action for each refused root of `graph`. A confirmation of that
/// package decides the root.
fn list_root_causes(graph: &VerifiedGraph) -> BTreeSet<&PackageName> {
    let mut causes = HashMap::<&PackageName, &PackageReport>::new();
    for package in &graph.packages {
        let inputs = package.recipe.dependencies.keys();
        let refused_inputs = inputs.filter(|input| {
            graph
                .get_output(input)
                .is_some_and(|output| !output.status.is_usable())
        });
        let cause = refused_inputs
            .filter_map(|input| causes.get(&input.package).copied())
            .min_by_key(|cause| !cause.status.is_proved_refusal())
            .or(Some(package).filter(|_| package.action.is_some() && package.depends_on_absence()));
        causes.extend(cause.map(|cause| (&package.recipe.name, cause)));
    }
    let roots = graph.roots.iter();
    roots
        .filter_map(|root| Some(&causes.get(&root.package)?.recipe.name))
        .collect()
}

/// The resolved packages whose report a withheld entry could change, proved refusals first. If one
/// request cannot name all, those that decide a root precede the others.
fn list_packages_to_confirm(graph: &VerifiedGraph, detail: Detail) -> Vec<&PackageReport> {
    let root_names = BTreeSet::from_iter(graph.roots.iter().map(|root| &root.package));
    let mut packages: Vec<_> = graph
        .packages
        .iter()
        .filter(|package| package.action.is_some())
        .filter(|package| {
            package.depends_on_absence()
                || detail != Detail::Minimal && root_names.contains(&package.recipe.name)
        })
        .collect();
    packages.sort_by_key(|package| !package.status.is_proved_refusal());
    if packages.len() > MAX_CONFIRMED_ACTION_COUNT {
        let causes = list_root_causes(graph);
        packages.sort_by_key(|package| !causes.contains(&package.recipe.name));
    }
    packages
}

/// Prefers the newer release, then more usable outputs, a proved cause, and the newer checkpoint.
fn rank_graph(graph: &VerifiedGraph) -> impl Ord + use<> {
    let count_statuses = |predicate: fn(&Status) -> bool| {
        graph
            .packages
            .iter()
            .filter(|package| predicate(&package.status))
            .count()
    };
    (
        graph.release.sequence,
        count_statuses(Status::is_usable),
        count_statuses(Status::is_proved_refusal),
        graph.checkpoint.checkpoint.size,
        graph.cosigned_at,
    )
}

pub(crate) fn describe_failure(
    source: &SourceLocation,
    error: &dyn std::error::Error,
) -> (SourceLocation, String) {
    let mut cause = error.to_string();
    // A transport error says only that a request failed; its root cause says why.
    if let Some(root) = std::iter::successors(error.source(), |inner| inner.source()).last()
        && !cause.contains(&root.to_string())
    {
        cause = format!("{cause}: {root}");
    }
    tracing::info!(%source, ?cause, "no valid evidence from this source");
    (source.clone(), cause)
}
