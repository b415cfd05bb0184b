//! A curator's key, with the last epoch that it has signed. That number orders two accepted losses
//! even if no replica remembers the first.

use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, anyhow, ensure};
use hearth_core::{CharterChange, MultiSigned, NetworkId, PublicKey, SecretKey};
use hearth_io::WithHint;
use hearth_io::fs::{ignore_not_found, write_durable};
use hearth_io::hint::add_hint;
use hearth_io::key_file::read_key_file;
use hearth_log::Epoch;

const COUNTER_SUFFIX: &str = ".last-epoch";

pub(crate) struct CuratorKey {
    key: SecretKey,
    path: PathBuf,
}

impl CuratorKey {
    pub(crate) fn read(path: &Path) -> anyhow::Result<Self> {
        Ok(Self {
            key: read_key_file(path)?,
            path: fs_err::canonicalize(path)?,
        })
    }

    pub(crate) fn get_public_key(&self) -> PublicKey {
        self.key.public_key()
    }

    fn get_counter_path(&self) -> PathBuf {
        let mut path = self.path.clone().into_os_string();
        path.push(COUNTER_SUFFIX);
        path.into()
    }

    /// Returns the number and the group id of the last signed epoch.
    fn read_counter(&self) -> anyhow::Result<Option<(u64, NetworkId)>> {
        let path = self.get_counter_path();
        let parse = |text: String| {
            let (number, group_id) = text.trim().split_once(' ')?;
            Some((number.parse().ok()?, group_id.parse().ok()?))
        };
        let text = ignore_not_found(fs_err::read_to_string(&path))?;
        let describe = || format!("{} must hold an epoch's number and its id", path.display());
        text.map(|text| parse(text).with_context(describe))
            .transpose()
    }

    /// Returns the lowest number of an epoch that this key has not signed, and may sign.
    fn read_next_number(&self) -> anyhow::Result<u64> {
        let last_number = self.read_counter()?.map_or(0, |(number, _)| number);
        Ok(last_number.saturating_add(1))
    }

    /// Returns the lowest number for an epoch that `keys` sign at `now`. A counter may be missing or
    /// outdated, or another key may have signed since, so the Unix time is a second lower bound.
    pub(crate) fn compute_min_number(keys: &[Self], now: SystemTime) -> anyhow::Result<u64> {
        let seconds = now.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        keys.iter().try_fold(seconds, |number, key| {
            Ok(number.max(key.read_next_number()?))
        })
    }

    /// Saves the epoch's number, and then adds the signature.
    pub(crate) fn sign_epoch(
        &self,
        network: &NetworkId,
        proposal: &mut MultiSigned<Epoch>,
    ) -> anyhow::Result<()> {
        // One signature by a retired key would invalidate the proposal.
        let mut amendments = proposal.body.amendments.iter().rev();
        let curators = amendments.find_map(|amendment| match &amendment.body.change {
            CharterChange::Curators(curators) => Some(curators),
            _ => None,
        });
        ensure!(
            curators.is_none_or(|curators| curators.keys.contains(&self.get_public_key())),
            "{} is no curator's key in the charter of this epoch, so nothing was signed",
            self.path.display()
        );
        let lock = fs_err::File::open(&self.path)?;
        lock.file().lock()?;
        let number = proposal.body.number;
        let group_id = proposal.body.compute_group_id();
        let next_number = self.read_next_number()?;
        if number < next_number && self.read_counter()? != Some((number, group_id)) {
            let error = anyhow!(
                "{} has signed epoch {}, and cannot sign another epoch {number}",
                self.path.display(),
                next_number - 1
            );
            let hint =
                format!("repeat `hearth replica declare-lost` with --min-epoch {next_number}");
            return Err(add_hint(error, hint));
        }
        let text = format!("{number} {group_id}\n");
        write_durable(&self.get_counter_path(), text.as_bytes())
            .context("cannot save the epoch's number beside the key file, so nothing was signed")
            .with_hint(
                "sign with a copy of the key in a writable directory, and keep both files together",
            )?;
        proposal.add_signature(network, &self.key);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_epoch(number: u64, nonce: u32) -> Epoch {
        Epoch {
            number,
            nonce,
            previous_group_id: NetworkId([0; 32]),
            amendments: Vec::new(),
            base: hearth_log::Base {
                size: 1,
                root: [0; 32],
                command_count: 1,
                file_hash: [0; 32],
            },
            base_source: String::new(),
            signers: Default::default(),
        }
    }

    #[test]
    fn a_retired_key_signs_nothing_and_keeps_its_counter() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("curator.key");
        hearth_io::key_file::write_key_file(&path, &SecretKey::from_seed([1; 32])).unwrap();
        let key = CuratorKey::read(&path).unwrap();
        let network = NetworkId([0; 32]);
        let amendment = hearth_core::Amendment {
            previous: hearth_core::CharterHash([0; 32]),
            change: CharterChange::Curators(hearth_core::Quorum {
                threshold: 1,
                keys: [SecretKey::from_seed([2; 32]).public_key()].into(),
            }),
        };
        let mut epoch = create_epoch(1, 0);
        epoch
            .amendments
            .push(MultiSigned::new(&network, [], amendment));
        let mut proposal = MultiSigned::new(&network, [], epoch);
        key.sign_epoch(&network, &mut proposal).unwrap_err();
        assert!(proposal.signatures.is_empty());
        assert_eq!(key.read_next_number().unwrap(), 1);
    }

    #[test]
    fn a_later_epoch_has_a_higher_number_if_the_counter_or_the_clock_is_right() {
        // Each base-4 digit of `faults` selects what happens before one epoch.
        for faults in 0..4_u64.pow(3) {
            let directory = tempfile::tempdir().unwrap();
            let mut keys = [1, 2].map(|seed| {
                let path = directory.path().join(format!("{seed}.key"));
                let key = SecretKey::from_seed([seed; 32]);
                hearth_io::key_file::write_key_file(&path, &key).unwrap();
                CuratorKey::read(&path).unwrap()
            });
            let sign = |keys: &[CuratorKey], seconds| {
                let now = UNIX_EPOCH + std::time::Duration::from_secs(seconds);
                let number = CuratorKey::compute_min_number(&keys[..1], now).unwrap();
                let network = NetworkId([0; 32]);
                let mut proposal = MultiSigned::new(&network, [], create_epoch(number, 0));
                keys[0].sign_epoch(&network, &mut proposal).unwrap();
                number
            };
            let mut previous_number = sign(&keys, 1000);
            let backup = std::fs::read_to_string(keys[0].get_counter_path()).unwrap();
            assert_eq!(backup.split(' ').count(), 2, "a58d3112 reads two words");
            for step in 0..3 {
                let mut seconds = 2000 + 10 * step;
                match faults >> (2 * step) & 3 {
                    0 => std::fs::remove_file(keys[0].get_counter_path()).unwrap(),
                    1 => std::fs::write(keys[0].get_counter_path(), &backup).unwrap(),
                    2 => keys.reverse(),
                    _ => seconds = 0,
                }
                let number = sign(&keys, seconds);
                assert!(number > previous_number, "faults {faults}, step {step}");
                previous_number = number;
            }
        }
    }

    #[test]
    fn a_key_signs_one_epoch_of_each_number_and_no_lower_one() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("curator.key");
        hearth_io::key_file::write_key_file(&path, &SecretKey::from_seed([1; 32])).unwrap();
        let network = NetworkId([0; 32]);
        let sign = |number, nonce| {
            let epoch = create_epoch(number, nonce);
            let mut proposal = MultiSigned::new(&network, [], epoch);
            let result = CuratorKey::read(&path)
                .unwrap()
                .sign_epoch(&network, &mut proposal);
            assert_eq!(result.is_ok(), proposal.signatures.len() == 1);
            result.is_ok()
        };
        let results =
            [(2, 0), (2, 0), (2, 1), (1, 0), (3, 1)].map(|(number, nonce)| sign(number, nonce));
        assert_eq!(results, [true, true, false, false, true]);
    }
}
