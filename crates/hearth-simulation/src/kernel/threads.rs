//! Runs one thread at a time, and advances the clock to the next timer when none is runnable.

use std::collections::{BTreeMap, VecDeque};
use std::ffi::c_void;
use std::time::Duration;

use libc::pthread_t;
use rand::RngExt;

use super::context::{
    StartRoutine, allocate_stack, allocate_thread_storage, initialize_locale, initialize_stack,
    switch_context,
};
use super::{DRIVER_PROCESS, Kernel, ProcessId, Timer, TimerKey, with_kernel};

/// The virtual cost of a blocking call, so that time passes during a loop that only yields.
const SWITCH_DURATION: Duration = Duration::from_micros(2);

pub(super) type ThreadId = usize;
pub(super) type Destructor = unsafe extern "C" fn(*mut c_void);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum WaitKey {
    Futex(usize),
    Epoll(libc::c_int),
    Exit(pthread_t),
    Sleep(ThreadId),
}

#[derive(Default)]
pub(super) struct Thread {
    pub process: ProcessId,
    storage: pthread_t,
    stack_end: usize,
    stack_pointer: usize,
    start: Option<(StartRoutine, usize)>,
    /// The destructors of thread-local values, with their arguments.
    pub destructors: Vec<(Destructor, usize)>,
    wait: Option<(WaitKey, Option<TimerKey>)>,
    has_timed_out: bool,
}

pub(super) struct Threads {
    /// The threads that have not ended.
    live: BTreeMap<ThreadId, Thread>,
    current: ThreadId,
    last_id: ThreadId,
    runnable: Vec<ThreadId>,
    wait_queues: BTreeMap<WaitKey, VecDeque<ThreadId>>,
    /// The upper ends of the stacks of the threads that have returned.
    free_stacks: Vec<usize>,
}

impl Threads {
    pub(super) fn new() -> Self {
        let main_thread = Thread {
            process: DRIVER_PROCESS,
            // SAFETY: the call has no preconditions.
            storage: unsafe { libc::pthread_self() },
            ..Thread::default()
        };
        Self {
            live: [(0, main_thread)].into(),
            current: 0,
            last_id: 0,
            runnable: Vec::new(),
            wait_queues: BTreeMap::new(),
            free_stacks: Vec::new(),
        }
    }

    fn get_thread(&mut self, id: ThreadId) -> &mut Thread {
        self.live.get_mut(&id).expect("the thread is live")
    }

    pub(super) fn get_current(&mut self) -> &mut Thread {
        self.get_thread(self.current)
    }
}

impl Kernel {
    /// Removes thread `id` from its wait queue, and cancels its timer.
    fn end_wait(&mut self, id: ThreadId) {
        let Some((key, timer)) = self.threads.get_thread(id).wait.take() else {
            return;
        };
        if let Some(timer) = timer {
            self.timers.remove(&timer);
        }
        if let Some(queue) = self.threads.wait_queues.get_mut(&key) {
            queue.retain(|waiter| *waiter != id);
            if queue.is_empty() {
                self.threads.wait_queues.remove(&key);
            }
        }
    }

    fn wake_thread(&mut self, id: ThreadId, has_timed_out: bool) {
        self.end_wait(id);
        self.threads.get_thread(id).has_timed_out = has_timed_out;
        self.threads.runnable.push(id);
    }

    /// Wakes up to `max_count` of the threads that wait for `key`, and returns their number.
    pub(super) fn wake_waiters(&mut self, key: WaitKey, max_count: usize) -> usize {
        let mut count = 0;
        while count < max_count
            && let Some(&id) = self.threads.wait_queues.get(&key).and_then(VecDeque::front)
        {
            self.wake_thread(id, false);
            count += 1;
        }
        count
    }

    pub(super) fn set_paused(&mut self, process: ProcessId, is_paused: bool) {
        let process = &mut self.processes[process];
        process.is_paused = is_paused;
        self.threads.runnable.append(&mut process.deferred_threads);
    }

    /// Their stacks stay allocated, because shared data can point into them.
    pub(super) fn remove_threads(&mut self, process: ProcessId) {
        self.set_paused(process, false);
        let threads = self.threads.live.iter();
        let ids: Vec<_> = threads
            .filter_map(|(id, thread)| (thread.process == process).then_some(*id))
            .collect();
        self.threads.runnable.retain(|id| !ids.contains(id));
        for id in ids {
            self.end_wait(id);
            self.threads.live.remove(&id);
        }
    }

    fn select_next_thread(&mut self) -> ThreadId {
        self.now += SWITCH_DURATION;
        loop {
            while let Some(entry) = self.timers.first_entry()
                && entry.key().0 <= self.now
            {
                match entry.remove() {
                    Timer::WakeThread(id) => self.wake_thread(id, true),
                    Timer::DeliverPackets(endpoint) => self.deliver_packets(endpoint),
                }
            }
            if self.threads.runnable.is_empty() {
                let next_timer = self.timers.first_key_value();
                self.now = next_timer.expect("deadlock: no thread has a timeout").0.0;
                continue;
            }
            let index = self.rng.random_range(0..self.threads.runnable.len());
            let id = self.threads.runnable.swap_remove(index);
            let process = &mut self.processes[self.threads.get_thread(id).process];
            if !process.is_paused {
                return id;
            }
            process.deferred_threads.push(id);
        }
    }
}

/// Runs other threads until the calling one is selected again. An ended thread never is.
fn run_next_thread() {
    let mut discarded_stack_pointer = 0;
    let switch = with_kernel(|kernel| {
        let previous_id = kernel.threads.current;
        kernel.threads.current = kernel.select_next_thread();
        let threads = &mut kernel.threads;
        let next = threads.get_current();
        let stack_pointer = next.stack_pointer;
        let storage = next.storage;
        let saved = match threads.live.get_mut(&previous_id) {
            Some(previous) => &raw mut previous.stack_pointer,
            None => &raw mut discarded_stack_pointer,
        };
        (threads.current != previous_id).then_some((saved, stack_pointer, storage))
    });
    if let Some((saved, stack_pointer, storage)) = switch {
        // SAFETY: the next thread is suspended, and nothing has moved `saved` since it was taken.
        unsafe { switch_context(saved, stack_pointer, storage) };
    }
}

/// Blocks until [`Kernel::wake_waiters`] or `deadline`. Returns whether it timed out.
pub(super) fn wait_for_key(key: WaitKey, deadline: Option<Duration>) -> bool {
    with_kernel(|kernel| {
        let id = kernel.threads.current;
        let timer = deadline.map(|deadline| kernel.add_timer(deadline, Timer::WakeThread(id)));
        kernel.threads.get_current().wait = Some((key, timer));
        kernel
            .threads
            .wait_queues
            .entry(key)
            .or_default()
            .push_back(id);
    });
    run_next_thread();
    with_kernel(|kernel| kernel.threads.get_current().has_timed_out)
}

pub(super) fn sleep_for(duration: Duration) {
    let (id, now) = with_kernel(|kernel| (kernel.threads.current, kernel.now));
    wait_for_key(WaitKey::Sleep(id), now.checked_add(duration));
}

pub(super) fn yield_thread() {
    with_kernel(|kernel| kernel.threads.runnable.push(kernel.threads.current));
    run_next_thread();
}

/// Returns once every other thread is blocked. The processes share static variables, such as rayon's
/// pool and the semaphores of `hearth-transfer`, which a process must not hold when it stops.
pub(super) fn wait_until_idle() {
    while with_kernel(|kernel| !kernel.threads.runnable.is_empty()) {
        yield_thread();
    }
}

pub(super) fn create_thread(routine: StartRoutine, argument: usize) -> pthread_t {
    let storage = allocate_thread_storage();
    let stack_end =
        with_kernel(|kernel| kernel.threads.free_stacks.pop()).unwrap_or_else(allocate_stack);
    // SAFETY: the stack is new, or its thread has ended.
    let stack_pointer = unsafe { initialize_stack(stack_end, run_thread) };
    with_kernel(|kernel| {
        let threads = &mut kernel.threads;
        let thread = Thread {
            process: threads.get_current().process,
            storage,
            stack_end,
            stack_pointer,
            start: Some((routine, argument)),
            ..Thread::default()
        };
        threads.last_id += 1;
        threads.live.insert(threads.last_id, thread);
        threads.runnable.push(threads.last_id);
    });
    storage
}

extern "C" fn run_thread() -> ! {
    let start = with_kernel(|kernel| kernel.threads.get_current().start.take());
    let (routine, argument) = start.expect("a thread starts once");
    initialize_locale();
    routine(argument as *mut c_void);
    while let Some((destructor, value)) =
        with_kernel(|kernel| kernel.threads.get_current().destructors.pop())
    {
        // SAFETY: this thread registered the pair, to be called at its end.
        unsafe { destructor(value as *mut c_void) };
    }
    with_kernel(|kernel| {
        let thread = kernel.threads.live.remove(&kernel.threads.current);
        let thread = thread.expect("the thread is live");
        kernel.threads.free_stacks.push(thread.stack_end);
        kernel.wake_waiters(WaitKey::Exit(thread.storage), usize::MAX);
    });
    run_next_thread();
    unreachable!("an ended thread was selected")
}

pub(super) fn join_thread(handle: pthread_t) {
    let is_live = |kernel: &mut Kernel| {
        kernel
            .threads
            .live
            .values()
            .any(|thread| thread.storage == handle)
    };
    if with_kernel(is_live) {
        wait_for_key(WaitKey::Exit(handle), None);
    }
}
