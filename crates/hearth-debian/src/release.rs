//! What one release of a channel says about its Debian packages, under a client's policy.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, ensure};
use hearth_client::{Client, ClientError, Recency, Yank};
use hearth_core::{
    BlobId, BlobRef, Job, OutputName, OutputRef, Package, PackageName, Platform, Recipe, build_trie,
};
use hearth_evidence::{FetchError, LookupError, SearchRequest, search_packages};
use hearth_io::SourceLocation;
use hearth_verify::{Freshness, Query, Status, VerifiedGraph};

use crate::control::Control;
use crate::own_version::find_base_version;
use crate::recipe::BOOTSTRAP_NAME;

/// Bounds the size of each evidence bundle.
pub(crate) const MAX_QUERY_PACKAGE_COUNT: usize = 256;

/// For more absent packages than this, one complete listing is cheaper than a query for each.
const MAX_ABSENCE_QUERY_COUNT: usize = 64;

/// A package in one release.
pub(crate) struct PackageState {
    pub sequence: u64,
    pub signer: hearth_core::PublicKey,
    pub recipe: Arc<Recipe>,
    /// The output `out`, which has the stanzas of all binaries.
    pub stanza_blob: Option<BlobRef>,
    /// Each binary's blob, or else why the policy refuses it. Yanks are not applied.
    pub binaries: BTreeMap<OutputName, Result<BlobRef, String>>,
    /// The accepted outputs, including those that were not requested.
    pub blob_ids: Vec<BlobId>,
    /// The outputs that only a waiver admits.
    pub waived_names: Vec<OutputName>,
}

impl PackageState {
    /// Takes the outputs of `recipe` that are roots of `graph`. An output without files is no binary.
    pub(crate) fn new(graph: &VerifiedGraph, recipe: &Arc<Recipe>) -> Self {
        let find_blob = |output: &OutputRef| match graph.find_root_refusal(output) {
            Some(refusal) => Some(Err(refusal.to_string())),
            None => match &graph.get_output(output)?.status {
                Status::BuiltLocally => Some(Err(format!(
                    "{output} is disputed: it does not build reproducibly"
                ))),
                status => status.get_blob().map(Ok),
            },
        };
        let mut binaries: BTreeMap<_, _> = list_outputs(recipe)
            .filter(|output| graph.roots.contains(output))
            .filter_map(|output| Some((output.output.clone(), find_blob(&output)?)))
            .collect();
        let default_name = OutputRef::from(recipe.name.clone()).output;
        let outputs = graph
            .get_package(&recipe.name)
            .into_iter()
            .flat_map(|each| &each.outputs);
        let waived_outputs = outputs
            .clone()
            .filter(|each| matches!(each.status, Status::Waived { .. }));
        Self {
            waived_names: waived_outputs.map(|each| each.name.clone()).collect(),
            blob_ids: Vec::from_iter(outputs.filter_map(|each| Some(each.status.get_blob()?.id))),
            sequence: graph.release.sequence,
            signer: graph.release_signer,
            recipe: recipe.clone(),
            stanza_blob: binaries.remove(&default_name).and_then(Result::ok),
            binaries,
        }
    }

    /// Returns the blob of the binary `name`, or why it may not be installed. `graph` has the yanks.
    pub(crate) fn find_installable_blob(
        &self,
        name: &OutputName,
        graph: &VerifiedGraph,
    ) -> Result<BlobRef, String> {
        let Recipe {
            name: package,
            version,
            ..
        } = &*self.recipe;
        let blob = self
            .binaries
            .get(name)
            .cloned()
            .ok_or_else(|| format!("{package}:{name} has no files"))??;
        let mut yanks = graph
            .advisories
            .values()
            .filter(|yank| yank.package == *package);
        match yanks.find(|yank| yank.covers_output(package, version, Some(blob), &self.blob_ids)) {
            Some(advisory) => Err(Yank::from(advisory).to_string()),
            None => Ok(blob),
        }
    }

    /// As [`Self::find_installable_blob`], for a release up to the latest one, `head`.
    pub(crate) fn find_offerable_blob(
        &self,
        name: &OutputName,
        head: &VerifiedGraph,
    ) -> Result<BlobRef, String> {
        let blob = self.find_installable_blob(name, head)?;
        // That key may have been stolen.
        if self.signer != head.release_signer
            && !head
                .charter
                .is_publisher(&head.release.channel, &self.signer)
        {
            return Err(format!(
                "release {} was signed by a key that has since been replaced",
                self.sequence
            ));
        }
        Ok(blob)
    }

    pub(crate) fn list_accepted_binaries(&self) -> impl Iterator<Item = (&OutputName, BlobRef)> {
        self.binaries
            .iter()
            .filter_map(|(name, blob)| Some((name, *blob.as_ref().ok()?)))
    }

    pub(crate) fn is_patched(&self) -> bool {
        self.has_source("patch") || self.has_source("versionless_patch")
    }

    /// Whether an earlier importer has let the patch set the version. See [`crate::own_version`].
    pub(crate) fn has_own_version(&self) -> bool {
        self.has_source("file0") && self.has_source("patch")
    }

    /// Returns the base version of its binary `stanza`, if that is not the built one.
    pub(crate) fn find_base_version(&self, stanza: &Control) -> Option<String> {
        find_base_version(stanza, &self.recipe.version).filter(|_| self.has_own_version())
    }

    /// Returns the dependencies of its binary `stanza` that its root has from other packages of the release.
    pub(crate) fn list_rebuilt_dependencies(&self, stanza: &str) -> Vec<String> {
        let control = LazyCell::new(|| Control::parse(stanza).ok());
        let names = self.recipe.dependencies.keys().map(|input| &input.output);
        names
            .filter(|name| *name != OutputName::get_default() && stanza.contains(name.as_str()))
            .map(ToString::to_string)
            .filter(|name| control.as_ref().is_some_and(|each| each.depends_on(name)))
            .collect()
    }

    fn has_source(&self, name: &str) -> bool {
        matches!(&self.recipe.job, Job::Command(job) if job.sources.keys().any(|each| each.as_str() == name))
    }
}

/// Returns the blob of `output`, a root of `graph`, or why it may not be installed. An unseen yank
/// refuses only the install: to withdraw the offer would make apt select the archive's build.
pub(crate) fn find_blob_to_install(
    graph: &VerifiedGraph,
    output: &OutputRef,
) -> anyhow::Result<BlobRef> {
    let package = graph
        .get_package(&output.package)
        .expect("a verified graph holds its roots");
    let blob = PackageState::new(graph, &package.recipe)
        .find_installable_blob(&output.output, graph)
        .map_err(anyhow::Error::msg)?;
    ensure!(
        !graph.unseen_yanks.contains_key(&output.package),
        ClientError::UnseenYank(output.package.clone())
    );
    Ok(blob)
}

fn list_outputs(recipe: &Recipe) -> impl Iterator<Item = OutputRef> {
    recipe.list_output_names().map(|name| OutputRef {
        package: recipe.name.clone(),
        output: name.clone(),
    })
}

/// Reads one release of the channel whose current yanks are in `head`.
pub(crate) struct ReleaseReader<'a> {
    pub client: &'a Client,
    pub head: &'a VerifiedGraph,
    pub sequence: u64,
    pub platform: Platform,
    /// Set once the log has left a query unconfirmed, so that no later one waits for it.
    pub is_log_silent: &'a AtomicBool,
}

impl ReleaseReader<'_> {
    /// Returns every package that the release has for `platform`.
    pub(crate) async fn fetch_all_packages(&self) -> anyhow::Result<Vec<Arc<Package>>> {
        let mut failure = None;
        for sources in self.client.list_evidence_sources()?.chunks(1) {
            match self.fetch_complete_listing(sources).await {
                Ok(packages) => return Ok(packages),
                Err(error) => failure = Some(error),
            }
        }
        Err(failure
            .context("the client has no source")?
            .context("no source lists the whole release"))
    }

    /// Returns those of the packages `names` that an earlier release has.
    pub(crate) async fn fetch_existing_packages(
        &self,
        names: &[PackageName],
    ) -> anyhow::Result<Vec<Arc<Package>>> {
        if let Some(packages) = self.fetch_if_present(names).await? {
            return Ok(packages);
        }
        // The listing is not signed, so it only selects the names to query together.
        let sources = self.client.list_evidence_sources()?;
        let listed_names = match names {
            [_] => return Ok(Vec::new()),
            _ => self.search_names(&sources).await?,
        };
        let (listed, mut remaining): (Vec<_>, Vec<_>) = names
            .iter()
            .cloned()
            .partition(|name| listed_names.contains(name));
        let mut packages = self.fetch_if_present(&listed).await?.unwrap_or_else(|| {
            remaining.extend(listed);
            Vec::new()
        });
        if remaining.len() > MAX_ABSENCE_QUERY_COUNT
            && let Ok(mut packages) = self.fetch_all_packages().await
        {
            let names = BTreeSet::from_iter(names);
            packages.retain(|package| names.contains(&package.recipe.name));
            return Ok(packages);
        }
        for names in remaining.chunks(1) {
            packages.extend(self.fetch_if_present(names).await?.into_iter().flatten());
        }
        Ok(packages)
    }

    /// Returns `None` if the release lacks one of `names`, and no package if it is not valid.
    async fn fetch_if_present(
        &self,
        names: &[PackageName],
    ) -> Result<Option<Vec<Arc<Package>>>, ClientError> {
        let result = self.fetch_packages(names).await;
        match find_lookup_error(&result) {
            Some(LookupError::UnknownPackage(_)) => Ok(None),
            Some(_) => Ok(Some(Vec::new())),
            None => result.map(Some),
        }
    }

    /// Returns the states of those of `packages` that are built in the imported root.
    pub(crate) async fn fetch_states(
        &self,
        mut packages: Vec<Arc<Package>>,
    ) -> anyhow::Result<Vec<PackageState>> {
        packages.retain(|each| matches!(&each.recipe.job, Job::Command(job) if job.root.as_str() == BOOTSTRAP_NAME));
        let mut states = Vec::new();
        for packages in packages.chunks(MAX_QUERY_PACKAGE_COUNT) {
            let recipes = packages.iter().map(|package| &package.recipe);
            let graph = self
                .fetch_graph(
                    recipes
                        .clone()
                        .flat_map(|recipe| list_outputs(recipe))
                        .collect(),
                )
                .await?;
            states.extend(recipes.map(|recipe| PackageState::new(&graph, recipe)));
        }
        Ok(states)
    }

    /// A listing is not signed, but only the complete one gives the release's trie root. That covers
    /// every platform, and a publisher uses only those of the roster.
    async fn fetch_complete_listing(
        &self,
        sources: &[SourceLocation],
    ) -> anyhow::Result<Vec<Arc<Package>>> {
        let operators = self.head.roster.operators.iter();
        let mut platforms = BTreeSet::from_iter(operators.flat_map(|each| each.weights.keys()));
        platforms.insert(&self.platform);
        let mut packages = Vec::new();
        for platform in platforms {
            let reader = Self {
                platform: platform.clone(),
                ..*self
            };
            let names = Vec::from_iter(reader.search_names(sources).await?);
            packages.extend(reader.fetch_packages(&names).await?);
        }
        let (root, _) = build_trie(packages.iter().map(|package| package.to_trie_leaf()))?;
        let expected_root = if self.sequence == self.head.release.sequence {
            self.head.release.root
        } else {
            self.fetch_graph(BTreeSet::new()).await?.release.root
        };
        ensure!(
            root == expected_root,
            "the listing omits packages, or the release has a platform that no operator builds"
        );
        packages.retain(|package| package.recipe.platform == self.platform);
        Ok(packages)
    }

    async fn search_names(
        &self,
        sources: &[SourceLocation],
    ) -> Result<BTreeSet<PackageName>, ClientError> {
        let Query {
            channel,
            release_sequence,
            platform,
            ..
        } = self.create_query();
        let request = SearchRequest {
            channel,
            release_sequence,
            platform,
            text: String::new(),
        };
        let summaries = search_packages(self.client.get_http(), sources, request)
            .await
            .map_err(ClientError::Evidence)?;
        Ok(summaries.into_iter().map(|summary| summary.name).collect())
    }

    async fn fetch_packages(
        &self,
        names: &[PackageName],
    ) -> Result<Vec<Arc<Package>>, ClientError> {
        let mut packages = Vec::new();
        for names in names.chunks(MAX_QUERY_PACKAGE_COUNT) {
            let graph = self
                .fetch_graph(names.iter().cloned().map(OutputRef::from).collect())
                .await?;
            packages.extend(graph.list_roots().map(|report| report.package.clone()));
        }
        Ok(packages)
    }

    async fn fetch_graph(&self, roots: BTreeSet<OutputRef>) -> Result<VerifiedGraph, ClientError> {
        let query = Query {
            roots,
            ..self.create_query()
        };
        let mut client = self.client.clone();
        if self.is_log_silent.load(Relaxed)
            || matches!(self.head.freshness, Freshness::Current | Freshness::Old)
        {
            // A client without mirrors asks no replica.
            let settings = client.get_settings_mut();
            if std::mem::take(&mut settings.use_mirrors) {
                let urls = self.head.charter.services.mirror_urls.iter();
                settings
                    .sources
                    .extend(urls.map(|url| SourceLocation::parse(url)));
            }
        }
        let graph = client
            .fetch_graph_with_recency(query, Recency::Current)
            .await?;
        let has_unconfirmed_status = graph.packages.iter().any(|each| !each.status.is_known());
        if graph.freshness == Freshness::Old
            || graph.freshness == Freshness::Current && has_unconfirmed_status
        {
            self.is_log_silent.store(true, Relaxed);
        }
        Ok(graph)
    }

    fn create_query(&self) -> Query {
        Query {
            release_sequence: Some(self.sequence),
            platform: self.platform.clone(),
            ..Query::new(self.head.release.channel.clone(), [])
        }
    }
}

fn find_lookup_error<T>(result: &Result<T, ClientError>) -> Option<&LookupError> {
    match result {
        Err(ClientError::Evidence(
            FetchError::NotFound { claim, .. } | FetchError::NotKnown { claim, .. },
        )) => Some(claim),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use hearth_core::DrawPolicy;
    use hearth_evidence::Snapshot;
    use hearth_evidence::fixture::{TestLog, create_recipe, get_channel};
    use hearth_verify::{ClientState, Policy, Verifier};

    use super::*;

    #[test]
    fn unseen_yank_refuses_the_install() {
        let mut log = TestLog::new(4, DrawPolicy::DEFAULT);
        let mut recipe = create_recipe("tool", &[]);
        let output: OutputRef = "tool:binary".parse().unwrap();
        recipe
            .outputs
            .insert(output.output.clone(), ["binary".into()].into());
        log.publish_release(std::slice::from_ref(&recipe));
        log.build_recipe(&recipe);
        let directory = tempfile::tempdir().unwrap();
        log.write_mirror(directory.path());
        let query = Query {
            roots: [output.clone()].into(),
            ..Query::new(get_channel(), [])
        };
        let verifier = Verifier::new(
            log.genesis,
            Policy::default(),
            ClientState::default(),
            query,
        );
        let bundle = Snapshot::open(directory.path())
            .unwrap()
            .assemble_bundle(&verifier.create_request());
        let mut graph = verifier.verify_bundle(&bundle.unwrap()).unwrap();
        find_blob_to_install(&graph, &output).unwrap();

        graph.unseen_yanks.insert(recipe.name, [(1, 2)].into());
        let error = find_blob_to_install(&graph, &output).unwrap_err();
        assert!(matches!(error.downcast(), Ok(ClientError::UnseenYank(_))));
    }
}
