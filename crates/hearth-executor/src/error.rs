/// A task that does not describe its action. Only a faulty or dishonest scheduler sends one.
#[derive(Debug, thiserror::Error)]
#[error("invalid task: {0}")]
pub struct InvalidTask(pub String);

/// Every attempt at a local input ended with a failure of its recipe.
#[derive(Debug, thiserror::Error)]
#[error("the local build of {package} failed: {log_tail}")]
pub struct LocalBuildFailure {
    pub package: hearth_core::PackageName,
    pub log_tail: String,
}

/// A root's layers exceed [`crate::DerivedCache::max_root_bytes`].
#[derive(Debug, thiserror::Error)]
#[error("the root layers have {root_bytes} bytes, and `max_disk_bytes` leaves them {max_bytes}")]
pub struct OversizedRoot {
    pub root_bytes: u64,
    pub max_bytes: u64,
}
