//! The current charter and roster, for the commands that show or change them.

use hearth_api::log::{LogState, Receipt, Rejection};
use hearth_api::{LogClient, LogError};
use hearth_core::{
    Charter, NetworkId, RiskDivisor, RiskDivisors, RosterHistory, Submission, TrustDomains,
};

use crate::context::Context;
use crate::exit::ExitStatus;
use crate::network::{Network, NetworkArguments, convert_log_error};

pub(crate) struct NetworkState {
    pub(crate) id: NetworkId,
    pub(crate) genesis: Charter,
    pub(crate) charter: Charter,
    pub(crate) domains: TrustDomains,
    pub(crate) risk_divisor: RiskDivisor,
    state: LogState,
    pub(crate) log: LogClient,
}

impl NetworkState {
    pub(crate) async fn fetch(
        arguments: &NetworkArguments,
        context: &Context,
    ) -> anyhow::Result<Self> {
        let Network { genesis, log, .. } = arguments.connect(context)?;
        let (charter, state) = log
            .fetch_charter_and_state()
            .await
            .map_err(convert_log_error)?;
        Ok(Self {
            id: genesis.compute_network_id(),
            risk_divisor: RiskDivisors::from_amendments(&genesis, &state.amendments)
                .select_typical(&charter.services.target_policy),
            domains: state.derive_domains(&genesis),
            genesis,
            charter,
            state,
            log,
        })
    }

    pub(crate) async fn fetch_rosters(&self) -> anyhow::Result<RosterHistory> {
        self.log
            .fetch_roster_history(&self.state)
            .await
            .map_err(convert_log_error)
    }

    pub(crate) async fn append(&self, submission: Submission) -> anyhow::Result<Receipt> {
        let proposal_kind = match submission {
            Submission::Roster(_) | Submission::RosterChange(_) => Some(ROSTER_PROPOSAL),
            Submission::Amendment(_) => Some(CHARTER_PROPOSAL),
            _ => None,
        };
        self.log
            .append(submission)
            .await
            .map_err(|error| match proposal_kind {
                Some(kind) => kind.convert_error(error),
                None => convert_log_error(error),
            })
    }
}

/// What a proposal changes, and the command that writes one.
struct ProposalKind {
    subject: &'static str,
    command: &'static str,
}

const ROSTER_PROPOSAL: ProposalKind = ProposalKind {
    subject: "roster",
    command: "hearth roster propose",
};
const CHARTER_PROPOSAL: ProposalKind = ProposalKind {
    subject: "charter",
    command: "hearth network propose",
};

impl ProposalKind {
    fn convert_error(&self, error: LogError) -> anyhow::Error {
        let Self { subject, command } = self;
        let hint = match &error {
            LogError::Rejected(Rejection::Conflict(_)) => {
                let cause = format!("the {subject} has changed since this proposal was written");
                let hint = format!(
                    "propose the change again on the current {subject}, as with `{command}`, and sign the new proposal"
                );
                return ExitStatus::Refused
                    .wrap_with_hint(anyhow::Error::new(error).context(cause), hint);
            }
            LogError::Rejected(Rejection::Invalid(_)) => {
                "the log refuses this change whoever signs it; remove the cause, and propose it again if the change must differ"
            }
            LogError::Rejected(Rejection::Unauthorized(_)) => {
                "`hearth proposal show` lists the signers, and `hearth network show` the current keys"
            }
            _ => return convert_log_error(error),
        };
        ExitStatus::Refused.wrap_with_hint(error, hint)
    }
}
