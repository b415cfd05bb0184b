//! Defers new installs while the started ones fill the server's link, so that those finish.
//!
//! Only a request with [`DEFERRABLE_HEADER`] is deferred, and its client omits that from its last attempt.

use std::sync::Arc;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::header;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use hearth_api::mirror::{DEFERRABLE_HEADER, DEFERRED_STATUS};
use hearth_io::{HttpError, Registry};
use prometheus_client::metrics::counter::Counter;

use super::{ClientLimit, Direction};
use crate::congestion::PRIORITY_HEADER;

struct Gate {
    limit: ClientLimit,
    deferred_count: Counter,
}

/// Applies deferral to `router`, which has the routes of both evidence and blobs.
pub fn defer_installs(router: Router, registry: &mut Registry) -> Router {
    let gate = Gate {
        limit: ClientLimit::new(Direction::Download),
        deferred_count: Counter::default(),
    };
    registry.register(
        "installs_deferred",
        "Requests for bundles that were deferred because other installs filled the link",
        gate.deferred_count.clone(),
    );
    router.route_layer(from_fn_with_state(Arc::new(gate), admit_install))
}

async fn admit_install(State(gate): State<Arc<Gate>>, request: Request, next: Next) -> Response {
    // Only builders and caches state a priority, and they yield to installs.
    if !request.headers().contains_key(PRIORITY_HEADER) {
        let limit_factor = request
            .headers()
            .contains_key(DEFERRABLE_HEADER)
            .then_some(1);
        if let Err(delay) = gate.limit.admit_request(request.extensions(), limit_factor) {
            gate.deferred_count.inc();
            let error = HttpError::new(DEFERRED_STATUS, "other installs fill the link");
            return ([(header::RETRY_AFTER, delay.as_secs())], error).into_response();
        }
    }
    next.run(request).await
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{SocketAddr, TcpStream};

    use axum::routing::get;
    use hearth_io::Listener;
    use tokio::net::TcpSocket;

    use super::*;
    use crate::server::admission::SAMPLE_INTERVAL;

    const READER_COUNT: u8 = 16;
    /// What a slow reader takes before it stops. The kernel acknowledges up to 8 KiB more at times of its own,
    /// which is too little to move a round's rate across a threshold.
    const READ_BYTES: usize = 96 << 10;

    /// Sends one request from 127.0.0.`host`, and returns its status and its unread connection.
    async fn send_request(
        server: SocketAddr,
        host: u8,
        line: &str,
        header: &str,
    ) -> (u16, TcpStream) {
        let request = format!("{line} HTTP/1.1\r\n{header}: 1\r\n\r\n");
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(4096).unwrap();
        socket.bind(([127, 0, 0, host], 0).into()).unwrap();
        let stream = socket.connect(server).await.unwrap();
        let mut stream = stream.into_std().unwrap();
        let exchange = move || {
            let mut prefix = [0; 12];
            stream.set_nonblocking(false).unwrap();
            stream.write_all(request.as_bytes()).unwrap();
            stream.read_exact(&mut prefix).unwrap();
            (
                str::from_utf8(&prefix[9..]).unwrap().parse().unwrap(),
                stream,
            )
        };
        tokio::task::spawn_blocking(exchange).await.unwrap()
    }

    /// Returns the statuses of a deferrable and an ordinary request beside slow readers at `address_count` addresses.
    async fn list_statuses(
        address_count: u8,
        reader_header: &str,
        round_seconds: [u32; 2],
        has_quick_clients: bool,
    ) -> [u16; 2] {
        let listener = Listener::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
        let server = listener.get_address();
        let router = Router::new()
            .route("/large", get(async || vec![0; 1 << 20]))
            .route("/small", get(async || vec![0; 3000]))
            .route("/empty", get(async || ()));
        let router = defer_installs(router, &mut Registry::default());
        tokio::spawn(listener.serve(router, Default::default()));
        // The paused clock does not advance during a blocking task.
        let (_sender, receiver) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || receiver.recv());
        let mut readers = Vec::new();
        // Each round sends about as many bytes.
        for (round, seconds) in (0..).zip(round_seconds) {
            for index in 0..READER_COUNT {
                let host = 2 + index % address_count;
                let (_, stream) = send_request(server, host, "GET /large", reader_header).await;
                let read_prefix = move || {
                    (&stream).read_exact(&mut vec![0; READ_BYTES]).unwrap();
                    stream
                };
                readers.push(tokio::task::spawn_blocking(read_prefix).await.unwrap());
            }
            if has_quick_clients {
                let (_, stream) = send_request(server, 100 + round, "GET /small", "other").await;
                // The second request acknowledges the first response.
                let read_responses = move || {
                    let request = b"GET /empty HTTP/1.1\r\nconnection: close\r\n\r\n";
                    (&stream).write_all(request).unwrap();
                    (&stream).read_to_end(&mut Vec::new()).unwrap();
                };
                tokio::task::spawn_blocking(read_responses).await.unwrap();
            }
            tokio::time::advance(seconds * SAMPLE_INTERVAL).await;
        }
        let fetch_status = async |header| send_request(server, 1, "GET /empty", header).await.0;
        assert_eq!(fetch_status(DEFERRABLE_HEADER).await, 200, "after the gap");
        [
            fetch_status(DEFERRABLE_HEADER).await,
            fetch_status("other").await,
        ]
    }

    #[tokio::test(start_paused = true)]
    async fn slow_readers_defer_nobody_while_new_clients_are_quick() {
        let statuses = list_statuses(READER_COUNT, "other", [8, 12], true).await;
        assert_eq!(statuses, [200, 200]);
    }

    #[tokio::test(start_paused = true)]
    async fn only_many_addresses_near_the_peak_rate_defer_and_only_a_deferrable_request() {
        for (address_count, header, round_seconds, expected) in [
            (READER_COUNT, "other", [8, 12], [425, 200]),
            (READER_COUNT, "other", [1, 12], [200, 200]),
            (1, "other", [8, 12], [200, 200]),
            (READER_COUNT, PRIORITY_HEADER, [8, 12], [200, 200]),
        ] {
            let statuses = list_statuses(address_count, header, round_seconds, false).await;
            assert_eq!(
                statuses, expected,
                "{address_count}, {header}, {round_seconds:?}"
            );
        }
    }
}
