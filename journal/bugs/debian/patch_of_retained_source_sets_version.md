# The patch of a retained source could set the version

- **Found by** an independent model-run check of the Debian connector.
- **Symptom.** A patch with `dpkg-gencontrol -v` was accepted as `1.0-1+local1`, which hid `1.0-1+deb13u1`.
- **Cause.** The build checks the versions that its recipe lists, and a patch that was added to a kept recipe listed none. `removed_source_follows_its_patch` had been changed to expect that, and is strict again.
- **Fix.** Each source's file records the versions in a comment. For a file of 0.2.0 they come from the binaries that the archive still has. To expect the source's version of every output would refuse each patch of a source such as lvm2.
- **Cost.** One line in each source's file. A file of 0.2.0 whose binaries have left the archive gets no check.
- **Test.** The script, and `new_patch_of_a_retained_source_must_keep_the_archives_versions`.
