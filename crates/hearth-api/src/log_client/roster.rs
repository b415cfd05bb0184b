//! Downloads the roster that an attested state names.

use std::io;
use std::time::Duration;

use hearth_core::{CharterChange, Quorum, RosterHistory, decode};
use hearth_verify::{Leaf, RosterReplay};

use super::{LogClient, decode_body};
use crate::LogError;
use crate::log::{LogState, ROSTER_PATH};

/// With pages of 4 MiB, this covers every roster that a bundle can hold.
const MAX_PAGE_COUNT: usize = 64;

impl LogClient {
    /// Returns the rosters up to that of `state`, from a snapshot on. Their curators' signatures are
    /// verified, so a proposal that builds on the result certifies nothing that replicas made up.
    pub async fn fetch_roster_history(&self, state: &LogState) -> Result<RosterHistory, LogError> {
        let changes = state
            .amendments
            .iter()
            .map(|amendment| &amendment.body.change);
        let mut quorums: Vec<&Quorum> = vec![&self.get_genesis().curators];
        quorums.extend(changes.filter_map(|change| match change {
            CharterChange::Curators(quorum) => Some(quorum),
            _ => None,
        }));
        let sequence = state.roster_sequence;
        let mut replay = RosterReplay::new(self.replicas.network, Default::default());
        let mut start = 0;
        for page_count in 1.. {
            if replay.get_latest_history().get_roster().hash == state.roster_hash {
                break;
            }
            let apply_page = |body| {
                let leaves: Vec<Leaf> = decode_body(body)?;
                let mut next = replay.clone();
                for leaf in &leaves {
                    let entry = decode(&leaf.bytes).map_err(io::Error::other)?;
                    next.apply_entry(leaf.index, &entry, &quorums)
                        .map_err(io::Error::other)?;
                }
                let roster = next.get_latest_history().get_roster();
                let is_complete = roster.hash == state.roster_hash;
                let next_start = leaves.last().map_or(0, |leaf| leaf.index.saturating_add(1));
                if is_complete {
                    next.clone().finish().map_err(io::Error::other)?;
                } else if roster.sequence >= sequence
                    || next_start <= start
                    || page_count == MAX_PAGE_COUNT
                {
                    return Err(io::Error::other(format!(
                        "the leaves do not lead to roster {sequence}"
                    )));
                }
                Ok((next, next_start))
            };
            let path = format!("{ROSTER_PATH}?sequence={sequence}&start={start}");
            (replay, start) = self
                .get_decoded(&path, Duration::ZERO, &apply_page)
                .await?
                .0;
        }
        Ok(replay.get_latest_history().clone())
    }
}
