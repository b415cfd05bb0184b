# A yanked build replaced a good one

Found by an independent model-run test of the client. With one version on two channels, `install --channel staging`
replaced the good build by the yanked one.

**Cause.** A yank was ignored if the closure had the same name and version.

**Fix.** The exemption also needs the same action or the same bytes. So an upgrade to a different rebuild of a yanked
version needs `--allow-yanked` too.

**Test.** `installed_version_does_not_exempt_another_build_from_its_yank` in crates/hearth/tests/client/upgrade.rs.
