# log/declare_lost_starts_empty_log

Found by an independent model-run test of the log. Three empty disks and `declare-lost 4 5` cosigned a log of size 1.

**Cause.** The rule inferred a new group when no report held an entry.

**Fix.** An empty disk always counts as lost, and founding needs a one-time marker and no absent or damaged voter. The
marker was first in the data directory, where a disk mounted before the first start hid it; it is beside the key file.

**Cost:** a founder needs the marker that `network create` writes.

**Test:** `only_founding_starts_an_empty_log` in crates/hearth-consensus/tests/group.rs.
