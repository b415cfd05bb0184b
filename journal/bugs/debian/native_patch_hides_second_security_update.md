# A patch of a native source hid its second security update

- **Found by** an independent model-run test of the apt method.
- **Cause.** `1.2+local1` does not extend `1.2+deb13u1`, and so counted as a later upstream release.
- **Fix.** A native version is also compared without the archive's `+` or `~` suffix.
- **Cost.** None known.
- **Test.** The script, and `later_upstream_release_stays_only_while_it_is_offered`.
