//! Confines servers to a small capacity: a link's rate, or a share of one core.

use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};

use crate::link::Direction;

const CHECK_INTERVAL: Duration = Duration::from_millis(2);
/// A process saves its unused quota for at most this long.
const MAX_SAVED_DURATION: Duration = Duration::from_millis(100);

fn run_command(line: &str) -> Result<()> {
    let mut words = line.split(' ');
    let status = Command::new(words.next().unwrap_or_default())
        .args(words)
        .status()
        .with_context(|| format!("cannot run `{line}`"))?;
    ensure!(status.success(), "`{line}` ended with {status}");
    Ok(())
}

/// Gives this thread, and the threads and processes that it starts, their own loopback interface.
pub(super) fn enter_network_namespace() -> Result<()> {
    // SAFETY: the call takes no pointer, and this flag keeps the table of descriptors shared.
    if unsafe { libc::unshare(libc::CLONE_NEWNET) } != 0 {
        return Err(std::io::Error::last_os_error()).context(
            "cannot create a network namespace; run as root, or under `unshare --map-root-user`",
        );
    }
    run_command("ip link set lo up")
}

/// Gives the server at each of `urls` a link of its own, in the clients' `direction`.
pub(super) fn limit_links(
    urls: &[String],
    direction: Direction,
    bytes_per_second: u32,
) -> Result<()> {
    let field = match direction {
        Direction::Download => "sport",
        Direction::Upload => "dport",
    };
    run_command("ip link set lo mtu 1500 gso_max_segs 1")?;
    run_command("tc qdisc add dev lo root handle 1: htb")?;
    for (class, url) in (1..).zip(urls) {
        let port = url.rsplit(':').next().unwrap_or_default();
        run_command(&format!(
            "tc class add dev lo parent 1: classid 1:{class} htb rate {bytes_per_second}bps burst 32k cburst 32k quantum 1514"
        ))?;
        run_command(&format!(
            "tc qdisc add dev lo parent 1:{class} pfifo limit 200"
        ))?;
        run_command(&format!(
            "tc filter add dev lo parent 1: protocol ip u32 match ip {field} {port} 0xffff flowid 1:{class}"
        ))?;
    }
    Ok(())
}

/// Stops processes while they are over their quota of CPU time, or paused. It ends when it is dropped.
pub(super) struct Throttle {
    is_paused: Arc<AtomicBool>,
}

impl Throttle {
    /// Each of `pids` gets `core_share` of a core, or any amount if that is `None`.
    pub(super) fn start(pids: &[u32], core_share: Option<f64>) -> Result<Self> {
        let is_paused = Arc::new(AtomicBool::new(false));
        for &pid in pids {
            let pid = Pid::from_raw(pid as i32).context("a server has no process")?;
            let is_paused = Arc::downgrade(&is_paused);
            let get_paused = move || Some(is_paused.upgrade()?.load(Relaxed));
            std::thread::spawn(move || throttle_process(pid, core_share, get_paused));
        }
        Ok(Self { is_paused })
    }

    pub(super) fn set_paused(&self, is_paused: bool) {
        self.is_paused.store(is_paused, Relaxed);
    }
}

/// Runs until the process ends or `get_paused` returns `None`.
fn throttle_process(
    pid: Pid,
    core_share: Option<f64>,
    get_paused: impl Fn() -> Option<bool>,
) -> Option<()> {
    let mut cpu_time = read_cpu_time(pid)?;
    let mut paid_until = Instant::now();
    let mut is_stopped = false;
    loop {
        std::thread::sleep(CHECK_INTERVAL);
        let earlier_time = std::mem::replace(&mut cpu_time, read_cpu_time(pid)?);
        let charge = core_share.map(|share| cpu_time.saturating_sub(earlier_time).div_f64(share));
        paid_until =
            paid_until.max(Instant::now() - MAX_SAVED_DURATION) + charge.unwrap_or_default();
        let is_paused = get_paused();
        let must_stop = is_paused.is_some_and(|is_paused| is_paused || paid_until > Instant::now());
        if std::mem::replace(&mut is_stopped, must_stop) != must_stop {
            let signal = if must_stop {
                Signal::STOP
            } else {
                Signal::CONT
            };
            kill_process(pid, signal).ok()?;
        }
        is_paused?;
    }
}

/// The times in `/proc` have a precision of 10 ms, which is too coarse for a small quota.
fn read_cpu_time(pid: Pid) -> Option<Duration> {
    let mut clock = 0;
    let mut time = libc::timespec {
        tv_sec: 0,
        tv_nsec: 0,
    };
    // SAFETY: each call writes one value of the type that its pointer has.
    let is_read = unsafe {
        libc::clock_getcpuclockid(pid.as_raw_pid(), &raw mut clock) == 0
            && libc::clock_gettime(clock, &raw mut time) == 0
    };
    is_read.then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
}
