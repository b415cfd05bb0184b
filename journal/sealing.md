# Sealing at low cost

## Problem

A C prototype pinned the clock, randomness, file times and directory order with ptrace, and cost 25% over seven packages
and 46% on GNU Hello, whose time is mostly `configure`. The target was 20% over a collection. A ptrace stop costs tens of
microseconds in a virtual machine, and `stat` is the most frequent call that needs correcting. Seccomp notification is
cheaper, but a signal makes a notified call fail with EINTR: dash's `[ -f x ]` was wrong 106 times in 15,000.

The prototype also gave every open of `/dev/urandom` the same bytes, and showed host paths in `/proc/self/mountinfo`.
Fixing either means looking at every `open`, which is more frequent still.

## Design

The frequent calls are corrected inside the process. The vDSO is hidden from the auxiliary vector, and its first page is
overwritten with a stub. A trapped call is sent to the stub, and the five-byte `mov` before its `syscall` becomes a jump,
so the site never traps again. The stub passes the instruction pointer as the unused sixth argument, which the filter
allows. A constant marker was rejected, because a signal handler that interrupts the stub would inherit it.

The random devices are mounted `nodev`, so the stub needs the supervisor only after EACCES or for a path under `/proc`.

GNU Hello, nine builds of each variant, alternately, on three idle 4-core EPYC virtual machines with Linux 7.3:

| Variant | Mean, s | Range, s | Over `isolated` |
|---|---|---|---|
| `isolated` | 18.9 | 15.1 to 21.2 | |
| stub, one stop for each call | 36.3 | 30.4 to 41.6 | +92% |
| and patched call sites | 23.8 | 20.5 to 27.4 | +26% |
| and sites cached for each executable (**chosen**) | 22.6 | 20.6 to 24.7 | +20% |
| and the supervisor spins 0.1 ms before it sleeps | 22.3 | 18.9 to 25.2 | +18% |
| and it spins 1 ms | 21.6 | 19.3 to 24.4 | +15% |

Spinning was dropped: its gain is within the noise, and it takes a core from the builder's other slots. What remains is
about six stops for each process (fork, first stop, exec, the C library's first call, exit, SIGCHLD), by inspection.
Static executables are too far from the vDSO for a 32-bit jump, and a process is not patched once it has threads, so both
pay one stop for each call at an unpatched site.

## The collection

`examples/measure-overhead.sh`, three builds in each profile, alternately, on ten idle 4-core EPYC virtual machines
(Linux 7.3 and 6.18). Seconds:

| Package | `isolated` | `sealed` | Change of the median |
|---|---|---|---|
| brotli | 13.0, 13.4, 13.4 | 12.1, 13.5, 10.4 | -10% |
| bzip2 | 2.2, 2.5, 2.2 | 2.6, 1.6, 1.8 | -20% |
| curl | 51.5, 51.1, 49.5 | 59.1, 61.7, 63.0 | +21% |
| expat | 6.2, 7.2, 8.1 | 6.7, 7.4, 6.7 | -7% |
| file | 15.8, 15.4, 16.8 | 17.8, 18.5, 18.4 | +17% |
| freetype | 11.7, 14.3, 12.7 | 11.9, 14.6, 13.2 | +4% |
| fribidi | 9.2, 7.7, 7.8 | 9.3, 8.7, 7.2 | +11% |
| hello | 18.4, 17.1, 18.3 | 22.6, 21.9, 21.1 | +20% |
| jq | 11.0, 10.9, 10.8 | 13.8, 13.0, 13.1 | +19% |
| less | 6.0, 6.9, 7.0 | 7.6, 7.6, 7.9 | +11% |
| libarchive | 55.8, 51.9, 54.5 | 63.1, 58.0, 63.2 | +16% |
| libidn2 | 23.3, 23.6, 24.0 | 25.6, 27.2, 26.6 | +13% |
| libpng | 5.0, 4.6, 5.8 | 4.6, 5.3, 5.7 | +4% |
| libpsl | 8.3, 6.9, 10.7 | 9.9, 7.7, 8.0 | -3% |
| libunistring | 128.9, 131.8, 130.5 | 149.2, 148.1 | +14% |
| lua | 3.0, 3.7, 3.5 | 4.0, 2.6, 3.7 | +6% |
| lz4 | 14.5, 11.4, 13.9 | 11.7, 12.6, 14.8 | -9% |
| mbedtls | 10.2, 11.8, 10.1 | 11.2, 11.9, 10.1 | +10% |
| ncurses | 25.0, 25.9, 26.2 | 26.0, 29.3, 31.6 | +13% |
| nghttp2 | 13.6, 13.1, 11.5 | 15.0, 11.0, 13.5 | +3% |
| oniguruma | 14.7, 14.4, 13.4 | 17.3, 15.5, 15.1 | +8% |
| pcre2 | 6.6, 9.8, 8.5 | 8.9, 13.5, 8.5 | +4% |
| pulldown-cmark | 7.5, 7.5, 6.4 | 7.5, 6.9, 6.4 | -8% |
| readline | 8.8, 8.0, 7.7 | 9.8, 8.8, 10.3 | +22% |
| sqlite | 56.4, 61.0, 55.8 | 51.7, 53.5, 70.9 | -5% |
| xz | 12.5, 10.3, 12.7 | 11.8, 12.9, 12.9 | +3% |
| zlib | 3.0, 3.0, 3.1 | 3.3, 3.0, 3.4 | +10% |
| zlua | 0.1, 0.1, 0.2 | 0.2, 0.2, 0.2 | +5% |
| zstd | 27.7, 27.1, 25.8 | 28.1, 27.8, 27.6 | +3% |

The medians add up to 572 s and 626 s: **+9.3%**. Pairing each package's fastest isolated build with its slowest
sealed one gives +23%. The negative changes are noise. The third sealed build of libunistring was not collected.

Every package gave one output in each profile, so this collection does not test the pinning; the probes do. Three
unprivileged builders on separate 8-core machines agreed on all 32 outputs, 7 min 12 s after publication. The probes in
`examples/probes` gave the same outputs on 16 machines with the two kernels. All had the same processor family.

## What went wrong

- **Go.** With one stream for each thread, Go's `crypto/rand` differed between runs, because a goroutine changes threads.
  Rust's per-thread hash keys need the opposite. Go executables are recognized by their build id note and share a stream.
- **curl** was the only package whose output differed between the profiles. Its `configure` times `poll` with
  `gettimeofday`, sees no time pass, and falls back to `select`. The build was reproducible and silently worse. The recipe
  now overrides that test, and both profiles give the same bytes; the table has the earlier recipe. A clock that advances
  with sleeps would fix the class, but a sleep's length depends on scheduling.
- **Stale targets.** Exempting only the programs that compare times is not enough: `cp -p` would read a clamped time and
  make a new file look old. Programs that copy times are exempt too, and setting a time to the epoch means "now".
- **A deadlock, found by reading.** The supervisor waited for one thread while it substituted a file. If the process died
  meanwhile, the main thread's exit is reported only after the others are reaped. It now collects every status.
- **Directory cursors** were first 40-bit file offsets, which procfs refuses. They are now 31 bits.

## Version 2

[The logical clock](logical-clock.md) replaced the frozen one and the list of programs, and curl needs no override. It costs
a stop for each open for writing, and `write` goes through the stub so that a full disk is noticed. The stub is now a valid
vDSO with unwind information. A page of trampolines at a low address serves static executables, and the C library or Go's
runtime is scanned for call sites before a process starts its second thread.

That made about nine stops for each program in `configure`, and +17.4% over the examples. A profile put most of it in waking
idle CPUs. A shell loop that runs 1,800 small programs, on an idle 4-core virtual machine, in seconds:

| Variant | `isolated` | `sealed` without it | With it |
|---|---|---|---|
| the supervisor spins 0.3 ms before it sleeps | 4.9, 4.1, 3.9, 2.9 | 7.5, 6.8, 6.9, 6.9 | 7.4, 6.7, 5.4, 6.0 |
| it spins 3 ms | the same runs | the same runs | 6.1, 6.1, 4.1, 5.4 |
| it shares its CPU with a sequential build (**chosen**) | 5.1, 5.3, 4.7 | 7.8, 7.7, 6.5 | 5.6, 5.6, 5.9 |

Spinning gains about as much, but takes a core from other builds. Sharing a CPU frees one.

`examples/measure-overhead.sh` on eight such machines, three builds in each profile, alternately, as an ordinary user. The
figures are sums of medians. In the second row the examples also have libffi, and link their own C library.

| Build | `isolated`, s | `sealed`, s | Change | Fastest against slowest |
|---|---|---|---|---|
| 29 examples, without the shared CPU | 621 | 729 | +17.4% | +32% |
| 30 examples | 597 | 640 | **+7.2%**; curl is the worst, at +19% | +17% |
| Go's standard library and two tools | 25.4, 25.7, 26.5 | 29.0, 30.6, 29.9 | **+16%** | +20% |

Each package gave one output in both profiles, and the same one on a ninth machine.

Not tried: virtual inode numbers, and aarch64.
