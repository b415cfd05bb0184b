//! The result of the setup phase, in a file: the log, the planner's estimates, the mirrors' blobs
//! and the machines' caches. Restoring it is like restarting every scheduler.

use std::io::{BufReader, BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};

use super::world::World;

impl World<'_> {
    fn compute_setup_hash(&self) -> [u8; 32] {
        let options = self.options;
        self.workload.compute_setup_hash(&(
            (
                options.policy.as_str(),
                options.seed,
                options.subscriber_count,
                options.replica_count,
            ),
            (
                options.setup_time_factor,
                options.input_cache_gib,
                options.exact_durations,
            ),
        ))
    }

    pub(super) fn save_setup(&self, path: &Path) -> Result<()> {
        let violations = &self.observer.measurements.violations.violations;
        ensure!(
            violations.is_empty(),
            "setup has violations: {violations:?}"
        );
        let (planner, _) = self
            .find_planner()
            .context("setup ended without a planner")?;
        let directory = path.parent().context("the path names no file")?;
        let file = tempfile::NamedTempFile::new_in(Path::new(".").join(directory))?;
        let mut writer = BufWriter::new(file);
        self.compute_setup_hash().serialize(&mut writer)?;
        (
            &self.encoded_entries,
            planner.get_estimates(),
            &self.mirrors.stored_blobs,
        )
            .serialize(&mut writer)?;
        for builder in &self.builders {
            (&builder.cache, Vec::from_iter(builder.local_copies.keys())).serialize(&mut writer)?;
        }
        writer.flush()?;
        writer.into_inner()?.persist(path)?;
        Ok(())
    }

    /// The world is new.
    pub(super) fn restore_setup(&mut self, path: &Path) -> Result<()> {
        let reader = &mut BufReader::new(fs_err::File::open(path)?);
        ensure!(
            <[u8; 32]>::deserialize_reader(reader)? == self.compute_setup_hash(),
            "{} is the setup of another workload, or of other options",
            path.display()
        );
        for index in 0..u32::deserialize_reader(reader)? {
            let entry = borsh::from_slice(&Vec::deserialize_reader(reader)?)?;
            if u64::from(index) == self.log.state.get_size() {
                self.log.state.apply_entry(&entry)?;
            }
        }
        (self.estimates, self.mirrors.stored_blobs) = BorshDeserialize::deserialize_reader(reader)?;
        for builder in &mut self.builders {
            let local_actions: Vec<_>;
            (builder.cache, local_actions) = BorshDeserialize::deserialize_reader(reader)?;
            builder.local_copies = local_actions
                .into_iter()
                .map(|action| (action, 0))
                .collect();
        }
        self.is_restored = true;
        Ok(())
    }
}
