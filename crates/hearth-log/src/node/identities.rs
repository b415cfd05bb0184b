//! Compares the URLs and keys that a charter gives the replicas with the nodes that run there.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use hearth_api::log::{NETWORK_HEADER, Rejection, ReplicaStatus, STATUS_PATH};
use hearth_core::{Charter, Replica};
use hearth_io::wire::fetch_bytes;
use hearth_tlog::NoteKey;

use super::Node;

const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_STATUS_BYTES: usize = 64 << 10;

impl Node {
    /// Describes the amendment that this replica needs if the charter does not match its key file.
    pub(super) fn find_key_mismatch(&self) -> Option<String> {
        let charter = self.get_charter();
        let (cosigner_key, vrf_key) = self.keys.get_derived_keys();
        let listed = charter.replicas.iter().find(|each| each.id == self.id)?;
        ((listed.cosigner_key, listed.vrf_key) != (cosigner_key, vrf_key)).then(|| {
            format!(
                "an amendment that gives replica {} the keys of its key file: cosigner_key {cosigner_key} and vrf_key {vrf_key}",
                self.id
            )
        })
    }

    /// Refuses to change the charter to `replicas` unless a majority of them answer at their URLs with
    /// their keys, among them each whose derived keys change. A single replica's successors may start later.
    /// Returns the ids of the unchanged replicas that do not answer.
    pub(super) async fn check_identities(
        &self,
        replicas: &[Replica],
    ) -> Result<BTreeSet<u64>, Rejection> {
        let charter = self.get_charter();
        let mut failures = Vec::new();
        let mut unreachable_ids = BTreeSet::new();
        let results = join_all(
            replicas
                .iter()
                .map(|each| self.probe_identity(&charter, each)),
        )
        .await;
        for (replica, result) in replicas.iter().zip(results) {
            let Err(cause) = result else { continue };
            if charter.replicas.contains(replica) {
                unreachable_ids.insert(replica.id);
            }
            let failure = format!("replica {} at {}: {cause}", replica.id, replica.url);
            match charter.replicas.iter().find(|each| each.id == replica.id) {
                Some(current)
                    if (current.cosigner_key, current.vrf_key)
                        != (replica.cosigner_key, replica.vrf_key) =>
                {
                    return Err(Rejection::Invalid(format!(
                        "cannot confirm the new keys of {failure}"
                    )));
                }
                None if charter.replicas.len() == 1 => {}
                _ => failures.push(failure),
            }
        }
        match replicas.len() - failures.len() {
            count if count > replicas.len() / 2 => Ok(unreachable_ids),
            count => Err(Rejection::Invalid(format!(
                "only {count} of the {} replicas answer at their URLs with their keys, and the log needs a majority; {}",
                replicas.len(),
                failures.join("; ")
            ))),
        }
    }

    async fn probe_identity(&self, charter: &Charter, replica: &Replica) -> anyhow::Result<()> {
        // A node need not be able to dial its own URL.
        let is_own_url = replica.id == self.id
            && charter
                .replicas
                .iter()
                .any(|each| (each.id, &each.url) == (replica.id, &replica.url));
        let derived_keys = if is_own_url {
            Some(self.keys.get_derived_keys())
        } else {
            let request = self
                .http
                .get(self.url_overrides.resolve_url(&replica.url) + STATUS_PATH)
                .header(NETWORK_HEADER, self.network.to_string())
                .timeout(PROBE_TIMEOUT);
            let status: ReplicaStatus =
                serde_json::from_slice(&fetch_bytes(request, MAX_STATUS_BYTES).await?)?;
            anyhow::ensure!(
                status.verifier_key == NoteKey::for_log(&charter.origin, replica.key.0).to_string(),
                "replica {} answers there",
                status.replica_id
            );
            status.derived_keys
        };
        anyhow::ensure!(
            derived_keys.map_or(charter.replicas.contains(replica), |keys| keys
                == (replica.cosigner_key, replica.vrf_key)),
            "it does not report that cosigner_key and vrf_key"
        );
        Ok(())
    }
}
