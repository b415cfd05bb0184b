# Keeping uploads from filling a mirror

## Problem

A builder uploads before its record is in the log, and any delegated key can sign a record for bytes that it made up. Forty
colluding operators must not fill a disk, evict an honest upload before it is bound, or block a large honest one for good.

## Options

These were weighed by argument and by the tests in `hearth-mirror`, not by measurement.

| Option | Trouble |
|---|---|
| Accept only outputs that the log has bound | Every dependency level waits for one more round trip, speculation has no inputs, and disputes have no bytes to compare. |
| A fixed quota for each operator | It must hold the largest honest output, 1.5 GB, and 400 times that is most of a disk. |
| Delete unbound uploads after a time | It bounds nothing: the rate of a flood decides the space. |
| One budget, from which the largest user loses its oldest upload | Chosen. A flooder displaces only itself until it is no larger than others. |

## Holes that the first sketch had

- **Upload first, then flood.** An attacker uploads the honest output, the honest builders skip theirs, and the attacker
  evicts its own. So each logged voucher adds a claim, and a blob leaves only with its last claim.
- **Slow uploads.** Temporary files use disk too. They are charged at their declared size and are evicted like blobs.
- **Disconnecting at the right moment.** A cancelled handler could leave a stored file uncharged, so an upload runs in a task
  of its own.
- **A large honest output in a full budget** is itself the largest user, and is refused. The builder appends its record anyway;
  once the output is bound it is listed as lost, and the rerun's upload is exempt. That costs one more build.
- **A mirror that claims to have everything** would swallow every copy of the blobs that rank it first. Builders therefore start
  at a random one of the three holders. By the time of acceptance, most holders then have the blob without any copying.
