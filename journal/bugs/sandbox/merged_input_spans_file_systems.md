# Two outputs of one input appeared on different devices

**Found by.** An independent model-run check of the sandbox.

**Symptom.** `cp -ax /pkg/library` copied empty directories, and the build succeeded.

**Cause.** The union was a tmpfs directory with a bind mount for each entry.

**Fix.** From version 5, the union's own directories are in the scratch directory, on the file system of the inputs. An overlayfs mount
was rejected: before Linux 6.5 inotify reports no read through it, so each run would hash every such input again.

**Test.** `sandbox/merged_input_spans_file_systems`.
