# One HTTP client for ordinary sites

**Problem.** Scripts that replay public bug reports failed on c4c34014: passwords in warnings, dead pooled connections after a NAT lost its
table, downloads that an outage discarded, a scanning proxy, a load balancer with one mirror behind, and redirects.

## Dead connections

| Option | Result |
|---|---|
| Poison the pool's connections | reqwest exposes neither its pool nor its connections |
| Short TCP keepalives and `TCP_USER_TIMEOUT` | not tried: they also end connections on a link that is only slow, and cost packets on every idle one |
| Discard only the pool of the origin that timed out | not built: each stage of a release would find its own dead pool in turn |
| That, and every pool without a response in the last 200 ms | chosen |

A congested server looks like a dead connection, so the second discard happens at most every 2 s, and a request on a pool that has never had a
response discards nothing. A request that is cancelled before its own timeout, as a builder's poll is, counts as no stall.

A release after every connection between nodes was lost takes 3.5 to 4.5 s (`nat_drops_connections.sh`, on a busy machine), against 12 to 19 s before.
Seven rollouts of 60 packages opened 185, 162 and 188 connections, against 189, 166 and 185 before.

## Resuming

A spool of verified frames beside the tree would double the writes of every install. Instead the partial tree is kept. A large file gets its
final size when it is created, so the archive of a partial tree starts as the blob does. The next fetch hashes it frame by frame and copies it,
which needs no record of progress and no sync, and covers a killed process. It needs space for two copies of the prefix; without that it starts again.
Nodes do not resume: they retry for minutes within one process.

## A scanning proxy

Raising the stall timeout would delay every refusal. A proxy that holds large responses passes a 1-byte range, and a stalled source does not, so only
a source that answers this probe gets 15 s. A source that answers probes and nothing else cannot be told from a scanner, and delays a refusal by
those 7 s. A dead connection also passes the probe, so the request is hedged once, until the source is known to buffer.

## A load balancer

A mirror that is behind answers 503 after 2 s, and the evidence probe was also sent after 2 s. Over two mirrors in rotation, the probe took the
current one and each retry the lagging one. The probe now waits 3 s. Negative answers are repeated only where nothing else can refute them: without
the log for evidence, and without the mirrors for blobs.

## Credentials

Recipes, charters and peers choose URLs, so netrc's `default` entry is ignored, and an entry without a scheme is not sent in cleartext, as in apt.
Nodes append routes to charter URLs as text, which is safe because new ones, and the values of `url_overrides`, may have no query or credentials.

## Retries and fallbacks

Retrying each download for 30 s before its fallback made 24 sources of a dead server take 90 s. Now an unanswered first request goes to the fallback
at once, and is retried only if that fails. A status such as 503 or 429 is still retried first, because the search of the log may fetch every source that
states no digest, and `Retry-After` must hold. An origin that has used up its retries gets no more, so a server that answers only errors costs 30 s once.

## Connections and retries in release 0.2.0

Idle connections are kept for 20 s. After a timeout, the client discards those to that server. After a timeout or before
a hedge, at most every 2 s, it also discards those to every server that has not just responded. So a NAT that loses its
table, or a change of networks, costs one timeout.

A process runs one lookup of a host name at a time. If it takes over 100 ms, requests use the name's previous addresses
meanwhile.

If the first request for a source or an `InRelease` gets no answer, the retries start only after the download cache and
the log, or the other mirrors, have failed too. Once the retries for an origin have failed, its other files get one
attempt each until it serves one.
