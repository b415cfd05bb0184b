# A diff that omitted a replaced file was accepted

Found by an independent model-run test of publishing and Debian. A file had become a directory, for which diff prints only a
message.

**Cause.** The parser knew two of diff's messages.

**Fix.** It refuses the others too. In any language it refuses text between the files of a `diff -r`, and text before them that
names a path in either tree.

**Test.** `patch_that_would_be_left_out_is_an_error`.
