# A diverged mirror with damaged heads reset itself

Found by an independent model-run check of recoveries.
With both heads truncated and a damaged leaf, it deleted entries that an accepted loss had given up. 0.2.0 has it too.

**Cause.** Without a head that parses, any answer of the log allowed the removal.

**Fix.** The log must confirm the checkpoint of a damaged head, if its signatures are valid.

**Test.** The script.
