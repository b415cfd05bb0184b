# A yanked version raised all later ones

Found by an independent model-run test of publishing and Debian. A new machine got 1.0-1 as `2.0-1+~r2`, which hid `+deb13u1`.

**Cause.** Each version was raised above the previous build in the channel, whether or not the machine had it.

**Fix.** The history holds each build's own version. It is raised only above an earlier build that dpkg has installed.

**Test.** `random_history_raises_a_version_only_above_the_installed_one`.
