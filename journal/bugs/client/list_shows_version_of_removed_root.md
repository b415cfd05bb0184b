# `list --all` showed the version of a removed root

Found by an independent model-run test of the client. It showed lib 2 for a profile with the yanked lib 1, which has the
same bytes.

**Cause.** It read the last description of each closure id.

**Fix.** It lists each version that the release of a remaining root gives an output.

**Test.** The script, which CI requires.
