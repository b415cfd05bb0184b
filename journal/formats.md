# Formats: what goes in the log, and how actions are named

The formats were fixed before any node ran, so the numbers here are arithmetic, not measurements.

## Action ids

An action must name the content of everything that its sandbox mounts. The obvious encoding lists the whole runtime
closure. In a graph of depth 40 that is hundreds to thousands of entries per action, hashed by the scheduler, by every
client and by each of about 14 builders, and sent with every run.

Chosen: a Merkle hash per package (`ClosureId`) over its name, output and runtime dependencies' closure ids. An action id
costs one hash per direct dependency (median 3), and two builds of one library still give different ids. The full
closure travels only with command jobs, which have to mount it.

The platform is hashed outside the digest. The log needs it to pick the weights of the draw and never sees the action's
recipe. With the platform as a plain field of `Schedule`, a scheduler could state a wrong one, and since an action is
scheduled once, that would block it for good.

## Recipes and trie nodes are log leaves

The first plan was a content-addressed object store beside the log, replicated like sources. It needs its own upload,
majority check, repair and download protocol, and a follower would walk a new trie level by level, some 17 to 30 round
trips. As `Objects` leaves, they are replicated, recovered, mirrored and audited by the code that exists anyway. The cost
is log space: a binary trie has about 1.44 nodes of 67 bytes per package, so 60,000 packages take about 6 MB once, and a
one-package change about 1 kB.

A binary trie was chosen over a 16-ary one because a client proves about 5,000 of 60,000 names: with 16 children per
node, that touches nearly every node.

## The roster is a chain of deltas

A tlog-tiles entry holds 65,535 bytes, about 700 operators, and the design ceiling has 4,000. Deltas have no such
limit, make admitting one operator a 100-byte entry, and give every operator a stable index, which the log uses for
"first record of this operator" across root-key rotations.

## Schedule lists digests

The design hashed the list so that one action could be proved alone. With the seed and roster copied into `Evidence`
by the replicas, clients prove a `Schedule` entry only for disputed actions, so a plain list is enough.

That left a hole, found in review before the first run: for an action without `Evidence`, a scheduler could repeat
it in later `Schedule` entries until colluders won a draw, and a mirror could show a client that seed with the records.
Every record leaf now carries the index of the action's first `Schedule` entry.

## Who signs amendments

One curator-signed charter would be simpler, but it would let curators replace publishers and replicas, which the trust
table does not grant them. Each role names its own successors instead. The price: a channel whose publisher keys are all
lost cannot be recovered, only replaced by a new channel.
