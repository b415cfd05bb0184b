//! Exempts the stub's notifications and clock calls from a seccomp filter that the program installs.

use libc::{BPF_ALU, BPF_AND, BPF_IMM, BPF_JEQ, BPF_LD, c_long, sock_filter};

use super::emulate::{Call, Completion, Disposition};
use super::page_faults::Mappings;
use super::stub::{NOTIFICATION_CALL, PAGE_BYTES};
use super::tracee::decode_words;
use crate::helper::filter::{
    ALLOW, ARCHITECTURE, AUDIT_ARCH_X86_64, INSTRUCTION_POINTER, NUMBER, create_instruction,
    encode_instruction, jump_if, load_word, return_action,
};

/// The stub makes these calls where the kernel's vDSO makes none.
const VDSO_CALLS: [c_long; 5] = [
    libc::SYS_clock_gettime,
    libc::SYS_getcpu,
    libc::SYS_gettid,
    libc::SYS_gettimeofday,
    libc::SYS_time,
];

fn create_prefix(stub_address: u64) -> Vec<sock_filter> {
    let allow_call = |call: c_long| [jump_if(BPF_JEQ, call as u32, 0, 1), return_action(ALLOW)];
    let skip_unless = |value: u32, body: &[sock_filter]| {
        [&[jump_if(BPF_JEQ, value, 0, body.len() as u8)], body].concat()
    };
    let mut call_tests = vec![load_word(NUMBER)];
    call_tests.extend(VDSO_CALLS.into_iter().flat_map(allow_call));
    let mut page_test = vec![
        load_word(INSTRUCTION_POINTER),
        create_instruction(BPF_ALU | BPF_AND, !(PAGE_BYTES as u32 - 1), 0, 0),
    ];
    page_test.extend(skip_unless(stub_address as u32, &call_tests));
    let mut body = vec![load_word(NUMBER)];
    body.extend(allow_call(NOTIFICATION_CALL));
    body.push(load_word(INSTRUCTION_POINTER + 4));
    body.extend(skip_unless((stub_address >> 32) as u32, &page_test));
    let mut prefix = vec![load_word(ARCHITECTURE)];
    prefix.extend(skip_unless(AUDIT_ARCH_X86_64, &body));
    // A filter starts with 0 in its accumulator.
    prefix.push(create_instruction(BPF_LD | BPF_IMM, 0, 0, 0));
    prefix
}

impl Call<'_, '_> {
    /// Makes this `seccomp` or `prctl` install a copy of its filter that starts with the exemptions.
    /// The copy has up to 32 KiB, and may cover the program's data if a coroutine runs on a local array.
    /// The call's exit restores those bytes, and no other thread may exist that could access them meanwhile.
    pub(super) fn extend_own_filter(&mut self) -> Option<Disposition> {
        let [first, second, program_address, ..] = self.get_arguments();
        let installs_filter = match self.number {
            libc::SYS_seccomp => first as u32 == libc::SECCOMP_SET_MODE_FILTER,
            _ => second == u64::from(libc::SECCOMP_MODE_FILTER),
        };
        if !installs_filter
            || !Mappings::read(self.tracee).is_in_initial_stack(self.get_stack_pointer())
            || !self.tracee.is_only_thread()
        {
            return None;
        }
        let [length, address] = self.tracee.read_words(program_address)?;
        let byte_count = usize::from(length as u16) * size_of::<sock_filter>();
        let filter = self.tracee.read_memory(address, byte_count);
        let stub_address = self
            .task
            .process
            .borrow()
            .address_space
            .borrow()
            .get_stub_address();
        let mut words = Vec::from_iter(create_prefix(stub_address).iter().map(encode_instruction));
        words.extend(decode_words(&filter));
        if filter.is_empty()
            || filter.len() < byte_count
            || words.len() > libc::BPF_MAXINSNS as usize
        {
            return None;
        }
        let copy_size = size_of::<libc::sock_fprog>() + size_of_val(&words[..]);
        let (address, bytes) = self
            .tracee
            .read_below_stack(self.get_stack_pointer(), copy_size)?;
        self.replace_filter_argument(&words)?;
        Some(Disposition::RunUntilExit(Completion::RestoreMemory {
            address,
            bytes,
        }))
    }

    /// Makes the third argument point to a `struct sock_fprog` with `instructions`.
    pub(super) fn replace_filter_argument(&mut self, instructions: &[u64]) -> Option<()> {
        let mut words = [&[instructions.len() as u64, 0], instructions].concat();
        self.replace_argument(2, &words)?;
        words[1] = self.get_arguments()[2] + size_of::<libc::sock_fprog>() as u64;
        self.replace_argument(2, &words)
    }
}
