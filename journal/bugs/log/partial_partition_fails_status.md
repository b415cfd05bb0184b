# Commands exited 4 although they reached four of five replicas

- **Found by** an independent model-run test of the log.
- **Cause.** Two of the four were cut from the leader and could not answer a linearizable query. Only appends and attestations were relayed.
- **Fix.** `/v1/relay` passes the other queries that need a majority to the leader. It signs the response with the request's nonce, since a follower
  could otherwise count twice. The first attempt omitted confirmations, so `audit` still failed.
- **Cost.** A query that lacks a majority after 0.5 s sends further requests, which can double those to a slow leader.
- **Test.** The script (required in CI).
