# Checking the code against its specifications

A model that wrote none of the code compared it with each source, requirement by requirement.

## Sources opened

| Source | Version |
|---|---|
| C2SP `signed-note`, `tlog-checkpoint`, `tlog-cosignature`, `tlog-tiles`, `tlog-witness`, `vrf-r255` | C2SP/C2SP at 5ba5ee83 |
| `vrf-r255` crate | 0.1.0, `src/lib.rs` |
| Nix: `protocols/nix-archive/index.md`, `src/libutil/archive.cc` | NixOS/nix at 0586370e and 017327ee |
| openraft: the storage, network and `Config` docs, `storage/helper.rs`, `core/sm/worker` | 0.10.2 |

The texts of RFC 6962, 9162 and 9381 were not at hand. Their steps were read as C2SP restates them and as other
implementations quote them.

## Mismatches

| Source says | The code did | Fix | Test |
|---|---|---|---|
| openraft collects a whole apply range in memory, and replays in batches of 64 only up to `read_committed` | had no `read_committed` and claimed constant memory. After an index rebuild or an empty disk, the whole log was one batch | recovery finds a committed index in a `committed` file or in the source's applied index | `a_long_log_is_replayed_in_small_batches` |
| A cosignature states the largest tree that the signer has observed at that time | cosigned any older size with a new timestamp. A new leader that was still applying entries asked for one | a replica answers with its larger checkpoint, and a leader passes a read barrier before its first proposal | `a_replica_does_not_cosign_less_than_it_serves`; none for the leader's side |
| A VRF key must decode and not be the identity | checked it for each share, but not in a charter. A majority of mistyped keys would have stopped all seeds | `Charter::validate` checks it | `a_charter_refuses_invalid_vrf_keys` |
| `formats.md`: small-order keys are refused | accepted one as a policy's cosigner, for which anyone can sign under ZIP-215 | the policy is refused | the invalid policy files in `policies.rs` |
| Entry bundles should be compressed; only existing tiles are immutable | never compressed, and left the 404 for a future tile cacheable | gzip on request; `no-store` on errors | `responses_have_the_headers_of_tlog_tiles` |
| A mutable checkpoint should not be cached | served a mirror's `head` and growing files with `Last-Modified` only, so a cache chose the lifetime | `no-store`, and `immutable` for runs | `only_index_runs_are_cacheable` |
| Unknown signatures are ignored; a name excludes only `+`, spaces and characters below U+0020 | refused the whole note for U+007F to U+009F in a name | the specification's rule | `signatures_of_unknown_keys_are_ignored_whatever_their_valid_name` |
| The docs suffice for an outside verifier | omitted the layout of shares, profiles, target policies and objects, the position of the signature in a leaf, the length before the VRF outputs, the charter whose VRF keys count, the policy file's version, and two roundings | `formats.md` and `policy.md` state them, with a worked seed | `the_documented_seed_example_is_what_the_log_derives` |

A throwaway Python script with libsodium's ristretto255 and no Hearth code verified the example's proofs, and reproduced
its seed and both documented draw orders.

The other option for the replay was to give openraft entries without payloads and read those in `apply`. That breaks the
reader's contract, and still holds one element for each entry. The cost of the chosen fix: a replica with an empty disk
or index now votes only after its replay.

## Deviations that stay

- `vrf-r255` asks for a uniform secret scalar. Hearth's is a uniform odd value below 2^252, which loses one bit. Changing
  the derivation would change the VRF key of every second existing key file.
- Logs and witnesses should use ML-DSA-44. Hearth uses Ed25519, which `tlog-tiles` requires and the others allow, and
  ignores ML-DSA lines.
- Checkpoints with extension lines are refused. A Hearth log writes none, and no other log's checkpoints are read.
- A replica keeps its served checkpoint in memory. After a restart, a dishonest leader can get an old size cosigned until
  the replica adopts a newer one. No Hearth client reads the timestamps.
- `try_get_log_entries` reads in batches and so is not atomic, which openraft asks for. It is called at start, before
  any write.

## Compared and equal

- **Notes:** key ids, verifier keys, the separator, 16 large signatures, refusal for a known key's bad signature, the
  cosigned message and its timestamp range.
- **Tree and tiles:** inclusion and consistency paths, empty and equal sizes, paths, partial widths, bundle lengths and
  content types.
- **Witness client:** the request body, the empty proof from size 0, the 409 size, and unknown lines in a response.
- **Seeds:** the crate's nonce, challenge, scalar decoding and output hash. The seed hashes outputs and not proofs, takes
  exactly a majority of distinct replicas, and a share is released only for an applied `Schedule` entry.
- **NAR:** the grammar, padding, byte order of names, forbidden names and the empty string after `executable`, which
  Nix's source has and its grammar omits. Hearth also refuses symlink targets that Linux cannot create.
- **openraft:** one serialized writer, entries readable before their flush and durable at the callback, durable votes,
  truncation from the end, errors never counted as pre-votes, `ForwardToLeader` as "not appended", learners before
  voters, `SetNodes` behind peers authenticated by id and key, `ReadIndex` reads, and no purge without a snapshot.
- **Versions:** segments, the vote, the index, blobs, the evidence head, trust, key, proposal, policy and settings files,
  client state, fork proofs, the outbox and the scheduler's estimates have one.
