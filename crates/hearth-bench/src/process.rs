//! Child processes: the command that starts them, and their resource use as proc(5) defines it.

use std::ffi::OsString;

use anyhow::{Context, Result};

/// The unit of the times in `/proc/<pid>/stat`.
const CLOCK_TICKS_PER_SECOND: f64 = 100.0;
/// The position of `utime` among the fields after the command's name. `stime` follows it.
const USER_TIME_INDEX: usize = 11;

/// Returns the command prefix that runs this executable as `hearth`.
pub(crate) fn get_hearth_program() -> std::io::Result<Vec<OsString>> {
    Ok(vec![std::env::current_exe()?.into(), "hearth".into()])
}

/// Returns the sum of the user and the system time.
pub(crate) fn read_cpu_seconds(pid: u32) -> Result<f64> {
    let stat = fs_err::read_to_string(format!("/proc/{pid}/stat"))?;
    let fields = stat.rsplit(')').next().unwrap_or_default();
    let times = fields.split_whitespace().skip(USER_TIME_INDEX).take(2);
    Ok(times.map(str::parse::<f64>).sum::<Result<f64, _>>()? / CLOCK_TICKS_PER_SECOND)
}

/// Returns the highest resident size so far.
pub(crate) fn read_peak_memory_bytes(pid: u32) -> Result<u64> {
    read_memory_bytes(pid, "VmHWM")
}

/// Returns a size in `/proc/<pid>/status`, such as `RssAnon`.
pub(crate) fn read_memory_bytes(pid: u32, field: &str) -> Result<u64> {
    let status = fs_err::read_to_string(format!("/proc/{pid}/status"))?;
    let kibibytes = status
        .lines()
        .find_map(|line| {
            line.strip_prefix(field)?
                .strip_prefix(':')?
                .strip_suffix(" kB")
        })
        .with_context(|| format!("the status of process {pid} has no {field}"))?;
    Ok(kibibytes.trim().parse::<u64>()? * 1024)
}
