# A list of checksums was refused as a key

Found by an independent model-run check of the search for keys. About one SHA-512 digest in 1.5 million passed for an OpenPGP key.

**Cause.** The test read only a packet's header and four other bytes. That sufficed once for each file, but it had come to run for each row of hexadecimal.

**Fix.** In a transcription, the packet must also hold a well-formed public key of its algorithm. No cost.

**Test.** tests/system/publisher/checksum_list_is_refused_as_key.sh.
