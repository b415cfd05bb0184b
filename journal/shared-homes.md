# Homes on NFS

**Problem.** Linux sends no `flock` on a directory to an NFS server. With that rule simulated, 11 of 80 pairs of installs left an
incomplete package that the next install accepted: one deleted the staged files that the other was committing. `gc` failed, because an
exclusive lock needs a writable descriptor there. Launchers failed at a limit of 177 links per file.

| Decision | Why not otherwise |
|---|---|
| `DirectoryLock` locks the directory and its file `.lock` | With only the file, `gc` could not lock an older store on a full disk, nor `env` a read-only home. An exiting node of an earlier release also holds only the directory |
| The lock's holder renames `staging` to a random name, and back | A new directory for each process needs an inode, which `gc` may not have, and a second rule for recovering other processes' trees. The rename also invalidates the paths of a holder whose lock was lost |
| A launcher whose link fails starts a new file | A copy for each further launcher would take one `fsync` each |

While `.lock` cannot be created, a command excludes only the processes of its own machine.

**Tests.** crates/hearth/tests/client/nfs.rs, with a preloaded library. Nothing has run on a real NFS server.
