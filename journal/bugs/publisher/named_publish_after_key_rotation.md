# `publish NAME` was refused after a key rotation

- **Found by** an independent model-run test of publishing and Debian.
- **Symptom.** The hint did not help, because publishing everything was "Unchanged".
- **Cause.** The latest release needed a current publisher's signature, as a guard against one lying replica.
- **Fix.** The check is removed: a majority now attests the release, and the log admitted it from a publisher.
- **Cost.** After a stolen key, `publish NAME` keeps the thief's other packages. Publish the whole collection first; that was unsafe until
  the fix in `publisher/publish_keeps_source_of_replaced_key.md`.
- **Later.** `publisher/named_publish_signs_packages_of_replaced_key.md` restores the check, with a hint that works.
- **Test.** The script (required in CI).
