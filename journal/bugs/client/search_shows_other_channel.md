# A source could forge the results of `search`

Found by an independent model-run test of the client. A proxy answered a search of `stable` with the listing of
`staging`.

**Cause.** The first nonempty listing was printed without verification.

**Fix.** `search_release` takes only names from the listings, of every source. It fetches those packages with a trie
proof from `/v1/packages`, or from the static files of an older mirror. It fails if no listing is valid. Reading the
whole trie would also prove completeness, but would download every recipe for each search.

**Cost.** A search downloads the recipes of its matches, and waits 3 s for a stalled server or 15 s for a stalled
directory. If all sources that answer are dishonest, they can still omit a match.

**Test.** `a_source_cannot_add_alter_or_omit_a_match` in crates/hearth-evidence/tests/evidence/sources.rs.
