# Cloned machines count as one checkout

Found by an independent model-run check of shared homes.
Two machines from one disk image, with one machine id, shared a home. One's launcher ran the version that the other had locked, and the other's `gc` freed the profile. 0.2.0 has it too.

**Cause.** Since the fix for [renamed hosts](renamed_host_never_frees_project.md), `sync` replaced the record of the same directory under another host name, and a launcher checks its lock file only beside several records.

**Fix.** One such record now stays, so the launchers check. `gc` still takes both for one checkout, because nothing tells a clone from a renamed host, which is far more common; `sync` restores the profile.

**Cost.** After a change of the host's name, each launcher of a project reads the lock file.

**Test.** `client/launcher_runs_build_of_cloned_machine`. The script of this name is an expected failure for `gc`.
