# A library installed only for i386 got no security update

- **Found by** an independent model-run test of publishing and Debian.
- **Cause.** It got a patch's version, but offers were raised only above native instances.
- **Fix.** A `Multi-Arch: same` instance of another architecture counts as the installed binary whenever there is no native one.
- **Failed attempt.** Counting it only if its version differed from its built version. Without a revision the two are equal.
- **Cost.** None known.
- **Test.** The script (required in CI), and `full_upgrade_installs_every_security_update_and_removes_nothing`.
