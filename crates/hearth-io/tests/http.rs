use std::net::SocketAddr;
use std::time::Duration;

use axum::Router;
use axum::routing::{get, post};
use hearth_io::wire::{encode, fetch_borsh, fetch_bytes};
use hearth_io::{
    Borsh, CancellationToken, ClientOptions, KeepAlive, Listener, Registry, RequestError,
    Retryable, ServerLimits, TlsConfig, build_client, create_monitoring_router,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

const SHORT_TIMEOUT: Duration = Duration::from_millis(500);

fn start_server(tls: Option<&TlsConfig>) -> SocketAddr {
    let limits = ServerLimits {
        max_body_bytes: 1000,
        max_connections: 2,
        header_timeout: SHORT_TIMEOUT,
        stall_timeout: SHORT_TIMEOUT,
        ..ServerLimits::default()
    };
    let listener = Listener::bind(([127, 0, 0, 1], 0).into(), tls)
        .unwrap()
        .with_limits(limits);
    let router = Router::new()
        .route("/echo", post(async |body: Borsh<Vec<u8>>| body))
        .route(
            "/poll",
            get(async || tokio::time::sleep(SHORT_TIMEOUT * 3).await),
        )
        .merge(create_monitoring_router(Registry::default(), || {
            Err("recovering".to_owned())
        }));
    let address = listener.get_address();
    tokio::spawn(listener.serve(router, CancellationToken::new()));
    address
}

#[tokio::test]
async fn bodies_are_limited_in_both_directions() {
    let address = start_server(None);
    let client = build_client(&ClientOptions::default()).unwrap();
    let echo = |body: Vec<u8>, max_bytes| {
        fetch_borsh::<Vec<u8>>(
            client.post(format!("http://{address}/echo")).body(body),
            max_bytes,
        )
    };
    assert_eq!(echo(encode(&vec![7u8; 10]), 100).await.unwrap(), [7; 10]);
    assert!(matches!(
        echo(encode(&vec![7u8; 200]), 100).await,
        Err(RequestError::TooLarge { .. })
    ));
    assert_eq!(
        echo(encode(&vec![7u8; 2000]), 100)
            .await
            .unwrap_err()
            .get_status()
            .unwrap(),
        413
    );
    assert_eq!(
        echo(vec![0xff; 5], 100)
            .await
            .unwrap_err()
            .get_status()
            .unwrap(),
        400
    );
    let error = fetch_bytes(client.get(format!("http://{address}/health")), 100)
        .await
        .unwrap_err();
    assert_eq!(error.to_string(), "recovering (HTTP 503)");
}

#[tokio::test]
async fn stalled_connections_are_closed_and_long_polls_are_not() {
    let address = start_server(None);
    let mut streams = Vec::new();
    for request in [
        "",
        "GET /hea",
        "POST /echo HTTP/1.1\r\ncontent-length: 9\r\n\r\nx",
    ] {
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(request.as_bytes()).await.unwrap();
        streams.push(stream);
    }
    let client = build_client(&ClientOptions::default()).unwrap();
    fetch_bytes(client.get(format!("http://{address}/poll")), 0)
        .await
        .unwrap();
    for mut stream in streams {
        let mut response = Vec::new();
        let closed =
            tokio::time::timeout(Duration::from_secs(20), stream.read_to_end(&mut response)).await;
        assert!(closed.is_ok() && !response.starts_with(b"HTTP/1.1 200"));
    }
}

#[tokio::test]
async fn tls_requires_a_trusted_certificate() {
    let directory = tempfile::tempdir().unwrap();
    let tls = TlsConfig {
        certificate_file: directory.path().join("cert"),
        key_file: directory.path().join("key"),
    };
    let generated = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    std::fs::write(&tls.certificate_file, generated.cert.pem()).unwrap();
    std::fs::write(&tls.key_file, generated.signing_key.serialize_pem()).unwrap();
    let url = format!("https://{}/metrics", start_server(Some(&tls)));
    for ca_files in [vec![], vec![tls.certificate_file]] {
        let is_trusted = !ca_files.is_empty();
        let client = build_client(&ClientOptions {
            ca_files,
            ..ClientOptions::default()
        })
        .unwrap();
        let result = fetch_bytes(client.get(&url), 1_000).await;
        assert_eq!(result.is_ok(), is_trusted);
        assert!(!result.is_err_and(|error| error.is_transient()));
    }
}

#[tokio::test]
async fn idle_clients_cannot_take_every_connection() {
    let limits = ServerLimits {
        max_connections: 4,
        header_timeout: Duration::from_secs(3_600),
        ..ServerLimits::default()
    };
    let listener = Listener::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
    let url = listener.get_url();
    let router = Router::new().fallback(async || ());
    tokio::spawn(
        listener
            .with_limits(limits)
            .serve(router, CancellationToken::new()),
    );
    let clients = [(); 8].map(|()| build_client(&ClientOptions::default()).unwrap());
    for client in &clients {
        let request = client.get(&url).timeout(Duration::from_secs(10));
        fetch_bytes(request, 0).await.unwrap();
    }
}

#[tokio::test]
async fn only_keep_alive_responses_exceed_the_limit_of_persistent_connections() {
    let limits = ServerLimits {
        max_persistent_connections: 0,
        header_timeout: Duration::from_secs(3_600),
        ..ServerLimits::default()
    };
    let listener = Listener::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
    let address = listener.get_address();
    let router = Router::new()
        .route("/peer", get(async || axum::Extension(KeepAlive)))
        .fallback(async || ());
    tokio::spawn(
        listener
            .with_limits(limits)
            .serve(router, CancellationToken::new()),
    );
    for version in ["1.0", "1.1"] {
        let requests = ["/peer", "/peer", "/other"]
            .map(|path| format!("GET {path} HTTP/{version}\r\nconnection: keep-alive\r\n\r\n"));
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream
            .write_all(requests.concat().as_bytes())
            .await
            .unwrap();
        let mut responses = String::new();
        let read = stream.read_to_string(&mut responses);
        let result = tokio::time::timeout(Duration::from_secs(60), read).await;
        result.expect("the connection stays open").unwrap();
        assert_eq!(responses.matches(" 200 OK").count(), 3, "{responses}");
    }
}

#[tokio::test]
async fn a_response_without_cache_control_is_not_cacheable() {
    let address = start_server(None);
    let client = build_client(&ClientOptions::default()).unwrap();
    for path in ["/metrics", "/absent"] {
        let response = client.get(format!("http://{address}{path}")).send().await;
        assert_eq!(response.unwrap().headers()["cache-control"], "no-store");
    }
}

#[tokio::test]
async fn bind_waits_for_the_previous_owner_of_the_port() {
    let previous = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = previous.local_addr().unwrap();
    std::thread::spawn(move || {
        std::thread::sleep(SHORT_TIMEOUT);
        drop(previous);
    });
    assert_eq!(
        Listener::bind(address, None).unwrap().get_address(),
        address
    );
}
