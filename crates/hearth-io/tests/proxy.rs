//! Proxy variables. This is the only test of its process, because it changes the environment.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;

use hearth_io::build_client;
use hearth_io::wire::fetch_bytes;

/// Accepts one SOCKS5 `CONNECT` to a domain name (RFC 1928), and answers its HTTP request with that
/// name.
fn serve_socks_connection(listener: &TcpListener) -> std::io::Result<()> {
    let (mut stream, _) = listener.accept()?;
    let mut reader = BufReader::new(stream.try_clone()?);
    let mut read_bytes = |count: u8| {
        let mut bytes = vec![0; count.into()];
        reader.read_exact(&mut bytes).map(|()| bytes)
    };
    let method_count = read_bytes(2)?[1];
    read_bytes(method_count)?;
    stream.write_all(&[5, 0])?;
    let name_length = read_bytes(5)?[4];
    let name = read_bytes(name_length)?;
    read_bytes(2)?;
    stream.write_all(&[5, 0, 0, 1, 0, 0, 0, 0, 0, 0])?;
    reader.lines().map_while(Result::ok).find(String::is_empty);
    write!(
        stream,
        "HTTP/1.1 200 OK\r\nContent-Length: {name_length}\r\n\r\n"
    )?;
    stream.write_all(&name)
}

#[tokio::test]
async fn sends_requests_through_a_socks_proxy() {
    for scheme in ["socks5h", "socks"] {
        assert_proxy_is_used(scheme).await;
    }
}

async fn assert_proxy_is_used(scheme: &str) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let proxy_url = format!("{scheme}://{}", listener.local_addr().unwrap());
    for (name, value) in [("http_proxy", &*proxy_url), ("no_proxy", "localhost")] {
        // SAFETY: no other thread of this process reads the environment.
        unsafe { std::env::set_var(name, value) };
    }
    std::thread::spawn(move || serve_socks_connection(&listener));
    let request = build_client(&Default::default())
        .unwrap()
        .get("http://mirror.invalid/");
    assert_eq!(fetch_bytes(request, 100).await.unwrap(), "mirror.invalid");
}
