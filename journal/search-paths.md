# Search paths and runtime needs

The first version listed every input's directories in name order. That had three faults. An indirect `libfoo-1` shadowed
a declared `libfoo-2`. `pkg-config` omits directories that are in `CPATH`, so CPython found no flags for libffi and
silently lacked `_ctypes`. And with 2,500 inputs, GCC's copy of `LIBRARY_PATH` exceeded the 128 KiB of one variable.

| Option | Verdict |
|---|---|
| Set no `CPATH` or `LIBRARY_PATH` | `cc main.c -lz` stops working, which breaks existing recipes. |
| `PKG_CONFIG_ALLOW_SYSTEM_LIBS` | It also prints `-L/usr/lib/...`, which puts the root before declared dependencies. |
| One merged tree of all inputs | `#include "version.h"` in one package's header would find another package's file. |
| Directories of links; an input whose header names collide gets its own | Chosen. |

That alone did not give CPython `_ctypes`. It now found the header, but its `setup.py` looks for the library only in the
`-L` directories of `LDFLAGS`. So `LDFLAGS` names the directory of links too.

## An output that needs a build dependency

| Option | Verdict |
|---|---|
| Fail on any occurrence of `/pkg/NAME` | Debug data, assertion messages and recorded compiler flags name build tools in most outputs. |
| Derive runtime dependencies from the occurrences | The closure would depend on the output, and clients compute it from recipes alone. |
| Fail on what the loader, the kernel or a script will open | Chosen. It misses a data file that a binary opens, and an interpreter's imports. |
