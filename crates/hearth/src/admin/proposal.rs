//! A roster update, an amendment or an epoch in a file, which collects signatures offline.

use std::path::Path;

use anyhow::Context;
use hearth_api::{list_node_urls, parse_node_url};
use hearth_core::{
    Amendment, Charter, CharterChange, MultiSigned, NetworkId, Operator, PublicKey, QuorumError,
    RosterChange, RosterUpdate, Submission, WeightCap,
};
use hearth_io::hint::add_hint;
use hearth_io::key_file::read_key_file;
use hearth_io::{Diagnostic, TomlFile};
use hearth_log::Epoch;
use serde::{Deserialize, Serialize};

use super::CuratorKey;

const PROPOSAL_VERSION: u32 = 1;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Change {
    /// Only earlier versions write this.
    Roster(MultiSigned<RosterUpdate>),
    RosterChanges(Vec<MultiSigned<RosterChange>>),
    Amendment(MultiSigned<Amendment>),
    Epoch(MultiSigned<Epoch>),
}

/// Stored as JSON. The signatures cover the canonical encoding, not the file's text.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Proposal {
    version: u32,
    pub network: NetworkId,
    change: Change,
}

impl Proposal {
    pub(crate) fn from_roster_changes(network: NetworkId, changes: Vec<RosterChange>) -> Self {
        let changes = changes
            .into_iter()
            .map(|change| MultiSigned::new(&network, [], change));
        let change = Change::RosterChanges(changes.collect());
        Self {
            version: PROPOSAL_VERSION,
            network,
            change,
        }
    }

    pub(crate) fn from_charter_change(
        network: NetworkId,
        charter: &Charter,
        change: CharterChange,
    ) -> Self {
        let amendment = Amendment {
            previous: charter.compute_hash(),
            change,
        };
        let change = Change::Amendment(MultiSigned::new(&network, [], amendment));
        Self {
            version: PROPOSAL_VERSION,
            network,
            change,
        }
    }

    pub(crate) fn from_epoch(network: NetworkId, epoch: MultiSigned<Epoch>) -> Self {
        Self {
            version: PROPOSAL_VERSION,
            network,
            change: Change::Epoch(epoch),
        }
    }

    pub(crate) fn get_epoch(&self) -> Option<&MultiSigned<Epoch>> {
        match &self.change {
            Change::Epoch(epoch) => Some(epoch),
            Change::Roster(_) | Change::RosterChanges(_) | Change::Amendment(_) => None,
        }
    }

    pub(crate) fn read(path: &Path) -> Result<Self, Diagnostic> {
        let create_error = |message: String| {
            Diagnostic::new(path, message)
                .with_hint("`hearth roster propose` and `hearth network propose` write proposals")
        };
        let proposal: Self = serde_json::from_str(&TomlFile::read(path)?.text)
            .map_err(|error| create_error(format!("invalid proposal: {error}")))?;
        if proposal.version != PROPOSAL_VERSION {
            return Err(create_error(format!(
                "unsupported proposal version {}",
                proposal.version
            )));
        }
        proposal.verify_signatures().map_err(|error| {
            let message = format!("the proposal was changed after it was signed: {error}");
            Diagnostic::new(path, message).with_hint("get an unchanged copy from its author")
        })?;
        Ok(proposal)
    }

    fn verify_signatures(&self) -> Result<(), QuorumError> {
        let network = &self.network;
        match &self.change {
            Change::Roster(update) => update.verify_signatures(network),
            Change::RosterChanges(changes) => changes
                .iter()
                .try_for_each(|change| change.verify_signatures(network)),
            Change::Amendment(amendment) => amendment.verify_signatures(network),
            Change::Epoch(epoch) => epoch.verify_signatures(network),
        }
    }

    pub(crate) fn write(&self, path: &Path) -> anyhow::Result<()> {
        let text = serde_json::to_string_pretty(self)? + "\n";
        Ok(hearth_io::fs::write_user_file(path, text.as_bytes())?)
    }

    pub(crate) fn add_signature(&mut self, key_file: &Path) -> anyhow::Result<()> {
        let network = &self.network;
        match &mut self.change {
            Change::Roster(update) => update.add_signature(network, &read_key_file(key_file)?),
            Change::RosterChanges(changes) => {
                let key = read_key_file(key_file)?;
                for change in changes {
                    change.add_signature(network, &key);
                }
            }
            Change::Amendment(amendment) => {
                amendment.add_signature(network, &read_key_file(key_file)?);
            }
            Change::Epoch(epoch) => CuratorKey::read(key_file)?.sign_epoch(network, epoch)?,
        }
        Ok(())
    }

    pub(crate) fn list_signers(&self) -> Vec<PublicKey> {
        let signatures = match &self.change {
            Change::Roster(update) => &update.signatures,
            Change::RosterChanges(changes) => {
                let keys = changes
                    .iter()
                    .take(1)
                    .flat_map(|first| first.signatures.keys().copied());
                return keys
                    .filter(|key| {
                        changes
                            .iter()
                            .all(|change| change.signatures.contains_key(key))
                    })
                    .collect();
            }
            Change::Amendment(amendment) => &amendment.signatures,
            Change::Epoch(epoch) => &epoch.signatures,
        };
        signatures.keys().copied().collect()
    }

    /// Describes everything that a signature agrees to, for a signer with no connection.
    pub(crate) fn describe_change(&self) -> anyhow::Result<String> {
        let mut text = format!("Network {}\n", self.network);
        match &self.change {
            Change::Roster(update) => {
                for (id, operator) in &update.body.changes {
                    text += &format!("Operator {} is {}\n", id.0, describe_operator(operator));
                }
            }
            Change::RosterChanges(changes) => {
                text.extend(
                    changes
                        .iter()
                        .map(|change| describe_roster_change(&change.body)),
                );
            }
            Change::Epoch(MultiSigned { body, .. }) => {
                text += &format!(
                    "Epoch {} keeps the {} entries of {:?}, with {} amendments, and gives up all others\nRoot {}\nReplicas {:?} start it\n",
                    body.number,
                    body.base.size,
                    body.base_source,
                    body.amendments.len(),
                    body.base.format_root(),
                    Vec::from_iter(body.signers.keys())
                );
            }
            Change::Amendment(amendment) => match &amendment.body.change {
                CharterChange::Domain {
                    channel,
                    joins: Some(other),
                } => {
                    text += &format!(
                        "Channel {channel} joins the trust domain of {other}, and accepts its builds\n"
                    );
                }
                CharterChange::Domain {
                    channel,
                    joins: None,
                } => {
                    text += &format!("Channel {channel} moves to a new trust domain\n");
                }
                change => {
                    text += "The charter gets this section:\n";
                    text += &toml::to_string_pretty(change).context("invalid change")?;
                }
            },
        }
        Ok(text)
    }

    /// Returns `None` for an epoch, which is no entry of the log.
    pub(crate) fn into_submissions(self) -> Option<Vec<Submission>> {
        Some(match self.change {
            Change::Roster(update) => vec![Submission::Roster(update)],
            Change::RosterChanges(changes) => {
                changes.into_iter().map(Submission::RosterChange).collect()
            }
            Change::Amendment(amendment) => vec![Submission::Amendment(amendment)],
            Change::Epoch(_) => return None,
        })
    }
}

fn describe_operator(operator: &Operator) -> String {
    let weights = operator
        .weights
        .iter()
        .map(|(platform, weight)| format!("weight {weight} on {platform}"))
        .reduce(|left, right| format!("{left}, {right}"))
        .unwrap_or_else(|| "suspended".to_owned());
    format!(
        "{}, root key {}, {weights}",
        operator.name, operator.root_key
    )
}

fn describe_roster_change(change: &RosterChange) -> String {
    let cap = match change.weight_cap {
        WeightCap::None => "not capped".to_owned(),
        WeightCap::Colluders { parts_per_million } => {
            format!(
                "capped for {}% of colluding operators",
                f64::from(parts_per_million) / 1e4
            )
        }
        WeightCap::Mean => "capped at 1.5 times the mean".to_owned(),
    };
    let mut text = format!(
        "Based on roster {} with hash {}; weights are {cap}\n",
        change.base_sequence, change.base_hash
    );
    for (id, operator) in &change.replacements {
        text += &format!("Operator {} is {}\n", id.0, describe_operator(operator));
    }
    for operator in &change.admissions {
        text += &format!("Admits {}\n", describe_operator(operator));
    }
    text
}

/// Returns the one change that turns `current` into `edited`.
pub(crate) fn find_charter_change(
    current: &Charter,
    edited: &Charter,
) -> anyhow::Result<CharterChange> {
    for url in list_node_urls(edited) {
        if list_node_urls(current).all(|known| known != url) {
            parse_node_url(url).map_err(anyhow::Error::msg)?;
        }
    }
    anyhow::ensure!(
        edited.origin == current.origin,
        "a network's origin cannot change"
    );
    if edited.sequence != current.sequence {
        let error = anyhow::anyhow!(
            "the file is based on charter {}, but the network is at charter {}",
            edited.sequence,
            current.sequence
        );
        return Err(add_hint(
            error,
            "edit a new copy from `hearth network show`",
        ));
    }
    if let Some(channel) = current
        .channels
        .keys()
        .find(|name| !edited.channels.contains_key(*name))
    {
        anyhow::bail!("channel {channel} cannot be removed");
    }
    let publishers = edited
        .channels
        .clone()
        .into_iter()
        .map(|(channel, keys)| CharterChange::Publishers { channel, keys });
    let sections = [
        CharterChange::Curators(edited.curators.clone()),
        CharterChange::Replicas(edited.replicas.clone()),
        CharterChange::Services(edited.services.clone()),
    ];
    let unchanged = Charter {
        sequence: current.sequence + 1,
        ..current.clone()
    };
    let mut changes = Vec::new();
    for change in sections.into_iter().chain(publishers) {
        if current.apply_change(change.clone())? != unchanged {
            changes.push(change);
        }
    }
    match changes.len() {
        0 => anyhow::bail!("the file equals the current charter"),
        1 => Ok(changes.remove(0)),
        count => Err(add_hint(
            anyhow::anyhow!("the file changes {count} sections, which different parties may sign"),
            "change one of `curators`, `replicas`, `services` or a channel in each proposal",
        )),
    }
}

#[cfg(test)]
mod tests {
    use hearth_core::{CharterHash, DrawPolicy, Services};

    use super::*;

    #[test]
    fn a_proposal_file_keeps_every_bit_of_max_forgery_risk() {
        let directory = tempfile::tempdir().unwrap();
        let network = NetworkId([0; 32]);
        let path = directory.path().join("proposal.json");
        for max_forgery_risk in [1e-30, 1e-23, 0.5_f64.powi(30)] {
            let services = Services {
                mirror_urls: Vec::new(),
                schedulers: Vec::new(),
                target_policy: DrawPolicy {
                    max_forgery_risk,
                    ..DrawPolicy::DEFAULT
                },
            };
            let amendment = Amendment {
                previous: CharterHash([0; 32]),
                change: CharterChange::Services(services),
            };
            let change = Change::Amendment(MultiSigned::new(&network, [], amendment.clone()));
            Proposal {
                version: PROPOSAL_VERSION,
                network,
                change,
            }
            .write(&path)
            .unwrap();
            let change = Proposal::read(&path).unwrap().change;
            assert!(matches!(change, Change::Amendment(signed) if signed.body == amendment));
        }
    }
}
