# `upgrade` refused what two installs had accepted

Found by an independent model-run test of the client. On a machine that does not reproduce an accepted sibling,
`upgrade` of unchanged packages exited 1.

**Cause.** The outputs that one command installed selected the local copy, so another command selected another.

**Fix.** The manifest records the outputs that selected a run, and later commands use them. Only a sibling that is new
to the profile can cause more tries.

**Test.** The script. It takes 27 s, so CI does not require it.
