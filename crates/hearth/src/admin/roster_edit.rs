//! Splits an edit of the roster into changes that each fit in a log entry.

use std::collections::BTreeMap;

use hearth_core::{MAX_ENTRY_BYTES, Operator, OperatorId, Roster, RosterChange, WeightCap, encode};

/// Leaves space in the log entry for 64 curator signatures.
const MAX_CHANGE_BYTES: usize = MAX_ENTRY_BYTES - 64 * 96 - 256;

#[derive(Debug, Default)]
pub(crate) struct RosterEdit {
    pub(crate) admissions: Vec<Operator>,
    pub(crate) replacements: BTreeMap<OperatorId, Operator>,
}

impl RosterEdit {
    pub(crate) fn is_empty(&self) -> bool {
        self.admissions.is_empty() && self.replacements.is_empty()
    }

    /// Returns at least one change. All are based on `base`, so each applies without the others.
    pub(crate) fn into_changes(self, base: &Roster, weight_cap: WeightCap) -> Vec<RosterChange> {
        let empty_change = RosterChange {
            base_sequence: base.sequence,
            base_hash: base.hash,
            weight_cap,
            admissions: Vec::new(),
            replacements: BTreeMap::new(),
        };
        let replacements = self
            .replacements
            .into_iter()
            .map(|(id, operator)| (Some(id), operator));
        let admissions = self.admissions.into_iter().map(|operator| (None, operator));
        let mut changes = Vec::new();
        let mut change = empty_change.clone();
        let mut byte_count = 0;
        for item in replacements.chain(admissions) {
            let item_bytes = encode(&item).len();
            if byte_count > 0 && byte_count + item_bytes > MAX_CHANGE_BYTES {
                changes.push(std::mem::replace(&mut change, empty_change.clone()));
                byte_count = 0;
            }
            byte_count += item_bytes;
            match item {
                (Some(id), operator) => change.replacements.extend([(id, operator)]),
                (None, operator) => change.admissions.push(operator),
            }
        }
        changes.push(change);
        changes
    }
}
