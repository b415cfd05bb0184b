# `status` made a static source unusable

Found by an independent model-run test of the client. After one replica was replaced, `status` made each install from a
copy of a mirror exit 4.

**Cause.** The fix of governance/install_ignores_stored_charter required every bundle to include the stored amendment.

**Fix.** A bundle may lack it if the client has already verified its checkpoint, or if a majority of the current
replicas signed it. Neither trusts a retired key. Skipping the check under `--no-mirrors` was rejected, because retired
keys could then forge a source.

**Cost.** A copy that the client has never used is still refused if too few of its signers remain. It cannot be told
from a forgery.

**Test.** The script, which CI requires.
