# Another channel's upstream release hid security updates

- **Found by** an independent model-run test of the apt method.
- **Cause.** The exception for a later upstream release applied while the channel offered any build of that name.
- **Fix.** It applies only while the channel offers the installed version.
- **Cost.** The next update returns such a machine to the archive's upstream release.
- **Test.** The script (required in CI).
