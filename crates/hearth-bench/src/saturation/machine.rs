//! The network traffic of one builder, without its builds. The delays and limits are the builder's.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use futures::future::select;
use hearth_api::LogClient;
use hearth_api::scheduler::{MAX_POLL_RESPONSE_BYTES, POLL_PATH, POLL_WAIT_MS, PollResponse};
use hearth_blob::Tree;
use hearth_core::{BlobRef, Charter, NetworkId, Record, SecretKey, Signed, Submission};
use hearth_io::wire::{encode, read_compressed};
use hearth_io::{Backoff, ClientOptions, HttpClient, build_client};
use hearth_transfer::{
    Content, Destination, FetchOptions, Fetcher, Source, UploadAuthorization, Uploader,
};
use tokio::sync::Mutex;

use crate::network::create_idle_poll;

const OUTPUT_BYTES: usize = 200_000;
const MAX_MIRROR_CONCURRENCY: usize = 8;
const INPUT_UPLOAD_TIMEOUT: Duration = Duration::from_secs(600);
const POLL_TIMEOUT: Duration = Duration::from_millis(POLL_WAIT_MS + 2_000);

fn create_publisher_backoff() -> Backoff {
    Backoff::new(Duration::from_millis(250), Duration::from_secs(5))
}

pub(super) struct Machine {
    genesis: Arc<Charter>,
    network: NetworkId,
    key: SecretKey,
    http: HttpClient,
    fetcher: Fetcher,
    uploader: Uploader,
    /// Locked during an append, of which a builder has one at a time.
    log: Mutex<LogClient>,
    /// Locked during a poll.
    scheduler_index: Mutex<usize>,
}

impl Machine {
    pub(super) fn new(
        genesis: Arc<Charter>,
        key: SecretKey,
        local_address: Option<IpAddr>,
    ) -> Result<Self> {
        let http = build_client(&ClientOptions {
            local_address,
            ..ClientOptions::default()
        })?;
        let options = FetchOptions {
            is_background: true,
            max_concurrency: MAX_MIRROR_CONCURRENCY,
            pending_window: INPUT_UPLOAD_TIMEOUT,
            ..FetchOptions::default()
        };
        let sources = Source::list_mirrors(&genesis, str::to_owned);
        Ok(Self {
            network: genesis.compute_network_id(),
            key,
            fetcher: Fetcher::with_options(http.clone(), sources, options),
            uploader: Uploader::new(http.clone(), &genesis, str::to_owned),
            log: LogClient::new(http.clone(), &genesis, Default::default()).into(),
            scheduler_index: usize::from(rand::random::<u16>()).into(),
            http,
            genesis,
        })
    }

    pub(super) async fn download_inputs(&self, blobs: Vec<BlobRef>) -> Result<()> {
        let jobs = blobs.into_iter().map(|blob| (blob, Destination::Discard));
        Ok(self.fetcher.fetch_many(jobs.collect(), drop).await?)
    }

    pub(super) async fn upload_output(&self) {
        let mut contents = vec![0; OUTPUT_BYTES];
        rand::fill(&mut contents[..]);
        let nar = Tree::from_contents(contents).to_nar();
        let authorization =
            UploadAuthorization::sign(&self.network, &self.key, BlobRef::from_nar(&nar));
        let content = Content::Nar(nar.into());
        let mut backoff = create_publisher_backoff();
        let uploader = &self.uploader;
        while let Err(error) = uploader
            .upload_to_mirror(&authorization, content.clone(), None)
            .await
        {
            tracing::debug!(%error, "an upload failed");
            tokio::join!(backoff.wait(), uploader.wait_for_retry());
        }
    }

    pub(super) async fn append_record(&self, record: Signed<Record>) -> Result<()> {
        let log = self.log.lock().await;
        let submissions = [Submission::Record(record)];
        let mut backoff = create_publisher_backoff();
        loop {
            match Box::pin(log.append_batch(&submissions)).await {
                Ok(results) => {
                    return Ok(results
                        .into_iter()
                        .try_for_each(|result| result.map(drop))?);
                }
                Err(error) => tracing::debug!(%error, "an append failed"),
            }
            backoff.wait().await;
        }
    }

    /// Sends two polls, as after a finished run. A scheduler answers one once it holds the other.
    pub(super) async fn poll_scheduler(&self) -> Result<()> {
        let mut index = self.scheduler_index.lock().await;
        let schedulers = &self.genesis.services.schedulers;
        let mut backoff = Backoff::new(Duration::from_millis(50), Duration::from_secs(1));
        loop {
            let url = schedulers[*index % schedulers.len()].url.clone() + POLL_PATH;
            let sequence = SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as u64;
            let [first, second] = [sequence, sequence + 1].map(|sequence| {
                let poll = create_idle_poll(sequence);
                let body = encode(&Signed::new(&self.network, &self.key, poll));
                let request = self.http.post(&url).body(body).timeout(POLL_TIMEOUT);
                tokio::spawn(async move {
                    let response = request.send().await?;
                    let result = read_compressed(response, MAX_POLL_RESPONSE_BYTES, POLL_TIMEOUT);
                    Result::<PollResponse>::Ok(result.await?)
                })
            });
            let (result, _) = select(first, second).await.factor_first();
            match result?.map(|response| response.redirect_url) {
                Ok(None) => return Ok(()),
                Ok(Some(url)) => {
                    let position = schedulers.iter().position(|scheduler| scheduler.url == url);
                    *index = position.unwrap_or(0);
                }
                Err(error) => {
                    tracing::debug!(%error, "a poll failed");
                    *index += 1;
                    backoff.wait().await;
                }
            }
        }
    }
}
