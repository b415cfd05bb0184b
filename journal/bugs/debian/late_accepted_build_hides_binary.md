# A build that was accepted late was never offered

Found by an independent model-run test of publishing and Debian. After the yank of release 3, a machine was offered neither 2 nor
1.

**Cause.** The history ignored a build from before its last one.

**Fix.** It inserts the build in order, which is possible because a version depends on no earlier one.

**Test.** `late_build_is_recorded_and_does_not_replace_a_later_one`.
