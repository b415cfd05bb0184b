//! Loopback TCP proxies, one for each ordered pair of parties, whose directions can be blocked.
//!
//! Blocked bytes are held and delivered after healing, as TCP's retransmissions would be.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;

use anyhow::Result;
use hearth_api::UrlOverrides;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

const BUFFER_BYTES: usize = 64 << 10;

/// The bytes that one party sends to another on the connections that one of the two opened.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Flow {
    pub sender: usize,
    pub receiver: usize,
    pub is_request: bool,
}

/// The flows that each concurrent fault blocks.
type BlockedFlows = BTreeMap<usize, BTreeSet<Flow>>;

#[derive(Default)]
pub(crate) struct Links {
    blocked: watch::Sender<BlockedFlows>,
    proxies: JoinSet<()>,
}

impl Links {
    /// Returns the URLs through which party `dialer` reaches the parties at `urls`.
    pub(crate) async fn connect_party(
        &mut self,
        dialer: usize,
        urls: &[String],
    ) -> Result<UrlOverrides> {
        let mut overrides = UrlOverrides::default();
        for (target, url) in urls
            .iter()
            .enumerate()
            .filter(|(target, _)| *target != dialer)
        {
            let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
            overrides
                .0
                .insert(url.clone(), format!("http://{}", listener.local_addr()?));
            let flow = Flow {
                sender: dialer,
                receiver: target,
                is_request: true,
            };
            let address = url.trim_start_matches("http://").to_owned();
            self.proxies
                .spawn(run_proxy(listener, address, flow, self.blocked.subscribe()));
        }
        Ok(overrides)
    }

    /// Replaces the flows that fault `owner` blocks.
    pub(crate) fn set_blocked(&self, owner: usize, flows: BTreeSet<Flow>) {
        self.blocked
            .send_modify(|blocked| drop(blocked.insert(owner, flows)));
    }
}

async fn run_proxy(
    listener: TcpListener,
    address: String,
    flow: Flow,
    blocked: watch::Receiver<BlockedFlows>,
) {
    let mut connections = JoinSet::new();
    while let Ok((mut client, _)) = listener.accept().await {
        while connections.try_join_next().is_some() {}
        let address = address.clone();
        let mut blocked = blocked.clone();
        connections.spawn(async move {
            wait_until_open(&mut blocked, flow).await?;
            let mut server = TcpStream::connect(address).await?;
            client.set_nodelay(true)?;
            server.set_nodelay(true)?;
            let (client_reader, client_writer) = client.split();
            let (server_reader, server_writer) = server.split();
            let response_flow = Flow {
                sender: flow.receiver,
                receiver: flow.sender,
                is_request: false,
            };
            tokio::try_join!(
                forward_bytes(client_reader, server_writer, flow, blocked.clone()),
                forward_bytes(server_reader, client_writer, response_flow, blocked),
            )
        });
    }
}

async fn wait_until_open(blocked: &mut watch::Receiver<BlockedFlows>, flow: Flow) -> Result<()> {
    blocked
        .wait_for(|blocked| !blocked.values().any(|flows| flows.contains(&flow)))
        .await?;
    Ok(())
}

async fn forward_bytes(
    mut reader: ReadHalf<'_>,
    mut writer: WriteHalf<'_>,
    flow: Flow,
    mut blocked: watch::Receiver<BlockedFlows>,
) -> Result<()> {
    let mut buffer = Vec::with_capacity(BUFFER_BYTES);
    loop {
        buffer.clear();
        let result = reader.read_buf(&mut buffer).await;
        wait_until_open(&mut blocked, flow).await?;
        if result? == 0 {
            return Ok(writer.shutdown().await?);
        }
        writer.write_all(&buffer).await?;
    }
}
