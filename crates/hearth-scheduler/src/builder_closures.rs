//! Which closure nodes this node has sent to each builder.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use hearth_api::closures::{ClosureEncoder, SentNodes};
use hearth_api::scheduler::PollResponse;
use hearth_core::PublicKey;

/// The table is replaced this often, so that its size and the builders' follow the current work.
const TABLE_LIFETIME: Duration = Duration::from_secs(900);

pub(crate) struct BuilderClosures {
    created_at: Instant,
    encoder: ClosureEncoder,
    /// Each has the `closure_decoder_id` of the poll that was last answered with an assignment.
    builders: HashMap<PublicKey, (u64, SentNodes)>,
}

impl BuilderClosures {
    pub(crate) fn new() -> Self {
        Self {
            created_at: Instant::now(),
            encoder: ClosureEncoder::default(),
            builders: HashMap::new(),
        }
    }

    /// Moves the closures of the assignments in `response` to its field `closures`.
    pub(crate) fn encode_response(
        &mut self,
        signer: PublicKey,
        decoder_id: u64,
        response: &mut PollResponse,
    ) {
        if self.created_at.elapsed() > TABLE_LIFETIME {
            *self = Self::new();
        }
        if response.assignments.is_empty() {
            return;
        }
        let builder = self.builders.entry(signer).or_default();
        if builder.0 != decoder_id {
            *builder = (decoder_id, SentNodes::default());
        }
        let tasks = response.assignments.iter_mut().map(|each| &mut each.task);
        response.closures = self.encoder.encode_closures(&mut builder.1, tasks);
    }
}
