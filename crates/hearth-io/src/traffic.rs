//! Counts and paces the HTTP messages of one machine.
//!
//! Bodies take turns in slices of a few milliseconds. To the timeouts of a transfer that is a slow link
//! with fair queueing, and a small message never waits for a large one.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::http::{self, HeaderMap};
use bytes::Bytes;
use hyper::body::{Body, Frame, SizeHint};
use parking_lot::Mutex;
use reqwest::ResponseBuilderExt;
use tokio::time::{Instant, Sleep};

use crate::Rate;

/// The time that one slice of a body takes at the limit.
const SLICE_DURATION: Duration = Duration::from_millis(4);
/// Each slice is sent at once. With 500 bytes, at 1 Mbit/s, the packets' headers would add 13%.
const MIN_UPLOAD_SLICE_BYTES: usize = 4096;
/// Unused time is kept for this long, which compensates for late timers and round trips.
const MAX_BURST_DURATION: Duration = Duration::from_millis(100);
/// An estimate of a message's first line and of the headers that hyper adds.
const IMPLICIT_HEAD_BYTES: usize = 128;

/// One direction of a [`TrafficShaper`].
#[derive(Debug)]
struct Pacer {
    max_rate: Option<Rate>,
    slice_size: usize,
    /// When the bytes that were reserved so far will have passed.
    idle_at: Mutex<Instant>,
    unreported_bytes: AtomicU64,
}

impl Pacer {
    fn new(max_rate: Option<Rate>, min_slice_size: usize) -> Arc<Self> {
        let slice_size = max_rate.map_or(usize::MAX, |rate| {
            (rate.get_bytes_per_second() * SLICE_DURATION.as_secs_f64()) as usize
        });
        Arc::new(Self {
            max_rate,
            slice_size: slice_size.max(min_slice_size),
            idle_at: Mutex::new(Instant::now()),
            unreported_bytes: AtomicU64::new(0),
        })
    }

    fn count_bytes(&self, byte_count: usize) {
        self.unreported_bytes.fetch_add(byte_count as u64, Relaxed);
    }

    /// Returns the delay after which `byte_count` bytes may pass, or `None` if they may now.
    fn reserve_bytes(&self, byte_count: usize) -> Option<Sleep> {
        let seconds = byte_count as f64 / self.max_rate?.get_bytes_per_second();
        let mut idle_at = self.idle_at.lock();
        let now = Instant::now();
        *idle_at = idle_at.max(now - MAX_BURST_DURATION) + Duration::from_secs_f64(seconds);
        (*idle_at > now).then(|| tokio::time::sleep_until(*idle_at))
    }

    async fn pass_head(&self, headers: &HeaderMap) {
        let sizes = headers
            .iter()
            .map(|(name, value)| name.as_str().len() + value.len() + ": \r\n".len());
        let byte_count = IMPLICIT_HEAD_BYTES + sizes.sum::<usize>();
        self.count_bytes(byte_count);
        if let Some(delay) = self.reserve_bytes(byte_count) {
            delay.await;
        }
    }

    fn wrap_body<B>(self: &Arc<Self>, body: B) -> PacedBody<B> {
        PacedBody {
            body,
            pacer: self.clone(),
            buffer: Bytes::new(),
            delay: None,
        }
    }
}

struct PacedBody<B> {
    body: B,
    pacer: Arc<Pacer>,
    /// The rest of the latest frame of `body`.
    buffer: Bytes,
    /// Ends when the first slice of `buffer` may pass.
    delay: Option<Pin<Box<Sleep>>>,
}

impl<B: Body<Data = Bytes> + Unpin> Body for PacedBody<B> {
    type Data = Bytes;
    type Error = B::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, B::Error>>> {
        if self.buffer.is_empty() {
            match ready!(Pin::new(&mut self.body).poll_frame(context)?).map(Frame::into_data) {
                Some(Ok(bytes)) => self.buffer = bytes,
                Some(Err(trailers)) => return Poll::Ready(Some(Ok(trailers))),
                None => return Poll::Ready(None),
            }
            self.pacer.count_bytes(self.buffer.len());
        }
        let size = self.buffer.len().min(self.pacer.slice_size);
        if self.delay.is_none() {
            self.delay = self.pacer.reserve_bytes(size).map(Box::pin);
        }
        if let Some(delay) = &mut self.delay {
            ready!(delay.as_mut().poll(context));
            self.delay = None;
        }
        Poll::Ready(Some(Ok(Frame::data(self.buffer.split_to(size)))))
    }

    fn is_end_stream(&self) -> bool {
        self.buffer.is_empty() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint() + SizeHint::with_exact(self.buffer.len() as u64)
    }
}

/// Clones share the limits and the count. It counts HTTP, and not the 5% that TCP/IP and TLS add.
#[derive(Debug, Clone)]
pub struct TrafficShaper {
    download: Arc<Pacer>,
    upload: Arc<Pacer>,
}

impl TrafficShaper {
    pub fn new(max_download_rate: Option<Rate>, max_upload_rate: Option<Rate>) -> Self {
        Self {
            download: Pacer::new(max_download_rate, 1),
            upload: Pacer::new(max_upload_rate, MIN_UPLOAD_SLICE_BYTES),
        }
    }

    pub(crate) fn get_max_download_rate(&self) -> Option<Rate> {
        self.download.max_rate
    }

    /// Returns the bytes that were sent and received since the last call.
    pub fn take_byte_count(&self) -> u64 {
        self.download.unreported_bytes.swap(0, Relaxed)
            + self.upload.unreported_bytes.swap(0, Relaxed)
    }

    /// As [`reqwest::Client::execute`].
    pub(crate) async fn execute_request(
        &self,
        client: &reqwest::Client,
        mut request: reqwest::Request,
    ) -> reqwest::Result<reqwest::Response> {
        self.upload.pass_head(request.headers()).await;
        let body = request.body_mut().take();
        *request.body_mut() = body.map(|body| reqwest::Body::wrap(self.upload.wrap_body(body)));
        let response = client.execute(request).await?;
        self.download.pass_head(response.headers()).await;
        // The conversions keep the URL only as an extension, which only this builder can create.
        let mut url_holder = http::Response::builder().url(response.url().clone());
        let mut response = http::Response::from(response);
        if let Some(extensions) = url_holder.extensions_mut() {
            response.extensions_mut().extend(std::mem::take(extensions));
        }
        let wrap_body = |body| reqwest::Body::wrap(self.download.wrap_body(body));
        Ok(response.map(wrap_body).into())
    }

    /// Returns the response of `next`. It is a server's middleware.
    pub async fn serve_request(
        &self,
        request: axum::extract::Request,
        next: axum::middleware::Next,
    ) -> axum::response::Response {
        self.download.pass_head(request.headers()).await;
        let request = request.map(|body| axum::body::Body::new(self.download.wrap_body(body)));
        let response = next.run(request).await;
        self.upload.pass_head(response.headers()).await;
        response.map(|body| axum::body::Body::new(self.upload.wrap_body(body)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ClientOptions, Listener, build_client};

    fn create_rate(text: &str) -> Option<Rate> {
        Some(toml::Value::from(text).try_into().unwrap())
    }

    #[tokio::test(start_paused = true)]
    async fn bodies_share_the_rate_and_a_small_one_does_not_wait_for_large_ones() {
        let pacer = Pacer::new(create_rate("1 MB/s"), 1);
        let start = Instant::now();
        let measure_body = async |size| {
            let body = pacer.wrap_body(axum::body::Body::from(vec![0; size]));
            assert_eq!(body.size_hint().exact(), Some(size as u64));
            let bytes = axum::body::to_bytes(axum::body::Body::new(body), size).await;
            assert_eq!(bytes.unwrap().len(), size);
            start.elapsed().as_millis()
        };
        let (first_ms, second_ms, small_ms) = tokio::join!(
            measure_body(5_000_000),
            measure_body(5_000_000),
            measure_body(1_000)
        );
        assert!(small_ms <= 10, "{small_ms} ms");
        for duration_ms in [first_ms, second_ms] {
            assert!((9_980..=10_010).contains(&duration_ms), "{duration_ms} ms");
        }
        tokio::time::sleep_until(start + Duration::from_secs(100)).await;
        assert_eq!(measure_body(1_000_000).await, 100_900);
    }

    #[tokio::test]
    async fn shaped_messages_keep_their_length_and_url_and_are_counted() {
        let server_shaper = TrafficShaper::new(None, None);
        let shaper = server_shaper.clone();
        let echo_body = async |headers: HeaderMap, body: Bytes| {
            assert_eq!(headers["content-length"], "100000");
            body
        };
        let middleware = move |request, next| {
            let shaper = shaper.clone();
            async move { shaper.serve_request(request, next).await }
        };
        let router = axum::Router::new()
            .fallback(echo_body)
            .layer(axum::middleware::from_fn(middleware));
        let listener = Listener::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
        let url = listener.get_url() + "/echo";
        tokio::spawn(listener.serve(router, Default::default()));
        let client_shaper = TrafficShaper::new(create_rate("2 MB/s"), create_rate("2 MB/s"));
        let options = ClientOptions {
            traffic_shaper: Some(client_shaper.clone()),
            ..ClientOptions::default()
        };
        let request = build_client(&options).unwrap().post(&url);
        let response = request.body(vec![7; 100_000]).send().await.unwrap();
        assert_eq!(response.url().as_str(), url);
        assert_eq!(response.content_length(), Some(100_000));
        assert_eq!(response.bytes().await.unwrap(), vec![7; 100_000]);
        for shaper in [client_shaper, server_shaper] {
            assert!((200_001..201_000).contains(&shaper.take_byte_count()));
            assert_eq!(shaper.take_byte_count(), 0);
        }
    }
}
