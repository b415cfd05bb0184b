# Local builds and named outputs in the client

## Problem

The closure id of a `Local` output names an action, not bytes. Two builds of it have one id and different content, so ids
alone no longer keep a closure from mixing variants: a program could embed one build of a library and load another.

## Options

These were decided by counterexample; only the chosen ones were built.

| Question | Option | Result |
|---|---|---|
| Where the copies live | the cache of `hearth build`, which evicts | after an eviction, an upgrade builds a dependent against a new variant, and installs it beside the old one |
| | only the store | it has just the installed outputs, and a later build needs the others of the same run |
| | **`local/` in the data directory, freed only by `gc`** | chosen. An installed local output takes its size twice |
| A copy is damaged anyway | rebuild it alone | its cached dependents still embed the lost variant |
| | **record the hash of the local inputs with each copy** | chosen. A dependent with another hash is rebuilt, and a profile refuses a second variant |
| Keeping local outputs from peers | a list that `share` consults | one missed check would serve unwitnessed bytes |
| | **another name in the store, `<id>.local`** | chosen: `share` lists only plain ids |
| Several outputs at one `/pkg/<name>` | mounts, as in the sandbox | a real `/pkg` and `hearth env` have no mounts |
| | **a tree of hard links in the store** | chosen. A package with one output needs none |
| A waived input of a local build | build against this machine's copy and install the operator's | mixes variants |
| | **no waiver applies in that closure** | chosen |

The log records no build times. The expected time is 5 s plus 1 s for each 64 KiB of source, which is a guess and has not
been calibrated. A duration in the package's metadata would be better.
