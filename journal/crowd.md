# Serving a crowd

## Setup

`hearth-bench crowd` on separate AMD EPYC virtual machines, whose traffic passes through tunnels that use their own cores. Each
install is a new client that verifies the evidence of 1,500 actions for 400 operators under `default`, and then 1,500 blobs at
size factor 0.01 (6.7 MB stored). Nothing is unpacked. Each figure is from one run. Quantiles are per client machine.

## Results

56 installs a second, from six 8-core client machines and eight 2-core mirrors:

| Scenario | Installs | Failed or wrong | p99 |
|---|---|---|---|
| Honest sources, 60 s | 3,316 | 0 | 0.38 to 0.72 s |
| 20% bad sources listed first, 600 s, a mirror killed halfway | 33,581 | 0 | 1.73 to 1.86 s; 3.21 s on the slowest machine |
| Sharing, 120 s, 120 peers | 6,684 | 0 | 0.61 to 1.48 s |

Peers served 93.8% of the blob bytes, counted from a start with no peers. With 8 hints instead of 16 they served 87%, in a 90 s
run with 128 peers. Evidence always comes from mirrors, and is not in these shares.

The highest throughput with 2-core mirrors that each hold every blob, before mirrors cached bundles:

| Mirrors | 3 | 6 | 12 |
|---|---|---|---|
| Installs a second | 48 | 82 | 157 |

The first limit is the mirrors' CPU, which was under 6% idle in each case.

## The long run, which missed its target

The target was 200,000 installs with 20% bad sources during rebuilds, without drift. We ran 112 a second for 30 minutes, twice
the design rate, from fourteen client machines against four 6-core mirrors. The mirrors also followed a log that accepted 6,100
actions every 30 s and grew from 1.1 to 4.7 million entries. They did not cache bundles yet.

| Minutes | p99 | One mirror's cores | Its descriptors | Its memory |
|---|---|---|---|---|
| 0 to 10 | 1.3 to 2.5 s | 2.2, rising to about 3 | about 400 | 0.6 to 1.0 GB |
| 12 to 30 | 5 to 11.7 s | 4.1, and the tunnel the rest | 800 to 1,800 | 1.1 to 1.3 GB |

Of 202,743 installs none was wrong, and 47 failed. In every failure that we read, all four mirrors had answered 503 after 10 s in
the queue for bundle assembly, and the client did not ask again. It now asks once more.

The CPU time for each install rose before the queue formed, and we did not find out why. Overload then sustains itself: a client
that hears nothing for 250 ms asks more mirrors, and each of them assembles the same bundle. Neither the retry nor the bundle
cache has been through this run.

## Mistakes in the benchmark

- A first attempt used eight client machines, and the slowest ran out of CPU. We stopped it after four minutes.
- All bad sources were proxies for one mirror, which therefore assembled a bundle for almost every install in the crowd.
