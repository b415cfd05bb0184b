//! Each scripted source behaviour, seen by a plain HTTP client.

use std::time::Duration;

use hearth_bench::source::ScriptedSource;
use hearth_bench::workload::{Source, SourceBehaviour};
use hearth_io::wire::fetch_bytes;
use hearth_io::{CancellationToken, ClientOptions, Listener, RequestError, build_client};

const BODY: &[u8] = b"0123456789";

async fn fetch_through(
    behaviour: SourceBehaviour,
    held_fraction: f64,
) -> Result<Vec<u8>, RequestError> {
    let listener = Listener::bind("127.0.0.1:0".parse().unwrap(), None).unwrap();
    let script = Source {
        held_fraction,
        latency_ms: 1.0,
        ..Source::new("source".to_owned(), behaviour)
    };
    let source = ScriptedSource::start(script, &listener.get_url()).unwrap();
    let router = axum::Router::new().fallback(async || BODY);
    tokio::spawn(listener.serve(router, CancellationToken::new()));
    let is_stall = matches!(
        behaviour,
        SourceBehaviour::Stall | SourceBehaviour::StallMidstream
    );
    let request = build_client(&ClientOptions::default())
        .unwrap()
        .get(format!("{}/blobs/00/{}", source.url, "0".repeat(64)))
        .timeout(Duration::from_millis(if is_stall { 300 } else { 30_000 }));
    Ok(fetch_bytes(request, 1_000).await?.to_vec())
}

#[tokio::test]
async fn each_behaviour_changes_the_response_as_described() {
    use SourceBehaviour::*;
    for (behaviour, expected) in [
        (Honest, Some(BODY)),
        (Slow, Some(BODY)),
        (Corrupt, Some(b"0123446789")),
        (CorruptLastByte, Some(b"0123456788")),
        (Stale, Some(b"")),
        (Oversize, None),
        (Missing, None),
        (Stall, None),
        (StallMidstream, None),
    ] {
        let body = fetch_through(behaviour, 1.0).await.ok();
        assert_eq!(body.as_deref(), expected, "{behaviour:?}");
    }
    let status = fetch_through(Honest, 0.0).await.unwrap_err().get_status();
    assert_eq!(status, Some(axum::http::StatusCode::NOT_FOUND));
}
