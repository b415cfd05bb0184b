# `find` sees no files above an alias

**Found by.** An independent model-run test of the client.

**Symptom.** Started through a symlink of another name, a script finds nothing with `find "$(dirname "$0")/../lib"`.

**Cause.** Above the alias, `lib` is a symlink, which `find` does not follow.

**First fix.** Bind mounts in the launcher's namespace covered those symlinks. That failed with a real `/pkg`, where the launcher
enters no namespace. Below another installed program it took a nested user namespace, which hid the parent's `/proc/PID/fd`.
Real directories of symlinks fail `find -type f`.

**Fix.** The alias lies in a mirror of the package that consists of hard links. `gc` and `fsck --repair` delete a mirror with its tree.
Where the launcher has a mount namespace, the mirror is read-only for root too.

**Cost.** One link for each file of the package, at the first start of each name and version.

**Tests.** The script, alias_hides_files_with_real_pkg and nested_alias_cannot_read_parent_descriptors, which CI requires.
