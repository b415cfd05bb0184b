//! Installs the stub in a process, and patches its call sites so that they reach it without a stop.
//!
//! The instructions before a `syscall` are replaced with a jump to a trampoline, which repeats them
//! and enters the stub. Patching changes only the speed: a trapped call runs the same stub.

use std::collections::HashMap;
use std::io;
use std::ops::Range;

use hearth_core::SandboxFeatures;
use iced_x86::{Decoder, DecoderError, DecoderOptions};

use super::Shared;
use super::go_timers::install_breakpoints;
use super::process::Process;
use super::programs::Program;
use super::stub::{
    CallClass, DEFAULT_REGIONS, LOW_TRAMPOLINES_OFFSET, PAGE_BYTES, StubVariant,
    WATCH_START_OFFSET, classify_call, is_stub_call,
};
use super::tracee::{CodeWriter, Registers, Tracee};
use crate::error::Context;

const SYSCALL_INSTRUCTION: [u8; 2] = [0x0f, 0x05];
/// glibc's `read` with threads: mov rsi, [rsp + 16]; mov r8d, eax; mov edi, [rsp + 8]; xor eax, eax
const THREADED_READ_CODE: &[u8] = b"\x48\x8b\x74\x24\x10\x41\x89\xc0\x8b\x7c\x24\x08\x31\xc0";
/// The code before a return address that identifies a call site. It ends with the `syscall`.
const CONTEXT_BYTES: usize = 32;
/// The code before a return address that is decoded to find the boundaries of its instructions.
const DECODED_BYTES: usize = 128;
/// The red zone, and the four words that the stub pushes at its entry.
const STUB_FRAME_BYTES: u64 = 160;
/// SIGCANCEL of glibc and of musl.
const CANCELLATION_SIGNALS: [i32; 2] = [32, 33];
const JUMP_BYTES: u64 = 5;
const MAX_INSTRUCTION_BYTES: usize = 15;
const MAX_CACHED_SITES_PER_PROGRAM: usize = 32;
const MAX_CACHED_PROGRAMS: usize = 4096;
/// Covers the code of a C library, and the runtime at the start of a Go executable.
const MAX_SCANNED_BYTES: u64 = 2 << 20;

#[derive(Clone, PartialEq)]
struct CallSite {
    return_address: u64,
    context: [u8; CONTEXT_BYTES],
}

impl CallSite {
    /// Returns the instructions before the `syscall` that a jump can replace.
    fn get_displaced_code(&self, program: &Program) -> Option<&[u8]> {
        let code = self.context.strip_suffix(&SYSCALL_INSTRUCTION)?;

        let length = match *code {
            // mov eax, NUMBER
            [.., 0xb8, low, high, 0, 0] => {
                let call = u16::from_le_bytes([low, high]).into();
                let is_runtime_wait =
                    classify_call(call, program.features)? == CallClass::RuntimeWait;
                (is_stub_call(call, program.features) || is_runtime_wait && program.is_go())
                    .then_some(5)?
            }
            // mov edi, AT_FDCWD
            [.., 0xbf, 0x9c, 0xff, 0xff, 0xff] => 5,
            // mov rsi, rcx; mov rdi, rbx: the function through which Go makes most calls.
            [.., 0x48, 0x89, 0xce, 0x48, 0x89, 0xdf] if program.is_go() => 6,
            _ if !program.features.has_read_stub => return None,
            // glibc's `read`. From 2.36: cmp byte [rip + N], 0; je; xor eax, eax
            [.., 0x80, 0x3d, _, _, _, _, 0, 0x74, _, 0x31, 0xc0] => 11,
            // Before: mov eax, fs:[0x18]; test eax, eax; jne
            [.., 0x64, 0x8b, 4, 0x25, 0x18, 0, 0, 0, 0x85, 0xc0, 0x75, _] => 12,
            _ if code.ends_with(THREADED_READ_CODE) => THREADED_READ_CODE.len(),
            _ => return None,
        };
        Some(&code[code.len() - length..])
    }

    /// Returns false if the displaced code can be the end of a longer instruction.
    fn has_whole_instructions(&self, tracee: Tracee, program: &Program) -> bool {
        let address = self.return_address.saturating_sub(DECODED_BYTES as u64);
        let code = tracee.read_memory(address, DECODED_BYTES);
        code.len() == DECODED_BYTES
            && self.get_displaced_code(program).is_some_and(|displaced| {
                is_instruction_boundary(
                    &code,
                    DECODED_BYTES - SYSCALL_INSTRUCTION.len() - displaced.len(),
                )
            })
    }
}

/// The call sites at which each executable has trapped. Addresses are not randomized, so the next
/// process that runs it can be patched at all of them in one stop.
#[derive(Default)]
pub(super) struct CallSiteCache(HashMap<Vec<u8>, Vec<CallSite>>);

#[derive(Clone, Default)]
pub(super) struct AddressSpace {
    stub_address: u64,
    stub_variant: StubVariant,
    features: SandboxFeatures,
    /// Unused space for trampolines: near the libraries, and near a static executable.
    trampoline_ranges: [Range<u64>; 2],
    /// The address of each instruction of a trampoline, and the equivalent one in the program.
    original_addresses: Vec<(u64, u64)>,
    /// Another thread could execute a half-written instruction, so such a process is not patched.
    is_multithreaded: bool,
    /// Cached call sites whose library was not mapped yet at the last stop.
    pending_sites: Vec<CallSite>,
    /// The value of the stub's variable of that name.
    watch_start: u64,
}

impl AddressSpace {
    /// Writes the stub, and changes `registers` so that its bootstrap code runs first.
    pub(super) fn install_stub(
        shared: &Shared<'_>,
        tracee: Tracee,
        process: &Process,
        stub_address: u64,
        registers: &mut Registers,
    ) -> io::Result<Self> {
        let image = process.program.stub_variant.get_image();
        let program = &process.program;
        let low_address = program.stub_variant.get_private_address() + LOW_TRAMPOLINES_OFFSET;
        // The sixth word is `e_shoff`, and the section headers end the kernel's image.
        let vdso_bytes = match tracee.read_words::<6>(stub_address) {
            Some([.., offset]) if offset >= PAGE_BYTES && shared.features.has_checking_stub => {
                2 * PAGE_BYTES
            }
            _ => PAGE_BYTES,
        };
        let writer = tracee.open_code(&shared.mounts.procfs);
        writer
            .write_code(stub_address, image.bytes)
            .context("write the stub")?;
        let cached_sites = shared.call_sites.0.get(&program.path);
        let mut address_space = Self {
            stub_address,
            stub_variant: program.stub_variant,
            features: shared.features,
            trampoline_ranges: [
                stub_address + image.bytes.len() as u64..stub_address + vdso_bytes,
                low_address..low_address + PAGE_BYTES,
            ],
            watch_start: process.get_watch_start(),
            ..Self::default()
        };
        // The page of the low trampolines does not exist until the bootstrap code has run.
        let (low_sites, high_sites) = cached_sites
            .into_iter()
            .flatten()
            .cloned()
            .partition(|site| site.return_address < DEFAULT_REGIONS.start + LOW_TRAMPOLINES_OFFSET);
        address_space.pending_sites = high_sites;
        address_space.patch_mapped_sites(tracee, program, &writer);
        address_space.pending_sites.extend::<Vec<_>>(low_sites);
        registers.r12 =
            std::mem::replace(&mut registers.rip, stub_address + image.bootstrap_offset);
        registers.r13 = shared.file_clock.get_segment_id() as u64;
        registers.r14 = address_space.watch_start;
        registers.r15 = shared.is_serial.into();
        registers.rbx = process.has_own_filter.into();
        Ok(address_space)
    }

    pub(super) fn copy_for_fork(&self) -> Self {
        Self {
            is_multithreaded: false,
            // The supervisor may have changed the variable while the kernel copied the memory.
            watch_start: if self.watch_start == 0 { 0 } else { u64::MAX },
            ..self.clone()
        }
    }

    /// Is false only for init's child before it executes the shell, and for 32-bit programs.
    pub(super) fn has_stub(&self) -> bool {
        self.stub_address != 0
    }

    pub(super) fn get_stub_address(&self) -> u64 {
        self.stub_address
    }

    pub(super) fn is_in_stub(&self, address: u64) -> bool {
        (self.stub_address..self.stub_address + PAGE_BYTES).contains(&address)
    }

    pub(super) fn get_substitute_path_address(&self) -> u64 {
        self.stub_address + self.stub_variant.get_image().substitute_path_offset
    }

    pub(super) fn set_watch_start(&mut self, tracee: Tracee, watch_start: u64) {
        let address = self.stub_variant.get_private_address() + WATCH_START_OFFSET;
        if self.watch_start != watch_start
            && tracee.write_memory(address, &watch_start.to_le_bytes())
        {
            self.watch_start = watch_start;
        }
    }

    /// Call it when the thread sees a signal. If the stub has just made a write, its result is then final.
    pub(super) fn mark_interrupted_call(&self, tracee: Tracee) -> io::Result<()> {
        const ERESTARTSYS: i64 = 512;
        let mut registers = tracee.get_registers()?;
        if !self.features.restores_signal_rules
            || !self.is_in_stub(registers.rip)
            || registers.rcx != registers.rip
        {
            return Ok(());
        }
        registers.rcx = 0;
        // A C library cancels a thread only if its handler finds it at the library's own `syscall`.
        if registers.rax as i64 == -ERESTARTSYS
            && is_stub_call(registers.orig_rax as i64, self.features)
            && let Some([_, r9, rip, eflags]) = tracee.read_words(registers.rsp)
        {
            let rsp = registers.rsp + STUB_FRAME_BYTES;
            registers = Registers {
                r9,
                rip,
                eflags,
                rsp,
                ..registers
            };
        }
        tracee.set_registers(&registers)
    }

    /// Moves a thread that `signal` may cancel out of the code that has no unwind data: back to the
    /// program's own call, or to its end.
    pub(super) fn prepare_for_cancellation(&self, tracee: Tracee, signal: i32) -> io::Result<()> {
        if !self.features.has_read_stub
            || !self.has_stub()
            || !CANCELLATION_SIGNALS.contains(&signal)
        {
            return Ok(());
        }
        let mut registers = tracee.get_registers()?;
        let image = self.stub_variant.get_image();
        let Registers { rip, rsp, rcx, .. } = registers;
        // Each entry has an instruction's offset from the label, and the size of the frame before it.
        let find_frame_bytes = |label_offset: u64, entries: &[(u64, u64)]| {
            let label = self.stub_address + label_offset;
            entries
                .iter()
                .find_map(|&(offset, bytes)| (label + offset == rip).then_some(bytes))
        };
        let prologue = [(0, 0), (5, 128), (6, 136), (7, 144), (9, 152)];
        let epilogue = [(0, 160), (5, 160), (10, 160), (14, 168), (15, 160), (23, 0)];
        if let Some(pair) = self.original_addresses.iter().find(|pair| pair.0 == rip) {
            registers.rip = pair.1;
        } else if let Some(bytes) = find_frame_bytes(image.entry_offset, &prologue) {
            registers.rip = rcx - SYSCALL_INSTRUCTION.len() as u64;
            registers.rsp = rsp + bytes;
        } else if let Some(bytes) = find_frame_bytes(image.leave_offset, &epilogue) {
            registers.rip = rcx;
            registers.rsp = rsp + bytes;
            if bytes != 0
                && let Some(frame) = tracee.read_words(registers.rsp - STUB_FRAME_BYTES)
            {
                [_, registers.r9, registers.rip, registers.eflags] = frame;
            }
        }
        tracee.set_registers(&registers)
    }

    /// Changes the registers of a trapped call so that the stub makes it instead.
    pub(super) fn redirect_call(&self, registers: &mut Registers) {
        let entry_address = self.stub_address + self.stub_variant.get_image().entry_offset;
        registers.rax = std::mem::replace(&mut registers.orig_rax, u64::MAX);
        registers.rcx = std::mem::replace(&mut registers.rip, entry_address);
    }

    /// Adds the site of a trapped call to the pending sites and to the cache, if it can be patched.
    pub(super) fn add_call_site(
        &mut self,
        cache: &mut CallSiteCache,
        tracee: Tracee,
        program: &Program,
        return_address: u64,
    ) {
        if self.is_multithreaded {
            return;
        }
        let Some(site) = read_call_site(tracee, return_address) else {
            return;
        };
        if site.get_displaced_code(program).is_none() || self.pending_sites.contains(&site) {
            return;
        }
        if cache.0.len() >= MAX_CACHED_PROGRAMS {
            cache.0.clear();
        }
        let cached_sites = cache.0.entry(program.path.clone()).or_default();
        if cached_sites.len() < MAX_CACHED_SITES_PER_PROGRAM && !cached_sites.contains(&site) {
            cached_sites.push(site.clone());
        }
        self.pending_sites.push(site);
    }

    /// Patches every site that can be found, because the process is about to run a second thread.
    /// `clone_address` is in the code that starts threads, which is the C library or Go's runtime.
    pub(super) fn prepare_for_threads(
        &mut self,
        shared: &Shared<'_>,
        tracee: Tracee,
        program: &Program,
        clone_address: u64,
    ) {
        if self.is_multithreaded || !self.has_stub() {
            return;
        }
        for mapping in tracee.list_mappings() {
            if !(mapping.contains(&clone_address)
                || program.is_go() && mapping.contains(&program.entry_address))
            {
                continue;
            }
            // A static executable can keep constants among its code, so only a trap shows a site there.
            if self.features.verifies_call_sites
                && mapping.contains(&program.entry_address)
                && !program.is_go()
            {
                continue;
            }
            let length = (mapping.end - mapping.start).min(MAX_SCANNED_BYTES);
            let code = tracee.read_memory(mapping.start, length as usize);
            let sites =
                memchr::memmem::find_iter(&code, &SYSCALL_INSTRUCTION).filter_map(|index| {
                    let end = index + SYSCALL_INSTRUCTION.len();
                    Some(CallSite {
                        return_address: mapping.start + end as u64,
                        context: *code[..end].last_chunk()?,
                    })
                });
            self.pending_sites
                .extend(sites.filter(|site| site.get_displaced_code(program).is_some()));
        }
        // A patch changes the context of a site that follows it closely.
        self.pending_sites
            .sort_by_key(|site| std::cmp::Reverse(site.return_address));
        self.patch_pending_sites(shared, tracee, program);
        let writer = tracee.open_code(&shared.mounts.procfs);
        program
            .go_breakpoints
            .get_or_init(|| install_breakpoints(tracee, program, &writer));
        self.is_multithreaded = true;
    }

    pub(super) fn patch_pending_sites(
        &mut self,
        shared: &Shared<'_>,
        tracee: Tracee,
        program: &Program,
    ) {
        if !self.is_multithreaded && !self.pending_sites.is_empty() {
            self.patch_mapped_sites(tracee, program, &tracee.open_code(&shared.mounts.procfs));
        }
    }

    fn patch_mapped_sites(&mut self, tracee: Tracee, program: &Program, writer: &CodeWriter<'_>) {
        let mut sites = std::mem::take(&mut self.pending_sites);
        sites.retain(|site| {
            let mapped_site = read_call_site(tracee, site.return_address);
            if mapped_site.as_ref() == Some(site)
                && (!self.features.verifies_call_sites
                    || site.has_whole_instructions(tracee, program))
            {
                // A site that cannot be patched keeps trapping, which is slower but equivalent.
                self.patch_site(program, writer, site);
            }
            mapped_site.is_none()
        });
        self.pending_sites = sites;
    }

    /// The `syscall` stays where it is, so a jump to it or to the displaced code stays valid.
    fn patch_site(
        &mut self,
        program: &Program,
        writer: &CodeWriter<'_>,
        site: &CallSite,
    ) -> Option<()> {
        let displaced_code = site.get_displaced_code(program)?;
        let jump_address =
            site.return_address - (displaced_code.len() + SYSCALL_INSTRUCTION.len()) as u64;
        let range = self
            .trampoline_ranges
            .iter_mut()
            .find(|range| encode_jump(jump_address, range.start).is_some())?;
        let mut trampoline = relocate_code(displaced_code, jump_address, range.start)?;
        trampoline.extend([0x48, 0x8d, 0x0d]); // lea rcx, [rip + displacement]
        let next_address = range.start + trampoline.len() as u64 + 4;
        trampoline.extend(compute_displacement(next_address, site.return_address)?);
        let entry_address = self.stub_address + self.stub_variant.get_image().entry_offset;
        trampoline.extend(encode_jump(next_address, entry_address).unwrap_or_else(|| {
            // mov r11, ADDRESS; jmp r11
            [
                &[0x49, 0xbb][..],
                &entry_address.to_le_bytes(),
                &[0x41, 0xff, 0xe3],
            ]
            .concat()
        }));
        let address = range.start;
        range.start = Some(address + trampoline.len() as u64).filter(|end| *end <= range.end)?;
        writer.write_code(address, &trampoline).ok()?;
        let call_address = site.return_address - SYSCALL_INSTRUCTION.len() as u64;
        let originals =
            list_addresses(displaced_code, jump_address).chain(std::iter::repeat(call_address));
        let pairs = list_addresses(&trampoline, address).zip(originals);
        let overwritten_range = jump_address + 1..jump_address + JUMP_BYTES;
        self.original_addresses
            .extend(pairs.filter(|pair| !overwritten_range.contains(&pair.1)));
        writer
            .write_code(jump_address, &encode_jump(jump_address, address)?)
            .ok()
    }
}

/// An instruction starts in the first [`MAX_INSTRUCTION_BYTES`] of `code`. Returns whether every valid
/// decoding from one of those offsets has an instruction that starts at `offset`.
fn is_instruction_boundary(code: &[u8], offset: usize) -> bool {
    let mut is_start = [false; DECODED_BYTES];
    is_start[..MAX_INSTRUCTION_BYTES].fill(true);
    for start in 0..offset {
        if !is_start[start] {
            continue;
        }
        let mut decoder = Decoder::new(64, &code[start..], DecoderOptions::NONE);
        let end = start + decoder.decode().len();
        match decoder.last_error() {
            DecoderError::InvalidInstruction => {}
            DecoderError::None if end <= offset => is_start[end] = true,
            _ => return false,
        }
    }
    is_start[offset]
}

/// Returns the address of each instruction of `code`, which is at `address`.
fn list_addresses(code: &[u8], address: u64) -> impl Iterator<Item = u64> {
    Decoder::with_ip(64, code, address, DecoderOptions::NONE)
        .into_iter()
        .map(|each| each.ip())
}

/// Returns instructions for `target_address` that have the effect of `code` at `address`.
fn relocate_code(code: &[u8], address: u64, target_address: u64) -> Option<Vec<u8>> {
    let mut decoder = Decoder::with_ip(64, code, address, DecoderOptions::NONE);
    let mut result = Vec::new();
    while decoder.can_decode() {
        let offset = decoder.position();
        let instruction = decoder.decode();
        let mut bytes = code[offset..][..instruction.len()].to_vec();
        let start = target_address + result.len() as u64;
        if let [opcode @ 0x70..=0x7f, _] = bytes[..] {
            // A short conditional jump becomes a near one.
            bytes = vec![0x0f, opcode + 0x10];
            bytes.extend(compute_displacement(
                start + 6,
                instruction.near_branch_target(),
            )?);
        } else if instruction.is_ip_rel_memory_operand() {
            let end = start + bytes.len() as u64;
            let displacement = compute_displacement(end, instruction.ip_rel_memory_address())?;
            let index = decoder
                .get_constant_offsets(&instruction)
                .displacement_offset();
            *bytes[index..].first_chunk_mut()? = displacement;
        }
        result.extend(bytes);
    }
    Some(result)
}

fn read_call_site(tracee: Tracee, return_address: u64) -> Option<CallSite> {
    let context_address = return_address.checked_sub(CONTEXT_BYTES as u64)?;
    let context = tracee.read_memory(context_address, CONTEXT_BYTES);
    Some(CallSite {
        return_address,
        context: context.try_into().ok()?,
    })
}

fn encode_jump(address: u64, target: u64) -> Option<Vec<u8>> {
    Some(
        [
            &[0xe9][..],
            &compute_displacement(address + JUMP_BYTES, target)?,
        ]
        .concat(),
    )
}

fn compute_displacement(origin: u64, target: u64) -> Option<[u8; 4]> {
    i32::try_from(target.wrapping_sub(origin) as i64)
        .ok()
        .map(i32::to_le_bytes)
}
