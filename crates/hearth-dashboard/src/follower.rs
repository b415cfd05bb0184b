//! The one writer of the model. Slow work happens under the read lock, so pages do not wait for it.

use std::time::{Duration, Instant};

use hearth_api::LogFollower;
use hearth_fetch::Source;
use tokio::task::block_in_place;

use crate::model::{Channel, ReleaseView, Summary};
use crate::server::Dashboard;

const POLL_WAIT: Duration = Duration::from_millis(500);
const SUMMARY_INTERVAL: Duration = Duration::from_millis(250);
/// Summaries take at most this share of one core.
const MAX_SUMMARY_SHARE: f64 = 0.1;
/// Entries applied under one hold of the write lock.
const ENTRIES_PER_LOCK: usize = 2_048;

/// Returns only if the log contradicts the trust file or itself.
pub(crate) async fn follow_log(dashboard: &Dashboard) -> anyhow::Result<()> {
    let start_size = loop {
        match dashboard.log.fetch_state().await {
            Ok(state) => break state.log_size,
            Err(error) => tracing::warn!("{:#}", anyhow::Error::from(error)),
        }
        tokio::time::sleep(POLL_WAIT).await;
    };
    let mut follower = LogFollower::resume(dashboard.log.clone(), &dashboard.model.read().state);
    let mut next_summary_at = Instant::now();
    loop {
        let entries = follower.fetch_page().await.entries;
        block_in_place(|| {
            for chunk in entries.chunks(ENTRIES_PER_LOCK) {
                dashboard.model.write().apply_entries(chunk)?;
            }
            dashboard.model.write().state.save().flush()?;
            let (size, started_at) = (dashboard.model.read().state.get_size(), Instant::now());
            if size >= start_size && started_at >= next_summary_at {
                refresh_channels(dashboard)?;
                next_summary_at = started_at
                    + started_at
                        .elapsed()
                        .div_f64(MAX_SUMMARY_SHARE)
                        .max(SUMMARY_INTERVAL);
            }
            anyhow::Ok(())
        })?;
    }
}

/// Moves each channel to its latest release, and recomputes the summaries that are stale.
fn refresh_channels(dashboard: &Dashboard) -> anyhow::Result<()> {
    let charter = dashboard
        .model
        .read()
        .state
        .get_registry()
        .get_charter()
        .clone();
    dashboard
        .fetcher
        .set_sources(Source::list_nodes(&charter, str::to_owned));
    for name in charter.channels.keys().cloned() {
        let model = dashboard.model.read();
        let Some(logged) = model.state.get_release(&name, None)? else {
            continue;
        };
        let release = &logged.release;
        match model
            .channels
            .get(&name)
            .filter(|channel| channel.release == *release)
        {
            None => {
                let channel = Channel {
                    release: release.clone(),
                    view: ReleaseView::new(&logged, &model.state),
                };
                drop(model);
                // The previous release is dropped after the lock.
                let _previous = dashboard.model.write().channels.insert(name, channel);
            }
            Some(Channel { view: Ok(view), .. }) if view.is_summary_stale => {
                let summary = Summary::new(&view.graph, &view.statuses);
                drop(model);
                if let Some(Channel { view: Ok(view), .. }) =
                    dashboard.model.write().channels.get_mut(&name)
                {
                    view.set_summary(summary);
                }
            }
            Some(_) => {}
        }
    }
    dashboard.model.write().updated_at = Some(Instant::now());
    Ok(())
}
