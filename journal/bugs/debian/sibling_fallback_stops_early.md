# The search for earlier builds ended before the siblings agreed

Found by an independent model-run test of the fixes to publishing and Debian. The second `apt update` offered a library without
its tool.

**Cause.** The search ended once each binary had some installable build.

**Fix.** It also needs one release that supplies all of its binaries, since no sibling falls back past that. Cost: more releases
are read while siblings are refused, within the same limit.

**Test.** tests/system/debian/sibling_fallback_stops_early.sh (required in CI).
