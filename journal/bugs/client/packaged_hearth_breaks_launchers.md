# A packaged `hearth` broke every launcher

**Found by.** An independent model-run test of the client.

**Symptom.** Its first command rewrote all launchers to `#!/pkg/hearth/bin/hearth`, which the host lacks.

**Cause.** The interpreter was always `current_exe()`.

**Fix.** The interpreter must be an existing file outside `/pkg` and outside a store. Otherwise that of existing
launchers is kept, and without any, the executable is copied to the data directory. A path into the store was rejected:
`gc` deletes it, and a packaged executable may need its loader from `/pkg`.

**Cost.** Launchers keep using the executable that installed the package, so it must stay.

**Test.** Its script, which CI requires.
