# An imported sdist with a bare repository was refused

Found by an independent model-run check of publishing. `publish` refused the recipe that `import pypi` wrote for an sdist with a Git repository as a test fixture.

**Cause.** The search now recognizes such layouts in archives, and generated recipes lacked `allow.version_control`.

**Fix.** Importers allow it for sources that are public already. A toolchain's tree is a copy of local files, so it keeps the check. An older generated recipe must be imported again.

**Test.** The script.
