//! Decides whether an output could be had again after its eviction.
//!
//! Agreement between runs does not show that: three runs on one day agree on the date. So its producer
//! must be sealed, and each input must be kept for good or pass the same test. Sealing does not pin the
//! kernel, the processor or the file system, so two copies of a command's output always stay. Every
//! method blocks.

use std::collections::HashMap;
use std::io;

use hearth_core::{ActionId, BlobId, ClosureId, Content, Format, Job};
use hearth_store::StoreError;

use crate::Mirror;
use crate::follower::LogState;
use crate::store::Retention;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Node {
    /// Another run of this action reads the same inputs and sees the same host.
    Run(ActionId),
    /// The contents of this closure can be had.
    Closure(ClosureId),
}

/// Which copies of an output may be evicted.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum EvictableCopies {
    All,
    /// All but two.
    Redundant,
    /// The same, but only while disk space is low. An earlier sandbox built the output, and an earlier
    /// version may have evicted every copy.
    Absent,
}

/// Remembers its answers, so that one pass visits each node of the build graphs once.
pub(crate) struct RebuildCheck<'a> {
    mirror: &'a Mirror,
    /// A node is false while it is being visited, so an output that needs itself is never evicted.
    results: HashMap<Node, bool>,
    /// Whether a lost input counts as one that cannot be had.
    counts_losses: bool,
}

impl<'a> RebuildCheck<'a> {
    pub(crate) fn new(mirror: &'a Mirror, counts_losses: bool) -> Self {
        Self {
            mirror,
            results: HashMap::new(),
            counts_losses,
        }
    }

    /// The caller knows that nothing uses the candidate `id`.
    pub(crate) fn find_evictable_copies(
        &mut self,
        id: BlobId,
    ) -> io::Result<Option<EvictableCopies>> {
        let retention = self.mirror.store.find_row(id)?.map(|row| row.retention);
        if let Some(Retention::Speculative(_)) = retention {
            // It was refuted, so no release can need it.
            return Ok(Some(EvictableCopies::All));
        }
        let state = &self.mirror.state;
        match state.read(|state| find_sealed_producer(state, id))? {
            Some(action) if self.check_node(Node::Run(action))? => {
                state.read(|state| classify_job(state, &action))
            }
            _ => Ok(self
                .mirror
                .is_from_earlier_sandbox(id)?
                .then_some(EvictableCopies::Absent)),
        }
    }

    /// A depth-first search without recursion, since a chain of packages can be very long.
    fn check_node(&mut self, root: Node) -> io::Result<bool> {
        let mut stack = vec![(None, vec![root])];
        while let Some((_, needs)) = stack.last_mut() {
            let Some(need) = needs.pop() else {
                self.results
                    .extend(stack.pop().and_then(|(node, _)| Some((node?, true))));
                continue;
            };
            match self.results.get(&need) {
                Some(true) => continue,
                Some(false) => return Ok(false),
                None => self.results.insert(need, false),
            };
            match self.list_needs(need)? {
                Some(needs) => stack.push((Some(need), needs)),
                None => return Ok(false),
            }
        }
        Ok(true)
    }

    /// Returns the nodes that must hold for `node` to hold, or `None` if it does not.
    fn list_needs(&self, node: Node) -> io::Result<Option<Vec<Node>>> {
        let state = &self.mirror.state;
        match node {
            Node::Run(action) => state.read(|state| {
                let spec = state.get_spec(&action)?;
                let inputs = spec.map(|spec| spec.inputs.into_iter().map(Node::Closure).collect());
                Ok(if is_sealed(state, &action)? {
                    inputs
                } else {
                    None
                })
            }),
            Node::Closure(id) => {
                let Some((closure, _)) = state.read(|state| state.get_closure(&id))? else {
                    return Ok(None);
                };
                let needs = match closure.content {
                    Content::Empty => Some(None),
                    Content::Local(action) => Some(Some(Node::Run(action))),
                    Content::Blob(blob) => self.find_input_need(blob.id)?,
                };
                let dependencies = closure.runtime_dependencies.into_iter().map(Node::Closure);
                Ok(needs.map(|need| dependencies.chain(need).collect()))
            }
        }
    }

    /// Returns the run on which the input `id` depends, if it is not kept for good. The outer `None`
    /// means that it cannot be had.
    fn find_input_need(&self, id: BlobId) -> io::Result<Option<Option<Node>>> {
        let retention = self.mirror.store.find_row(id)?.map(|row| row.retention);
        let is_kept = retention.is_some_and(Retention::is_bound);
        let is_lost = self.counts_losses && self.mirror.repairs.lock().is_lost(id);
        if matches!(
            retention,
            Some(Retention::Irreplaceable(_) | Retention::Source)
        ) {
            return Ok((!is_lost).then_some(None));
        }
        self.mirror.state.read(|state| {
            let Some((action, _)) = state.find_producer(&id)? else {
                return Ok((is_kept && !is_lost).then_some(None));
            };
            let is_bound = state.get_action(&action)?.is_some_and(|action| {
                let mut blobs = action.bound_outputs.values().filter_map(Content::get_blob);
                blobs.any(|blob| blob.id == id)
            });
            Ok(match find_sealed_producer(state, id)? {
                // A release uses a dependent of a refuted speculative output only if another action
                // gave the same bytes, and the scheduler then rebuilds that one.
                _ if !is_bound => Some(None),
                _ if is_lost => None,
                Some(action) => Some(Some(Node::Run(action))),
                None => is_kept.then_some(None),
            })
        })
    }
}

impl Mirror {
    /// Returns which copies of `id` the job of its producer allows to be evicted.
    pub(crate) fn classify_output(&self, id: BlobId) -> io::Result<Option<EvictableCopies>> {
        self.state.read(|state| match state.find_producer(&id)? {
            Some((action, _)) => classify_job(state, &action),
            None => Ok(None),
        })
    }

    pub(crate) fn is_from_earlier_sandbox(&self, id: BlobId) -> io::Result<bool> {
        Ok(self.classify_output(id)? == Some(EvictableCopies::Absent))
    }
}

/// A recipe can bypass sealing, so no domain's output depends on the recipe of another.
fn find_sealed_producer(state: &LogState, id: BlobId) -> Result<Option<ActionId>, StoreError> {
    let Some((action, _)) = state.find_producer(&id)? else {
        return Ok(None);
    };
    Ok((is_sealed(state, &action)? && !state.is_shared_between_domains(&id)?).then_some(action))
}

/// Returns whether the job of `action` reads neither the host's clock nor its randomness.
fn is_sealed(state: &LogState, action: &ActionId) -> Result<bool, StoreError> {
    Ok(classify_job(state, action)?.is_some_and(|copies| copies != EvictableCopies::Absent))
}

/// Returns which copies of the outputs of `action` its job allows to be evicted.
fn classify_job(
    state: &LogState,
    action: &ActionId,
) -> Result<Option<EvictableCopies>, StoreError> {
    let Some(origin) = state.get_action(action)?.and_then(|action| action.origin) else {
        return Ok(None);
    };
    Ok(match &state.get_package(&origin.package)?.recipe.job {
        // The binary that built an older command may have had another executor or sandbox.
        Job::Command(job) => job.profile.get_seal_parameters().map(|_| {
            if job.profile.get_features().pins_file_times && origin.format == Format::V3 {
                EvictableCopies::Redundant
            } else {
                EvictableCopies::Absent
            }
        }),
        Job::Synthetic(job) => (job.nondeterminism_ppm == 0).then_some(EvictableCopies::All),
        Job::Import(_) => None,
    })
}
