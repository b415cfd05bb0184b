# log/uncommitted_amendment_stops_log

Found by a model's reading of forks.rs, and reproduced on real processes. The key that a signed but never submitted proposal
adds made the replicas exit as forked, also after another amendment had made that proposal void.

**Cause.** An amendment's signatures show consent, not a commit. The summary's signer was authorized only by the chain that it sent.

**Fix.** Replicas save each other's signed statements of the amendments that they have applied. A summary counts only if a replica
of the receiver's applied charter has stated the first amendment that the receiver lacks, in the receiver's epoch or a later one. A
claim of a later epoch needs a signer of the applied charter; the discovered chain, whose end may be uncommitted, sufficed before.

**Considered.** A cosigned checkpoint with an inclusion proof: checkpoints are not saved, and need a running majority. Trusting only known
signers: a redeployed founder knows none of the replicas that hold the log.

**Cost.** One more file, and a new format of the summary. A replica that has saved no statement cannot stop a fork, so it fetches them
before it joins Raft. It needs one from a replica that the fork still lists. The key of a current replica can still stop the others, as it can through Raft.

**Test:** the script.
