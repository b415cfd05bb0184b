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

## The expected time

It was 5 s plus 1 s for each 64 KiB of source. Three spin loops of about 2, 3 and 4 s, without sources, all showed 5 s, and `disputes`
ranked them by name.

| Source of a measured time | Result |
|---|---|
| A duration in the signed record | a new record format, and colluders could choose it for a dispute, where no run is a voucher |
| The package's metadata | every maintainer would have to measure and update it |
| The builders' run logs | one mirror keeps each while it has space, and a ranking would fetch thousands |
| **The planner's estimates** | chosen: it already has the median of the assigned runs, corrected for machine speeds. The loops show 2, 3 and 4 s. The guess remains for when no scheduler answers |
