//! Credentials, redirects, retries and dead connections.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::{ConnectInfo, RawQuery};
use axum::http::{HeaderMap, header};
use axum::response::Redirect;
use axum::routing::{any, get};
use hearth_io::wire::fetch_bytes;
use hearth_io::{
    CancellationToken, ClientOptions, Download, HttpClient, HttpUrl, Listener, Redirects,
    build_client,
};
use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::sync::Barrier;

fn start_server(router: Router) -> SocketAddr {
    let listener = Listener::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
    let address = listener.get_address();
    tokio::spawn(listener.serve(router, CancellationToken::new()));
    address
}

/// `/echo` answers with the `Authorization` header, and `/redirect?URL` redirects.
fn start_echo_server() -> SocketAddr {
    let echo = async |headers: HeaderMap| {
        let value = headers.get(header::AUTHORIZATION);
        value.map_or(Vec::new(), |value| value.as_bytes().to_vec())
    };
    let redirect = async |RawQuery(query): RawQuery| Redirect::temporary(&query.unwrap());
    let router = Router::new()
        .route("/echo", any(echo))
        .route("/redirect", any(redirect))
        .route("/loop", any(async || Redirect::temporary("/loop")));
    start_server(router)
}

fn create_client() -> HttpClient {
    build_client(&ClientOptions::default()).unwrap()
}

#[tokio::test]
async fn credentials_of_the_url_take_precedence_over_netrc() {
    let address = start_echo_server();
    let mut options = ClientOptions::default();
    options
        .netrc
        .append_text(&format!("machine {address} login a password b"));
    let client = build_client(&options).unwrap();
    for (credentials, expected) in [
        ("", "Basic YTpi"),
        ("c:%40@", "Basic YzpA"),
        ("a@", "Basic YTpi"),
        ("c@", "Basic Yzo="),
    ] {
        let url: HttpUrl = format!("http://{credentials}{address}").parse().unwrap();
        let body = fetch_bytes(client.get(url.join("echo")), 100).await;
        assert_eq!(body.unwrap(), expected);
    }
}

#[tokio::test]
async fn redirects_keep_credentials_within_their_origin() {
    let [address, other_address] = [(); 2].map(|()| start_echo_server());
    let client = create_client();
    let fetch_text = async |path: &str, redirects| {
        let request = client.post(format!("http://a:b@{address}{path}")).body("x");
        match fetch_bytes(request.redirects(redirects), 100).await {
            Ok(body) => String::from_utf8(body.to_vec()).unwrap(),
            Err(error) => error.to_string(),
        }
    };
    let other_path = format!("/redirect?http://{other_address}/echo?signature");
    assert_eq!(
        fetch_text("/redirect?/echo", Redirects::SameOrigin).await,
        "Basic YTpi"
    );
    assert_eq!(
        fetch_text(&other_path, Redirects::SameOrigin).await,
        format!("redirected to http://{other_address}/echo?*** (HTTP 307)")
    );
    assert_eq!(fetch_text(&other_path, Redirects::Any).await, "");
    assert_eq!(
        fetch_text("/redirect?/echo", Redirects::None).await,
        format!("redirected to http://{address}/echo (HTTP 307)")
    );
    assert_eq!(
        fetch_text("/loop", Redirects::Any).await,
        format!("redirected to http://{address}/loop (HTTP 307)")
    );
}

#[tokio::test]
async fn transport_errors_omit_secrets() {
    let address = start_server(Router::new().fallback(std::future::pending::<()>));
    let request = create_client().get(format!("http://a:secret@{address}/b?signature=secret"));
    let error = fetch_bytes(request.timeout(Duration::from_millis(1)), 100).await;
    let message = format!("{0} {0:?}", error.unwrap_err());
    assert!(message.contains(&format!("{address}/b")), "{message}");
    assert!(!message.contains("secret"), "{message}");
}

#[tokio::test]
async fn one_timeout_discards_every_dead_connection() {
    // Requests that wait for each other open one connection each, which then never answers again.
    let dead_peers = Arc::new(Mutex::new(HashSet::new()));
    let barrier = Arc::new(Barrier::new(4));
    let peers = dead_peers.clone();
    let open = async move |ConnectInfo(peer): ConnectInfo<SocketAddr>| {
        peers.lock().insert(peer);
        barrier.wait().await;
    };
    let answer = async move |ConnectInfo(peer): ConnectInfo<SocketAddr>| {
        if dead_peers.lock().contains(&peer) {
            std::future::pending::<()>().await;
        }
    };
    let address = start_server(Router::new().route("/open", get(open)).fallback(answer));
    let client = create_client();
    let send = |path| fetch_bytes(client.get(format!("http://{address}/{path}")), 0);
    tokio::try_join!(send("open"), send("open"), send("open"), send("open")).unwrap();

    let request = client.get(format!("http://{address}/"));
    let result = fetch_bytes(request.timeout(Duration::from_millis(50)), 0).await;
    assert!(result.is_err());
    let result = tokio::time::timeout(Duration::from_secs(30), send("")).await;
    result.unwrap().unwrap();
}

/// Downloads from a server that sends one of `responses` to each connection, and expects `0123456789`.
/// Returns the ranges of the requests.
async fn download_from_responses(responses: &'static [&'static str]) -> Vec<String> {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/file", listener.local_addr().unwrap());
    let server = tokio::spawn(async move {
        let mut ranges = Vec::new();
        for response in responses {
            let mut lines = BufReader::new(listener.accept().await.unwrap().0).lines();
            while let Some(line) = lines.next_line().await.unwrap()
                && !line.is_empty()
            {
                ranges.extend(line.strip_prefix("range: ").map(str::to_owned));
            }
            let response = format!("HTTP/1.1 {response}");
            lines
                .get_mut()
                .write_all(response.as_bytes())
                .await
                .unwrap();
        }
        ranges
    });
    let download = Download::new(&create_client(), &url.parse().unwrap());
    assert_eq!(download.read_to_end(10).await.unwrap(), b"0123456789");
    server.await.unwrap()
}

#[tokio::test]
async fn download_resumes_after_transient_failures() {
    let ranges = download_from_responses(&[
        "503 Unavailable\r\nConnection: close\r\n\r\n",
        "200 OK\r\nContent-Length: 10\r\n\r\n012",
        // A server that ignores the range.
        "200 OK\r\nContent-Length: 10\r\n\r\n012345",
        "429 Busy\r\nRetry-After: 0\r\nConnection: close\r\n\r\n",
        "206 Partial\r\nContent-Range: bytes 5-9/10\r\nContent-Length: 5\r\n\r\n56789",
    ])
    .await;
    assert_eq!(ranges, ["bytes=2-", "bytes=5-", "bytes=5-"]);
}

#[tokio::test]
async fn resumed_download_ends_only_at_the_size_of_the_file() {
    let ranges = download_from_responses(&[
        "200 OK\r\nContent-Length: 10\r\n\r\n012",
        "200 OK\r\nContent-Length: 7\r\nConnection: close\r\n\r\noffline",
        "206 Partial\r\nContent-Range: bytes 2-5/10\r\nContent-Length: 4\r\nConnection: close\r\n\r\n2345",
        "416 Range Not Satisfiable\r\nConnection: close\r\n\r\n",
        "200 OK\r\nContent-Length: 10\r\n\r\n0123456789",
    ])
    .await;
    assert_eq!(ranges, ["bytes=2-", "bytes=2-", "bytes=5-"]);
}

#[tokio::test]
async fn status_errors_omit_a_quoted_query() {
    let refuse = async |RawQuery(query): RawQuery| {
        let headers = [(header::X_CONTENT_TYPE_OPTIONS, "nosniff")];
        let status = axum::http::StatusCode::FORBIDDEN;
        (status, headers, format!("denied: /?{}", query.unwrap()))
    };
    let address = start_server(Router::new().fallback(refuse));
    let request = create_client().get(format!("http://{address}/?a&signature=secret"));
    let message = fetch_bytes(request, 100).await.unwrap_err().to_string();
    assert_eq!(message, "denied: /?a&*** (HTTP 403)");
}

#[tokio::test]
async fn origin_gets_one_retry_window_until_it_serves_a_file() {
    let statuses = Arc::new(Mutex::new(Vec::new()));
    let remaining_statuses = statuses.clone();
    let answer = async move || {
        let status = remaining_statuses.lock().pop().unwrap_or(503);
        axum::http::StatusCode::from_u16(status).unwrap()
    };
    let address = start_server(Router::new().fallback(answer));
    let client = create_client();
    let url = format!("http://{address}/").parse().unwrap();
    let download = Download::new(&client, &url).with_timeout(Duration::from_millis(1));
    download.read_to_end(0).await.unwrap_err();
    *statuses.lock() = vec![200, 503, 200, 503];
    for expected in [false, true, true] {
        let result = Download::new(&client, &url).read_to_end(0).await;
        assert_eq!(result.is_ok(), expected);
    }
}
