# A read error of over 10 s deleted a mirror's evidence

**Found** by reading. Without the log, the mirror then served nothing.

**Cause.** After three retries, an unreadable file counted as damaged.

**Fix.** The files stay, the mirror fails `/health` and tries again. It replaces them only when the error looks like a bad sector and nothing can be lost: a new
file beside them is readable before each retry, and the log attests the latest head.

**Cost.** The repair of a bad sector starts 10 to 20 s later, and waits for the log.

**Test.** `a_lasting_read_error_discards_no_evidence`, and tests/system/mirror/read_error_deletes_evidence.py.
