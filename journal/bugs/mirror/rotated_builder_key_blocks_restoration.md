# A rotated builder key blocked a restoration

**Found** by an independent model-run test of power losses and disk faults. An output was `lost` while three online builders held it under new keys.

**Cause.** It was listed only for the keys that had signed it for one action.

**Fix.** It is listed for the signers of all its producers, and once none has offered it, for every key of their operators.

**Cost.** A rebuild may start before such a builder has uploaded.

**Test.** `a_lost_blob_is_listed_for_every_key_of_the_operators_that_signed_it`, and tests/system/mirror/rotated_builder_key_blocks_restoration.py.
