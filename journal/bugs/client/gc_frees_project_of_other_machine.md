# `gc` freed another machine's project

**Found by.** An independent model-run check of the client.

**Symptom.** In a shared home, `gc` deleted the packages and local builds of a project on another machine's disk.

**Cause.** A missing `hearth.toml` counted as deleted.

**Fix.** `sync` records the machine and the mount, and only an absence there is a deletion. See [the proofs of a collection](../../collection-proofs.md).

**Cost.** A project that was deleted before this version saw it, on a tmpfs, as an entry of `/`, or after a change of the host's name that no `sync` or `gc` has seen, stays until the user deletes the symlink that `gc` names.

**Test.** The script, and `profile_of_two_checkouts_runs_only_the_locked_build_and_stays_for_both`.
