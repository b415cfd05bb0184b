# Slow readers block all large bundles (open)

**Found** by an independent model-run check of the fixes in [Slow sources](../../slow-sources.md). Beside 370 readers of a 1.4 MB bundle at 17 KiB/s at each mirror, another install exits 4 with HTTP 503.

**Cause.** The readers hold the 512 MiB for unsent answers, and `charge_answer` refuses the newcomer.

**Not fixed, and not attempted.** Ending the slowest readers needs a body that can be revoked, and a rule under which a crowd of honest slow clients still finishes. Spilling answers to disk needs a bound of its own.

**Test.** tests/system/mirror/slow_readers_block_all_bundles.py.
