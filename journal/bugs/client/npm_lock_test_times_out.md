# `npm ci` timed out in the test of mutated locks

**Found by** CI: `npm ci` in client/verified_npm_lock_installs_witnessed_files once took over 120 s. The product was not at fault.

**Cause.** The cases ran four at a time and shared npm's cache. One keeps the verified `integrity` and points `resolved` to a fork. If another case
had cached the verified tarball, npm took it from there. Otherwise npm downloaded the fork, and retried after the wrong hash for 10 s and 60 s, up to twice.
With an empty cache, 12 of 14 such installs exceeded 25 s, and npm's log showed the retries. The audit, the update check and stdin were already off.

**Fix.** The tests set `fetch-retries` to 0, and each case has an empty cache of its own. npm now requests every `resolved`, so a cached tarball hides no case.

**Test.** The script itself. Its counts no longer vary between runs.
