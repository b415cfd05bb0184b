# `diff` no longer opened some valid tar files

**Found by.** An independent model-run test of the client.

**Symptom.** It showed only byte ranges for a pax value with a newline, or data after the end marker.

**Cause.** The fix of client/diff_omits_member_headers parsed both, and an error discarded all members.

**Fix.** Both are compared unparsed, as pseudo-members.

**Cost.** None.

**Test.** The script, which CI requires.
