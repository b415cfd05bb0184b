//! A `/proc` that describes the build's own processes, and a fixed machine in place of the host.

use std::io;
use std::path::Path;

use hearth_core::SandboxProfile;
use rustix::mount::{MountFlags, mount};

use super::init::HOST_NAME;
use super::namespaces::bind_mount;
use crate::error::Context;

pub(super) const KERNEL_RELEASE: &str = "6.1.0";
pub(super) const KERNEL_VERSION: &str = "#1 SMP";
pub(super) const MEMORY_BYTES: u64 = 8 << 30;
const MASK_DIRECTORY: &str = "dev/.hearth/proc";
/// An isolated build may size its work by these, so it sees the host's.
const ISOLATED_HOST_FILES: [&str; 5] = ["cpuinfo", "loadavg", "meminfo", "stat", "uptime"];

/// Mounts `proc` in the working directory. Every entry that is not a process is covered, so an
/// entry that a later kernel adds is empty too.
pub(super) fn mount_procfs(profile: &SandboxProfile) -> io::Result<()> {
    let flags = MountFlags::NOSUID | MountFlags::NODEV | MountFlags::NOEXEC;
    // `hidepid` hides init, which the build may not inspect.
    mount("proc", "proc", "proc", flags, c"hidepid=ptraceable").context("mount /proc")?;
    let masks = Path::new(MASK_DIRECTORY);
    fs_err::create_dir_all(masks.join("sys/kernel/random"))?;
    fs_err::create_dir(masks.join("empty-directory"))?;
    fs_err::write(masks.join("empty-file"), "")?;
    let mut files = list_identity_files();
    if let Some(parameters) = profile.get_seal_parameters() {
        files.extend(list_machine_files(parameters.cpu_count, parameters.epoch));
    }
    for (name, content) in &files {
        fs_err::write(masks.join(name), content)?;
    }
    for entry in fs_err::read_dir("proc")? {
        let entry = entry?;
        let file_name = entry.file_name();
        let file_type = entry.file_type()?;
        let name = file_name.to_string_lossy();
        let mask = if name == "sys" || files.iter().any(|(path, _)| *path == name) {
            &name
        } else if file_type.is_symlink() || name == "1" || ISOLATED_HOST_FILES.contains(&&*name) {
            continue;
        } else if file_type.is_dir() {
            "empty-directory"
        } else {
            "empty-file"
        };
        bind_mount(&masks.join(mask), &entry.path())?;
    }
    Ok(())
}

fn list_identity_files() -> Vec<(&'static str, String)> {
    let uuid = "00000000-0000-4000-8000-000000000000\n";
    vec![
        (
            "version",
            format!("Linux version {KERNEL_RELEASE} {KERNEL_VERSION}\n"),
        ),
        ("sys/kernel/hostname", format!("{HOST_NAME}\n")),
        ("sys/kernel/ngroups_max", "65536\n".into()),
        ("sys/kernel/osrelease", format!("{KERNEL_RELEASE}\n")),
        ("sys/kernel/ostype", "Linux\n".into()),
        ("sys/kernel/random/boot_id", uuid.into()),
        ("sys/kernel/random/uuid", uuid.into()),
    ]
}

fn list_machine_files(cpu_count: u32, epoch: u64) -> Vec<(&'static str, String)> {
    let describe_cpus =
        |describe: fn(u32) -> String| (0..cpu_count).map(describe).collect::<String>();
    let processors = describe_cpus(|index| {
        format!(
            "processor\t: {index}\nvendor_id\t: unknown\nmodel name\t: x86-64\nphysical id\t: 0\n\
             core id\t\t: {index}\nflags\t\t: fpu cx8 cmov mmx fxsr sse sse2 syscall lm\n\n"
        )
    });
    let times = describe_cpus(|index| format!("cpu{index} 0 0 0 0 0 0 0 0 0 0\n"));
    let kibibytes = MEMORY_BYTES >> 10;
    let memory =
        ["MemTotal", "MemFree", "MemAvailable"].map(|name| format!("{name}: {kibibytes} kB\n"));
    vec![
        ("cpuinfo", processors),
        ("loadavg", "0.00 0.00 0.00 1/1 1\n".into()),
        (
            "meminfo",
            memory.concat() + "Buffers: 0 kB\nCached: 0 kB\nSwapTotal: 0 kB\nSwapFree: 0 kB\n",
        ),
        (
            "stat",
            format!("cpu  0 0 0 0 0 0 0 0 0 0\n{times}btime {epoch}\n"),
        ),
        ("uptime", "0.00 0.00\n".into()),
    ]
}
