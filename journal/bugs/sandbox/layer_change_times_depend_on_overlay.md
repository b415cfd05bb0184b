# A root script's change times depended on overlayfs

**Found by.** An independent model-run check of the sandbox.

**Symptom.** A `pax` archive in a root layer differed between a builder with an upper layer and one that copies the root.

**Cause.** A copy to the upper layer keeps the modification time, and gets a new change time.

**Fix.** From version 5, the stub of a root script treats a file whose modification time is a whole second as unchanged, on an overlay and on a copy. Every file of a lower layer has such a time.

**Cost.** In a root script, `chmod` of such a file changes no visible time.

**Tests.** `sandbox/layer_change_times_depend_on_overlay`.

The first fix showed a dated FIFO as the epoch (`sandbox/layer_fifo_time_reads_as_epoch`, from an independent model-run test). FIFOs and sockets now keep such a time.
