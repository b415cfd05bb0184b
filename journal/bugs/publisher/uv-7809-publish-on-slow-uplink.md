# `publish` could not finish on a slow uplink

- **Found by** an independent model-run test of publishing and Debian.
- **Symptom.** At 512 kbit/s it sent 11 MB for 2 MB of recipes, and exited 4.
- **Cause.** An append that was slower than 1 MB/s was copied to the next replica, which slowed it further.
- **Fix.** The first append has two batches and is expected at 25 kB/s. Each later one is expected at half the measured rate, and doubles
  while it takes under 5 s.
- **Cost.** A large release takes four more round trips, and a paused replica can delay its first append by 5 s.
- **Test.** The script.
