# Another network's trust file deleted blobs

**Found** by an independent model-run check of mirrors. Mirrors lost 3 of 8 outputs of their latest release in 15 s.

**Cause.** A table of another network counted as damaged, and the new one took every file for an unbound upload.

**Fix.** The directory records its network, and a mismatch is an error at the start. See [the decision](../../mirror-deletions.md).

**Cost.** One empty file. A directory must be emptied before it serves another network.

**Test.** `the_directory_of_another_network_is_refused`, and tests/system/mirror/wrong_trust_file_deletes_blobs.py.
