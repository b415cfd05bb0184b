# A second source hides a yank from the filter

Found by an independent model-run check of the clients.
With the mirrors down and a dishonest source, `install` added a yanked dependency although a majority of the log answered. It was a regression of the [filtered confirmations](../../filtered-confirmations.md).

**Cause.** The log was asked about a later graph's new packages only if its first answer did not contradict that graph. A source could add a harmless contradiction.

**Fix.** It is asked about every graph with a package that it was not asked about.

**Cost.** One more confirmation if a lagging source shows a release with other packages.

**Test.** The script of this name. `client/source_hides_yank` now gives its edited head a valid checksum too; without one, the client refused that source before it asked the log.
