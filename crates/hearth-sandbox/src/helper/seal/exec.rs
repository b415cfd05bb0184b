//! Prepares a process that has just executed a program, before its first instruction.

use std::cell::RefCell;
use std::io;
use std::os::unix::ffi::OsStringExt;
use std::rc::Rc;

use super::programs::Program;
use super::stub::AddressSpace;
use super::tracee::{Tracee, decode_words, encode_words};
use super::{Shared, Task};

/// Most initial stacks fit in one read of this size.
const USUAL_STACK_BYTES: usize = 16 << 10;
/// The kernel's limit on arguments and environment is 6 MiB.
const MAX_STACK_BYTES: usize = 8 << 20;
/// The code segment selector of a 64-bit process.
const CODE_SEGMENT_64: u64 = 0x33;

pub(super) fn handle_exec(
    shared: &mut Shared<'_>,
    tracee: Tracee,
    task: &mut Task,
) -> io::Result<()> {
    let registers = tracee.get_registers()?;
    task.saved_registers = None;
    task.address_space = Rc::default();
    if registers.cs != CODE_SEGMENT_64 {
        // The filter refuses every system call of a 32-bit program.
        return Ok(());
    }
    let stack = InitialStack::read(tracee, registers.rsp);
    let create_parse_error = || io::Error::other("cannot parse the initial stack of a process");
    let arguments = stack.list_arguments().ok_or_else(create_parse_error)?;
    let read_link = |name: &str| {
        // A path beyond PATH_MAX cannot be read, on any machine.
        std::fs::read_link(format!("/proc/{}/{name}", tracee.0))
            .unwrap_or_default()
            .into_os_string()
            .into_vec()
    };
    task.random = match task.program.is_shell {
        true => task.random.derive_from_fork_order(),
        false => task
            .random
            .derive_from_command(&arguments, &read_link("cwd")),
    };
    task.program = Rc::new(Program::classify(read_link("exe"), &arguments));

    let (_, random_address) = stack
        .find_auxiliary_entry(libc::AT_RANDOM)
        .ok_or_else(create_parse_error)?;
    let (entry_address, vdso_address) = (stack.find_auxiliary_entry(libc::AT_SYSINFO_EHDR))
        .ok_or_else(|| io::Error::other("the kernel provides no vDSO"))?;
    // Without a vDSO, the C library and Go read the clock through system calls. Its page then holds
    // the stub.
    if !tracee.write_memory(entry_address, &encode_words(&[libc::AT_IGNORE, 0]))
        || !tracee.write_memory(random_address, &task.random.read_bytes(16))
    {
        return Err(io::Error::other(
            "cannot write the initial stack of a process",
        ));
    }
    let address_space = AddressSpace::install_stub(shared, tracee, &task.program, vdso_address)?;
    task.address_space = Rc::new(RefCell::new(address_space));
    Ok(())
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

    fn list_arguments(&self) -> Option<Vec<&[u8]>> {
        let (count, pointers) = self.words.split_first()?;
        (pointers.get(..*count as usize)?.iter())
            .map(|pointer| {
                let text = self
                    .bytes
                    .get(pointer.checked_sub(self.address)? as usize..)?;
                text.split(|byte| *byte == 0).next()
            })
            .collect()
    }

    /// Returns the address and the value of the entry of type `entry_type`.
    fn find_auxiliary_entry(&self, entry_type: u64) -> Option<(u64, u64)> {
        let environment_index = *self.words.first()? as usize + 2;
        let variable_count = self
            .words
            .get(environment_index..)?
            .iter()
            .position(|word| *word == 0)?;
        let vector_index = environment_index + variable_count + 1;
        let entries = self.words[vector_index..].as_chunks::<2>().0;
        let index = (entries.iter().take_while(|entry| entry[0] != libc::AT_NULL))
            .position(|entry| entry[0] == entry_type)?;
        Some((
            self.address + (vector_index + 2 * index) as u64 * 8,
            entries[index][1],
        ))
    }
}
