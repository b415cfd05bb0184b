# A root layer hid the root's other outputs

Found by an independent model-run test of the sandbox. A declared `root:dev` was absent.

**Cause.** The layers were made from `out` alone, and replaced all trees of the input.

**Fix.** In version 3 the first layer starts from every declared output of the root, and the layers' keys cover them.

**Cost.** None.

**Tests.** `root_layer_keeps_the_other_outputs_of_the_root`, and the script `sandbox/root_output_hidden_by_layer` in tests/system.
