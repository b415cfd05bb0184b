# Distant mirrors were reported as stalled (not reproduced)

**Found by.** The measurement in ../three-sites.md.

**Symptom.** Each install warned that two healthy mirrors 80 ms away "stalled or was too slow".

**Cause.** A source that another overtakes is recorded as slow, and the client warned of every recorded failure.

**Fix.** None was needed: `print_install_report` has omitted that warning since before 4ae497b. The JSON report still
gives an overtaken source the kind `slow`.

**Cost.** None.

**Test.** The script makes six installs of 300 outputs (51 MB), with two of three mirrors behind proxies that add 80 ms.
None reported a failure of a source, in text or in JSON.
