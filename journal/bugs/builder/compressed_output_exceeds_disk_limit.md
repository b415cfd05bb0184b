# An output's compressed copy exceeded `max_disk_bytes`

**Found by.** An independent model-run check of the operators' tools.

**Symptom.** A build that copied a 150 MB source took 450 MB under a limit of 400 MB.

**Cause.** The compressed copy is written while the output's tree and the inputs exist.

**Fix.** A finished run evicts unused inputs to make room for its outputs. That is not enough if other runs pin them, or if `serve_cache` leaves the inputs less than the output's size.

**Tests.** The script.
