# A layer repeated a directory

**Found by.** A model-run comparison with the OCI specification.

**Symptom.** skopeo refused an image of 101 outputs.

**Cause.** Two outputs of one package in one layer each added their directories.

**Fix.** A layer holds their union.

**Test.** The script, and `a_layer_has_each_path_once_and_literal_link_targets`.
