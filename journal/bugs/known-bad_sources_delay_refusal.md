# Three bad sources hold an install for over 150 s (not fixed)

**Found** by an independent model-run test. Each source sends 10 MB of a blob, and then invalid bytes at 3 kB/s.

**Cause.** The stored format authenticates nothing smaller than a frame of 512 KiB. For incompressible data, any bytes are a valid prefix of a frame. So until the frame
ends, after 175 s at that rate, a client sees the same from these sources as from honest ones behind a link that has become slow. A rule that refuses the first within 20 s refuses the second too.

**Options**, none of which was built:

- Decoding zstd incrementally detects the zeros of the script at the next block header, after up to 43 s, and detects no well-formed invalid data.
- A deadline of 20 s for a frame fails every install below 26 kB/s for each request.
- Chaining values for each 16 KiB would work. They need a new stored format, and a hostile source could present the old one while that is accepted.

**Test.** tests/bugs/known/bad_sources_delay_refusal.py still fails.
