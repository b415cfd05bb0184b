# `find` sees no files above an alias (open)

**Found by.** An independent model-run test of the client.

**Symptom.** Started through a symlink of another name, a script finds nothing with `find "$(dirname "$0")/../lib"`.

**Cause.** Above the alias, `lib` is a symlink, which `find` does not follow.

**Fix.** None was built. `$0` must name a file, so its directory cannot be the package's read-only `bin`. Three designs
were rejected by reading. Real directories of symlinks still fail `find -type f`. Bind mounts are unavailable with a
real `/pkg`. Hard links keep the bytes that `gc` or `fsck --repair` removes, unless those delete paths that programs
have recorded.

**Cost.** A script that resolves `$0` first, as it must when it is linked without Hearth, is unaffected.

**Test.** The script, which is expected to fail.
