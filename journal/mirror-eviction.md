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
