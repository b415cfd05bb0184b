# A mirror that stays overloaded

## Problem

A full-scale run of adcb535 collapsed in its setup: `generate uniform --irreducible --embed-all --seed 52 --time-factor 0.02`, with 2,500 builders and
three mirrors of two cores. About 170,000 records arrived in 80 s, most with a unique output of about 18 kB. For the next 14 minutes the log gained
30 entries a second, and the few scheduled actions waited for a mirror to store their inputs. A `deep` run on mirrors of three cores collapsed too, and
a restart of the mirrors did not end it. It reported an accepted output as lost while its uploads were being refused.

| One mirror after 15 minutes | |
|---|---|
| Uploads stored; refused by a limit; requests shed | 65,808; 377; 4,569,850 |
| Blobs copied; repair queue | 19,984; 13,529 |
| `unbound_bytes`; `variant_bytes`; `bound_bytes` | 1.40e9; 5.37e9; 8.1e7 |
| Requests in 2 s | 8,877 `PATCH`, 1,633 `missing-blobs`, about 1,400 `GET` of a blob, 329 `blob-states` |
| Responses in 2 s | 7,920 times 200, 4,933 times 429, 278 times 202, 134 times 404 |

The first guess was a full budget for variants, because 5.37e9 is about 5 GiB. But each file is charged at least 64 KiB, so that is 82,000 files. With
4,000 bound ones, it accounts for all 85,800 uploads and copies. The unbound bytes are therefore about 21,000 reservations of unfinished uploads.

## Causes

These come from the code. No run isolated one of them.

1. **Admitted work was discarded.** A file over 16 KiB takes at least two requests, and the mirror shed each request independently. A builder gives up on
   a small upload 0.5 s after the last response, and begins again at the next mirror.
2. **Discarded work kept its cost.** An abandoned upload lives for 10 minutes, and checked every 2 s whether its blob had arrived. That step waits in the
   queue whose length decides admission, and is never shed. 21,000 uploads offer up to 10,000 steps a second, which causes more of the first fault.
3. **Nothing that was needed had priority.** Uploads held the queue at 1,024 steps, and queries are shed from 512. So the planner's `has-blobs` got 429,
   and a peer's 429 keeps a blob off the list that builders read. An input of a scheduled action had the same chance as any variant.
4. **Retries grew with the backlog.** Each success released all of a builder's waiting retries at once. Even without one, two retries a second at each
   mirror are 5,000 requests a second from 2,500 builders. A retry of a listed variant also kept one of the builder's 16 permits for restorations.

## At a smaller scale

The same workload ran with `--scale 0.25` and `0.5`, with all three mirrors on one core and everything else on seven, for 200 s. The machine was
shared, with a load of 40 to 80 on 32 cores, so the figures are rough. No run reached the checker. The figures are one mirror's.

| Version, scale | Setup ended after | Uploads stored | Requests shed | Peak `unbound_bytes` |
|---|---|---|---|---|
| Before, 0.25 | 88 s | 13,536 | 4,901 | 2.5e8 |
| Before, 0.5 | not within 182 s | 15,059 | 206,099 | 5.3e8 |

The smaller run recovered. The larger one had begun to collapse: in its last 30 s the mirror stored 38 uploads and shed 2,700 requests a second, where it had
stored up to 170, and it was 11,000 entries behind the log.

## The change

| Cause | Change |
|---|---|
| 1 and 3 | A new upload is shed from 256 waiting steps, and a query from 512. An upload in progress, or of a needed blob, is shed from 1,024. |
| 2 | The arrival of a blob cancels its other uploads. Each checks the store once. |
| 4 | A success releases two retries. The others start one at a time, at an interval that grows from 0.5 to 5 s. A restoration holds a permit only during an attempt. |

A larger limit for single requests was not tried. It would spare 18 kB outputs, and leave the fault to larger ones.

| Version, scale | Setup ended after | Uploads stored | Requests shed | Peak `unbound_bytes` |
|---|---|---|---|---|
| Without the change to restorations, 0.5 | 154 s | 23,211 | 152,180 | 2.0e8 |
| With it, 0.5 | not within 187 s; one action was open | 20,029 | 118,447 | 2.7e8 |

The machine's load differed between these runs, so they do not compare the two versions. The changes were not measured one by one.

At full scale, on mirrors of three cores, the setup ended after 70 s, with 350,000 requests shed by each mirror. The collapse above was on two cores.

## Left open

- At scale 0.5, the last action of the setup stayed open for 20 s with no run in progress, while 25,000 variants were in the repair queue. The cause is unknown.
- A builder announces each admitted upload every 5 s while it is queued. That rate grows with its backlog, up to the 256 uploads of an operator.
- A builder does not know which blobs are needed. One that was refused waits among its variants until a mirror lists it.
- Queries that hold the queue at 512 steps displace new uploads until their blobs are needed.
