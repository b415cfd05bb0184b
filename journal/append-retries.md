# Retries after a leader change

**Problem.** Two of eleven full-scale runs of adcb535 stopped in their setup, with replicas of two cores. The leader had changed once
under load, and the log never recovered: it went through ten terms in under three minutes. Each replica accepted 7,000 connections a
second and held 15,000 to 20,000, and half of its CPU time was in the kernel's network code. No earlier test had changed the leader
under 2,500 builders.

**Cause.** Each waiting record had its own retry loop, which asked all five replicas every 200 to 400 ms, and sooner at first. Builders
go on building while the log is down, so the requests grew with the backlog. Past the limit on persistent connections, each retry also
took a new connection.

| Option | Verdict |
|---|---|
| A builder sends its waiting records in one append at a time | Kept. Its requests no longer depend on its backlog |
| The delay between rounds is a quarter of the call's age, from 25 ms to 4 s | Kept. It passes the old 400 ms after 1.6 s, and can delay a call that has just learned the leader |
| A doubling delay | Not built. It can double a short outage |
| Builders stop building while records wait | Not built. It wastes the fleet during an outage, and the requests still grow with the slots |

The two changes were measured only together. In the same setup at 7c542e8, the leader was paused for 15 s. Appends resumed after about 3 s
and one election, at 1,900 to 2,700 entries a second. That is one run, and the old binary was not given the same pause.

## Early probes of demoted caches

Builders whose hosts are short of CPU time out on every cache, demote them all for up to 512 s, and use the mirrors. 3ae930f probed
again within 8 s while most caches were demoted. Five full-scale setups then fell from 1,500 to under 400 entries a second: the mirrors served
a quarter of what they had before, and the builders kept returning to caches on the same overloaded hosts. Without it, the same machines
held 1,000 to 1,500. It was reverted.

A setup of `deep --scale 2.5` with it, on 168 cores, stopped after 10,000 of 150,000 packages, with every host saturated. It was not repeated.

## The client's timeouts

`LogClient` finds the leader and retries. In release 0.2.0:

- Between rounds of failures it waits a quarter of the call's age, up to 4 s.
- A response that keeps arriving postpones the request to the next replica by at most 4 s, or 30 s if another response
  arrives too.
- Reads move to another replica after 5 s, and after a page that ends before the log does.
- It sends `hearth-unreachable` once the leader has failed a probe.
- A builder has one append in flight, with up to 15 records.
