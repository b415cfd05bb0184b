# One replica's answer is a claim

**Problem.** Independent model-run tests put a proxy before one follower. It forged receipts, heads and entries, and commands,
builders and schedulers acted on them. Separately, every client of the log started from the genesis charter.

**Options.** Only the last was built; the others were rejected by reading the code.

- Inclusion proofs under a cosigned checkpoint need only one reachable replica. But checkpoints are at least 20 ms apart and
  wait for outside cosigners, and every step of a dependency chain would wait for two. A checkpoint also proves no absence of a later release.
- The leader's signature on a receipt still lets one key acknowledge and discard.
- `/v1/confirm` gives sequences for one channel. It does not tell a logged release from one that was signed and refused.
- Equal signed states from a majority never agree while releases keep arriving.
- One route, `/v1/attest`, at which each replica signs whether a claim about a given log size is true. A claim about a size
  cannot race with appends. For recency the client keeps each replica's first size during the call, which a second answer covers.

**The charter.** The longest validly signed chain is not safe to store: one channel's publisher can sign any number of
amendments that the log never held. A chain is stored only when a majority of its own replicas attests it, and only if it
extends the stored one. An unattested chain supplies URLs alone.

**Cost.** Each append, read of the heads and scheduler's page takes one more round trip, and one signature at each replica.
Their clients must reach a majority. A failed client query looks for a newer charter for up to 3 s, in place of 1 s.

**Not covered.** A leader can still [keep an entry out](dishonest-replica.md). Rejections and the queries of `audit` [were covered later](signed-answers.md). `/v1/size` comes from one replica.
Release status and the queries of `audit` [compare a majority's answers](bugs/governance/one_replica_falsifies_reports.md). A client that never saw an amendment believes
a majority of the replicas that it replaced.

## Fallbacks

These are the edge cases of [attestations](../docs/log.md#attestations) in release 0.2.0.

- A client avoids a replica for 30 s after an answer that no majority attested.
- With `hearth-prove-receipts`, the client asks each replica itself only if the leader's proof is absent or fails, as
  after 1 s without a majority, or for a duplicate or a rejection.
- For a commit or a page, the last majority is asked first, and the other replicas after 10 ms.
- After a page fails to match the checkpoint, a mirror returns to its last head, and requires attestations for an hour.
- Schedulers and dashboards answer once they have applied the `/v1/size` of two replicas.
