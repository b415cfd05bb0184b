# New mirrors waited for a retired one

**Found** by an independent model-run test of the mirrors. After an amendment that replaced every mirror, `/health` failed without end.

**Cause.** Only listed mirrors were asked which handovers had been completed.

**Fix.** A handover that waits for a removed mirror asks the removed ones too. Each is trusted only up to the last charter that lists it, so none can retire itself or a later one.

**Cost.** One more request to each of them in such an attempt.

**Test.** `a_new_table_learns_from_a_removed_mirror_that_an_earlier_one_is_retired`, and tests/system/mirror/new_mirrors_wait_for_retired_mirror.py.
