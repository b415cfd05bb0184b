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
