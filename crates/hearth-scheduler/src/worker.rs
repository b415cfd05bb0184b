//! A thread that owns a state machine, and runs the commands that other threads send to it.

use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use hearth_io::thread::CpuClock;
use hearth_planner::{Millis, TICK_INTERVAL_MS};
use hearth_state::StoreError;
use tokio::sync::oneshot;

/// The most commands that run between two flushes.
const MAX_BATCH_LENGTH: usize = 256;
/// The commands of one batch end after this long, and so does its flush.
pub(crate) const MAX_BATCH_DURATION: Duration = Duration::from_millis(100);
/// A longer batch is logged, because sessions and duties time out after a few such.
const SLOW_BATCH_DURATION: Duration = Duration::from_secs(1);
/// The clock starts here, so that the start of an adopted run is never before zero.
const CLOCK_ORIGIN_MS: Millis = 1 << 32;

#[derive(Clone, Copy)]
pub(crate) struct Clock(Instant);

impl Clock {
    pub(crate) fn new() -> Self {
        Self(Instant::now())
    }

    pub(crate) fn read_time(self) -> Millis {
        CLOCK_ORIGIN_MS + self.0.elapsed().as_millis() as Millis
    }
}

pub(crate) trait StateMachine: Send + 'static {
    /// Precedes each batch of commands.
    fn read_clock(&mut self);
    fn handle_tick(&mut self) -> Result<(), StoreError>;
    /// Follows each batch of commands. Returns whether it has more work.
    fn flush(&mut self) -> Result<bool, StoreError>;
}

type Command<M> = Box<dyn FnOnce(&mut M) -> Result<(), StoreError> + Send>;

/// The thread ends with the last clone. Each sender of commands awaits a reply, so the open
/// connections bound the queue.
pub(crate) struct Worker<M>(Sender<Command<M>>, Arc<OnceLock<CpuClock>>);

impl<M> Clone for Worker<M> {
    fn clone(&self) -> Self {
        Self(self.0.clone(), self.1.clone())
    }
}

impl<M: StateMachine> Worker<M> {
    /// The receiver gets the storage failure that ends the thread.
    pub(crate) fn spawn(
        name: &str,
        machine: M,
    ) -> std::io::Result<(Self, oneshot::Receiver<StoreError>)> {
        let (commands, command_receiver) = std::sync::mpsc::channel();
        let (error_sender, error_receiver) = oneshot::channel();
        let cpu_clock = Arc::new(OnceLock::new());
        let worker = Self(commands, cpu_clock.clone());
        std::thread::Builder::new()
            .name(name.into())
            .spawn(move || {
                cpu_clock.get_or_init(CpuClock::for_current_thread);
                if let Err(error) = run_commands(machine, &command_receiver) {
                    let _ = error_sender.send(error);
                }
            })?;
        Ok((worker, error_receiver))
    }

    pub(crate) fn read_cpu_time(&self) -> Duration {
        self.1
            .get()
            .map_or(Duration::ZERO, |clock| clock.read_time())
    }

    pub(crate) fn send_command(&self, command: impl FnOnce(&mut M) + Send + 'static) {
        // The thread outlives every sender unless it fails, which ends the node.
        let _ = self.0.send(Box::new(|machine| {
            command(machine);
            Ok(())
        }));
    }

    /// Runs `command` on the thread and returns its result.
    pub(crate) async fn call<T: Send + 'static>(
        &self,
        command: impl FnOnce(&mut M) -> T + Send + 'static,
    ) -> T {
        self.try_call(|machine| Ok(command(machine))).await
    }

    /// Like [`Self::call`]. A storage failure ends the node.
    pub(crate) async fn try_call<T: Send + 'static>(
        &self,
        command: impl FnOnce(&mut M) -> Result<T, StoreError> + Send + 'static,
    ) -> T {
        let (sender, receiver) = oneshot::channel();
        let _ = self.0.send(Box::new(|machine| {
            command(machine).map(|value| drop(sender.send(value)))
        }));
        match receiver.await {
            Ok(value) => value,
            Err(_) => std::future::pending().await,
        }
    }
}

fn run_commands<M: StateMachine>(
    mut machine: M,
    receiver: &Receiver<Command<M>>,
) -> Result<(), StoreError> {
    let interval = Duration::from_millis(TICK_INTERVAL_MS);
    let mut next_tick = Instant::now();
    let mut has_more_work = false;
    loop {
        let timeout = if has_more_work {
            Duration::ZERO
        } else {
            next_tick.saturating_duration_since(Instant::now())
        };
        let first = match receiver.recv_timeout(timeout) {
            Ok(command) => Some(command),
            Err(RecvTimeoutError::Timeout) => None,
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
        };
        let started_at = Instant::now();
        let mut command_count = 0;
        machine.read_clock();
        let mut has_backlog = false;
        for command in first.into_iter().chain(receiver.try_iter()) {
            command(&mut machine)?;
            command_count += 1;
            has_backlog =
                command_count == MAX_BATCH_LENGTH || started_at.elapsed() >= MAX_BATCH_DURATION;
            if has_backlog {
                break;
            }
        }
        let command_duration = started_at.elapsed();
        // Timeouts wait for a backlog of commands, which may hold the polls that they miss.
        if started_at >= next_tick && (!has_backlog || started_at >= next_tick + 10 * interval) {
            next_tick = started_at + interval;
            machine.handle_tick()?;
        }
        let tick_duration = started_at.elapsed() - command_duration;
        has_more_work = machine.flush()?;
        let duration = started_at.elapsed();
        if duration > SLOW_BATCH_DURATION {
            tracing::info!(
                "one batch of thread {} took {duration:.1?}: {command_duration:.1?} for {command_count} commands, {tick_duration:.1?} for timers, and the rest for its flush",
                std::thread::current().name().unwrap_or_default()
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends the number of commands in each batch.
    struct BatchCounter(usize, Sender<usize>);

    impl StateMachine for BatchCounter {
        fn read_clock(&mut self) {}

        fn handle_tick(&mut self) -> Result<(), StoreError> {
            Ok(())
        }

        fn flush(&mut self) -> Result<bool, StoreError> {
            self.1.send(std::mem::take(&mut self.0)).unwrap();
            Ok(false)
        }
    }

    #[test]
    fn a_slow_command_ends_its_batch() {
        let (commands, receiver) = std::sync::mpsc::channel::<Command<BatchCounter>>();
        for _ in 0..3 {
            let command = |counter: &mut BatchCounter| {
                std::thread::sleep(MAX_BATCH_DURATION);
                counter.0 += 1;
                Ok(())
            };
            commands.send(Box::new(command)).unwrap();
        }
        drop(commands);
        let (sender, counts) = std::sync::mpsc::channel();
        run_commands(BatchCounter(0, sender), &receiver).unwrap();
        assert_eq!(Vec::from_iter(counts), [1, 1, 1]);
    }
}
