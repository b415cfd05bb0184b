# The rotation of one channel's key ended a fix

Found by an independent model-run check of replacements. `publish` gave new users the unfixed library.

**Cause.** The rotation gives the channel a new trust domain, and `publish` and `promote` ignored a release of another one.

**Fix.** Such a release is treated like one of a replaced key: nothing is inherited, and its fixes can refuse the successor.

**Test.** tests/system/publisher/key_rotation_of_one_channel_ends_fix.sh.
