# How a build is started and limited

## Starting from a multithreaded builder

A process with threads cannot enter a user namespace, and cannot safely allocate after `fork`.

| Option | Verdict |
|---|---|
| `fork`, and only async-signal-safe calls afterwards | The supervisor needs to allocate, and pid 1 would hold a copy of the builder's key. |
| bubblewrap | About 300 ms for 300 inputs in an earlier prototype, and one more thing to install. |
| A hidden subcommand | Every binary that links the crate, including each test, would need a hook in `main`. |
| Execute `/proc/self/exe`, and take over in an `.init_array` constructor | Chosen. The cost is code that runs before `main`, where `std::env::args` is unreliable. |

Inputs are bind mounts, because overlayfs stops at 500 layers. One recursive `mount_setattr` makes them all read-only,
which sets the minimum kernel to 5.12.

`cargo run --release -p hearth-sandbox --example start_up -- TOOLCHAIN`, 41 runs, on idle 4-core EPYC virtual machines
with ext4. Sealed profile, median (maximum), in ms:

| Inputs | To the script's first output, Linux 6.18 | With teardown, Linux 6.18 | With teardown, Linux 7.3 |
|---|---|---|---|
| 1 | 6.6 (7.9) | 7.9 (9.4) | 13.0 (15.3) |
| 300 | 18.2 (22.7) | 21.3 (26.4) | 28.2 (32.3) |
| 1,500 | 74.3 (79.5) | 86.4 (95.8) | 98.0 (110.9) |

The two kernels ran on different machines. On a machine with a load of 120 on 32 cores, 300 inputs took 41 ms with teardown.

## Limits

Cgroups would be exact, but an unprivileged builder usually has none delegated. `RLIMIT_AS` breaks runtimes that reserve
address space, and any resource limit makes a call fail *inside* the build, which then looks like the recipe's failure and
would be signed as one. A tmpfs would bound the disk exactly, but keeps a large build in memory.

So the monitor samples `/proc` and the writable trees, and ends the build from outside with a host error. `RLIMIT_NPROC`
and `RLIMIT_FSIZE` sit above the sampled limits as backstops. The price is an overshoot between samples.

The first version blamed the host for an OOM kill or a full disk only when the build failed. But a `configure` test that
is killed can let the build succeed with another output, and an operator's first record is final. Both checks now apply
to every outcome. The OOM counter is machine-wide, so an unrelated kill costs a rerun.

That still missed brief refusals, and `RLIMIT_FSIZE` caused one itself. [Host refusals](host-refusals.md) has the redesign.

## Root

Mapping the build to another host user when the builder is root would make inputs appear under a different owner than for
other operators. The mapping is therefore always to the builder's own user, and `/proc` and the devices are read-only so
that owning them gives nothing. The supervisor writes through detached, writable copies of two mounts.
