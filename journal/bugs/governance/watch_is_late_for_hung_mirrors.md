# `watch` is late for hung mirrors

Found by an independent model-run check of the operators' tools.
It took over three minutes to report three paused mirrors.

**Cause.** Each check waited for two requests to the mirrors for each channel, although none had answered its `/health`.

**Fix.** A check in which no mirror answers asks only the log about the releases.

**Test.** The script of this name.
