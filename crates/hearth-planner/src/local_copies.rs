//! Which machines have built which local inputs. The planner and each dispatcher infer it from the
//! runs that start. A cancelled run or an eviction makes an entry wrong, which costs one local build.

use foldhash::HashMap;
use hearth_core::{ActionId, KeyIndex, OperatorId};

use crate::Millis;
use crate::protocol::LocalInput;

/// A copy that no run has used for this long is forgotten. A rebuild takes hours.
const COPY_LIFETIME_MS: Millis = 24 * 3_600_000;

/// What precedes a run's own build.
#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub(crate) struct LocalWork {
    /// The local builds that the run must do, on a machine of speed 1.
    pub work_ms: f32,
    /// The time until other runs finish the remaining ones.
    pub wait_ms: f32,
}

/// A machine, and the time at which its copy is ready or was last used.
type Holder = (KeyIndex, Millis);

#[derive(Debug, Default)]
pub(crate) struct LocalCopies {
    holders: HashMap<(OperatorId, ActionId), Vec<Holder>>,
}

/// One operator's copies of a task's local inputs: the work of each input, and its holders.
pub(crate) struct InputCopies<'a>(Vec<(f32, &'a [Holder])>);

impl InputCopies<'_> {
    /// Returns the `count` latest holders of each input, those of the longest input first.
    pub(crate) fn list_holders(&self, count: usize) -> impl Iterator<Item = KeyIndex> {
        let holders = self
            .0
            .iter()
            .flat_map(move |each| each.1.iter().rev().take(count));
        holders.map(|(key, _)| *key)
    }

    /// Without `machine`, the first copy on any machine counts.
    pub(crate) fn estimate_work(&self, now: Millis, machine: Option<KeyIndex>) -> LocalWork {
        let mut local = LocalWork::default();
        for (work_ms, holders) in &self.0 {
            match holders
                .iter()
                .find(|(key, _)| machine.is_none_or(|machine| machine == *key))
            {
                Some((_, time)) => {
                    local.wait_ms = local.wait_ms.max(time.saturating_sub(now) as f32)
                }
                None => local.work_ms += work_ms,
            }
        }
        local
    }
}

impl LocalCopies {
    pub(crate) fn find_copies(
        &self,
        operator: OperatorId,
        inputs: &[LocalInput],
    ) -> InputCopies<'_> {
        InputCopies(Vec::from_iter(inputs.iter().map(|input| {
            let holders = self.holders.get(&(operator, input.action));
            (input.work_ms, holders.map_or(&[][..], Vec::as_slice))
        })))
    }

    /// Notes that a run with `inputs` starts. Returns the time until the machine has them all.
    pub(crate) fn add_run(
        &mut self,
        now: Millis,
        operator: OperatorId,
        (machine, speed): (KeyIndex, f32),
        inputs: &[LocalInput],
    ) -> f32 {
        let local = self
            .find_copies(operator, inputs)
            .estimate_work(now, Some(machine));
        let duration_ms = local.wait_ms + local.work_ms / speed;
        for input in inputs {
            if self.holders.len() == self.holders.capacity() {
                self.expire_copies(now);
            }
            let holders = self.holders.entry((operator, input.action)).or_default();
            match holders.iter_mut().find(|(key, _)| *key == machine) {
                Some((_, ready_at)) => *ready_at = now.max(*ready_at),
                None => holders.push((machine, now.saturating_add(duration_ms as Millis))),
            }
        }
        duration_ms
    }

    fn expire_copies(&mut self, now: Millis) {
        self.holders.retain(|_, holders| {
            holders.retain(|(_, time)| now.saturating_sub(*time) < COPY_LIFETIME_MS);
            !holders.is_empty()
        });
        // The next scan waits for as many insertions as this one kept.
        self.holders.reserve(self.holders.len());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OPERATOR: OperatorId = OperatorId(0);

    fn create_input(index: u8) -> LocalInput {
        LocalInput {
            action: ActionId([index; 32]),
            work_ms: 1_000.0,
        }
    }

    #[test]
    fn a_run_builds_only_the_copies_that_its_machine_lacks() {
        let mut copies = LocalCopies::default();
        let inputs = [0, 1].map(create_input);
        let duration_ms = copies.add_run(0, OPERATOR, (KeyIndex(0), 2.0), &inputs[..1]);
        assert_eq!(duration_ms, 500.0);
        for ((operator, machine), work_ms, wait_ms) in [
            ((OPERATOR, Some(KeyIndex(0))), 1_000.0, 400.0),
            ((OPERATOR, None), 1_000.0, 400.0),
            ((OPERATOR, Some(KeyIndex(1))), 2_000.0, 0.0),
            ((OperatorId(1), None), 2_000.0, 0.0),
        ] {
            let expected = LocalWork { work_ms, wait_ms };
            assert_eq!(
                copies
                    .find_copies(operator, &inputs)
                    .estimate_work(100, machine),
                expected
            );
        }
    }

    #[test]
    fn memory_does_not_grow_with_unused_copies() {
        let mut copies = LocalCopies::default();
        for day in 1..=255 {
            let now = u64::from(day) * COPY_LIFETIME_MS;
            let inputs = [0, day].map(create_input);
            copies.add_run(now, OPERATOR, (KeyIndex(0), 1.0), &inputs);
        }
        assert!(copies.holders.len() < 16, "{}", copies.holders.len());
    }
}
