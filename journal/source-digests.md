# Loading a collection without its sources

## The problem

A recipe names a source by its blob id, and a recipe file names a download by its SHA-256. Only the bytes connect the two,
so `build`, `review` and `publish` downloaded every source of the directory first: 100 GB for all of Debian, to build `sl`.
A case with two packages and a counting server showed it.

## Options

| Option | Result |
|---|---|
| Load only the named packages and their dependencies | Chosen, and enough for `build`. `review` and `publish` of a whole directory still need every blob id. |
| Keep the ids in the cache | It existed, and does nothing for a new machine, such as a CI job. |
| A lock file in the collection that maps digests to blob ids | Rejected: one more file to keep current, and a contributor could map a reviewed digest to other bytes. |
| Assume that a recipe which equals the released one, apart from blob ids, has the same sources | Rejected: a change of `url` and `sha256` alone would be ignored. |
| State the digests in the release's metadata | Chosen. The publisher signs them, no action id changes, and a source costs 33 bytes. |

Only the target channel's release is trusted for them, and only with a current publisher's signature. They are not cached,
because another channel could then choose a blob for this one. So a machine without the downloads reads the release's
recipes in each run. Metadata without digests keeps its encoding, so older entries keep their ids.

With 37,000 recipes and an empty cache, `build` of one package fell from 36,999 downloads and 11.5 s (one run, tiny sources on
loopback) to 2 downloads and 0.7 s. `review` of one change takes no download and 7 to 9 s, on a heavily loaded machine.

`publish DIRECTORY NAME` could have meant a release of only those packages. That would remove every other package from the
channel, so it replaces them in the latest release instead, and fails if another release appears meanwhile.
