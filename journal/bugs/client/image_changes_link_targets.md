# An image changed the targets of symlinks

**Found by.** A model-run comparison with the OCI specification.

**Symptom.** Targets lost their `//` and `/.`, so the tree had another hash than the output.

**Cause.** `tar::Builder::append_link` normalizes a target of up to 100 bytes.

**Fix.** The export writes the bytes.

**Test.** The script, and `a_layer_has_each_path_once_and_literal_link_targets`.
