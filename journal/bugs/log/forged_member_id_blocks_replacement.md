# log/forged_member_id_blocks_replacement

Found by an independent model-run test of the core. One replica's forged `/v1/members` gave a new replica a wrong id for good.

**Cause.** The replica took the first unsigned answer.

**Fix.** It takes its id only from signed amendments, which recovering peers serve too. **Cost:** none.

**Test:** the script.
