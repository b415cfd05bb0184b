# Saturation

**Problem.** [Slow sources](slow-sources.md) removed the duplicates that followed a pause, but nothing measured a lasting overload with the product's clients.
Mirrors refused no bundle and no upload on a full link.

## Slow readers

Blobs keep an eighth of their memory for small responses. That cannot separate bundles, which have one size for slow and fast readers. So the eighth is for
answers that may be ended: when it is full, a new one ends the slowest that is over 1 s old. An answer in the other seven eighths is never ended, so a crowd of honest
slow clients finishes as before. Spilling to disk would have needed its own bound, and assembling an answer again needs a snapshot that may be gone.
