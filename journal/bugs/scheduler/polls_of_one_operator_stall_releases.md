# One operator's polls stopped all releases

**Found by** an independent model-run test of overload.

**Symptom.** One poll of 100 kB, repeated on 8,000 connections, made a release of 0.3 s time out at 60 s.

**Cause.** Each body was read and verified before any limit applied, and nothing was counted by sender.

**Fix and cost.** Large bodies are admitted by address before they are read. Replays are refused before verification, and each operator has a byte rate. Refusals are delayed by 3 s. In one run of the script the slowest release took 1.13 s, and the planner peaked at 623 MB against the reported 1.2 GB. Builders that share an address with such a sender compete with it for polls over 16 KiB. Small polls of keys that no operator has delegated have no limit of their own.

**Tests.** The tests of crates/hearth-scheduler/src/poll_limiter.rs, and tests/system/scheduler/polls_of_one_operator_stall_releases.py for the whole node.
