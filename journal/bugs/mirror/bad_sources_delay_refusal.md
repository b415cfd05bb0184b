# Three bad sources hold an install for over 150 s (partly fixed)

**Found** by an independent model-run test. Each source sends 10 MB of a blob, and then invalid bytes at 3 kB/s.

**Cause.** The stored format authenticates nothing smaller than a frame of 512 KiB. For incompressible data, any bytes are a valid prefix of a frame. So until the frame
ends, after 175 s at that rate, a client sees the same from these sources as from honest ones behind a slow link.

**Failed attempt.** The watchdog required a hundredth of the rate that the install had measured.

| Sources | Result |
|---|---|
| Those of the script | refused after 8.1 s, so the script passed |
| The same, but slow after 2,000 valid bytes | no result after 150 s |
| Honest ones that fall to 3 kB/s for 30 s | refused after 8.1 s |

It left the bug and refused good installs, so it was not kept.

**Options that were not built.** Decoding zstd incrementally detects no well-formed invalid data. Chaining values for each 16 KiB need a new stored format, and a source could
present the old one. Even with them, a source that has the blob can send valid bytes at 3 kB/s and corrupt only the last. Probing the first bytes of a later frame at
every source could refuse the zeros of the script, but no source that sends a valid frame header.

**Fix.** A second attempt at the rate rule passed the script in 16.4 s, and was dropped for the same reason. Now an install that has verified nothing for 8 s, and had been fast,
asks its active sources for the first 512 KiB of the blob. If all send that within 2 s, the link is not the cause, and the install is refused unless a frame arrives within 5.3 s of a [second request](throttled_response_is_refused.md).
Over a link that has become slow the probe fails, so that install continues. The cost is at most one probe of 2 s for each verified frame, until the typical rate has fallen.

**Still open.** Sources that are slow from the start, or answer the probe slowly too, send exactly what honest ones behind a slow link would, until the frame ends.

**Test.** tests/system/mirror/bad_sources_delay_refusal.py, and in CI `install_leaves_a_source_that_trickles_one_frame_but_not_a_link_that_became_slow`.
The script passed 20 times in a row, in about 14 s, at a load average near 150. At 330 it took 24.5 s against its bound of 20 s, for a reason that was not found, so CI still skips it.
