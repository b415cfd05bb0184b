# One build for each program

**Problem.** A program's `/pkg` and its search paths were computed from different things: a pinned generation and `current`, or a
view and the spelling of a path. And the paths grew with the profile until `execve` refused them.

These were decided by reasoning; only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| A change inside `hearth shell` | `/pkg` follows the profile | needs a supervisor, and changes files under running programs |
| | **the variables name the pinned generation** | chosen. `gc` must then keep that directory even if its trees are live, so it reads each process's environment |
| Two checkouts at one path | a profile for each inode | an image build or a restored backup changes inodes, and would lose its profile |
| | run the generation that matches the lock | skips the checks of `sync` for yanks and the policy |
| | **refuse, and name `hearth sync`** | chosen |
| Long search paths | only the closure | a profile's Python would lose the other packages, and a closure can be as large |
| | the generation's `prefix` | holds the default view, whose builds may conflict with the program's |
| | **64 KiB of entries, then a union of all** | chosen. The union is in name order and named by its sources, so programs with the same view share it |

Beyond the 64 KiB, a name that two packages have is decided by name order instead of by the distance from the program.

## Cost

Median CPU time of a launcher, alternating with 6030c1fb, on a machine with a load of about 300. Each package has `bin`, `include` and `site-packages`.

| Closure | Starts | Before | After |
|---|---|---|---|
| 1 package | 101 | 19.4 ms | 19.9 ms |
| 1,501 packages | 21 | 180.5 ms | 180.3 ms |

With 20,001 packages the start failed before. Under that load it now takes 4.0 s of wall time, and 8.9 s for the first, which writes the unions.
