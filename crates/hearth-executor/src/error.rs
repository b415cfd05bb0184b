/// A task that does not describe its action. Only a faulty or dishonest scheduler sends one.
#[derive(Debug, thiserror::Error)]
#[error("invalid task: {0}")]
pub struct InvalidTask(pub String);
