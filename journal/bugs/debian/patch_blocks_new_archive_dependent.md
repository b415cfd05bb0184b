# A patch's version blocks a new dependent from the archive (open)

**Found by.** A model-run review of the documented limits against D6.

**Symptom.** With `lib 1.0-1+local1` installed, `apt-get install app` exits 100 if the archive's `app` requires `lib (= 1.0-1)`.

**Cause.** apt resolves a dependency only with the installed version or the candidate of each name. The method writes its index before
it knows the command. For `upgrade` to keep the patch, the candidate must be the patched file; for `install app`, it must be the original.

**Attempt.** Each option was built as a prototype index, and run once with apt 2.6.1 and dpkg. `plugin` is a patched sibling with
`Breaks: lib (<< 1.0-1+local1)`.

| Option | `install app` | Fault |
|---|---|---|
| the original as `1.0-1+~r0`, below the patch | exit 100 | apt ignores a version that is not the candidate |
| `APT::Solver::Strict-Pinning=false` and `--allow-downgrades` | exit 100 | the same |
| the original as `1.0-1+local1+~r0`, above the patch | exit 0 | every `full-upgrade` removes the patch, also without `app` |
| the patched file provides `lib (= 1.0-1)` | exit 0 | `app` gets a library that it excludes, and `install plugin` would remove `lib` and `app` |
| an empty package provides it, and depends on the patch | exit 0 | `app` gets a library that it excludes, and `install plugin` would remove `app` |
| the original under another name, which provides and replaces `lib` | exit 0 | apt removes `lib`, and never installs the archive's next update of it |

**Fix.** None: each option that installs `app` causes a worse bug than the refusal, which names the dependency and changes nothing.
An external solver sees the command, but would replace apt's for every package of the machine; that was not built.
`apt install app lib/trixie` installs both without the patch.

**Test.** The script, which is expected to fail.
