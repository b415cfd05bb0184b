//! Resolves host names. `getaddrinfo` cannot be cancelled, so each name has at most one lookup, on its
//! own thread, whose result outlives the request that started it.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::num::NonZeroUsize;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use lru::LruCache;
use parking_lot::Mutex;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

/// A lookup that takes longer continues in the background while the name's last addresses are used.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_NAME_COUNT: NonZeroUsize = NonZeroUsize::new(4096).expect("it is not 0");

static LOOKUPS: LazyLock<Mutex<LruCache<String, Lookup>>> =
    LazyLock::new(|| Mutex::new(LruCache::new(MAX_NAME_COUNT)));

type LookupResult = Result<Vec<SocketAddr>, Arc<io::Error>>;

#[derive(Clone)]
struct Lookup {
    result: watch::Receiver<Option<LookupResult>>,
    started_at: Instant,
    /// The result of the previous lookup, if that succeeded.
    previous_addresses: Option<Vec<SocketAddr>>,
}

pub(crate) struct SharedResolver;

impl Resolve for SharedResolver {
    fn resolve(&self, name: Name) -> Resolving {
        Box::pin(
            async move { Ok(Box::new(resolve_host(name.as_str()).await?.into_iter()) as Addrs) },
        )
    }
}

/// Returns the addresses of `host`, with port 0.
pub(crate) async fn resolve_host(host: &str) -> LookupResult {
    let address = format!("{host}:0");
    join_lookup(host, move || Ok(address.to_socket_addrs()?.collect())).await
}

/// Runs `look_up` unless a lookup of `host` is in progress.
async fn join_lookup(
    host: &str,
    look_up: impl FnOnce() -> io::Result<Vec<SocketAddr>> + Send + 'static,
) -> LookupResult {
    let mut lookup = {
        let mut lookups = LOOKUPS.lock();
        match lookups.get(host) {
            Some(running) if running.result.borrow().is_none() => running.clone(),
            previous => {
                let (sender, result) = watch::channel(None);
                let lookup = Lookup {
                    result,
                    started_at: Instant::now(),
                    previous_addresses: previous
                        .and_then(|each| each.result.borrow().clone()?.ok()),
                };
                std::thread::Builder::new()
                    .name("resolver".into())
                    .spawn(move || sender.send_replace(Some(look_up().map_err(Arc::new))))?;
                lookups.put(host.to_owned(), lookup.clone());
                lookup
            }
        }
    };
    let wait_for_result = async {
        let result = lookup.result.wait_for(Option::is_some).await;
        result
            .map_err(io::Error::other)?
            .clone()
            .expect("the lookup has finished")
    };
    match lookup.previous_addresses {
        Some(addresses) => timeout_at(lookup.started_at + REFRESH_TIMEOUT, wait_for_result)
            .await
            .unwrap_or(Ok(addresses)),
        None => wait_for_result.await,
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[tokio::test]
    async fn a_slow_lookup_is_shared_and_serves_later_requests() {
        let [first, second] = [1, 2].map(|host| vec![SocketAddr::from(([127, 0, 0, host], 0))]);
        let start_request = || {
            let (sender, receiver) = mpsc::channel();
            (
                sender,
                join_lookup("slow.test", move || {
                    receiver.recv().map_err(io::Error::other)
                }),
            )
        };
        let (first_sender, request) = start_request();
        assert!(
            tokio::time::timeout(Duration::from_millis(1), request)
                .await
                .is_err()
        );

        // A second lookup would fail, because its sender is dropped.
        let (_, request) = start_request();
        let (result, _) = tokio::join!(biased; request, async { first_sender.send(first.clone()) });
        assert_eq!(result.unwrap(), first);

        let (second_sender, request) = start_request();
        assert_eq!(request.await.unwrap(), first);
        second_sender.send(second.clone()).unwrap();
        let mut result = LOOKUPS.lock().get("slow.test").unwrap().result.clone();
        result.wait_for(Option::is_some).await.unwrap();
        let (_third_sender, request) = start_request();
        assert_eq!(request.await.unwrap(), second);
    }
}
