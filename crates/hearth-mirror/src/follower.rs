//! Follows the log to learn what this mirror must keep, and who may upload to it. The table holds
//! the log position with the rows, so a restart resumes there.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Context;
use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{
    ActionId, BlobId, BlobRef, Charter, CharterError, Entry, Object, OperatorId, PublicKey,
    Standing,
};
use hearth_io::{HttpError, WithHint};
use tokio::time::{Instant, sleep, timeout_at};

use crate::Mirror;
use crate::repair::Cause;
use crate::store::{BlobRow, Retention, Table, Update};

const LOG_POLL_WAIT: Duration = Duration::from_secs(1);
/// The delay before entries are fetched again after a failure of the table.
const APPLY_RETRY_DELAY: Duration = Duration::from_secs(1);
/// How long an upload by an unknown key waits for its delegation to arrive from the log.
const DELEGATION_WAIT: Duration = Duration::from_secs(2);

/// The number of applied entries.
const LOG_SIZE: Table<(), u64> = Table::new(b'L');
const CHARTER: Table<(), Charter> = Table::new(b'C');
/// The operator of each builder key that is delegated and not revoked.
const OPERATORS: Table<PublicKey, OperatorId> = Table::new(b'O');
const VOTES: Table<ActionId, Votes> = Table::new(b'V');

#[derive(BorshSerialize, BorshDeserialize)]
struct Votes {
    first_output: BlobRef,
    first_operator: OperatorId,
}

impl Mirror {
    pub(crate) async fn follow_log(self: &Arc<Self>) -> anyhow::Result<()> {
        loop {
            let Err(error) = self.apply_next_page().await else {
                continue;
            };
            if error.kind() == io::ErrorKind::InvalidInput {
                return Err(error)
                    .context("the log does not follow from the trust file")
                    .with_hint("set `trust_file` to this network's trust file");
            }
            self.report_disk_error(&error);
            sleep(APPLY_RETRY_DELAY).await;
        }
    }

    async fn apply_next_page(self: &Arc<Self>) -> io::Result<()> {
        let start = self.run_blocking(Self::load_position).await?;
        let wait = if self.has_caught_up.load(Relaxed) {
            LOG_POLL_WAIT
        } else {
            Duration::ZERO
        };
        let (entries, log_size) = self.log.fetch_entries_with_retry(start, wait).await;
        self.run_blocking(move |mirror| {
            mirror.apply_entries(start, &entries)?;
            if mirror.load_position()? >= log_size.max(1) && !mirror.has_caught_up.load(Relaxed) {
                mirror.finish_catch_up()?;
            }
            Ok(())
        })
        .await
    }

    /// Publishes the table's log position and charter, and returns the position.
    fn load_position(&self) -> io::Result<u64> {
        let (log_size, charter) = (self.store.database).read(|reader| {
            Ok((
                reader.get(LOG_SIZE, &())?.unwrap_or(0),
                reader.get(CHARTER, &())?,
            ))
        })?;
        if let Some(charter) = charter.filter(|charter| *charter != self.placement.read().charter) {
            self.adopt_charter(charter);
        }
        self.has_caught_up
            .fetch_and(self.store.is_complete()?, Relaxed);
        self.log_size.send_replace(log_size);
        self.metrics.log_size.set(log_size as i64);
        Ok(log_size)
    }

    fn apply_entries(&self, start: u64, entries: &[Entry]) -> io::Result<()> {
        if entries.is_empty() {
            return Ok(());
        }
        let (_lock, mut missing_rows) = (self.follower_lock.lock(), Vec::new());
        self.store.update(|update| {
            if update.writer.get(LOG_SIZE, &())?.unwrap_or(0) != start {
                return Ok(());
            }
            for entry in entries {
                self.apply_entry(update, entry, &mut missing_rows)?;
            }
            update
                .writer
                .insert(LOG_SIZE, &(), &(start + entries.len() as u64))
        })?;
        let cause = if self.has_caught_up.load(Relaxed) {
            Cause::Replication
        } else {
            Cause::Damage
        };
        for (id, row) in missing_rows {
            // A scan verifies a file that the table does not list yet.
            if !self.store.directory.contains(id) {
                self.queue_blob(id, row, cause);
            }
        }
        Ok(())
    }

    fn apply_entry(
        &self,
        update: &mut Update,
        entry: &Entry,
        missing_rows: &mut Vec<(BlobId, BlobRow)>,
    ) -> io::Result<()> {
        let convert_error =
            |error: CharterError| io::Error::new(io::ErrorKind::InvalidInput, error);
        let mut blobs = Vec::new();
        match entry {
            Entry::Genesis(charter) if charter.compute_network_id() != self.network => {
                let message = "the log's genesis is not the trust file's";
                return Err(convert_error(CharterError::Invalid(message.into())));
            }
            Entry::Genesis(charter) => update.writer.insert(CHARTER, &(), charter)?,
            Entry::Amendment(amendment) => {
                let charter = update
                    .writer
                    .get(CHARTER, &())?
                    .ok_or(io::ErrorKind::InvalidData)?;
                let charter = charter
                    .apply_amendment(&self.network, amendment)
                    .map_err(convert_error)?;
                update.writer.insert(CHARTER, &(), &charter)?;
            }
            Entry::Delegation { delegation, .. } => {
                (update.writer).insert(
                    OPERATORS,
                    &delegation.body.key,
                    &delegation.body.operator,
                )?;
            }
            Entry::Revocation(revocation) => {
                update.writer.remove(OPERATORS, &revocation.body.key)?;
            }
            Entry::Objects(batch) => {
                for object in &batch.body.objects {
                    if let Object::Recipe(recipe) = object {
                        blobs.extend(
                            recipe
                                .list_sources()
                                .into_iter()
                                .map(|blob| (blob, Retention::Source)),
                        );
                    }
                }
            }
            Entry::Record(logged) if logged.standing == Standing::Vouches => {
                let (action, output) = (logged.record.action, logged.record.outcome.get_blob());
                update.add_claim(Some(logged.operator), output.id)?;
                match update.writer.get(VOTES, &action)? {
                    None => {
                        let votes = Votes {
                            first_output: output,
                            first_operator: logged.operator,
                        };
                        update.writer.insert(VOTES, &action, &votes)?;
                    }
                    Some(votes) if votes.first_output != output => blobs.extend([
                        (
                            votes.first_output,
                            Retention::Variant(action.0, votes.first_operator),
                        ),
                        (output, Retention::Variant(action.0, logged.operator)),
                    ]),
                    Some(_) => {}
                }
            }
            Entry::Provisional(provisional) => {
                blobs.push((provisional.body.output, Retention::Source))
            }
            Entry::Evidence(evidence) => {
                blobs.push((evidence.output, Retention::Output(evidence.action)))
            }
            _ => {}
        }
        for (blob, retention) in blobs {
            let row = update
                .retain_blob(blob, retention)?
                .filter(|row| row.file.is_none());
            missing_rows.extend(row.map(|row| (blob.id, row)));
        }
        match entry {
            Entry::Evidence(evidence) => update.close_group(evidence.action.0),
            _ => Ok(()),
        }
    }

    pub(crate) async fn wait_for_operator(&self, key: PublicKey) -> Result<OperatorId, HttpError> {
        let (mut log_size, deadline) =
            (self.log_size.subscribe(), Instant::now() + DELEGATION_WAIT);
        loop {
            let operator = self
                .store
                .database
                .read(|reader| reader.get(OPERATORS, &key));
            if let Some(operator) = operator.map_err(HttpError::unavailable)? {
                return Ok(operator);
            }
            if timeout_at(deadline, log_size.changed()).await.is_err() {
                self.check_caught_up().map_err(HttpError::unavailable)?;
                return Err(HttpError::forbidden(format!(
                    "key {key} is not a delegated builder key"
                )));
            }
        }
    }
}
