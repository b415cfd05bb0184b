# apt installed a yanked file from its cache

Found by an independent model-run test of the earlier known bugs. The file was downloaded before the yank, as apt-daily does.

**Cause.** The checks were in the download method, which apt skips for a cached file.

**Fix.** `setup-apt` adds a `DPkg::Pre-Install-Pkgs` hook that repeats them. Without any source it applies the known yanks, so
that an offline upgrade works. Cost: one more query for each release in an install.

**Test.** tests/system/debian/apt_cache_installs_yanked_file.sh (required in CI).
