# A concurrent seek extended a read of equal blocks

**Found by.** An independent model-run test of the client and the sandbox.

**Symptom.** While another thread called `lseek`, a read returned more bytes than the file had after its offset.

**Cause.** [The first fix](concurrent_seek_extends_read.md) infers from the content that the read ended at the file's position. Equal blocks match at any position.

**Fix.** The tracer completes the read only if its bytes also differ from the file's last bytes. Otherwise the end of the file explains the count, and the tracer only probes for a disk error.
Never completing such a read was rejected, because it would miss every transient disk error. The position at the call's entry is unknown without a stop for every read.

**Cost.** One more comparison. If a `read` has returned bytes equal to the file's last ones, a disk error that does not recur in the probe leaves the short count. No test injects a transient error.

**Test.** `concurrent_seek_extends_no_read_of_equal_blocks`, and the script.
