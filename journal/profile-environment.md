# A profile as one environment

## Problem

Only `hearth run` gave a program its `/pkg`, and only for one closure. Started through the profile's `pkg/<name>` link, a
program's run paths did not resolve, and the loader silently took the host's libraries. `$PATH` lacked the runtime
dependencies. `gc` relied on an inherited descriptor, which `exec 3>&1` or Python's `Popen` closes. Store directories had
mode 755, so an import wrote `__pycache__`. One refused package stopped a whole upgrade.

## Options

These were decided by reasoning about correctness; only the chosen ones were built.

| Question | Option | Result |
|---|---|---|
| Two builds of one dependency | one release for the whole profile | one failed package would hold back every package that shares its libc |
| | the newest build of each name | mixes builds that nobody tested or verified together |
| | **a view for each program: its closure, then each root that agrees** | chosen. All roots of the default view get that same view, so nested programs need no new namespace |
| Launcher | a symlink to `hearth` | an editor that resolves symlinks would run `hearth` itself |
| | a shell script | needs `/bin/sh`. Kept only for an executable path that no `#!` line can hold |
| | **`#!/path/to/hearth launch`, one file with a hard link for each program** | chosen: one fsync for any number of programs |
| `/pkg` in a namespace | one mount of a directory of symlinks | constant time, but `$ORIGIN/../..` and relative symlinks between packages leave `/pkg` |
| | **a read-only bind mount for each package** | chosen: the same paths as in the build |
| Shell variables | an entry for each package | 1,500 entries of 90 bytes exceed Linux's 128 KiB for a variable, and an install would need another `eval` |
| | **one union of symlinks in the generation** | chosen. It is built only for profiles that used `env`, `shell` or `link` |
| Running programs | a daemon that holds the lock until the namespace ends | a process to supervise for each program |
| | **the descriptor, and a scan of `/proc`** | chosen. Mounts outlive closed descriptors, and the descriptor covers other pid namespaces |

An unprivileged user namespace maps one user, so root's files belong to `nobody`, and `ssh` refuses them. No mapping
avoids that without privileges. Hence `hearth link`, which needs root once.

A packaged libc is left out of the compilers' search paths: the host's compiler would pair it with the host's loader.

## Cost

Median and worst of 21 alternating starts, release builds, on a heavily loaded machine with 32 cores:

| Closure | `hearth run` of 8aa4b1e | Launcher |
|---|---|---|
| the sample `hello` | 25 ms, 37 ms | 22 ms, 32 ms |
| 1,501 packages, each with `bin`, `include` and `lib` | 93 ms, 115 ms | 218 ms, 313 ms |

The launcher examines each package for its search paths at every start. Storing them in the generation would avoid that,
and has not been tried.
