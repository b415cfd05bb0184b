# A patch with the version of Debian's next upload hid that upload

- **Found by** an independent model-run test of the apt method.
- **Cause.** Only an update below the shown version was raised.
- **Fix.** An equal one is raised too. That alone failed, because apt then downloaded the channel's file of that version, so its stanza is now omitted.
- **Cost.** None known.
- **Test.** The script, and `newer_source_replaces_a_patch_of_the_same_upstream_release`.
