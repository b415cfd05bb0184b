# A dropped patch to a later upstream release hid every security update

- **Found by** an independent model-run test of publishing and Debian.
- **Cause.** Such a patch outranked the archive even when the channel no longer maintained it.
- **Fix.** It does so only while the channel offers the binary.
- **Cost.** The archive's next update then returns the machine to the earlier upstream release, with a warning.
- **Test.** The script, and `later_upstream_release_stays_only_while_it_is_offered`.
