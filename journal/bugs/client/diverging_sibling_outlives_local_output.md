# A diverging sibling outlived its local output

**Found by.** An independent model-run test of the client.

**Symptom.** After `remove tool:doc`, the profile kept its own bytes of the accepted `tool`, and refused an accepted
dependent. A project that dropped `tool:doc` kept them too.

**Cause.** Every later change kept such a copy as if it were a variant.

**Fix.** One rule: a sibling comes from a diverging run only if one package's closure has it with a local output, and
only until no local output of that run remains. A pin still keeps it. The case that also replaced any sibling new to the
profile is gone, so one install and two give the same result. Undoing the whole feature would make `install tool
tool:doc` impossible on some machines again, and joining outputs of two runs would mix variants.

**Cost.** Once an output of a local run is removed, an install into that profile fetches the evidence of its packages
even if nothing changed.

**Test.** The script, and tests/system/client/orphaned_sibling_stays.sh, which CI requires.
