# An image had a waived output

Found by an independent model-run check of the clients. With a waiver in the policy, `export oci` put one builder's variant of a disputed output into the image.

**Cause.** It refused only outputs that are built locally.

**Fix.** It refuses waived outputs too. See [the decision and its costs](../../replacement-resolution.md).

**Test:** tests/system/client/image_holds_waived_output.sh.
