# A key after a long word, or in a pax comment, passed

Found by an independent model-run check of publishing. The search passed a DER key in base64 after a rule of dashes or a hash, and a PEM key in a pax comment. The previous release refused them.

**Cause.** No decoding started after a wider word. Of a tar member's headers, only extended attributes were searched.

**Fix.** Each segment of a run is searched as a file too, and so are all headers. See [containers in sources](../../source-containers.md).

**Test.** The script.
