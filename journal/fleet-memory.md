# The memory and the requests of a benchmark's builders

**Problem.** `deep` at scale 1 needed 35 MB for each builder, and each run sent about 14 requests to caches.

**Method.** A temporary sampling allocator in one host of `deep --scale 0.1 --cache-share 0.3`, during the setup. It held 384 MB for 62 builders.

| Share | Use | Change |
|---|---|---|
| 28% | two buffers for each connection through the links' proxies | allocated only while bytes pass |
| 14% | the HTTP client's and server's buffers | fewer connections: inputs of up to 4 KiB come from a mirror in one batch |
| 13% | kept outputs, 1 MiB for each machine | none |
| 11% | the table of inputs, which grows with the scale | no path and no name for each input: about 270 bytes for 700 (computed) |
| 9% | closure nodes, which grow with the scale | the builders of one process share them |

With all changes, the four hosts had 400 to 570 MB each in the rebuild, against 540 to 720 MB (one run each, not concurrent). They were not measured one by one. Scale 1, the
requests and the CPU time for each run were not measured afterwards: an alternating comparison did not finish its setup at a load of 270.

**Profile.** At the start, hosts and mirrors each spent about 45% in the kernel and libc, 10% in the allocator and 10% in tokio, and no function of Hearth took over 1%.
Creating connection pools was not among the hosts' 70 most sampled functions, so discarded pools are no large cost. The profile had no call graphs, and the mirrors were not changed.

**Reverted.** The batch from a mirror was removed again. At a size factor of 0.01 most inputs are under 4 KiB. On `deep --scale 0.15 --time-factor 0.02`,
three alternating runs on 32 idle cores, a version with it had 513 to 549 MB of mirror egress against 106 to 123 MB for c4c34014, and took no less CPU time.
The versions differ in more than that batch, and its removal was not measured on that workload. Without it, one run at scale 0.06 and time factor 0.006 had
93 MB from mirrors and 506 MB from five caches, 3.7 requests to caches for each run, and 8.7 MB of peak memory for each builder.

**Not built.** Giving each builder one cache for all small blobs would spare the mirrors, but each cache would then fill every small blob singly.
At the real size distribution, blobs of up to 4 KiB are a negligible share of the bytes. At a size factor of 0.01 they are about 3% (computed).

## `large` on real processes

Its first run, at scale 0.02, ended with six violations, all in the benchmark: the check of local builds installed packages of the other
platform. Two more faults were found by reading, and would have appeared only at scale 1.

| Fault | Change |
|---|---|
| The number of hosts assumed that a cache keeps a socket for each builder. No count sufficed for 10,000, so each machine got a process | A cache counts for 2,000, because it keeps only 512 |
| Each host decoded a table of 240,000 packages, about 100 MB (computed) | The table stays encoded, and a run decodes one row |

With both changes and the variant `returning`, scale 0.02 ended without a violation, at a load of 250. Its hosts had at most 9.6 MB for each builder.

With `both-leaders` and time factor 0.006, on shared cores of an otherwise idle machine, the longest gap was 0.3 s between run starts and 1.2 s between acceptances.
`lost_ms` was 11.6 s, but it assumes a level load, which was not checked.

The fixed limits that 10,000 machines and 240,000 packages exceed are raised. These are unchanged and suffice: 32,768 waiting polls or appends,
`MAX_OPERATOR_COUNT`, and `dispute_budget`, which is 400 against a count clause of 101.
