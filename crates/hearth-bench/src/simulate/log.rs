//! The model of the log: it admits entries by the real rules, with no signatures or replicas.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use hearth_core::{
    ActionId, BlobRef, ChannelName, Charter, Delegation, DrawPolicy, Entry, Evidence, KeyIndex,
    LoggedRecord, MultiSigned, Object, ObjectBatch, Operator, OperatorId, Outcome, Platform,
    PublicKey, Quorum, Recipe, Record, Release, RosterHash, RosterUpdate, SecretKey, Services,
    Signature, Signed, Standing, build_trie, hash_in_domain,
};
use hearth_ledger::Ledger;

use crate::workload::Fleet;

const NO_SIGNATURE: Signature = Signature([0; 64]);

pub(super) fn wrap_unsigned<T>(body: T) -> Signed<T> {
    Signed {
        body,
        signer: PublicKey([0; 32]),
        signature: NO_SIGNATURE,
    }
}

/// Returns a ledger with the roster and one key for each machine, whose index is the machine's.
pub(super) fn create_ledger(
    fleet: &Fleet,
    weights: &[u32],
    target_policy: DrawPolicy,
) -> Result<Ledger> {
    let genesis = Charter {
        origin: "simulation".to_owned(),
        sequence: 0,
        curators: Quorum {
            threshold: 0,
            keys: BTreeSet::new(),
        },
        channels: BTreeMap::new(),
        replicas: Vec::new(),
        services: Services {
            mirror_urls: Vec::new(),
            schedulers: Vec::new(),
            target_policy,
        },
    };
    let mut ledger = Ledger::new(&genesis);
    ledger.apply_entry(&Entry::Genesis(Box::new(genesis)))?;
    let mut changes = BTreeMap::new();
    for (index, &weight) in (0..).zip(weights) {
        let operator = Operator {
            name: format!("operator-{index}").parse()?,
            root_key: SecretKey::from_seed(hash_in_domain("operator", &index)).public_key(),
            weights: [(Platform::get_host(), weight)].into(),
        };
        changes.insert(OperatorId(index), operator);
    }
    let body = RosterUpdate {
        previous: RosterHash([0; 32]),
        changes,
    };
    ledger.apply_entry(&Entry::Roster(MultiSigned {
        body,
        signatures: BTreeMap::new(),
    }))?;
    for (index, (operator, _)) in (0..).zip(fleet.list_machines()) {
        let (operator, key) = (
            OperatorId(operator as u32),
            PublicKey(hash_in_domain("machine", &index)),
        );
        let delegation = wrap_unsigned(Delegation { operator, key });
        ledger.apply_entry(&Entry::Delegation {
            delegation,
            key_index: KeyIndex(index),
        })?;
    }
    Ok(ledger)
}

/// Returns the entries that publish `recipes` as the next release of `channel`.
pub(super) fn create_release_entries(
    ledger: &Ledger,
    channel: &str,
    recipes: &[Arc<Recipe>],
    supersedes_previous: bool,
    reference_operator: Option<OperatorId>,
) -> Result<[Entry; 2]> {
    let channel: ChannelName = channel.parse()?;
    let (root, nodes) = build_trie(
        recipes
            .iter()
            .map(|recipe| (&recipe.name, recipe.compute_id())),
    )?;
    let nodes = nodes.into_iter().map(|(_, node)| Object::Node(node));
    let objects = recipes
        .iter()
        .cloned()
        .map(Object::Recipe)
        .chain(nodes)
        .collect();
    let previous = ledger
        .find_release(&channel, None)
        .map(|index| &ledger.get_releases()[index]);
    let release = Release {
        channel: channel.clone(),
        sequence: previous.map_or(0, |previous| previous.release.sequence) + 1,
        expires_at: u64::MAX,
        root,
        supersedes_previous,
        reference_operator,
        message: String::new(),
    };
    Ok([
        Entry::Objects(wrap_unsigned(ObjectBatch { channel, objects })),
        Entry::Release(wrap_unsigned(release)),
    ])
}

/// Returns `None` for a record that the log already has, or whose action is not scheduled.
pub(super) fn admit_record(
    ledger: &Ledger,
    key_index: KeyIndex,
    record: Record,
) -> Option<LoggedRecord> {
    let operator = ledger.get_keys()[key_index.0 as usize].operator;
    let action = ledger.find_action(&record.action)?;
    let mut earlier = action
        .list_records()
        .filter(|each| each.operator == operator);
    if earlier.clone().any(|each| each.outcome == record.outcome) {
        return None;
    }
    let standing = match record.outcome {
        Outcome::Success { .. }
            if earlier
                .clone()
                .all(|each| each.standing != Standing::Vouches) =>
        {
            Standing::Vouches
        }
        Outcome::Failure { .. } if earlier.next().is_none() => Standing::FirstFailure,
        _ => Standing::Repeated,
    };
    Some(LoggedRecord {
        record,
        schedule_index: ledger.get_draw(action).schedule_index,
        key_index,
        signature: NO_SIGNATURE,
        operator,
        standing,
    })
}

/// Returns the entry that binds `output`, if its vouchers pass and nothing is bound yet.
pub(super) fn derive_evidence(ledger: &Ledger, id: ActionId, output: BlobRef) -> Option<Entry> {
    let action = ledger
        .find_action(&id)
        .filter(|action| action.binding.is_none())?;
    let vouchers = action
        .list_votes()
        .filter(|vote| vote.output == Some(output));
    ledger
        .create_judge(action)?
        .check_vouchers(vouchers.map(|vote| vote.operator))?;
    let draw = ledger.get_draw(action);
    let (seed, roster_sequence) = (draw.seed?, draw.roster_sequence);
    Some(Entry::Evidence(Evidence {
        action: id,
        output,
        seed,
        roster_sequence,
        witnesses: Vec::new(),
    }))
}
