//! The current charter and roster, for the commands that show or change them.

use hearth_api::LogClient;
use hearth_api::log::Receipt;
use hearth_core::{
    ChannelName, Charter, Format, NetworkId, RiskDivisor, Roster, Submission, TrustDomains,
};

use crate::context::Context;
use crate::network::{Network, NetworkArguments, convert_log_error};

pub(crate) struct NetworkState {
    pub(crate) id: NetworkId,
    pub(crate) genesis: Charter,
    pub(crate) charter: Charter,
    pub(crate) domains: TrustDomains,
    pub(crate) risk_divisor: RiskDivisor,
    pub(crate) roster: Roster,
    /// The channels whose latest release has an older format.
    pub(crate) old_format_channels: Vec<ChannelName>,
    pub(crate) log: LogClient,
}

impl NetworkState {
    pub(crate) async fn fetch(
        arguments: &NetworkArguments,
        context: &Context,
    ) -> anyhow::Result<Self> {
        let Network { genesis, log, .. } = arguments.connect(context)?;
        let (charter, roster, state) = log.fetch_heads().await.map_err(convert_log_error)?;
        Ok(Self {
            id: genesis.compute_network_id(),
            risk_divisor: RiskDivisor::from_amendments(&genesis, &state.amendments),
            domains: state.derive_domains(&genesis),
            old_format_channels: state
                .releases
                .into_iter()
                .filter(|(_, (_, release))| release.body.format != Format::LATEST)
                .map(|(channel, _)| channel)
                .collect(),
            genesis,
            charter,
            roster,
            log,
        })
    }

    pub(crate) async fn append(&self, submission: Submission) -> anyhow::Result<Receipt> {
        self.log.append(submission).await.map_err(convert_log_error)
    }
}
