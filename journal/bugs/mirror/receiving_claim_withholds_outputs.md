# One mirror withheld outputs by claiming to receive them

**Found** by an independent model-run test of the core. It discarded their uploads, and a third of a release was on no mirror.

**Cause.** A peer's claim kept the blob off the builders' lists for an hour.

**Fix.** A required blob is listed after 10 s plus 1 s for each MiB, whatever a peer claims. A builder joins the upload to that peer first, and then offers the blob to the mirror that listed it.

**Cost.** Builders may open a second stream of a slow upload. The claim still delays a rebuild, and the listing of a variant, by an hour.

**Test.** `builders_are_asked_although_a_peer_claims_an_upload`, and tests/system/mirror/receiving_claim_withholds_outputs.py.
