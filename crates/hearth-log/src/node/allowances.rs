//! Each channel's share of the reserve of free space, so that one publisher who has filled the disk
//! does not keep the others from publishing sources.
//!
//! A charge is the file `allowances/CHANNEL/BLOB_ID-BYTES`.

use std::io;

use hearth_blob::BlobDirectory;
use hearth_core::{BlobRef, Charter, PublicKey};
use hearth_io::fs::{ignore_not_found, write_durable};
use parking_lot::Mutex;

use super::blobs::{compute_max_disk_bytes, compute_reserved_bytes};

const DIRECTORY_NAME: &str = "allowances";

pub(super) struct Allowances {
    /// Leaves the whole reserve free.
    blobs: BlobDirectory,
    /// The half of the reserve that the channels share equally. The log keeps the other half.
    shared_bytes: u64,
    lock: Mutex<()>,
}

impl Allowances {
    pub(super) fn new(blobs: BlobDirectory) -> io::Result<Self> {
        Ok(Self {
            shared_bytes: compute_reserved_bytes(blobs.get_root())? / 2,
            blobs,
            lock: Mutex::default(),
        })
    }

    /// Returns the handle through which charged blobs are written.
    pub(super) fn get_charged_directory(&self) -> BlobDirectory {
        self.blobs.clone().with_reserve(self.shared_bytes)
    }

    /// Returns whether `blob` needs the reserve and is charged to a channel of `signer`. It blocks,
    /// and is idempotent.
    pub(super) fn charge_upload(
        &self,
        charter: &Charter,
        signer: PublicKey,
        blob: BlobRef,
    ) -> io::Result<bool> {
        let (_lock, root) = (self.lock.lock(), self.blobs.get_root().join(DIRECTORY_NAME));
        let byte_count = compute_max_disk_bytes(blob);
        if self.blobs.check_free_space(byte_count).is_ok() {
            // The reserve is unused, so no earlier charge occupies it.
            return hearth_io::remove_tree(&root).map(|()| false);
        }
        let name = format!("{}-{byte_count}", blob.id);
        let channels = charter
            .channels
            .iter()
            .filter(|(_, keys)| keys.contains(&signer));
        for directory in channels.map(|(channel, _)| root.join(channel.to_string())) {
            if directory.join(&name).exists() {
                return Ok(true);
            }
            let mut total_bytes = byte_count;
            for entry in ignore_not_found(fs_err::read_dir(&directory))?
                .into_iter()
                .flatten()
            {
                let name = entry?.file_name();
                let charge = name
                    .to_str()
                    .and_then(|name| name.split_once('-')?.1.parse().ok());
                total_bytes = total_bytes.saturating_add(charge.unwrap_or(0));
            }
            if total_bytes <= self.shared_bytes / charter.channels.len() as u64
                && !self.blobs.contains(blob.id)
                && self
                    .get_charged_directory()
                    .check_free_space(byte_count)
                    .is_ok()
            {
                return write_durable(&directory.join(name), &[]).map(|()| true);
            }
        }
        Ok(false)
    }
}
