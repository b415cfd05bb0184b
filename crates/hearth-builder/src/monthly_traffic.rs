//! Holds a builder's traffic against its owner's `max_monthly_bytes`.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::{Request, State};
use axum::middleware::{Next, from_fn_with_state};
use bytesize::ByteSize;
use hearth_io::{HttpError, TrafficShaper};
use hearth_mirror::cache::{LIMITED_DAY_COUNT, UsageFile, get_current_day};
use hearth_transfer::run_blocking;
use tokio::time::sleep;

const USAGE_FILE_NAME: &str = "traffic-bytes";
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A crash loses the count of at most this time.
const SAVE_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub(crate) struct MonthlyTraffic {
    shaper: TrafficShaper,
    file: Arc<UsageFile>,
    pub(crate) max_bytes: u64,
}

impl MonthlyTraffic {
    pub(crate) fn open(
        directory: &Path,
        shaper: TrafficShaper,
        max_bytes: u64,
    ) -> io::Result<Self> {
        Ok(Self {
            shaper,
            file: UsageFile::open(directory.join(USAGE_FILE_NAME))?.into(),
            max_bytes,
        })
    }

    /// Adds the latest traffic to the usage, and returns the month's total.
    pub(crate) fn update_usage(&self) -> u64 {
        let mut usage = self.file.lock_usage();
        usage.add_bytes(get_current_day(), self.shaper.take_byte_count())
    }

    /// Fails with the reason why the builder takes no run.
    pub(crate) fn check_limit(&self) -> Result<(), String> {
        if self.update_usage() < self.max_bytes {
            return Ok(());
        }
        Err(format!(
            "the traffic of the last {LIMITED_DAY_COUNT} days has reached `max_monthly_bytes`, {}",
            ByteSize(self.max_bytes).display().si()
        ))
    }

    pub(crate) async fn wait_for_limit(&self) {
        while self.check_limit().is_ok() {
            sleep(CHECK_INTERVAL).await;
        }
    }

    pub(crate) async fn save_usage(&self) {
        self.update_usage();
        let file = self.file.clone();
        if let Err(error) = run_blocking(move || file.save_usage()).await {
            tracing::warn!(%error, "cannot save the builder's monthly traffic");
        }
    }

    pub(crate) async fn save_usage_forever(self) {
        loop {
            sleep(SAVE_INTERVAL).await;
            self.save_usage().await;
        }
    }
}

/// Makes the cache of `router` share the builder's rates, and refuse requests at its monthly limit.
pub(crate) fn limit_cache_traffic(
    router: Router,
    shaper: TrafficShaper,
    monthly_traffic: Option<MonthlyTraffic>,
) -> Router {
    type Limits = (TrafficShaper, Option<MonthlyTraffic>);
    let serve_request =
        async |State((shaper, traffic)): State<Limits>, request: Request, next: Next| {
            if let Some(traffic) = traffic {
                traffic.check_limit().map_err(HttpError::unavailable)?;
            }
            Ok::<_, HttpError>(shaper.serve_request(request, next).await)
        };
    router.layer(from_fn_with_state((shaper, monthly_traffic), serve_request))
}
