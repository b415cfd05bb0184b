//! Passes the build's log to the caller through a buffer. A paused caller would otherwise block the
//! build's writes while its timers run.

use std::collections::VecDeque;
use std::io::{self, PipeReader, PipeWriter, Read};
use std::time::Instant;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::{Errno, ioctl_fionbio};
use rustix::stdio::stdout;

use super::usage::MAX_SAMPLE_DELAY;

const MAX_BUFFERED_BYTES: usize = 16 << 20;

pub(super) struct LogRelay {
    /// `None` after its end.
    input: Option<PipeReader>,
    buffer: VecDeque<u8>,
    /// The latest time at which `buffer` had room.
    last_ready_time: Instant,
}

impl LogRelay {
    /// Returns the relay to the standard output, and the pipe to which the build writes.
    pub(super) fn new() -> io::Result<(Self, PipeWriter)> {
        let (reader, writer) = io::pipe()?;
        // The build can open the pipe for reading too, and take the bytes that `poll` has reported.
        ioctl_fionbio(&reader, true)?;
        ioctl_fionbio(stdout(), true)?;
        let relay = Self {
            input: Some(reader),
            buffer: VecDeque::new(),
            last_ready_time: Instant::now(),
        };
        Ok((relay, writer))
    }

    fn get_free_bytes(&self) -> usize {
        MAX_BUFFERED_BYTES - self.buffer.len()
    }

    /// Each is ready when [`Self::transfer_bytes`] can make progress.
    pub(super) fn list_descriptors(&self) -> impl Iterator<Item = PollFd<'_>> {
        let input = self.input.iter().filter(|_| self.get_free_bytes() > 0);
        let output = PollFd::from_borrowed_fd(stdout(), PollFlags::OUT);
        input
            .map(|input| PollFd::new(input, PollFlags::IN))
            .chain((!self.buffer.is_empty()).then_some(output))
    }

    pub(super) fn has_blocked_build(&self) -> bool {
        self.get_free_bytes() == 0 && self.last_ready_time.elapsed() > MAX_SAMPLE_DELAY
    }

    /// Reads and writes once, without blocking.
    pub(super) fn transfer_bytes(&mut self) -> io::Result<()> {
        let mut chunk = [0; 64 << 10];
        let capacity = self.get_free_bytes().min(chunk.len());
        if let Some(input) = self.input.as_mut().filter(|_| capacity > 0) {
            self.last_ready_time = Instant::now();
            match input.read(&mut chunk[..capacity]) {
                Ok(0) => self.input = None,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => self.buffer.extend(&chunk[..result?]),
            }
        }
        match rustix::io::write(stdout(), self.buffer.as_slices().0) {
            Err(Errno::AGAIN) => {}
            result => drop(self.buffer.drain(..result?)),
        }
        Ok(())
    }

    /// Passes on the rest of the log. Call it after the build's processes have ended.
    pub(super) fn transfer_remainder(mut self) -> io::Result<()> {
        while self.input.is_some() || !self.buffer.is_empty() {
            let mut descriptors = Vec::from_iter(self.list_descriptors());
            rustix::io::retry_on_intr(|| poll(&mut descriptors, None))?;
            self.transfer_bytes()?;
        }
        Ok(())
    }
}
