//! Lets a scheduler that lags far start from a snapshot of the replicas.

use std::time::Duration;

use hearth_api::snapshot::DEFAULT_MIN_SNAPSHOT_LAG;
use hearth_api::{LogClient, import_newer_snapshot};
use hearth_core::Charter;
use hearth_io::fs::{DirectoryLock, create_directory};
use hearth_io::{ClientOptions, build_client};

use crate::Config;
use crate::node::STATE_FILE_NAME;

const CHARTER_TIMEOUT: Duration = Duration::from_secs(1);

/// A failed copy is only logged, because the scheduler then replays the log.
pub(crate) async fn import_snapshot(config: &Config, genesis: &Charter) -> anyhow::Result<()> {
    create_directory(&config.data_directory)?;
    let _lock = DirectoryLock::acquire(&config.data_directory)?;
    let http = build_client(&ClientOptions::default())?;
    let log = LogClient::new(http, genesis, config.url_overrides.clone())
        .with_charter_directory(&config.data_directory);
    let path = config.data_directory.join(STATE_FILE_NAME);
    if !path.exists() {
        // The replicas of the genesis may all have been replaced.
        let _ = log.refresh_charter(CHARTER_TIMEOUT).await;
    }
    if let Err(error) = import_newer_snapshot(&log, &path, DEFAULT_MIN_SNAPSHOT_LAG).await {
        tracing::warn!(%error, "cannot copy a snapshot, so the log will be replayed");
    }
    Ok(())
}
