# A nested alias read the previous version

**Found by.** An independent model-run test of launchers. It is a regression of 72f5f8f.

**Symptom.** Below a program that outlived an upgrade, version 2 of a script read `../lib` of version 1.

**Cause.** Both versions shared one alias directory, and the child inherited its parent's mounts on it.

**Fix.** The directory's name also depends on the package's tree. The mounted directories ignore the umask, which has no test.

**Cost.** One directory of symlinks for each version and name, which `gc` keeps.

**Test.** The script, which CI requires.
