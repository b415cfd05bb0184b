# A mirror restarted a copy after each interruption

**Found** by an independent model-run check of mirrors. Over a link that dropped its connections every 6 s, a mirror downloaded 154 MB of a 20 MB output, and never had it.

**Cause.** A mirror asks each source once, so that a blob which no peer has yet holds no slot. One failed round also discarded the frames so far.

**Fix.** `FetchOptions::resume_window`: once a part of the blob has arrived, the sources are asked again for 10 s. The copy then took 17 s and 26 MB.

**Cost.** A copy whose sources have all died holds its slot for 10 s. A longer interruption still discards the copy.

**Test.** tests/system/mirror/copy_restarts_after_each_interruption.py, and in CI `a_copy_continues_after_its_only_source_has_failed`.
