//! Prepares a process that has just executed a program, before its first instruction.

use std::cell::RefCell;
use std::io;
use std::os::unix::ffi::OsStringExt;
use std::rc::Rc;

use super::Shared;
use super::address_space::AddressSpace;
use super::process::Task;
use super::programs::Program;
use super::stub::{DEFAULT_REGIONS, StubVariant};
use super::tracee::{Registers, Tracee, decode_words};
use super::waits::ThreadWaits;

/// Most initial stacks fit in one read of this size.
const USUAL_STACK_BYTES: usize = 16 << 10;
/// The kernel's limit on arguments and environment is 6 MiB.
const MAX_STACK_BYTES: usize = 8 << 20;
/// A static C library fails at its start unless `brk` can extend the program's data.
const MIN_HEAP_BYTES: u64 = 1 << 20;
/// The code segment selector of a 64-bit process.
const CODE_SEGMENT_64: u64 = 0x33;

pub(super) fn handle_exec(
    shared: &mut Shared<'_>,
    tracee: Tracee,
    task: &mut Task,
) -> io::Result<()> {
    let mut registers = tracee.get_registers()?;
    let mut process = task.process.borrow_mut();
    task.running_call = None;
    task.waits = ThreadWaits::default();
    task.cycle_count = 0;
    process.leave_address_space();
    if report_32_bit_program(tracee, &registers) {
        return Ok(());
    }
    let stack = InitialStack::read(tracee, registers.rsp);
    let create_parse_error = || io::Error::other("cannot parse the initial stack of a process");
    let arguments = stack.list_strings(1).ok_or_else(create_parse_error)?;
    let environment = stack
        .list_strings(arguments.len() + 2)
        .ok_or_else(create_parse_error)?;
    let read_link = |name: &str| {
        // A path beyond PATH_MAX cannot be read, on any machine.
        std::fs::read_link(format!("/proc/{}/{name}", tracee.0))
            .unwrap_or_default()
            .into_os_string()
            .into_vec()
    };
    task.random = if process.program.is_shell {
        task.random.derive_from_fork_order()
    } else {
        task.random
            .derive_from_command(&arguments, &read_link("cwd"))
    };
    let entry_address = stack
        .find_auxiliary_entry(libc::AT_ENTRY)
        .unwrap_or_default();
    let stub_variant = StubVariant::select(shared.features, || {
        occupies_default_regions(tracee, entry_address)
    });
    let program = Program::new(
        read_link("exe"),
        entry_address,
        &environment,
        shared.features,
        stub_variant,
    );
    process.start_program(program, shared.file_clock.get_time());

    let random_address = stack
        .find_auxiliary_entry(libc::AT_RANDOM)
        .ok_or_else(create_parse_error)?;
    let vdso_address = stack
        .find_auxiliary_entry(libc::AT_SYSINFO_EHDR)
        .ok_or_else(|| io::Error::other("the kernel provides no vDSO"))?;
    if !tracee.write_memory(random_address, &task.random.read_bytes(16)) {
        return Err(io::Error::other(
            "cannot write the initial stack of a process",
        ));
    }
    let address_space =
        AddressSpace::install_stub(shared, tracee, &process, vdso_address, &mut registers)?;
    process.address_space = Rc::new(RefCell::new(address_space));
    tracee.set_registers(&registers)
}

/// Call it after `execve`. Returns whether the program is a 32-bit one, and says so in the log: the filter
/// refuses each of its system calls, so it can only crash.
pub(super) fn report_32_bit_program(tracee: Tracee, registers: &Registers) -> bool {
    if registers.cs == CODE_SEGMENT_64 {
        return false;
    }
    let path = std::fs::read_link(format!("/proc/{}/exe", tracee.0)).unwrap_or_default();
    let message =
        format!("hearth: {path:?} is a 32-bit program, which cannot run in the sandbox\n");
    // Init's standard output is the log, which is no part of the result.
    let _ = rustix::io::write(io::stdout(), message.as_bytes());
    true
}

fn occupies_default_regions(tracee: Tracee, entry_address: u64) -> bool {
    entry_address < DEFAULT_REGIONS.end
        && tracee.list_mappings().iter().any(|mapping| {
            mapping.start < DEFAULT_REGIONS.end
                && DEFAULT_REGIONS.start < mapping.end + MIN_HEAP_BYTES
        })
}

/// The System V layout: `argc`, `argv`, null, `envp`, null, the auxiliary vector, then the strings.
struct InitialStack {
    address: u64,
    bytes: Vec<u8>,
    words: Vec<u64>,
}

impl InitialStack {
    fn read(tracee: Tracee, address: u64) -> Self {
        let mut length = USUAL_STACK_BYTES;
        let mut bytes = tracee.read_memory(address, length);
        while bytes.len() == length && length < MAX_STACK_BYTES {
            length *= 2;
            bytes = tracee.read_memory(address, length);
        }
        Self {
            address,
            words: decode_words(&bytes),
            bytes,
        }
    }

    /// Returns the strings of the null-terminated array that starts at word `index`.
    fn list_strings(&self, index: usize) -> Option<Vec<&[u8]>> {
        self.words
            .get(index..)?
            .iter()
            .take_while(|pointer| **pointer != 0)
            .map(|pointer| {
                let text = self
                    .bytes
                    .get(pointer.checked_sub(self.address)? as usize..)?;
                text.split(|byte| *byte == 0).next()
            })
            .collect()
    }

    /// Returns the value of the entry of type `entry_type`.
    fn find_auxiliary_entry(&self, entry_type: u64) -> Option<u64> {
        let environment_index = *self.words.first()? as usize + 2;
        let variable_count = self
            .words
            .get(environment_index..)?
            .iter()
            .position(|word| *word == 0)?;
        let vector_index = environment_index + variable_count + 1;
        let entries = self.words[vector_index..].as_chunks::<2>().0;
        entries
            .iter()
            .take_while(|entry| entry[0] != libc::AT_NULL)
            .find_map(|entry| (entry[0] == entry_type).then_some(entry[1]))
    }
}
