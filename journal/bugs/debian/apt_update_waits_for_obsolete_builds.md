# `apt update` waited for the rebuild of obsolete builds

- **Found by** an independent model-run test of publishing and Debian.
- **Symptom.** A first update took as long as all evicted builds together.
- **Cause.** The stanza of every earlier build was required, although it only shows whether a version was used before.
- **Fix.** Obsolete stanzas of a package get 2 s in all. Without one, later builds get a revision, which is always safe. The update still
  waits for a build that it may offer, or that the machine may have installed without a record.
- **Cost.** One obsolete build of a package may still be rebuilt.
- **Tests.** `unavailable_obsolete_build_does_not_block_the_latest` and the script.
