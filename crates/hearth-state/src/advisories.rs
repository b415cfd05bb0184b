//! Each channel's current yanks, as a circular doubly linked list of rows in log order. An advisory
//! changes a constant number of rows. Readers use an index of them in memory.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{Advisory, ChannelName, Signed, hash_in_domain};
use hearth_store::{Key, Store, StoreError};
use hearth_verify::YankIndex;

use crate::State;
use crate::tables::AdvisoryKey;

type NodeId = [u8; 32];

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct AdvisoryNode {
    previous_id: NodeId,
    next_id: NodeId,
    /// The yank with its leaf index, or `None` in the list's sentinel.
    yank: Option<(u64, Signed<Advisory>)>,
}

fn compute_sentinel_id(channel: &ChannelName) -> NodeId {
    hash_in_domain("channel", channel)
}

impl<S: Store> State<S> {
    /// Returns the yanks of `channel` that are not withdrawn, in constant time. Later entries do not
    /// change the result, so it is read without the state's lock.
    pub fn get_yanks(&self, channel: &ChannelName) -> Arc<YankIndex> {
        self.yanks.get(channel).cloned().unwrap_or_default()
    }

    fn get_yanks_mut(&mut self, channel: &ChannelName) -> &mut YankIndex {
        Arc::make_mut(self.yanks.entry(channel.clone()).or_default())
    }

    pub(crate) fn load_yanks(&mut self) -> Result<(), StoreError> {
        for key in AdvisoryKey::list_keys(&self.store)? {
            if let Some((index, Signed { body, .. })) = key.require_row(&self.store)?.yank {
                self.get_yanks_mut(&body.channel).insert_yank(index, body);
            }
        }
        Ok(())
    }

    pub(crate) fn apply_advisory(&mut self, signed: &Signed<Advisory>) -> Result<(), StoreError> {
        let advisory = &signed.body;
        let id = hash_in_domain(
            "yank",
            &(&advisory.channel, &advisory.package, &advisory.version),
        );
        if let Some(old) = AdvisoryKey(id).read_row(&self.store)? {
            self.update_advisory_node(old.previous_id, |node| node.next_id = old.next_id)?;
            self.update_advisory_node(old.next_id, |node| node.previous_id = old.previous_id)?;
            AdvisoryKey(id).delete_row(&mut self.store);
            if let Some((index, _)) = old.yank {
                self.get_yanks_mut(&advisory.channel)
                    .remove_yank(index, &advisory.package);
            }
        }
        if !advisory.is_yanked {
            return Ok(());
        }
        let index = self.get_size();
        self.get_yanks_mut(&advisory.channel)
            .insert_yank(index, advisory.clone());
        let sentinel_id = compute_sentinel_id(&advisory.channel);
        let mut sentinel =
            AdvisoryKey(sentinel_id)
                .read_row(&self.store)?
                .unwrap_or(AdvisoryNode {
                    previous_id: sentinel_id,
                    next_id: sentinel_id,
                    yank: None,
                });
        let last = AdvisoryNode {
            previous_id: std::mem::replace(&mut sentinel.previous_id, id),
            next_id: sentinel_id,
            yank: Some((index, signed.clone())),
        };
        AdvisoryKey(sentinel_id).write_row(&mut self.store, &sentinel);
        AdvisoryKey(id).write_row(&mut self.store, &last);
        self.update_advisory_node(last.previous_id, |node| node.next_id = id)
    }

    fn update_advisory_node(
        &mut self,
        id: NodeId,
        update: impl FnOnce(&mut AdvisoryNode),
    ) -> Result<(), StoreError> {
        let mut node = AdvisoryKey(id).require_row(&self.store)?;
        update(&mut node);
        AdvisoryKey(id).write_row(&mut self.store, &node);
        Ok(())
    }
}
