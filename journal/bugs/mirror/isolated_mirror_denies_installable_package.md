# An isolated mirror denies an installable package

Found by an independent model-run check of histories.
While one of four mirrors was cut off from the others, 10 to 20 of 96 runs of `status` said that no mirror serves a package that had just been installed. 0.2.0 has it too.

**Cause.** A mirror counts an unreachable peer as lacking a blob, and the client takes the report of one random mirror.

**Fix.** None was built. Checking each denial with every mirror would multiply the reports during each wait for copies, and add a dead mirror's timeout to them.

**Test.** The script, as an expected failure.
