# A need behind a linked directory was missed

Found by an independent model-run test of sandbox version 3, before its release. A script with a build-only interpreter under `bin -> usr/bin` passed the check.

**Cause.** The check followed no symbolic link.

**Fix.** It resolves each path through the inputs and the root. A build-only input is needed if it holds the file or a link on the path.

**Cost.** More `lstat` calls for each path that an output names.

**Tests.** `need_behind_a_linked_directory_is_found`, and the script `sandbox/linked_directory_need_missed` in tests/system.
