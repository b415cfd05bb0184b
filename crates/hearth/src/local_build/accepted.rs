//! The outputs that a network has accepted for a collection's dependencies.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use anyhow::Context as _;
use hearth_collection::{Collection, Difference};
use hearth_core::{ActionId, ChannelName, Content, OutputName, OutputRef};
use hearth_transfer::Fetcher;
use hearth_verify::Query;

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
        let (charter, state) = (tokio::time::timeout(LOG_TIMEOUT, network.fetch_heads()).await)
            .context("the log does not answer")??;
        let channel = network.select_channel(channel, &charter, context)?;
        let Some((_, release)) = state.releases.get(&channel) else {
            return Ok(None);
        };
        let difference = Difference::fetch(&network.log, collection, release.body.root).await?;
        let new_names: BTreeSet<_> = (difference.added.iter().chain(&difference.changed))
            .map(|index| &collection.get_graph().get_package(*index).recipe.name)
            .collect();
        outputs.retain(|output| !new_names.contains(&output.package));
        if outputs.is_empty() {
            return Ok(None);
        }
        let client = arguments.open_client(context, Some(channel.clone()), None)?;
        let query = Query {
            roots: outputs,
            ..Query::new(channel, [])
        };
        let graph = client
            .fetch_graph(query)
            .await
            .map_err(convert_client_error)?;
        let actions = graph.packages.iter().filter_map(|package| {
            let outputs = package
                .outputs
                .iter()
                .filter_map(|output| Some((output.name.clone(), output.content?)));
            Some((package.action?, outputs.collect()))
        });
        Ok(Some(Self {
            actions: actions.collect(),
            fetcher: Fetcher::new(
                client.get_http().clone(),
                client.list_blob_sources(&graph.charter),
            ),
        }))
    }
}
