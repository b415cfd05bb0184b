# Two machines installed without exclusion

**Found by.** An independent model-run check of the client.

**Symptom.** In a shared home of 0.1.0 whose quota was exceeded and then raised, a tree with 6,930 of 8,000 files entered the store.

**Cause.** A lock whose file could not be created silently covered only one machine, so that `gc` can free a full disk. The install continued when writes succeeded again.

**Fix.** Without the lock file the store takes no new tree, and the install fails with the error of that file. Deletions go on only while no lock file exists. Taking the lock late was rejected, because the install has read the profile by then.

**Tests.** tests/system/client/install_without_lock_file_adds_nothing.sh. The original script needs the binary of 0.1.0.
