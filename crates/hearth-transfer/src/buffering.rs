//! Tells a stalled source from a proxy that buffers a large response, as a virus scanner does.
//!
//! Both are silent, but the proxy passes a short response at once.

use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hearth_core::BlobRef;
use hearth_io::HttpUrl;
use reqwest::{StatusCode, header};
use tokio::time::{Instant, sleep};

use crate::fetcher::Engine;
use crate::ranking::SourceState;
use crate::stream::{ByteStream, RequestContext};
use crate::{Failure, SourceRole};

/// Counts in [`Engine::buffered_request_count`] until it is dropped.
struct BufferedRequest<'a>(&'a Engine);

impl<'a> BufferedRequest<'a> {
    fn new(engine: &'a Engine) -> Self {
        engine.buffered_request_count.fetch_add(1, Relaxed);
        Self(engine)
    }
}

impl Drop for BufferedRequest<'_> {
    fn drop(&mut self) {
        self.0.buffered_request_count.fetch_sub(1, Relaxed);
    }
}

/// Returns the stream from `open` once its body has begun. That may take longer than the stall timeout
/// if `source` answers a probe of `url`, which is that of `blob`.
pub(crate) async fn wait_for_body<F: Future<Output = Result<ByteStream, Failure>>>(
    context: RequestContext,
    source: &SourceState,
    blob: BlobRef,
    url: &HttpUrl,
    open: impl Fn(RequestContext) -> F,
) -> Result<ByteStream, Failure> {
    let engine = &*context.engine;
    if !may_probe(engine, source) {
        return open(context.clone()).await;
    }
    let started_at = Instant::now();
    let buffering_timeout = (context.stall_timeout * 5 / 2).max(engine.options.retry_window);
    let receive_start = || async {
        let stream = open(RequestContext {
            stall_timeout: buffering_timeout,
            ..context.clone()
        });
        stream.await?.wait_for_start(context.stall_timeout).await
    };
    let mut request = pin!(receive_start());
    let probe = async {
        sleep(context.stall_timeout / 3).await;
        engine.http.report_stall();
        if !Box::pin(probe_source(&context, blob, url)).await {
            std::future::pending::<()>().await;
        }
    };
    tokio::select! {
        biased;
        result = &mut request => return result,
        result = context.apply_timeout(context.stall_timeout, probe) => result?,
    };
    let _buffered_request = BufferedRequest::new(engine);
    // A dead connection looks the same, until a request has outlasted its hedge.
    let needs_hedge = !source.buffers_responses.load(Relaxed);
    let race = async {
        tokio::select! {
            result = request => result.inspect(|_| source.buffers_responses.store(true, Relaxed)),
            Ok(stream) = Box::pin(receive_start()), if needs_hedge => Ok(stream),
        }
    };
    let remaining = buffering_timeout.saturating_sub(started_at.elapsed());
    let Ok((result, _)) = context.apply_timeout(remaining, race).await else {
        source.buffers_responses.store(false, Relaxed);
        return Err(Failure::Slow);
    };
    result.inspect(|_| engine.restart_refusal_timeout())
}

fn may_probe(engine: &Engine, source: &SourceState) -> bool {
    // A cache holds a request while it fetches, and its callers choose their timeouts for that.
    if source.source.role == SourceRole::Cache || engine.options.retry_window.is_zero() {
        return false;
    }
    // Where no user waits, a source that is only slow gets no further request before a timeout.
    engine.options.refusal_timeout != Duration::MAX
        || source.buffers_responses.load(Relaxed)
        || source.has_timed_out()
}

/// Returns whether the first byte of the blob at `url` arrives.
async fn probe_source(context: &RequestContext, blob: BlobRef, url: &HttpUrl) -> bool {
    let request = context
        .create_blob_request(blob, url)
        .header(header::RANGE, "bytes=0-0");
    match context.add_priority(request).send().await {
        Ok(mut response) if response.status() == StatusCode::PARTIAL_CONTENT => {
            matches!(response.chunk().await, Ok(Some(_)))
        }
        _ => false,
    }
}
