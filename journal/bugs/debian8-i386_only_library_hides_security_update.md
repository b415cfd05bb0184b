# A library installed only for i386 gets no security update (open)

- **Found by** an independent model-run test of publishing and Debian.
- **Cause.** It gets a patch's version, but offers are raised only above native instances.
- **Failed attempt.** `InstalledBinaries::parse` counted a foreign instance as installed if its version differed from its built version.
  The script still failed, for an unknown reason.
- **Test.** The script, which fails.
