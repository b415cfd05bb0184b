# `gc` deleted the libraries of a starting program

**Found by.** An independent model-run check of the client.

**Symptom.** A daemon that started during `gc` and closed its descriptors lost its library.

**Cause.** `gc` scanned processes and then tested pins. The daemon had only its pin at the scan, and only its mounts at the test.

**Fix.** Pins are tested before the scan too, and a launcher keeps a pin only on a generation that is still current. See [the proofs of a collection](../../collection-proofs.md).

**Test.** The script, which is too slow for CI, and `generation_that_loses_its_pin_after_the_process_scan_stays`.
