//! Reasons for which a build has no outcome on this machine.

use std::io;
use std::path::PathBuf;

use crate::Resource;

/// The machine, not the recipe, prevented an outcome. Never record one as a build failure.
#[derive(Debug, thiserror::Error)]
pub enum HostError {
    #[error("the build was cancelled")]
    Cancelled,
    #[error("the build exceeded this machine's limit `{resource}` = {limit}")]
    LimitExceeded { resource: Resource, limit: u64 },
    /// Unlike a configured limit, a shortage can end, so the same machine may succeed later.
    #[error("this machine ran out of {} during the build", .0.get_description())]
    Exhausted(Resource),
    #[error("a program outside the sandbox sent signal {0} to the build")]
    Signalled(i32),
    #[error("this machine may have changed the result of the build: {0}")]
    Disturbed(String),
    #[error("{} changed on this machine's disk during the build", .0.display())]
    InputChanged(PathBuf),
    #[error("this machine cannot run the sandbox profile: {0}")]
    Unsupported(String),
    #[error(
        "cannot create namespaces: {0}; allow unprivileged user namespaces (sysctl \
         user.max_user_namespaces > 0 and kernel.unprivileged_userns_clone = 1; on Ubuntu 24.04, an \
         AppArmor profile with `userns,` for this binary; in a container, a seccomp profile that \
         allows unshare and mount)"
    )]
    NamespacesRestricted(String),
    #[error("the sandbox failed: {0}")]
    Internal(String),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Names the operation in a system call's error.
pub(crate) trait Context<T> {
    fn context(self, operation: impl std::fmt::Display) -> io::Result<T>;
}

impl<T, E: Into<io::Error>> Context<T> for Result<T, E> {
    fn context(self, operation: impl std::fmt::Display) -> io::Result<T> {
        self.map_err(|error| {
            let error = error.into();
            io::Error::new(error.kind(), format!("{operation}: {error}"))
        })
    }
}

/// Converts the C convention of -1 and `errno` to a result.
pub(crate) fn check_errno(result: impl Into<i64>) -> io::Result<i64> {
    match result.into() {
        -1 => Err(io::Error::last_os_error()),
        value => Ok(value),
    }
}
