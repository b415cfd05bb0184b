//! Defers the expiry of a Go timer until the program has received its value.
//!
//! Before Go 1.23, the runtime sends to a timer's channel even if no goroutine waits there. Whether that
//! happens before the program stops or abandons the timer depends on the machine's speed. A receive has no
//! breakpoint, so the supervisor looks for an empty channel before each use of the clock.

use std::collections::{HashMap, VecDeque};

use rustix::time::ClockId;

use super::clock::READ_DURATION;
use super::file_clock::read_clock;
use super::go_timers::GoTimer;
use super::process::Process;
use super::tracee::Tracee;

/// Abandoned channels are not reported. Beyond this many, the oldest value no longer counts.
const MAX_BUFFERED_COUNT: usize = 16;

/// The start of the runtime's `hchan`, from Go 1.17 to 1.22.
struct Channel {
    value_count: u64,
    /// The capacity, the buffer's address and the element type, which change if the memory is reused.
    identity: [u64; 3],
    has_receiver: bool,
}

impl Channel {
    fn read(tracee: Tracee, address: u64) -> Option<Self> {
        let [
            value_count,
            capacity,
            buffer,
            _,
            element_type,
            _,
            _,
            first_receiver,
        ] = tracee.read_words(address)?;
        Some(Self {
            value_count,
            identity: [capacity, buffer, element_type],
            has_receiver: first_receiver != 0,
        })
    }
}

#[derive(Clone, Copy)]
pub(super) struct Expiry {
    pub timer: GoTimer,
    /// The logical time since the start of `timer`.
    pub duration: u64,
    /// For a ticker, its address and the monotonic deadline of its next tick.
    pub next_tick: Option<(u64, u64)>,
}

struct Send {
    expiry: Expiry,
    channel_address: u64,
    channel_identity: [u64; 3],
    /// The channel still had the value of an earlier expiry.
    was_full: bool,
    /// A later send has found the channel empty.
    is_received: bool,
}

#[derive(Default)]
pub(super) struct GoSends {
    /// The only thread that is sending.
    sender: Option<Tracee>,
    /// Its send, unless a goroutine waits for that.
    running: Option<Send>,
    buffered: VecDeque<Send>,
    /// The real lateness that each thread subtracts from its next reading, from Go 1.23.
    delays: HashMap<Tracee, u64>,
}

impl GoSends {
    pub(super) fn is_empty(&self) -> bool {
        self.running.is_none() && self.buffered.is_empty() && self.delays.is_empty()
    }

    pub(super) fn record_delay(&mut self, sender: Tracee, delay: u64) {
        self.delays.insert(sender, (delay as i64).max(0) as u64);
    }

    /// Returns what to add to a reading of `tracee`, so that the sent value has no real time.
    pub(super) fn take_delay(&mut self, tracee: Tracee) -> u64 {
        self.delays.remove(&tracee).unwrap_or(0)
    }

    /// Call it before `sender` sends the time of `expiry`. Returns false if a goroutine waits for that.
    pub(super) fn defer_expiry(
        &mut self,
        sender: Tracee,
        channel_address: u64,
        expiry: Expiry,
    ) -> bool {
        self.sender = Some(sender);
        let Some(channel) =
            Channel::read(sender, channel_address).filter(|channel| !channel.has_receiver)
        else {
            return false;
        };
        let send = Send {
            expiry,
            channel_address,
            channel_identity: channel.identity,
            was_full: channel.value_count != 0,
            is_received: false,
        };
        self.running = Some(send);
        true
    }

    /// Returns whether `tracee` must wait for another thread's send. Meanwhile an empty channel can
    /// precede the send or follow the receive.
    pub(super) fn is_blocking(&self, tracee: Tracee) -> bool {
        self.running.is_some() && self.sender != Some(tracee)
    }

    /// Returns whether `tracee` must wait before it runs a timer. A goroutine that waits at a channel
    /// may be about to receive another thread's send.
    pub(super) fn has_other_sender(&self, tracee: Tracee) -> bool {
        self.sender.is_some_and(|sender| sender != tracee)
    }

    /// Returns the time that `tracee` sends, if it is a sender.
    pub(super) fn get_sent_time(&self, tracee: Tracee) -> Option<u64> {
        let expiry = self
            .running
            .as_ref()
            .filter(|_| self.sender == Some(tracee))?
            .expiry;
        Some(expiry.timer.get_end_time(expiry.duration) + READ_DURATION)
    }

    /// Call it when `sender` returns. Returns the expiry if a full channel has dropped its value.
    pub(super) fn finish_send(&mut self, sender: Tracee, has_succeeded: bool) -> Option<Expiry> {
        self.sender.take_if(|tracee| *tracee == sender)?;
        let send = self.running.take()?;
        if send.was_full && !has_succeeded {
            return Some(send.expiry);
        }
        for earlier_send in &mut self.buffered {
            earlier_send.is_received |= earlier_send.channel_address == send.channel_address;
        }
        if self.buffered.len() == MAX_BUFFERED_COUNT {
            self.buffered.pop_front();
        }
        self.buffered.push_back(send);
        None
    }

    /// Call it when a new timer has the channel, whose memory the runtime has then reused.
    pub(super) fn discard_channel(&mut self, address: u64) {
        self.buffered.retain(|send| send.channel_address != address);
    }

    /// Call it when the program stops a timer. A later receive only drains the channel for its next use.
    pub(super) fn discard_stopped_timer(&mut self, channel_address: u64) {
        self.buffered.retain(|send| {
            send.channel_address != channel_address || send.expiry.next_tick.is_some()
        });
    }
}

impl Process {
    /// Advances the clock by each deferred expiry whose value the program has received.
    pub(super) fn count_received_timers(&mut self, tracee: Tracee) {
        for send in std::mem::take(&mut self.go_sends.buffered) {
            match Channel::read(tracee, send.channel_address)
                .filter(|channel| channel.identity == send.channel_identity)
            {
                Some(channel) if send.is_received || channel.value_count == 0 => {
                    send.expiry
                        .timer
                        .finish_wait(self, tracee, send.expiry.duration);
                    // This is the reading that the sender makes for a waiting receiver.
                    self.clock.read_time(read_clock(ClockId::Monotonic));
                }
                Some(_) => self.go_sends.buffered.push_back(send),
                None => {}
            }
        }
    }
}
