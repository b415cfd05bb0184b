# A dependent's old version withheld a patch

**Found by.** An independent model-run test of apt. It is a regression of 500a7af.

**Symptom.** Debian updated a library and its dependent, and apt took the unpatched library although the channel had patched it.

**Cause.** Only the channel's upgrades of a dependent were considered.

**Fix.** A native dependent holds nothing back if the archive's later version of it accepts the patch.

**Cost.** One query of the archive for each dependent that would hold a patch back.

**Test.** The script, which CI requires.
