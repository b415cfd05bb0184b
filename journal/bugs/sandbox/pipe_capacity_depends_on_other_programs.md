# Open: a pipe's capacity depends on the user's other programs

**Found by.** An independent model-run check of the sandbox.

**Symptom.** Beside a program with 1,100 pipes, a build measured 8 KiB instead of 64 KiB, and succeeded with that output.

**Cause.** Linux shrinks new pipes once their user exceeds `fs.pipe-user-pages-soft`, without an error.

**Failed attempt.** The tracer read the capacity at the exit of `pipe`, and voided the run if it was smaller. An independent model-run test showed that one recipe with 1,100 pipes then voids every other build of its builder (`sandbox/pipes_of_one_build_void_others`). Voiding the holder does not help, since it can stay just below the quota. That is worse than the rare output that shows a capacity, so the check was removed.

**Tests.** `sandbox/pipe_capacity_depends_on_other_programs`.
