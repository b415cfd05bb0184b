//! Fetches the blobs that records name. Any operator can sign any blob, so their content is
//! untrusted even though its hash is verified.

use std::io;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hearth_api::mirror::{MAX_SIGNED_RUN_LOG_BYTES, RUN_LOGS_PATH, RunLog, compute_run_log_id};
use hearth_blob::{Tree, TreeDifference, diff_trees};
use hearth_core::{ActionId, BlobRef, NetworkId, PublicKey, Signed, decode};
use hearth_io::wire::fetch_bytes;
use hearth_io::{HttpClient, HttpUrl, Redirects};
use hearth_transfer::{FetchError, Fetcher, run_blocking};

/// The largest build log that is fetched.
const MAX_LOG_BYTES: u64 = 64 << 20;
const RUN_LOG_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug, thiserror::Error)]
pub enum ArtifactError {
    #[error(transparent)]
    Fetch(#[from] FetchError),
    #[error("blob {:.16} has {} bytes, which exceeds the limit of {max_bytes}", .blob.id, .blob.size)]
    TooLarge { blob: BlobRef, max_bytes: u64 },
    #[error("blob {:.16} is not an archive of one file", .0.id)]
    NotAFile(BlobRef),
    #[error(transparent)]
    Io(#[from] io::Error),
}

fn check_size(blob: BlobRef, max_bytes: u64) -> Result<(), ArtifactError> {
    (blob.size <= max_bytes)
        .then_some(())
        .ok_or(ArtifactError::TooLarge { blob, max_bytes })
}

/// Returns the text of a failure record's log. Escape it before display.
pub async fn fetch_log(fetcher: &Fetcher, log: BlobRef) -> Result<String, ArtifactError> {
    check_size(log, MAX_LOG_BYTES)?;
    match Tree::from_nar(&fetcher.fetch_nar(log).await?) {
        Ok(Tree::File { contents, .. }) => Ok(String::from_utf8_lossy(&contents).into_owned()),
        _ => Err(ArtifactError::NotAFile(log)),
    }
}

/// Returns the log that the builder key `key` signed for its successful run of `action`, if any of
/// the mirrors at `urls` has it. Escape it before display.
pub async fn fetch_run_log(
    http: &HttpClient,
    urls: &[HttpUrl],
    network: &NetworkId,
    action: ActionId,
    key: PublicKey,
) -> Option<String> {
    let id = compute_run_log_id(&action, &key);
    let fetch_from = async |url: &HttpUrl| {
        let request = http
            .get(url.join(&format!("{RUN_LOGS_PATH}/{id}")))
            .redirects(Redirects::SameOrigin)
            .timeout(RUN_LOG_TIMEOUT);
        let signed: Signed<RunLog> =
            decode(&fetch_bytes(request, MAX_SIGNED_RUN_LOG_BYTES).await.ok()?).ok()?;
        let is_authentic =
            (signed.body.action, signed.signer) == (action, key) && signed.verify(network).is_ok();
        is_authentic.then(|| String::from_utf8_lossy(&signed.body.text).into_owned())
    };
    let responses: FuturesUnordered<_> = urls.iter().map(fetch_from).collect();
    responses.filter_map(std::future::ready).next().await
}

/// Unpacks two outputs of at most `max_bytes` each in a temporary directory, and compares them.
/// `None` is an output without files.
pub async fn diff_outputs(
    fetcher: &Fetcher,
    left: Option<BlobRef>,
    right: Option<BlobRef>,
    max_bytes: u64,
) -> Result<TreeDifference, ArtifactError> {
    left.into_iter()
        .chain(right)
        .try_for_each(|blob| check_size(blob, max_bytes))?;
    let directory = tempfile::tempdir()?;
    let [left_path, right_path] = ["left", "right"].map(|name| directory.path().join(name));
    let unpack = async |blob, path| match blob {
        Some(blob) => fetcher
            .fetch_to_path(blob, path)
            .await
            .map_err(ArtifactError::from),
        None => Ok(std::fs::create_dir(path)?),
    };
    let (left_result, right_result) =
        futures::join!(unpack(left, &left_path), unpack(right, &right_path));
    left_result.and(right_result)?;
    let compare_trees = move || {
        let _directory = directory;
        diff_trees(&left_path, &right_path)
    };
    Ok(run_blocking(compare_trees).await?)
}
