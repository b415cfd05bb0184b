//! A curator's key, which signs epochs in ascending order.

use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, anyhow, ensure};
use hearth_core::{CharterChange, MultiSigned, NetworkId, PublicKey, Quorum, SecretKey};
use hearth_io::WithHint;
use hearth_io::hint::add_hint;
use hearth_io::key_file::read_key_file;
use hearth_log::{Epoch, EpochCounter};

pub(crate) struct CuratorKey {
    key: SecretKey,
    path: PathBuf,
}

fn find_amended_curators(epoch: &Epoch) -> Option<&Quorum> {
    let mut amendments = epoch.amendments.iter().rev();
    amendments.find_map(|amendment| match &amendment.body.change {
        CharterChange::Curators(curators) => Some(curators),
        _ => None,
    })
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

    /// Raises the number of `epoch` above that of every epoch that curators have signed. `keys` are
    /// those that sign it now, and `has_all_keys` says that no others follow.
    ///
    /// Two majorities of the same curators intersect, so their current counters prove that number.
    /// Without that proof it is at least the Unix time `now`, which earlier numbers have not reached.
    pub(crate) fn raise_number(
        keys: &[Self],
        has_all_keys: bool,
        epoch: &mut Epoch,
        now: SystemTime,
    ) -> anyhow::Result<()> {
        let mut is_proven = has_all_keys && find_amended_curators(epoch).is_none();
        for key in keys {
            let counter = EpochCounter::read(&key.path)?;
            is_proven &= counter.is_current;
            epoch.number = epoch.number.max(counter.number.saturating_add(1));
        }
        if !is_proven {
            let time = now.duration_since(SystemTime::UNIX_EPOCH)?;
            epoch.number = epoch.number.max(time.as_secs());
        }
        Ok(())
    }

    /// Saves the epoch's number, and then adds the signature.
    pub(crate) fn sign_epoch(
        &self,
        network: &NetworkId,
        proposal: &mut MultiSigned<Epoch>,
    ) -> anyhow::Result<()> {
        // One signature by a retired key would invalidate the proposal.
        let curators = find_amended_curators(&proposal.body);
        ensure!(
            curators.is_none_or(|curators| curators.keys.contains(&self.get_public_key())),
            "{} is no curator's key in the charter of this epoch, so nothing was signed",
            self.path.display()
        );
        let lock = fs_err::File::open(&self.path)?;
        lock.file().lock()?;
        let number = proposal.body.number;
        let group_id = proposal.body.compute_group_id();
        let counter = EpochCounter::read(&self.path)?;
        let next_number = counter.number.saturating_add(1);
        if number < next_number && (counter.number, counter.group_id) != (number, group_id) {
            let error = anyhow!(
                "{} has signed epoch {}, and cannot sign another epoch {number}",
                self.path.display(),
                counter.number
            );
            let hint =
                format!("repeat `hearth replica declare-lost` with --min-epoch {next_number}");
            return Err(add_hint(error, hint));
        }
        EpochCounter::write(&self.path, number, group_id)
            .context("cannot save the epoch's number beside the key file, so nothing was signed")
            .with_hint("sign with a copy of the key in a writable directory")?;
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
        assert_eq!(EpochCounter::read(&path).unwrap().number, 0);
    }

    #[test]
    fn a_later_epoch_has_a_higher_number_whichever_counter_is_lost_or_restored() {
        // Each base-4 digit of `faults` selects what happens before one epoch.
        for faults in 0..4_usize.pow(3) {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join("curator.key");
            let counter_path = path.with_extension("key.last-epoch");
            hearth_io::key_file::write_key_file(&path, &SecretKey::from_seed([1; 32])).unwrap();
            EpochCounter::initialize(&path).unwrap();
            let keys = [CuratorKey::read(&path).unwrap()];
            let backup = std::fs::read(&counter_path).unwrap();
            let mut previous_number = 0;
            for step in 1..=3 {
                // The time of a file's creation has a resolution of one tick.
                std::thread::sleep(std::time::Duration::from_millis(11));
                let fault = faults >> (2 * (step - 1)) & 3;
                match fault {
                    0 => std::fs::remove_file(&counter_path).unwrap(),
                    1 => {
                        std::fs::remove_file(&counter_path).unwrap();
                        std::fs::write(&counter_path, &backup).unwrap();
                    }
                    _ => {}
                }
                // The clock may be wrong while the counter is current.
                let seconds = if fault == 2 { 0 } else { 1000 + step as u64 };
                let now = SystemTime::UNIX_EPOCH + std::time::Duration::from_secs(seconds);
                let mut epoch = create_epoch(1, 0);
                CuratorKey::raise_number(&keys, true, &mut epoch, now).unwrap();
                assert!(
                    epoch.number > previous_number,
                    "faults {faults}, step {step}"
                );
                previous_number = epoch.number;
                let network = NetworkId([0; 32]);
                let mut proposal = MultiSigned::new(&network, [], epoch);
                keys[0].sign_epoch(&network, &mut proposal).unwrap();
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
