# A failed fill counted as 4 KiB against the monthly limit

**Found** by reading.

**Cause.** A fill was charged with the size of the file that it stored.

**Fix.** The fetcher counts what it receives, from caches too, and that is charged. An operator's credit still pays 4 KiB, since the failure is not its fault.

**Cost.** Bytes of a running fill can count twice until it ends.

**Test.** `the_bytes_of_a_failed_fill_count_against_the_monthly_limit`.
