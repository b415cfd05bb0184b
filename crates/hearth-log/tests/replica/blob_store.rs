//! Blob stores and backups in directories, whose objects are lost, corrupt or unreachable.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use hearth_api::LogError;
use hearth_api::log::Rejection;
use hearth_blob::{BlobDirectory, Durability, get_blob_path};
use hearth_core::{BlobRef, Submission};
use hearth_log::{BackupReport, MissingBlobs, Options};

use crate::support::cluster::{Cluster, wait_until};
use crate::support::*;

const REPLICA_COUNT: usize = 3;

struct Fixture {
    cluster: Cluster,
    directory: tempfile::TempDir,
}

fn insert_blob(root: &Path, content: &str) -> BlobRef {
    let mut nar = Vec::new();
    hearth_blob::write_file_nar(content.len() as u64, content.as_bytes(), &mut nar).unwrap();
    let blobs = BlobDirectory::open_without_cleanup(root, Durability::Unsynced).unwrap();
    // A running replica deletes the temporary files of other handles.
    let blob = std::iter::repeat_with(|| blobs.insert_nar(&nar).ok()).take(10);
    blob.flatten().next().unwrap()
}

/// Makes the file old enough for an eviction, unless that has removed it already.
fn backdate_file(path: &Path) {
    if let Ok(file) = std::fs::File::open(path) {
        file.set_modified(SystemTime::UNIX_EPOCH).unwrap();
    }
}

/// A second call restores the file.
fn flip_last_bit(path: &Path) {
    let mut content = std::fs::read(path).unwrap();
    *content.last_mut().unwrap() ^= 1;
    std::fs::write(path, content).unwrap();
}

impl Fixture {
    async fn start() -> Self {
        let cluster = Cluster::start(REPLICA_COUNT, Options::default()).await;
        cluster.append_all(&cluster.network.create_setup(4)).await;
        let directory = tempfile::tempdir().unwrap();
        Self { cluster, directory }
    }

    fn get_location(&self, name: &str) -> String {
        let path = self.directory.path().join(name);
        std::fs::create_dir_all(&path).unwrap();
        path.to_str().unwrap().to_owned()
    }

    /// Returns the directory of this network's objects in the location `name`.
    fn get_root(&self, name: &str) -> PathBuf {
        Path::new(&self.get_location(name)).join(self.cluster.network.id.to_string())
    }

    fn get_object_path(&self, name: &str, blob: BlobRef) -> PathBuf {
        self.get_root(name).join(get_blob_path(blob.id))
    }

    fn get_local_path(&self, index: usize, blob: BlobRef) -> PathBuf {
        let directory = self.cluster.get_data_directory(index);
        directory.join(get_blob_path(blob.id))
    }

    fn has_stub(&self, index: usize, blob: BlobRef) -> bool {
        let directory = self.cluster.get_data_directory(index).join("offloaded");
        directory.join(get_blob_path(blob.id)).exists()
    }

    /// Gives replica `index` the blob store `store-INDEX`, which receives every blob.
    async fn restart_with_store(&mut self, index: usize) {
        self.cluster.stop_replica(index).await;
        self.cluster.options.blob_store = Some(self.get_location(&format!("store-{index}")));
        self.cluster.options.max_local_blob_bytes = 0;
        self.cluster.start_replica(index);
    }

    fn create_package(&self, name: &str, source: BlobRef) -> Submission {
        let object = create_object(create_recipe(name, source));
        self.cluster.network.create_objects(vec![object])
    }

    /// Appends a package whose source is on every replica. Replica 0 has applied it afterwards.
    async fn publish_source(&self, name: &str) -> BlobRef {
        let insert = |index| insert_blob(&self.cluster.get_data_directory(index), name);
        let blob = Vec::from_iter((0..REPLICA_COUNT).map(insert))[0];
        let package = self.create_package(name, blob);
        self.cluster.append_all(&[package]).await;
        self.cluster.fetch_checkpoint(0).await;
        blob
    }

    async fn wait_for_eviction(&self, index: usize, blob: BlobRef) {
        let path = self.get_local_path(index, blob);
        let check = async || {
            backdate_file(&path);
            (self.has_stub(index, blob) && !path.exists()).then_some(())
        };
        wait_until("an eviction", check).await;
    }

    /// Returns a running cluster whose replicas have the source only in their blob stores.
    async fn start_with_offloaded_source() -> (Self, BlobRef) {
        let mut fixture = Self::start().await;
        let blob = fixture.publish_source("zlib").await;
        fixture.cluster.stop().await;
        for index in 0..REPLICA_COUNT {
            backdate_file(&fixture.get_local_path(index, blob));
            fixture.restart_with_store(index).await;
        }
        for index in 0..REPLICA_COUNT {
            fixture.wait_for_eviction(index, blob).await;
        }
        (fixture, blob)
    }

    async fn fetch_blob(&self, index: usize, blob: BlobRef) -> Option<bytes::Bytes> {
        let path = format!("/{}", get_blob_path(blob.id));
        let body = self.cluster.get(index, &path).await.ok()?;
        // The body of a 202 response is a message.
        hearth_blob::parse_preamble(blob.id, body.get(..hearth_blob::PREAMBLE_BYTES)?).ok()?;
        Some(body)
    }

    async fn create_backup(&self, policy: MissingBlobs) -> anyhow::Result<BackupReport> {
        let config = self.cluster.get_config(0);
        let genesis = &self.cluster.network.genesis;
        hearth_log::create_backup(&config, genesis, &self.get_location("backup"), policy).await
    }

    /// Restores into the data directory of replica `index`, which has never run.
    async fn restore_backup(
        &self,
        index: usize,
        policy: MissingBlobs,
    ) -> anyhow::Result<BackupReport> {
        let config = self.cluster.get_config(index);
        let genesis = &self.cluster.network.genesis;
        hearth_log::restore_backup(&config, genesis, &self.get_location("backup"), policy).await
    }
}

#[track_caller]
fn assert_names_blob(result: anyhow::Result<BackupReport>, blob: BlobRef) {
    let message = format!("{:#}", result.unwrap_err());
    assert!(message.contains(&blob.id.to_string()), "{message}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_needs_every_source_of_the_log() {
    let mut fixture = Fixture::start().await;
    let lost_blob = fixture.publish_source("zlib").await;
    let intact_blob = fixture.publish_source("curl").await;
    fixture.cluster.stop().await;
    fixture.create_backup(MissingBlobs::Refuse).await.unwrap();
    std::fs::remove_file(fixture.get_object_path("backup", lost_blob)).unwrap();
    insert_blob(&fixture.get_root("backup"), "from an interrupted backup");
    let result = fixture.restore_backup(3, MissingBlobs::Refuse).await;
    assert_names_blob(result, lost_blob);
    assert!(!fixture.cluster.get_data_directory(3).join("raft").exists());
    let report = fixture.restore_backup(3, MissingBlobs::Accept).await;
    assert_eq!(report.unwrap().missing_blob_ids, [lost_blob.id]);
    assert!(fixture.get_local_path(3, intact_blob).exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_needs_every_source_of_the_log() {
    let mut fixture = Fixture::start().await;
    let blob = fixture.publish_source("zlib").await;
    fixture.cluster.stop().await;
    std::fs::remove_file(fixture.get_local_path(0, blob)).unwrap();
    assert_names_blob(fixture.create_backup(MissingBlobs::Refuse).await, blob);
    assert!(!fixture.get_root("backup").join("manifests").exists());
    let report = fixture.create_backup(MissingBlobs::Accept).await;
    assert_eq!(report.unwrap().missing_blob_ids, [blob.id]);
    assert_names_blob(fixture.restore_backup(3, MissingBlobs::Refuse).await, blob);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_later_backup_replaces_damaged_objects() {
    let mut fixture = Fixture::start().await;
    let blob = fixture.publish_source("zlib").await;
    fixture.cluster.stop().await;
    fixture.create_backup(MissingBlobs::Refuse).await.unwrap();
    flip_last_bit(&fixture.get_object_path("backup", blob));
    for entry in std::fs::read_dir(fixture.get_root("backup").join("archives")).unwrap() {
        flip_last_bit(&entry.unwrap().path());
    }
    let report = fixture.create_backup(MissingBlobs::Refuse).await.unwrap();
    assert_eq!(report.copied_count, 2);
    let report = fixture.create_backup(MissingBlobs::Refuse).await.unwrap();
    assert_eq!(report.copied_count, 0);
    let result = fixture.restore_backup(3, MissingBlobs::Refuse).await;
    assert_eq!(result.unwrap().blob_count, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_trusts_no_copy_by_its_name() {
    let (mut fixture, blob) = Fixture::start_with_offloaded_source().await;
    fixture.cluster.stop().await;
    fixture.cluster.options.blob_store = Some(fixture.get_location("store-0"));
    fixture.create_backup(MissingBlobs::Refuse).await.unwrap();
    let restore = async |index| {
        let result = fixture.restore_backup(index, MissingBlobs::Refuse).await;
        result.unwrap();
        BlobDirectory::open_read_only(fixture.cluster.get_data_directory(index))
            .verify(blob.id)
            .is_ok()
    };
    assert!(!restore(3).await, "an intact object was copied to the disk");
    flip_last_bit(&fixture.get_object_path("store-0", blob));
    assert!(restore(4).await, "a corrupt object was trusted");
    insert_blob(&fixture.cluster.get_data_directory(5), "zlib");
    flip_last_bit(&fixture.get_local_path(5, blob));
    assert!(restore(5).await, "a corrupt file was trusted");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unmounted_store_loses_no_stub_and_receives_no_blob() {
    let (mut fixture, blob) = Fixture::start_with_offloaded_source().await;
    let root = fixture.get_root("store-0");
    let mounted_root = fixture.get_root("unmounted");
    std::fs::rename(&root, &mounted_root).unwrap();
    let new_blob = insert_blob(&fixture.cluster.get_data_directory(0), "curl");
    backdate_file(&fixture.get_local_path(0, new_blob));
    fixture.restart_with_store(0).await;
    fixture.cluster.fetch_checkpoint(0).await;
    assert_eq!(fixture.fetch_blob(0, blob).await, None);
    assert!(fixture.has_stub(0, blob) && !root.exists());
    std::fs::rename(mounted_root, root).unwrap();
    wait_until("the source", async || fixture.fetch_blob(0, blob).await).await;
    fixture.wait_for_eviction(0, new_blob).await;
    fixture.cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stub_counts_as_a_copy_only_while_its_object_exists() {
    let (mut fixture, blob) = Fixture::start_with_offloaded_source().await;
    let package = fixture.create_package("first", blob);
    fixture.cluster.append_all(&[package]).await;
    for index in 0..REPLICA_COUNT {
        assert!(!fixture.get_local_path(index, blob).exists());
    }
    for index in 0..REPLICA_COUNT {
        std::fs::remove_file(fixture.get_object_path(&format!("store-{index}"), blob)).unwrap();
    }
    let package = fixture.create_package("second", blob);
    let result = fixture.cluster.log.append(package).await;
    assert!(
        matches!(result, Err(LogError::Rejected(Rejection::MissingBlob(id))) if id == blob.id),
        "{result:?}"
    );
    fixture.cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_source_that_was_unreadable_on_every_replica_is_served_again() {
    let mut fixture = Fixture::start().await;
    let blob = fixture.publish_source("zlib").await;
    fixture.cluster.stop().await;
    for index in 0..REPLICA_COUNT {
        let directory = fixture.cluster.get_data_directory(index).join("unreadable");
        std::fs::create_dir(&directory).unwrap();
        let moved_path = directory.join(blob.id.to_string());
        std::fs::rename(fixture.get_local_path(index, blob), moved_path).unwrap();
        fixture.cluster.start_replica(index);
    }
    wait_until("the source", async || fixture.fetch_blob(0, blob).await).await;
    fixture.cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_scrub_replaces_a_corrupt_object_that_nobody_requests() {
    let (mut fixture, blob) = Fixture::start_with_offloaded_source().await;
    flip_last_bit(&fixture.get_object_path("store-0", blob));
    let stubs = fixture.cluster.get_data_directory(0).join("offloaded");
    backdate_file(&stubs.join(get_blob_path(blob.id)));
    fixture.restart_with_store(0).await;
    let objects = BlobDirectory::open_read_only(fixture.get_root("store-0"));
    let check = async || {
        backdate_file(&fixture.get_local_path(0, blob));
        objects.verify(blob.id).ok()
    };
    wait_until("an intact object", check).await;
    fixture.cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_recovers_while_the_stores_of_its_peers_are_down() {
    let (mut fixture, blob) = Fixture::start_with_offloaded_source().await;
    let roots = ["store-0", "store-1"].map(|name| fixture.get_root(name));
    for root in &roots {
        // Every request then fails with ENOTDIR.
        std::fs::rename(root, root.with_extension("down")).unwrap();
        std::fs::write(root, "").unwrap();
    }
    fixture.cluster.stop_replica(2).await;
    std::fs::remove_dir_all(fixture.cluster.get_data_directory(2)).unwrap();
    fixture.cluster.options.blob_store = None;
    fixture.cluster.start_replica(2);
    fixture.cluster.fetch_checkpoint(2).await;
    for root in &roots {
        std::fs::remove_file(root).unwrap();
        std::fs::rename(root.with_extension("down"), root).unwrap();
    }
    wait_until("the source", async || fixture.fetch_blob(2, blob).await).await;
    fixture.cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_blob_leaves_the_disk_before_the_rules_leaf() {
    let mut fixture = Fixture::start().await;
    fixture.cluster.stop().await;
    // Without its index and its peers, the replica applies no leaf.
    let data_directory = fixture.cluster.get_data_directory(0);
    std::fs::remove_dir_all(data_directory.join("index")).unwrap();
    let blob = insert_blob(&data_directory, "zlib");
    backdate_file(&fixture.get_local_path(0, blob));
    fixture.restart_with_store(0).await;
    wait_until("the source", async || fixture.fetch_blob(0, blob).await).await;
    // It exceeds the interval of evictions.
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert!(!fixture.has_stub(0, blob) && !fixture.get_root("store-0").exists());
    for index in 1..REPLICA_COUNT {
        fixture.restart_with_store(index).await;
    }
    fixture.wait_for_eviction(0, blob).await;
    fixture.cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_probe_reports_an_offloaded_source_neither_as_present_nor_as_absent() {
    let (mut fixture, blob) = Fixture::start_with_offloaded_source().await;
    let absent = insert_blob(fixture.directory.path(), "absent");
    let fetch_status = async |blob: BlobRef| {
        let url = format!("{}/{}", fixture.cluster.urls[0], get_blob_path(blob.id));
        fixture
            .cluster
            .http
            .head(url)
            .send()
            .await
            .unwrap()
            .status()
    };
    assert_eq!(fetch_status(blob).await, 409);
    assert_eq!(fetch_status(absent).await, 404);
    for index in 0..REPLICA_COUNT {
        std::fs::remove_file(fixture.get_object_path(&format!("store-{index}"), blob)).unwrap();
    }
    let is_lost = async || (fetch_status(blob).await == 404).then_some(());
    wait_until("the report of the loss", is_lost).await;
    fixture.cluster.stop().await;
}
