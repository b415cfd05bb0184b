//! Refuses requests before they queue, so that a mirror under overload keeps serving at its capacity.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::Response;
use hearth_io::HttpError;
use hearth_transfer::DISK_QUEUE;

use crate::Mirror;

/// Each class is refused while this many steps wait for a thread. Queries go first.
#[derive(Clone, Copy)]
pub(crate) enum RequestClass {
    Query = 512,
    Upload = 1024,
}

pub(crate) fn create_overload_error(reason: String) -> HttpError {
    let message = format!("the mirror is overloaded: {reason}");
    HttpError::new(StatusCode::TOO_MANY_REQUESTS, message)
}

impl Mirror {
    pub(crate) fn check_capacity(&self, class: RequestClass) -> Result<(), HttpError> {
        let waiting_count = self.blocking_queue.get_count() + DISK_QUEUE.get_count();
        if waiting_count < class as usize {
            return Ok(());
        }
        self.metrics.shed_request_count.inc();
        Err(create_overload_error(format!(
            "{waiting_count} steps wait for the disk"
        )))
    }
}

/// A middleware. It runs before the request's body is read.
pub(crate) async fn admit_request(
    State((mirror, class)): State<(Arc<Mirror>, RequestClass)>,
    request: Request,
    next: Next,
) -> Result<Response, HttpError> {
    mirror.check_capacity(class)?;
    Ok(next.run(request).await)
}
