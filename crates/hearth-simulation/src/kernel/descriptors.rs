//! The table of simulated descriptors, and edge-triggered `epoll` over them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use libc::{c_int, epoll_event};

use super::network::Endpoint;
use super::threads::WaitKey;
use super::{Kernel, ProcessId, SystemResult};

/// Above every real descriptor, because Linux limits `fs.nr_open` to 2^30.
const FIRST_DESCRIPTOR: c_int = 1 << 30;

pub(super) fn is_simulated(descriptor: c_int) -> bool {
    descriptor >= FIRST_DESCRIPTOR
}

pub(super) enum Object {
    /// Holds the descriptors that have changed since they were last reported.
    Epoll(BTreeSet<c_int>),
    /// An `eventfd` that only wakes an `epoll_wait`.
    Waker,
    /// A socket that neither listens nor is connected. `port` is 0 until it is bound.
    Socket {
        port: u16,
    },
    /// A UDP socket, which only reserves its port. `port` is 0 until it is bound.
    Datagram {
        port: u16,
    },
    Listener {
        port: u16,
        backlog: VecDeque<Endpoint>,
    },
    Stream(Endpoint),
}

struct Descriptor {
    process: ProcessId,
    /// A duplicate has the same number.
    reference_count: usize,
    /// The `epoll` descriptor that watches this one, and the token for its events.
    registration: Option<(c_int, u64)>,
    object: Object,
}

#[derive(Default)]
pub(super) struct Descriptors {
    open: BTreeMap<c_int, Descriptor>,
    created_count: c_int,
}

impl Descriptors {
    fn get_descriptor(&mut self, number: c_int) -> Result<&mut Descriptor, c_int> {
        self.open.get_mut(&number).ok_or(libc::EBADF)
    }

    pub(super) fn get_object(&mut self, number: c_int) -> Result<&mut Object, c_int> {
        Ok(&mut self.get_descriptor(number)?.object)
    }

    pub(super) fn duplicate_descriptor(&mut self, number: c_int) -> SystemResult {
        self.get_descriptor(number)?.reference_count += 1;
        Ok(number as isize)
    }
}

impl Kernel {
    pub(super) fn create_descriptor(&mut self, object: Object) -> c_int {
        let number = FIRST_DESCRIPTOR + self.descriptors.created_count;
        self.descriptors.created_count += 1;
        let descriptor = Descriptor {
            process: self.threads.get_current().process,
            reference_count: 1,
            registration: None,
            object,
        };
        self.descriptors.open.insert(number, descriptor);
        number
    }

    pub(super) fn close_descriptor(&mut self, number: c_int) -> SystemResult {
        let descriptor = self.descriptors.get_descriptor(number)?;
        descriptor.reference_count -= 1;
        if descriptor.reference_count == 0
            && let Some(descriptor) = self.descriptors.open.remove(&number)
        {
            self.close_socket(descriptor.object);
        }
        Ok(0)
    }

    pub(super) fn close_descriptors(&mut self, process: ProcessId) {
        let open = &mut self.descriptors.open;
        let closed: Vec<_> = open
            .extract_if(.., |_, descriptor| descriptor.process == process)
            .collect();
        for (_, descriptor) in closed {
            self.close_socket(descriptor.object);
        }
    }

    pub(super) fn set_registration(
        &mut self,
        number: c_int,
        registration: Option<(c_int, u64)>,
    ) -> SystemResult {
        self.descriptors.get_descriptor(number)?.registration = registration;
        self.report_change(number);
        Ok(0)
    }

    /// Makes the next `epoll_wait` report the readiness of descriptor `number`.
    pub(super) fn report_change(&mut self, number: c_int) {
        if let Ok(descriptor) = self.descriptors.get_descriptor(number)
            && let Some((epoll, _)) = descriptor.registration
            && let Ok(Object::Epoll(changed)) = self.descriptors.get_object(epoll)
        {
            changed.insert(number);
            self.wake_waiters(WaitKey::Epoll(epoll), 1);
        }
    }

    pub(super) fn take_events(&mut self, epoll: c_int, max_count: usize) -> Vec<epoll_event> {
        let mut events = Vec::new();
        while events.len() < max_count
            && let Ok(Object::Epoll(changed)) = self.descriptors.get_object(epoll)
            && let Some(number) = changed.pop_first()
        {
            let Ok(descriptor) = self.descriptors.get_descriptor(number) else {
                continue;
            };
            let readiness = match &descriptor.object {
                Object::Waker => libc::EPOLLIN,
                Object::Listener { backlog, .. } if !backlog.is_empty() => libc::EPOLLIN,
                Object::Stream(endpoint) => self.network.compute_readiness(*endpoint),
                _ => 0,
            };
            if let Some((_, token)) = descriptor.registration
                && readiness != 0
            {
                events.push(epoll_event {
                    events: readiness as u32,
                    u64: token,
                });
            }
        }
        events
    }
}
