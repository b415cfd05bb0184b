# Programs did not start below a private directory

**Found by.** An independent model-run test of the client.

**Symptom.** A launcher exited 126 if the user could not search an ancestor of the working directory.

**Cause.** It returned to the directory by its path after replacing the root.

**Fix.** A tmpfs covers the first private directory. The part that relative paths reach is mounted at its own path in
there, and the rest becomes unsearchable again. `fchdir` into the old root was rejected, because `getcwd` fails outside
the root. A first version compared the inode of `/` too, and so refused that working directory; a test covers it now.

**Cost.** Two mounts, in this case only.

**Test.** client/private_directory_keeps_paths.sh, which CI requires. It compares five layouts with a direct start.
