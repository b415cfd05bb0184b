# Three bad sources hold an install for over 150 s (not fixed)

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

**Test.** tests/system/mirror/bad_sources_delay_refusal.py still fails.
