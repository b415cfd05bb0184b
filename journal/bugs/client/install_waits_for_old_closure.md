# `install` waited for a closure that it would not install

Found by an independent model-run test of the client. It took 130 s with an old first source whose outputs were evicted.

**Cause.** The install joined the verification with the download of the first source's closure.

**Fix.** That download is cancelled if the verified graph has another closure or may be refused. Dropping the future is
not enough: its blocking steps could still rename a tree that the next download needs. So the fetcher takes a token and
waits for them.

**Cost.** A download restarts once if the graph has any yank. Closures with waived outputs are not prefetched.

**Test.** `install_abandons_the_download_of_a_superseded_closure` in crates/hearth/tests/client/freshness.rs.
