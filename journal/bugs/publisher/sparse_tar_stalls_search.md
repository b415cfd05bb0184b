# A sparse tar file stalled the search for keys

Found by a model-run measurement of the sandbox's overhead.
`hearth build` of a toolchain with Go's `gnu-sparse-big.tar`, a file of 5 kB, took over 130 s. 0.2.0 needs 33 s of CPU for it.

**Cause.** The search read the holes of a member of 60 GB up to its limit of 32 GiB, and has become slower for each byte.

**Fix.** A sparse member that exceeds the limit counts as such at once, and only its stored bytes are searched. The later members are now searched too. A smaller one is still read with its holes, because those may be part of a container.

**Test.** `a_sparse_member_beyond_the_limit_hides_no_key`.
