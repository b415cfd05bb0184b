# Priorities and resource limits of a build

**Problem.** Five scripts showed one cause. A process without privileges can only lower its priority and its hard limits,
so init cannot give a build fixed ones: a builder at nice 10, or with 64 KiB of locked memory, passes those on. Version 4
emulated some reads in sealed builds, and left most changes to the kernel, which compared them with the builder's values.

| Option | Result |
|---|---|
| Refuse to start on a builder with other values | The packaged unit and `idle_only` lower the priority on purpose. |
| Void a run that the builder's value has refused | Every builder that uses the unit would void the recipe for ever. |
| Let a refused call succeed, without state | `nice -n 5 nice` would still print the builder's value. |
| Keep the values in the tracer | Chosen. |

**Design.** `ThreadAttributes` has the nice value and policy of each thread, and the limits of each process, and applies
the rules of Linux to them. A sealed build reaches it through a seccomp stop. An `isolated` build uses a notification,
which also works for a thread that the build itself traces; such a thread's children inherit at their first call.

A lowered limit also goes to the kernel, capped by the real hard limit, so `ulimit -u` and `ulimit -v` still apply. The
limits that init can set on every accepted host stay with the kernel, so the start of a program has no further stop.

**Not covered.** `/proc/self/stat` shows the real priority. `MAP_LOCKED` and `SHM_LOCK` meet the real limit of locked memory.
