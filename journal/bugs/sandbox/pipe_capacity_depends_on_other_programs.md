# A pipe's capacity depended on the user's other programs

**Found by.** An independent model-run check of the sandbox.

**Symptom.** Beside a program with 1,100 pipes, a build measured 8 KiB instead of 64 KiB, and succeeded with that output.

**Cause.** Linux shrinks new pipes once their user exceeds `fs.pipe-user-pages-soft`, without an error.

**Fix.** The tracer reads the capacity at the exit of `pipe` and `pipe2`, and voids the run if it is smaller, or if `F_SETPIPE_SZ` is refused up to 1 MiB. A build that itself holds half of the default quota is not voided, since it would be on every machine. It applies to every version. The capacity of a named pipe is not checked.

**Cost.** Two stops for each pipe of a sealed build. On a loaded machine, 3,000 command substitutions took 1.9 to 2.3 s, against 1.5 to 2.2 s before.

**Tests.** `sandbox/pipe_capacity_depends_on_other_programs`.
