# A tarball URL without `.tgz` was refused

Found by an independent model-run check of the importers. GitHub Packages has such URLs.

**Cause.** The suffix was required, although npm decides by the host whether it clones a URL.

**Fix.** Only the Git hosts are restricted.

**Test.** tests/system/publisher/npm_import_refuses_registry_url.sh.
