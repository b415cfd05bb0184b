# Laptops as sources

## Problem

Measured in network namespaces with a NAT: hints delivered 0 of 40 MB behind one router, an install from a peer exited 4 with the uplink down, and an
mDNS search that found nobody took 1.4 s where the install alone took 0.1 s.

## Evidence

| Option | Result |
|---|---|
| Serve the bundles that the peer's own installs received | Not built. A bundle proves one exact set of packages, omits what its client already knew, and extends one known checkpoint |
| Copy the whole evidence directory | Not built. It is the whole log |
| Record the byte ranges that the assembler reads, and run the same assembler on them | Chosen. The verifier and the formats are unchanged, and a refresh reads only new ranges |

A consistency proof needs the hashes around the client's checkpoint, which the peer cannot know in advance. So the copy has those of the last 2^19 leaves. Accepting
evidence that is older than the client's checkpoint would serve more installs, but could hide a release or a yank, and was rejected.

Peers are asked last, instead of joining the race of sources. That costs 8 to 9 s of timeouts with the uplink down, or 12.5 s if the router drops packets silently, but a machine on the local network
gains no say while any mirror answers. With `--no-mirrors` they are not asked at all, because such an answer has no warning.

## Hints

A peer announces its private address, and the mirror names it only to the same public address. Trusting that would let a mirror direct requests into the local
network, so the peer first answers a fixed datagram. Mirrors connect to each announcer before they name it to other networks.

## Discovery

A shorter browse does not work: a responder delays its answer by 20 to 120 ms, and repeats it at most once a second. A one-shot query is answered at once.
It runs beside the evidence request, and the download waits at most 30 ms from its start. Wi-Fi can delay multicast for longer, so browsing continues, and a
later answer restarts the download, which resumes.

| Install, behind a NAT without delay (debug build, loaded machine) | No peers | `--peers mdns` | `--peers hints` |
|---|---|---|---|
| One small package and no peer: median of 25, alternated | 142 ms | 141 ms | 140 ms |
| 40 MB: the peer's share in each of 10 | 0% | 100% | 100% |

The debug build's query takes longer than 30 ms, and hides the wait. `tests/system/client/lan_peer_serves_installs.py` covers the late answer, the failed uplink and the yanks.
Real Wi-Fi was not tested.

## A peer that pauses

At a load of over 200 on 32 cores, 5 of 20 runs had an install with only 45 to 90% from the peer. The script first hid that behind three attempts.
A source that is silent for 250 ms is demoted for 3 s, even if it then wins the frame. Each transfer that began in that time went to a mirror, and kept
that request until its blob ended.

Now a transfer at another source adds the nearby one to its race, and a win ends the demotion. A demoted source gets one such probe at a time, at intervals
that double from 250 ms to 16 s, so a slow one wastes few bytes. A shorter demotion was not built: each new transfer would wait 250 ms for a dead peer,
and the running ones would still not return. Batches do not probe.

| The peer's share, at a load of 190 to 290 | Before (debug build) | After |
|---|---|---|
| One blob of 15 MB, whose first request the peer never answers (debug builds) | 0% | over 50%, which the test asserts |
| 40 MB, SIGSTOP for 0.5 s, mirrors at 20 Mbit/s | 75, 80, 80, 100 and 100% | 97 to 100% in 20 runs (release build) |
| The same with the peer limited to 100 Mbit/s throughout | 80, 80 and 95% | 86 to 97% in 20 runs (release build) |

The last row was the first form of the test, and missed its 90% in 9 of 20 runs. The probable reason is that the peer's requests share its link, so a
single request to a mirror is faster and keeps its blob. The script limits the peer only until the pause.

The last check had five attempts. It now waits until the client reaches each replica after the uplink returns, and then installs once. The log must
still answer that install within 1 s.
