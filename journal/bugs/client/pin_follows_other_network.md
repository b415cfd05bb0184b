# A pin followed another network

Found by an independent model-run test of the client. After `init --force`, `upgrade` replaced a pinned package.

**Cause.** A pin was only a channel and a sequence.

**Fix.** A pinned root must resolve to its installed closure and version. That needs no new field, so it also covers
older manifests.

**Cost.** `upgrade` skips such a package and exits 3 until it is unpinned or removed.

**Test.** The script, which CI requires.
