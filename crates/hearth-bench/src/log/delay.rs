//! A loopback TCP proxy that adds a round-trip time. It models the handshake and the propagation
//! delay, and neither a bandwidth limit nor congestion control.

use std::net::{Ipv4Addr, TcpListener};
use std::time::Duration;

use anyhow::Result;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

const CHUNK_BYTES: usize = 64 << 10;
/// Chunks in transit in one direction of a connection.
const MAX_CHUNK_COUNT: usize = 1024;

/// Returns the address of a proxy for `target_address`, which runs until the runtime ends.
pub(super) fn spawn_proxy(target_address: &str, round_trip: Duration) -> Result<String> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    listener.set_nonblocking(true)?;
    let listener = tokio::net::TcpListener::from_std(listener)?;
    let address = listener.local_addr()?;
    let target_address = target_address.to_owned();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(forward_connection(
                client,
                target_address.clone(),
                round_trip,
            ));
        }
    });
    Ok(address.to_string())
}

async fn forward_connection(
    client: TcpStream,
    target_address: String,
    round_trip: Duration,
) -> Result<()> {
    // The TCP handshake.
    sleep(round_trip).await;
    let server = TcpStream::connect(target_address).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let (client_reader, client_writer) = client.into_split();
    let (server_reader, server_writer) = server.into_split();
    tokio::try_join!(
        forward_bytes(client_reader, server_writer, round_trip / 2),
        forward_bytes(server_reader, client_writer, round_trip / 2),
    )?;
    Ok(())
}

async fn forward_bytes(
    mut reader: OwnedReadHalf,
    mut writer: OwnedWriteHalf,
    delay: Duration,
) -> Result<()> {
    let (sender, mut receiver) = mpsc::channel(MAX_CHUNK_COUNT);
    let read_chunks = async move {
        let mut buffer = vec![0; CHUNK_BYTES];
        while let length @ 1.. = reader.read(&mut buffer).await? {
            sender
                .send((Instant::now() + delay, buffer[..length].to_vec()))
                .await?;
        }
        anyhow::Ok(())
    };
    let write_chunks = async move {
        while let Some((due_time, chunk)) = receiver.recv().await {
            sleep_until(due_time).await;
            writer.write_all(&chunk).await?;
        }
        anyhow::Ok(())
    };
    tokio::try_join!(read_chunks, write_chunks).map(drop)
}
