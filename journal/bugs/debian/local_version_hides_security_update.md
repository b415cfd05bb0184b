# `+local1` hid a security update after the patch was removed

Found by an independent model-run test of the earlier known bugs. The machine kept the unpatched content as `1.0-1+local1+~r3`.

**Cause.** Each version was raised above the previous build in the channel, whether or not the machine had it.

**Fix.** The history holds each build's own version. It is raised only above an earlier build that dpkg has installed. On a
machine that did install `+local1`, no version is both above that and below `+deb13u1`. A downgrade needs a pin and
`--allow-downgrades`, so the method offers the archive's update under a raised version instead. A patch that is still in the
channel keeps the order that its changelog entry chose. Cost: `apt update` runs `apt-cache` for raised binaries, and their update
can arrive one `apt update` late.

**Test.** `random_history_raises_a_version_only_above_the_installed_one`, and
tests/system/debian/raised_version_hides_security_update.sh (required in CI).
