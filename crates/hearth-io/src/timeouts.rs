//! Timeouts for peers that stall or trickle a request body, or stop reading a response.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep};

use crate::{ProgressMonitor, SendQueue};

/// Slowest transfer that a connection may sustain.
const MIN_BYTES_PER_SECOND: f64 = 1024.0;

/// Applies a [`ProgressMonitor`] to a transfer that is polled.
struct StallTimer {
    monitor: ProgressMonitor,
    sleep: Option<Pin<Box<Sleep>>>,
}

impl StallTimer {
    fn new(timeout: Duration) -> Self {
        Self {
            monitor: ProgressMonitor::new(timeout),
            sleep: None,
        }
    }

    fn record_progress(&mut self, byte_count: usize) {
        let elapsed = self.sleep.take().map_or(Duration::ZERO, |sleep| {
            let remaining = sleep.deadline().saturating_duration_since(Instant::now());
            self.monitor.get_timeout().saturating_sub(remaining)
        });
        self.monitor
            .record_progress(byte_count, elapsed, MIN_BYTES_PER_SECOND);
    }

    fn poll_timeout(&mut self, context: &mut Context<'_>) -> Poll<io::Error> {
        let sleep = self
            .sleep
            .get_or_insert_with(|| Box::pin(tokio::time::sleep(self.monitor.get_timeout())));
        ready!(sleep.as_mut().poll(context));
        let message =
            format!("transfer stalled or fell below {MIN_BYTES_PER_SECOND} bytes per second");
        Poll::Ready(io::Error::new(io::ErrorKind::TimedOut, message))
    }
}

pub(crate) struct TimedBody {
    body: Incoming,
    timer: StallTimer,
}

impl TimedBody {
    pub(crate) fn new(body: Incoming, timeout: Duration) -> Self {
        Self {
            body,
            timer: StallTimer::new(timeout),
        }
    }
}

impl Body for TimedBody {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        let Poll::Ready(frame) = Pin::new(&mut self.body).poll_frame(context) else {
            return self
                .timer
                .poll_timeout(context)
                .map(|error| Some(Err(error)));
        };
        if let Some(Ok(frame)) = &frame {
            self.timer
                .record_progress(frame.data_ref().map_or(0, Bytes::len));
        }
        Poll::Ready(frame.map(|frame| frame.map_err(io::Error::other)))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

/// Times writes only: a connection legitimately reads nothing during a long poll.
pub(crate) struct TimedStream {
    stream: TcpStream,
    pub(crate) send_queue: SendQueue,
    timer: StallTimer,
}

impl TimedStream {
    pub(crate) fn new(stream: TcpStream, timeout: Duration) -> Self {
        Self {
            send_queue: SendQueue::new(&stream),
            stream,
            timer: StallTimer::new(timeout),
        }
    }
}

impl Drop for TimedStream {
    fn drop(&mut self) {
        self.send_queue.record_close();
    }
}

impl AsyncRead for TimedStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let earlier_count = buffer.filled().len();
        let result = ready!(Pin::new(&mut self.stream).poll_read(context, buffer));
        self.send_queue
            .record_read(buffer.filled().len() - earlier_count);
        Poll::Ready(result)
    }
}

impl AsyncWrite for TimedStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        match Pin::new(&mut self.stream).poll_write_vectored(context, slices) {
            Poll::Pending => self.timer.poll_timeout(context).map(Err),
            Poll::Ready(result) => Poll::Ready(result.inspect(|&count| {
                self.timer.record_progress(count);
                self.send_queue.record_write(count);
            })),
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
