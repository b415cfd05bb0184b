# One disputed file made `apt full-upgrade` remove packages

Found by an independent model-run test of publishing and Debian. The earlier library was offered with the new `libdemo-common`.

**Cause.** Each binary chose its release by itself.

**Fix.** `siblings.rs` moves the newer binary of each violated relation to its previous build, until all hold. A binary without an
offer counts with its installed stanza. Moving the whole source together would be simpler, but one irreproducible documentation
package would then hold back every patch. Cost: connected siblings wait for the disputed one.

**Test.** `connected_binaries_come_from_their_newest_common_release`.
