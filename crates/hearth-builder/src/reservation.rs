//! Keeps the declared needs of concurrent runs within the machine.

use std::sync::Arc;

use hearth_core::Resources;
use hearth_sandbox::Limits;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::RunError;

pub(crate) type Reservation = Vec<OwnedSemaphorePermit>;

pub(crate) struct ResourcePool {
    /// The most that one run may use.
    pub capacity: Resources,
    semaphores: [Arc<Semaphore>; 3],
}

/// Returns the mebibytes of memory and of disk space, and the processors.
fn count_permits(resources: Resources) -> [u32; 3] {
    let convert_bytes = |bytes: u64| u32::try_from(bytes >> 20).unwrap_or(u32::MAX);
    [
        convert_bytes(resources.memory_bytes),
        convert_bytes(resources.disk_bytes),
        resources.cpu_count,
    ]
}

impl ResourcePool {
    pub(crate) fn new(machine: Resources, limits: &Limits) -> Self {
        Self {
            capacity: Resources {
                memory_bytes: machine.memory_bytes.min(limits.memory_bytes),
                disk_bytes: machine.disk_bytes.min(limits.disk_bytes),
                cpu_count: machine
                    .cpu_count
                    .min(limits.cpu_count.map_or(u32::MAX, u32::from)),
            },
            semaphores: count_permits(machine)
                .map(|count| Arc::new(Semaphore::new(count as usize))),
        }
    }

    /// Waits, in order of arrival, until earlier runs leave enough for `needs`.
    pub(crate) async fn reserve_resources(
        &self,
        needs: Resources,
    ) -> Result<Reservation, RunError> {
        if !self.capacity.covers(&needs) {
            return Err(RunError::LimitExceeded(format!(
                "the build needs {needs:?}, and this machine offers {:?}",
                self.capacity
            )));
        }
        let mut permits = Vec::new();
        for (semaphore, count) in self.semaphores.iter().zip(count_permits(needs)) {
            permits.extend(semaphore.clone().acquire_many_owned(count).await);
        }
        Ok(permits)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn large_run_waits_for_another_and_blocks_no_run_without_needs() {
        let create_needs = |gibibytes: u64| Resources {
            memory_bytes: gibibytes << 30,
            ..Resources::default()
        };
        let pool = ResourcePool::new(create_needs(20), &Limits::default());
        let try_reserve = |gibibytes| {
            pool.reserve_resources(create_needs(gibibytes))
                .now_or_never()
        };
        assert!(matches!(
            try_reserve(17),
            Some(Err(RunError::LimitExceeded(_)))
        ));
        let first = try_reserve(12).unwrap().unwrap();
        let mut second = Box::pin(pool.reserve_resources(create_needs(12)));
        assert!((&mut second).now_or_never().is_none());
        assert!(try_reserve(0).is_some());
        drop(first);
        assert!(second.now_or_never().unwrap().is_ok());
    }
}
