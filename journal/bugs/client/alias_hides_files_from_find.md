# `find` sees no files above an alias

**Found by.** An independent model-run test of the client.

**Symptom.** Started through a symlink of another name, a script finds nothing with `find "$(dirname "$0")/../lib"`.

**Cause.** Above the alias, `lib` is a symlink, which `find` does not follow.

**Fix.** In the launcher's mount namespace, a read-only tmpfs with bind mounts of the package's entries covers those symlinks.
They remain on the disk for programs that have recorded a path.

**Cost.** One mount for each entry of the package's root, at each start under another name.

**Test.** The script, which CI requires.

**Open.** The fix fails where the launcher enters no namespace: with a real `/pkg`, which exists for hosts that forbid
namespaces. `$0` must name a file, so its directory cannot be the package's
read-only `bin`. Real directories of symlinks still fail `find -type f`. Hard links keep the bytes that `gc` or
`fsck --repair` removes. A script that resolves `$0` first, as it must when it is linked without Hearth, is unaffected.
client/alias_hides_files_with_real_pkg is expected to fail.
