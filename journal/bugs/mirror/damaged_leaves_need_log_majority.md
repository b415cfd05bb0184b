# A mirror replaces damaged leaves only beside a majority

Found by an independent model-run check of the fixes for damaged evidence.
A mirror that reaches one replica of five never rebuilt its leaves after a flipped bit. Nothing was lost.

**Cause.** `confirm_head` needs a majority's attestation before damaged leaves are removed, because they may be the log's last copy.

**Fix.** None. A consistency proof from one replica could be to a checkpoint of an abandoned epoch, so it needs a design of its own. The loss that the attestation prevents was worse.

**Test.** The script, as an expected failure.
