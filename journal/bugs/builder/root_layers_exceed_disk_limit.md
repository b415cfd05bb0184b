# A build's root layers exceeded `max_disk_bytes`

**Found by.** An independent model-run check of the operators' tools.

**Symptom.** Six layers of 70 MB took 425 MB under a limit of 200 MB, and stayed after the build.

**Cause.** Each script had a limit, but their results were pinned without one, and only an insertion evicted.

**Fix.** The builder evicts after each run, and a build exceeds the limit once its layers take more than the shares of the derived trees and of all builds. One slot's share would have refused large roots that fit while the other slots use little.

**Still open.** The check follows each layer and ignores the other runs, so several large roots at once, or the last layer beside a full cache of inputs, exceed the limit until their builds end.

**Tests.** The script.
