//! Spreads a cache's evidence requests over its upstream servers, and avoids those that stall.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use hearth_io::HttpUrl;
use parking_lot::Mutex;
use tokio::time::Instant;

/// For how long a server that stalled or was overtaken is asked last.
const DEMOTION_DURATION: Duration = Duration::from_secs(30);

#[derive(Default, Clone, Copy)]
struct ServerLoad {
    request_count: usize,
    answered_at: Option<Instant>,
    demoted_until: Option<Instant>,
}

/// Clones share the loads.
#[derive(Default, Clone)]
pub(super) struct Balancer(Arc<Mutex<HashMap<HttpUrl, ServerLoad>>>);

/// Counts as a request to its server until it is dropped.
pub(super) struct UpstreamLease {
    balancer: Balancer,
    url: HttpUrl,
}

impl Balancer {
    /// Moves the demoted ones of `indexes`, which refer to `urls`, to the end. With `is_spread`, servers
    /// with fewer requests come first and equal ones take turns, so that a retry reaches another.
    pub(super) fn sort_indexes(&self, indexes: &mut [usize], urls: &[HttpUrl], is_spread: bool) {
        let loads = self.0.lock();
        let now = Instant::now();
        indexes.sort_by_key(|&index| {
            let load = loads.get(&urls[index]).copied().unwrap_or_default();
            let order = is_spread.then_some((load.request_count, load.answered_at));
            (load.demoted_until > Some(now), order)
        });
    }

    pub(super) fn start_request(&self, url: &HttpUrl) -> UpstreamLease {
        self.update_load(url, |load| load.request_count += 1);
        UpstreamLease {
            balancer: self.clone(),
            url: url.clone(),
        }
    }

    /// Puts the server last among those with as many requests.
    pub(super) fn record_turn(&self, url: &HttpUrl) {
        self.update_load(url, |load| load.answered_at = Some(Instant::now()));
    }

    pub(super) fn demote_server(&self, url: &HttpUrl) {
        let end = Instant::now() + DEMOTION_DURATION;
        self.update_load(url, |load| load.demoted_until = Some(end));
    }

    fn update_load(&self, url: &HttpUrl, update: impl FnOnce(&mut ServerLoad)) {
        update(self.0.lock().entry(url.clone()).or_default());
    }
}

impl UpstreamLease {
    pub(super) fn demote_server(&self) {
        self.balancer.demote_server(&self.url);
    }
}

impl Drop for UpstreamLease {
    fn drop(&mut self) {
        self.balancer
            .update_load(&self.url, |load| load.request_count -= 1);
    }
}
