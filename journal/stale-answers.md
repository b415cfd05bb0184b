# Answers that depend on absence

## Problem

A bundle proves inclusion only, yet the client drew conclusions from what a bundle lacked. With one of three mirrors cut
off from the log, `hearth upgrade` told 5 of 20 clients "Unchanged" while a newer release existed. A client that had
verified release 2 from one source installed release 1 from the next, in the same command. A source that left out one
record turned "disputed" into "pending".

## Options

| Option | Why not, or what it costs |
|---|---|
| Ask every source before a negative answer | This was the rule for refusals. It fails when all sources lag together, and costs one whole bundle for each source |
| Require a recently cosigned checkpoint | It bounds lag, but not withholding: an old release has a valid proof under a new checkpoint. Kept for successful installs, which must work without the log |
| Read the log's unsigned state from one replica | A proxy can replay the response, and one replica is trusted where the threat model trusts a majority |
| A Merkle map of all statuses under each checkpoint | Absence would be provable offline, but only as of the checkpoint. "After the query began" still takes a round trip to the log, and every record would update the map |
| Have the replicas assemble bundles | It moves the mirrors' load, 1.3 kB for each action, to the five machines that must keep appending |
| **A majority signs a summary with the client's nonce** | Chosen. Five small requests for each negative answer, and none for a first install from a current mirror |

The replicas list votes and do not state a verdict, because the verdict depends on the client's policy.

## What I had to change while designing it

- Requiring a confirmation of every open action cannot converge during a rollout: each new bundle has new open actions.
  One confirmed refusal is an answer, so the others are marked `not_known` and the command reports the confirmed one.
- Cosigning an idle log again would have dropped the signature of a replica or cosigner that is down, which a policy may
  require. A checkpoint of the same size now keeps the earlier lines of absent signers.
- A deposed leader could have had an old size cosigned with a new time, so it passes a read barrier first.
- A checkpoint from the future is not current. Otherwise a client with a slow clock would take old evidence as new.

## Release status

`hearth status` asked the first scheduler that answered, so a cut-off one could report "building" after another had
reported "installable". The log now holds each release's status, and one replica signs it with the client's nonce after a
read barrier. A majority was rejected here: counts differ between replicas while a release builds, no install depends on
them, and `--wait` polls up to five times a second.

`--wait` first failed on every superseded, unfinished release. With 300 releases a day that is most of them, although the
next release usually keeps building the same packages. It now fails only once one of its packages is no longer built.

## Result

On loopback, with the same cut-off mirror, 0 of 20 clients stayed on the old release.

## Further cases

These complete [what an answer means](../docs/evidence.md#what-an-answer-means) in release 0.2.0.

- Once a command has stored an amendment that changes the replicas, a source that lacks it counts only if the client
  already has its checkpoint, or a majority of the current replicas signed it.
- If the log answers, one replica is also asked for revocations of the keys behind a waiver, `why` or `export`.
- The checkpoint of a source that turns out to lag is compared with the newer one.
- While the replicas' reports for `status` differ in other ways than the verdict, the one nearest to the others is
  shown. Only a mirror that has read as far as the report can call a package installable.
