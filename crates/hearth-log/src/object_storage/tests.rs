//! Reads through a store that fails, ends bodies early or hangs.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use hearth_blob::{Durability, Tree};
use object_store::memory::InMemory;
use object_store::{
    CopyOptions, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload, ObjectMeta,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::*;

const REFERENCE_KEY: &str = "reference";

#[derive(Debug, Clone, Copy, PartialEq)]
enum Fault {
    Status,
    ShortBody,
    /// Only the next read fails.
    Transient,
    Hang,
}

/// Each fault affects the content of one object until that is written again.
#[derive(Debug, Default)]
struct FaultyStore {
    objects: InMemory,
    faults: Mutex<BTreeMap<Path, Fault>>,
    is_content_unavailable: AtomicBool,
    pending_count: AtomicUsize,
}

impl std::fmt::Display for FaultyStore {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("FaultyStore")
    }
}

fn create_error() -> object_store::Error {
    object_store::Error::Generic {
        store: "FaultyStore",
        source: "injected".into(),
    }
}

#[async_trait::async_trait]
impl ObjectStore for FaultyStore {
    async fn get_opts(&self, key: &Path, options: GetOptions) -> Result<GetResult> {
        let fault = self.faults.lock().get(key).copied();
        let is_head = options.head;
        let mut result = self.objects.get_opts(key, options).await?;
        match fault {
            Some(Fault::Hang) => {
                self.pending_count.fetch_add(1, SeqCst);
                return std::future::pending().await;
            }
            _ if is_head => {}
            _ if self.is_content_unavailable.load(SeqCst) => return Err(create_error()),
            Some(Fault::Status) => return Err(create_error()),
            Some(Fault::Transient) => {
                self.faults.lock().remove(key);
                return Err(create_error());
            }
            Some(Fault::ShortBody) => {
                let content = self.objects.get(key).await?.bytes().await?;
                let chunks = [Ok(content.slice(..content.len() - 1)), Err(create_error())];
                result.payload = GetResultPayload::Stream(futures::stream::iter(chunks).boxed());
            }
            None => {}
        }
        Ok(result)
    }

    async fn put_opts(
        &self,
        key: &Path,
        body: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        self.faults.lock().remove(key);
        self.objects.put_opts(key, body, options).await
    }

    async fn put_multipart_opts(
        &self,
        key: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.objects.put_multipart_opts(key, options).await
    }

    fn delete_stream(
        &self,
        _: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        panic!("no object is ever deleted")
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.objects.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.objects.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.objects.copy_opts(from, to, options).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_fault_affects_only_its_object_and_an_outage_proves_no_damage() {
    for seed in 0..20 {
        let mut random = StdRng::seed_from_u64(seed);
        let store = Arc::new(FaultyStore::default());
        let storage = ObjectStorage::from_store(store.clone());
        storage
            .write_object(REFERENCE_KEY, &b"1"[..])
            .await
            .unwrap();
        let roots = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let open = |root| BlobDirectory::open(root, Durability::Unsynced).unwrap();
        let [source, destination] = roots.each_ref().map(|root| open(root.path()));
        let mut expected_results = BTreeMap::new();
        for index in 0..12 {
            let nar = Tree::from_contents(format!("blob {index}").as_str()).to_nar();
            let id = source.insert_nar(&nar).unwrap().id;
            let key = Path::from(get_blob_path(id));
            assert!(storage.upload_blob(&source, id).await.unwrap());
            let expected = match random.random_range(0..5) {
                0 => Ok(()),
                1 => {
                    store.objects.delete(&key).await.unwrap();
                    Err(ReadFailure::Absent)
                }
                2 => {
                    store.objects.put(&key, "corrupt".into()).await.unwrap();
                    Err(ReadFailure::Corrupt)
                }
                _ => {
                    let faults = [Fault::Status, Fault::ShortBody, Fault::Transient];
                    let fault = *faults.choose(&mut random).unwrap();
                    store.faults.lock().insert(key, fault);
                    let is_readable = fault == Fault::Transient;
                    is_readable.then_some(()).ok_or(ReadFailure::Unreadable)
                }
            };
            expected_results.insert(id, expected);
        }
        for (id, expected) in expected_results {
            let download = || storage.download_readable_blob(id, Some(&destination), REFERENCE_KEY);
            store.is_content_unavailable.store(true, SeqCst);
            let is_absent = expected == Err(ReadFailure::Absent);
            assert_eq!(download().await.is_ok(), is_absent, "seed {seed}");
            store.is_content_unavailable.store(false, SeqCst);
            assert_eq!(download().await.unwrap(), expected, "seed {seed}");
            assert_eq!(destination.contains(id), expected.is_ok(), "seed {seed}");
            assert!(storage.upload_blob(&source, id).await.unwrap());
            assert_eq!(download().await.unwrap(), Ok(()), "seed {seed}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn cancelled_probes_of_a_hung_directory_start_a_bounded_number_of_calls() {
    let store = Arc::new(FaultyStore::default());
    let storage = ObjectStorage(Arc::new(Backend::Directory {
        path: String::new(),
        network: NetworkId([0; 32]),
        store: OnceCell::from(store.clone() as Arc<dyn ObjectStore>),
        probe_permits: Arc::new(Semaphore::new(MAX_DIRECTORY_PROBE_COUNT)),
    }));
    storage
        .write_object(REFERENCE_KEY, &b"1"[..])
        .await
        .unwrap();
    store
        .faults
        .lock()
        .insert(REFERENCE_KEY.into(), Fault::Hang);
    for _ in 0..1000 {
        let probe = storage.has_object(REFERENCE_KEY);
        assert!(tokio::time::timeout(READ_RETRY_DELAY, probe).await.is_err());
    }
    assert_eq!(store.pending_count.load(SeqCst), MAX_DIRECTORY_PROBE_COUNT);
}

#[test]
fn a_truncated_listing_needs_a_continuation_token() {
    let truncated = "<IsTruncated>true</IsTruncated>";
    let token = "<NextContinuationToken>1</NextContinuationToken>";
    check_listing_page("<IsTruncated>false</IsTruncated>").unwrap();
    check_listing_page(&[truncated, token].concat()).unwrap();
    check_listing_page(truncated).unwrap_err();
    check_listing_page(&[truncated, &token.replace('1', "")].concat()).unwrap_err();
}
