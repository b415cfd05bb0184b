# mDNS discovery missed reachable peers

**Found by.** An independent model-run test of the client.

**Symptom.** A peer was unusable with a second IPv4 subnet, on IPv6 (mdns_ignores_ipv6_peer), or after it had answered
another client (mdns_ipv6_answer_hides_peer).

**Cause.** The client took the lowest IPv4 address. Its one daemon also listed an answer over IPv6 as known, which
suppressed the answer with the IPv4 address.

**Fix.** One daemon browses for each protocol. An address in a subnet of the client is preferred, and then IPv4. A peer
that listens on IPv4 advertises nothing else.

**Cost.** A second thread. A client that finds only IPv6 addresses waits the whole 1.3 s, because earlier versions
advertise ones on which they do not listen.

**Test.** The three scripts. CI requires the first two; the third takes 33 s.
