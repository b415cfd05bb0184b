# An image lacked Python's search path

**Found by.** A model-run replay of other projects' bug reports.

**Symptom.** A program that worked under `hearth run` exited with `ModuleNotFoundError`.

**Cause.** The export computed its own `PATH`, in name order, and no other variable.

**Fix.** It calls the function that `hearth run` calls, with the same breadth-first order.

**Cost.** The configuration changes, so an image has another digest than the previous release gave it.

**Test.** The script of this name.
