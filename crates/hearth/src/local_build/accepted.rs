//! The outputs that a network has accepted for a collection's dependencies.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use anyhow::Context as _;
use hearth_client::ClientError;
use hearth_collection::Collection;
use hearth_core::{
    ActionId, ChannelName, Content, OutputName, OutputRef, Platform, resolve_action,
};
use hearth_evidence::{SearchRequest, search_packages};
use hearth_transfer::Fetcher;
use hearth_verify::{Query, VerifiedGraph};

use crate::client::convert_client_error;
use crate::context::Context;
use crate::network::NetworkArguments;

/// A build does not need the network, so it waits no longer than this for the log's first answer.
const LOG_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) struct AcceptedOutputs {
    /// The outputs that the client's policy accepts, as for an install.
    pub actions: HashMap<ActionId, BTreeMap<OutputName, Content>>,
    pub fetcher: Fetcher,
}

impl AcceptedOutputs {
    /// Verifies those of `outputs` whose packages the channel has. Returns `None` if it has none.
    pub(super) async fn fetch(
        arguments: &NetworkArguments,
        channel: Option<ChannelName>,
        collection: &Collection,
        mut outputs: BTreeSet<OutputRef>,
        context: &Context,
    ) -> anyhow::Result<Option<Self>> {
        let network = arguments.connect(context)?;
        let (charter, state) = tokio::time::timeout(LOG_TIMEOUT, network.fetch_heads())
            .await
            .context("the log does not answer")??;
        let channel = network.select_channel(channel, &charter, context)?;
        if !state.releases.contains_key(&channel) {
            return Ok(None);
        }
        let client = arguments.open_client(context, Some(channel.clone()), None)?;
        // The listing only keeps new packages out of the query, so it need not be verified.
        let request = SearchRequest {
            channel: channel.clone(),
            release_sequence: None,
            platform: Platform::get_host(),
            text: String::new(),
        };
        let listing = search_packages(client.get_http(), &client.list_evidence_sources()?, request)
            .await
            .map_err(|error| convert_client_error(ClientError::Evidence(error)))?;
        let names = BTreeSet::from_iter(listing.iter().map(|summary| &summary.name));
        outputs.retain(|output| names.contains(&output.package));
        if outputs.is_empty() {
            return Ok(None);
        }
        let query = Query {
            roots: outputs,
            ..Query::new(channel, [])
        };
        let graph = client
            .fetch_graph(query)
            .await
            .map_err(convert_client_error)?;
        Ok(Some(Self {
            actions: index_by_local_action(&graph, collection),
            fetcher: Fetcher::new(
                client.get_http().clone(),
                client.list_blob_sources(&graph.charter),
            ),
        }))
    }
}

/// Indexes the usable outputs of `graph` by the ids that their actions have in the trust domain of
/// `collection`. A build needs no network, so it may not know the channel's domain.
fn index_by_local_action(
    graph: &VerifiedGraph,
    collection: &Collection,
) -> HashMap<ActionId, BTreeMap<OutputName, Content>> {
    let first_package = collection.get_graph().get_packages().first();
    let domain = first_package.and_then(|each| each.recipe.get_domain());
    let mut actions = HashMap::<_, BTreeMap<_, _>>::new();
    let mut closures = HashMap::new();
    for package in &graph.packages {
        let recipe = package.package.to_domain(domain.unwrap_or_default()).recipe;
        let get_closure = |input: &OutputRef| closures.get(input).copied();
        let Some((action, spec)) = resolve_action(recipe.compute_id(), &recipe, get_closure) else {
            continue;
        };
        for output in &package.outputs {
            let content = match output.content {
                None => continue,
                Some(Content::Local(_)) => Content::Local(action),
                Some(content) => content,
            };
            let closure = spec.create_closure(&recipe, &output.name, content);
            let name = OutputRef {
                package: recipe.name.clone(),
                output: output.name.clone(),
            };
            closures.insert(name, closure.compute_id());
            actions
                .entry(action)
                .or_default()
                .insert(output.name.clone(), content);
        }
    }
    actions
}
