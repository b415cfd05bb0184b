# `build --check` reused a root layer

Found by an independent model-run test of the sandbox. It passed a package that differed on another machine.

**Cause.** Both builds used one cache of layers and local inputs.

**Fix.** The second builds of a command use a cache of their own, which starts empty.

**Cost.** `--check` composes each root and builds each local input once more.

**Tests.** The script `sandbox/check_reuses_root_layer` in tests/system.
