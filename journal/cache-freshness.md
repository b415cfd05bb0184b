# Which upstream server a cache believes

A cache preferred the last server that had answered. When that mirror lost the log, the cache's clients installed a yanked version without a time limit.

| Option | Result |
|---|---|
| Leave a server whose checkpoint is over 30 s old | Rejected by argument: it needs a right clock, and a static copy is always that old |
| Order the servers by their checkpoints, and keep the hedge | Rejected by argument: the stale server wins whenever the current one takes over 0.5 s |
| Exclude a server that is behind another that answers now | Built first. 10 s after the current server was paused, a client installed the yanked version from a static copy |
| Exclude a server that is behind the highest time ever seen | Rejected by argument: replicas whose clocks were ahead would stop the cache until its restart |
| **Exclude a server that is behind the last answer of any other** | The new release is served after about 20 s. While all current servers are down, the cache serves no evidence |

## The exact rules

A [cache](../docs/blobs.md#running-a-cache) of release 0.2.0 follows these rules.

- It joins identical requests, and asks the next upstream server after any refusal or 0.5 s of silence.
- Every 5 s it compares the servers' checkpoints, and takes no evidence from one that is over 15 s behind the last
  answer of another.
- With `trust_file` it verifies those checkpoints, and fails `/health` after 30 s without a new one.
- Any cache that has seen evidence fails `/health` after 30 s without an answer from a current server.
- It refuses a request whose `CDN-Loop` header has its own id.
