//! Handles the frequent system calls inside the traced process, without a ptrace stop.
//!
//! At `execve` the supervisor overwrites the vDSO's first page with `stub.s`. A trapped call is
//! cancelled and the thread is sent to the stub, which makes the call and corrects the result. Where
//! it is safe, the instruction before the `syscall` is also replaced with a jump, so that later calls
//! from there do not trap. Patching changes only the speed: both paths run the same stub.
//!
//! ```text
//! page:  0 stub    1024 substitute path    1088 trampolines
//! ```

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use libc::c_long;

use super::Shared;
use super::programs::Program;
use super::tracee::{Registers, Tracee, encode_words};
use crate::error::Context;

pub(in crate::helper) const STUB_CALLS: &[c_long] = &[
    libc::SYS_newfstatat,
    libc::SYS_openat,
    libc::SYS_statx,
    libc::SYS_clock_gettime,
    libc::SYS_gettimeofday,
    libc::SYS_time,
    libc::SYS_open,
    libc::SYS_stat,
    libc::SYS_fstat,
    libc::SYS_lstat,
];
pub(in crate::helper) const REAL_TIME_CLOCKS: [u32; 4] = [
    libc::CLOCK_REALTIME as u32,
    libc::CLOCK_REALTIME_COARSE as u32,
    libc::CLOCK_REALTIME_ALARM as u32,
    libc::CLOCK_TAI as u32,
];
/// The build's path of the file that answers a redirected open.
const SUBSTITUTE_PATH: &[u8] = b"/dev/.hearth/substitute\0";

const PAGE_BYTES: u64 = 4096;
const ENTRY_OFFSET: u64 = 16;
const SUBSTITUTE_PATH_OFFSET: u64 = 1024;
const TRAMPOLINES_OFFSET: u64 = 1088;
const TRAMPOLINE_BYTES: u64 = 17;
/// The code before a return address that identifies a call site. It ends with the five-byte
/// instruction that is displaced, and the `syscall`.
const CONTEXT_BYTES: usize = 32;
const MAX_CACHED_SITES_PER_PROGRAM: usize = 24;
const MAX_CACHED_PROGRAMS: usize = 4096;

std::arch::global_asm!(
    include_str!("stub.s"),
    newfstatat = const libc::SYS_newfstatat,
    openat = const libc::SYS_openat,
    statx = const libc::SYS_statx,
    clock_gettime = const libc::SYS_clock_gettime,
    gettimeofday = const libc::SYS_gettimeofday,
    time = const libc::SYS_time,
    open = const libc::SYS_open,
    stat = const libc::SYS_stat,
    fstat = const libc::SYS_fstat,
    lstat = const libc::SYS_lstat,
    real_time_clock_mask = const {
        let [first, second, third, fourth] = REAL_TIME_CLOCKS;
        1u32 << first | 1 << second | 1 << third | 1 << fourth
    },
);

fn get_stub_code() -> &'static [u8] {
    unsafe extern "C" {
        static hearth_stub_start: u8;
        static hearth_stub_end: u8;
    }
    let (start, end) = (&raw const hearth_stub_start, &raw const hearth_stub_end);
    // SAFETY: the two symbols delimit one read-only section of this binary.
    unsafe { std::slice::from_raw_parts(start, end as usize - start as usize) }
}

#[derive(Clone, PartialEq)]
struct CallSite {
    return_address: u64,
    context: [u8; CONTEXT_BYTES],
}

/// The call sites at which each executable has trapped. Addresses are not randomized, so the next
/// process that runs it can be patched at all of them in one stop.
#[derive(Default)]
pub(super) struct CallSiteCache(HashMap<Vec<u8>, Vec<CallSite>>);

#[derive(Clone, Default)]
pub(super) struct AddressSpace {
    stub_address: u64,
    trampoline_count: u64,
    /// Another thread could execute a half-written instruction, so such a process is not patched.
    is_multithreaded: bool,
    /// Cached call sites whose library was not mapped yet at the last stop.
    pending_sites: Vec<CallSite>,
}

impl AddressSpace {
    pub(super) fn install_stub(
        shared: &Shared<'_>,
        tracee: Tracee,
        program: &Program,
        stub_address: u64,
    ) -> io::Result<Self> {
        let epoch = shared.parameters.epoch;
        let file_time_limit = if program.sees_real_file_times {
            i64::MAX as u64
        } else {
            epoch
        };
        let mut page = encode_words(&[
            file_time_limit,
            if program.sees_real_clock { 0 } else { epoch },
        ]);
        page.extend(&get_stub_code()[ENTRY_OFFSET as usize..]);
        assert!(
            page.len() as u64 <= SUBSTITUTE_PATH_OFFSET,
            "the stub overlaps the substitute path"
        );
        page.resize(SUBSTITUTE_PATH_OFFSET as usize, 0);
        page.extend(SUBSTITUTE_PATH);
        // The rest of the page holds the host kernel's code until trampolines replace it.
        page.resize(PAGE_BYTES as usize, 0);
        let code = tracee.open_code(&shared.mounts.procfs)?;
        code.write_all_at(&page, stub_address)
            .context("write the stub through /proc/PID/mem")?;
        let pending_sites = shared
            .call_sites
            .0
            .get(&program.path)
            .cloned()
            .unwrap_or_default();
        let mut address_space = Self {
            stub_address,
            pending_sites,
            ..Self::default()
        };
        address_space.patch_mapped_sites(tracee, &code);
        Ok(address_space)
    }

    pub(super) fn copy_for_fork(&self) -> Self {
        Self {
            is_multithreaded: false,
            ..self.clone()
        }
    }

    pub(super) fn mark_multithreaded(&mut self) {
        self.is_multithreaded = true;
    }

    /// Is false only for init's child before it executes the shell, and for 32-bit programs.
    pub(super) fn has_stub(&self) -> bool {
        self.stub_address != 0
    }

    pub(super) fn is_in_stub(&self, address: u64) -> bool {
        (self.stub_address..self.stub_address + PAGE_BYTES).contains(&address)
    }

    pub(super) fn get_substitute_path_address(&self) -> u64 {
        self.stub_address + SUBSTITUTE_PATH_OFFSET
    }

    /// Changes the registers of a trapped call so that the stub makes it instead.
    pub(super) fn redirect_call(&self, registers: &mut Registers) {
        registers.rax = std::mem::replace(&mut registers.orig_rax, u64::MAX);
        registers.rcx = std::mem::replace(&mut registers.rip, self.stub_address + ENTRY_OFFSET);
    }

    /// Adds the site of a trapped call to the pending sites and to the cache, if it can be patched.
    pub(super) fn add_call_site(
        &mut self,
        cache: &mut CallSiteCache,
        tracee: Tracee,
        program: &Program,
        registers: &Registers,
    ) {
        let return_address = registers.rip;
        if self.is_multithreaded
            || compute_displacement(return_address, self.stub_address).is_none()
        {
            return;
        }
        let Some(context) = read_context(tracee, return_address) else {
            return;
        };
        // The bytes must decode as `mov eax, NUMBER` or `mov edi, AT_FDCWD`, then `syscall`.
        let is_patchable = match context[CONTEXT_BYTES - 7..] {
            [0xb8, low, high, 0, 0, 0x0f, 0x05] => {
                u64::from(u16::from_le_bytes([low, high])) == registers.orig_rax
            }
            [0xbf, 0x9c, 0xff, 0xff, 0xff, 0x0f, 0x05] => registers.rdi as i32 == libc::AT_FDCWD,
            _ => false,
        };
        let site = CallSite {
            return_address,
            context,
        };
        if !is_patchable || self.pending_sites.contains(&site) {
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

    pub(super) fn patch_pending_sites(
        &mut self,
        shared: &Shared<'_>,
        tracee: Tracee,
    ) -> io::Result<()> {
        if !self.is_multithreaded && !self.pending_sites.is_empty() {
            self.patch_mapped_sites(tracee, &tracee.open_code(&shared.mounts.procfs)?);
        }
        Ok(())
    }

    fn patch_mapped_sites(&mut self, tracee: Tracee, code: &File) {
        let mut sites = std::mem::take(&mut self.pending_sites);
        sites.retain(|site| match read_context(tracee, site.return_address) {
            Some(context) if context == site.context => {
                // A site that cannot be patched keeps trapping, which is slower but equivalent.
                self.patch_site(code, site);
                false
            }
            Some(_) => false,
            None => true,
        });
        self.pending_sites = sites;
    }

    /// Replaces the five-byte instruction before the `syscall` with a jump to a trampoline. No
    /// instruction boundary moves, so every jump into the site stays valid.
    fn patch_site(&mut self, code: &File, site: &CallSite) -> Option<()> {
        let offset = TRAMPOLINES_OFFSET + self.trampoline_count * TRAMPOLINE_BYTES;
        if offset + TRAMPOLINE_BYTES > PAGE_BYTES {
            return None;
        }
        let address = self.stub_address + offset;
        let trampoline: [&[u8]; 5] = [
            &site.context[CONTEXT_BYTES - 7..CONTEXT_BYTES - 2],
            &[0x48, 0x8d, 0x0d], // lea rcx, [rip + displacement]
            &compute_displacement(address + 12, site.return_address)?,
            &[0xe9], // jmp displacement
            &compute_displacement(address + TRAMPOLINE_BYTES, self.stub_address + ENTRY_OFFSET)?,
        ];
        let jump: [&[u8]; 2] = [
            &[0xe9],
            &compute_displacement(site.return_address - 2, address)?,
        ];
        code.write_all_at(&trampoline.concat(), address).ok()?;
        self.trampoline_count += 1;
        code.write_all_at(&jump.concat(), site.return_address - 7)
            .ok()
    }
}

fn read_context(tracee: Tracee, return_address: u64) -> Option<[u8; CONTEXT_BYTES]> {
    tracee
        .read_memory(
            return_address.checked_sub(CONTEXT_BYTES as u64)?,
            CONTEXT_BYTES,
        )
        .try_into()
        .ok()
}

fn compute_displacement(origin: u64, target: u64) -> Option<[u8; 4]> {
    i32::try_from(target.wrapping_sub(origin) as i64)
        .ok()
        .map(i32::to_le_bytes)
}
