//! Recent bundles, so that a crowd that installs the same packages costs one assembly.
//!
//! A bundle stays valid under its own checkpoint forever. It is reused under a newer head only if
//! no later leaf can add anything that its request needs.

use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

use crate::answer::Answer;
use crate::layout::Head;

const MAX_TOTAL_BYTES: usize = 256 << 20;
/// Bounds how old a served checkpoint is.
const MAX_AGE: Duration = Duration::from_secs(5);

/// The BLAKE3 hash of a request's body.
pub(crate) type RequestHash = [u8; 32];

struct Response {
    body: Answer,
    log_size: u64,
    /// `Some` for a final bundle: it is reused until a release, a revocation or any other control
    /// entry is logged.
    control_entry_count: Option<u64>,
    created_at: Instant,
}

#[derive(Default)]
pub(crate) struct ResponseCache {
    responses: HashMap<RequestHash, Response>,
    /// Every insertion that has not expired, oldest first, with the size that it is charged.
    insertions: VecDeque<(Instant, RequestHash, usize)>,
    total_bytes: usize,
}

impl ResponseCache {
    pub(crate) fn get_total_bytes(&self) -> usize {
        self.total_bytes
    }

    pub(crate) fn get_body(&self, request: &RequestHash, head: &Head) -> Option<Answer> {
        let response = self.responses.get(request)?;
        let is_current = response.log_size == head.get_size()
            || response.control_entry_count == Some(head.count_control_entries());
        (is_current && response.created_at.elapsed() < MAX_AGE).then(|| response.body.clone())
    }

    pub(crate) fn insert_body(
        &mut self,
        request: RequestHash,
        head: &Head,
        body: Answer,
        is_final: bool,
    ) {
        let created_at = Instant::now();
        self.total_bytes += body.get_size();
        self.insertions
            .push_back((created_at, request, body.get_size()));
        let control_entry_count = is_final.then(|| head.count_control_entries());
        self.responses.insert(
            request,
            Response {
                body,
                log_size: head.get_size(),
                control_entry_count,
                created_at,
            },
        );
        while let Some((time, request, size)) = self.insertions.pop_front_if(|(time, ..)| {
            self.total_bytes > MAX_TOTAL_BYTES || created_at - *time > MAX_AGE
        }) {
            self.total_bytes -= size;
            if self
                .responses
                .get(&request)
                .is_some_and(|response| response.created_at == time)
            {
                self.responses.remove(&request);
            }
        }
    }
}
