# `apt full-upgrade` removed a withheld library

Found by an independent model-run test of publishing and Debian. Its i386 instance and their dependents went with it.

**Cause.** The method withheld only the library, and offered the siblings on whose exact version it depends.

**Fix.** `siblings.rs` moves the newer binary of each violated relation to its previous build, until all hold. A binary without an
offer counts with its installed stanza. Moving the whole source together would be simpler, but one irreproducible documentation
package would then hold back every patch. Cost: those siblings stay unpatched on such a machine.

**Test.** `connected_binaries_come_from_their_newest_common_release`.
