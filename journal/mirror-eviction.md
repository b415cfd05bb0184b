# Keeping a mirror within a disk budget

## Problem

A mirror kept every accepted output for ever. At 300 changes a day and a mean of 1.8 MB for each output, its disk only grew.

## Options

None of the rejected options was built, so the costs below are estimates.

**What to evict.**

| Option | Verdict |
|---|---|
| Least recently served | Each download would write to the table. A rarely installed package of the latest release would be evicted, and the release would stop being installable. |
| A reference count for each blob | Exact at all times, but each release and binding of each channel updates it, also on a mirror that never reaches its budget. |
| Mark the live outputs when the budget is exceeded, and evict the oldest of the rest | Chosen. A pass reads each live derivation once, and frees a tenth of the budget, so passes are rare. |

**What an empty disk expects.** A replay of the log binds every output in history. If only stored files were charged, a mirror with an
empty disk would be under its budget and would ask for all of them to be rebuilt. So an output is charged from its binding on,
at its archive size until the file arrives, and the oldest are dropped before the first list of lost outputs is served.

**Remembering evictions.** An evicted output has no row. The log's state already maps a blob to the action that produced it, so a
request needs nothing more, and scans cover only what the mirror expects to hold.

**One position or two.** The log's state and the table of blobs are separate files, because only the table needs ordered ranges and many
writers. Ordering their syncs would not cover the loss of one file. Each stores its own position instead, and the one that is behind
reads the local evidence files. So the rules of retention must give a safe result when the state is ahead of the entry.

**Availability.** A mirror could call a release available whenever its repair queue is empty, in constant time. That is wrong between a
loss and the scan that finds it, so each query checks the file of every output.

## Which outputs can be had again

The first rule evicted any output without dissent. Three runs on one day agree on the date, so an `isolated` output was lost for good. A recipe that
copied its input became that blob's producer, and one late dissent restored an evicted output and pinned it past every budget.

| Question | Options | Choice |
|---|---|---|
| When to decide | At the binding; or in the eviction pass | The pass. Rows that the previous release wrote need no migration, and an input's loss comes later than the binding. |
| Which producer | The latest whose inputs do not need the blob; or the first final one | The first. It is acyclic by construction, where the other walks a build graph at each early cutoff. A restoration may rebuild older inputs. |
| An output of two trust domains | Evict it; or keep it | Keep it. A recipe can bypass sealing, so one domain could otherwise lose another's output. |
| Where late dissent is charged | With the surplus variants; or in what they leave | What they leave. In one pool, pins displaced variants, which no run reproduces. |
| Where a failure log is charged | As a surplus variant; or with unbound uploads | Unbound. Disputes fill the variants' space over the years, and every log would then be deleted at once. |

A synthetic job without nondeterminism reads no clock, so it counts as sealed, and `hearth-bench age` still evicts.

## The exact rules

[Blobs](../docs/blobs.md#what-a-mirror-keeps) says what a mirror keeps. These are the edge cases in release 0.2.0.

### When eviction runs

Above `max_bound_bytes`, a mirror deletes the oldest evictable outputs until a tenth of the space is free. Blobs that
must be kept can exceed the limit. After each pass it pauses for 20 times its duration (1 to 60 s), or until a required
blob does not fit or newly bound blobs exceed a tenth of `max_bound_bytes` or of the free space. A request for an
evicted output answers 202 and has it copied or rebuilt, and the mirror then keeps it for an hour, unless less than
twice `min_free_bytes` is free or a required blob does not fit. Readers can restore 10,000 outputs an hour on each
mirror. A release that uses an evicted output again restores it too.

### Which outputs are evictable

An output of the current format and profile version is evictable only while another run can produce it. Its producer is
the first action that a release resolved to with that output, so it never needs the output itself. All of these must
hold:

- The producer is a `sealed` or `serial` command of format 3 and of the current profile version, or a synthetic job
  without nondeterminism.
- Each input, with its runtime closure, is kept always or meets these conditions too, and none is lost.
- No other trust domain has built the same output.
- No operator has dissented since the binding. Such dissent keeps a stored output while the variants leave space for it
  in `max_variant_bytes`, and restores no evicted one.

A speculative output whose action is bound as local becomes a variant when `max_bound_bytes` is full.

### The last two copies

Sealing does not pin the kernel, the processor or the file system, so eviction leaves two copies of a command's output.
A mirror deletes its own only once two other holders have confirmed theirs and served them intact. A mirror without
`url` confirms nothing. The third mirror in the placement order evicts above `max_bound_bytes`. The first two also wait
until less than the *release reserve* is free: `min_free_bytes` plus half of `max_bound_bytes` (at most a quarter of the
file system). With `n` equal mirrors, each disk therefore grows by `2/n` of all such outputs ever accepted. When it is
full, the mirror refuses new blobs, fails `/health` and still follows the log. To keep three copies, keep the history
within nine tenths of `max_bound_bytes`.

The output of a command of an earlier format or profile version always keeps two copies, and a third while the disk has
space.

All three holders keep an output of an earlier format or profile version down to that reserve. Unless both others are
within their `max_bound_bytes`, a holder keeps it until disk space is *low*: less than a quarter of `max_bound_bytes`
(at most an eighth of the file system) or twice `min_free_bytes` is free. 4ae497b or an earlier version may have evicted
every copy.

| A mirror obtains an evicted output again | If that leaves free |
|---|---|
| when the other holders have fewer than two copies | `min_free_bytes` |
| as a third copy that it would keep beyond `max_bound_bytes`, or whose NAR size fits in nine tenths of that | the release reserve |
| the same, if it started with an empty disk or without `blobs.redb` | enough that disk space is not low, and that it would not evict the copy |
| for a reader, if it is of an earlier format or profile version | as in the second row. Otherwise the reader gets 404 |

### Variants

When operators vouch for different outputs of one action, each variant is copied to its three mirrors, whatever size a
record states for it. When `max_variant_bytes` is full, dissent from accepted outputs and variants beyond the first
three of a dispute are evicted first. Within each class, the operator that uses the most loses its oldest variant. A
variant that no node delivers for ten minutes is given up. If it is uploaded later, it is kept as a variant, and the
other mirrors copy it within an hour. A mirror looks for at most 1,024 variants and failure logs of one operator at a
time, and 65,536 in all.
