# The dashboard's indexes

Pages took up to 5 s with 60,004 packages, a rebuild's times were invented after a restart, and nothing showed a package over time.

## What is cached

| Option | Result |
|---|---|
| Render pages from a snapshot that a task refreshes | Not built. Each page would be seconds old, and a page promises everything that was committed before the request |
| Read the unfinished rows for each page, and cache only what cannot change | Chosen. A final derivation's result and a member's number of dependents stay in the catalog, and an earlier release's view is read again only where it was unfinished |

A mirror's report on a whole large release takes seconds, so such a page does not wait for it.

## A package's history

| Option | Result |
|---|---|
| The state's rows of removed derivations | Wrong guess: they hold only those that were unfinished |
| The events of applying a release | A dashboard that starts from a snapshot never sees them |
| Compute the derivation in each release for each request | Not built. It reads a build graph for each release |
| The difference between consecutive catalogs | Chosen. It needs only the state, so it restarts anywhere. It takes time linear in the packages for each release |

A feed's prefix must also select packages that the latest catalog lacks. One row for each channel lists them, since the keys of the histories are hashes.

## Error lines

Only the failures of the latest two releases were downloaded, so older pages had none. Reading every release ahead would download each log that the network has ever had.
A page now requests the lines that it lacks, and its refresh shows them.

## Times

The log has none, so a sample counts only if the state was current, and a change has a time only if the previous sample was just before it.
The samples have their own file, because copying a snapshot replaces the state's. Trends keep four fixed resolutions. Halving the older samples again and again
would leave about one for the previous week.

The feed is RSS, because Atom requires a time for each entry.
