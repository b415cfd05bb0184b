# A revision hid `1.2a`

- **Found by** an independent model-run test of publishing and Debian.
- **Symptom.** The machine kept `1.2+~r1`.
- **Cause.** `+~r` sorts above a letter, and only raised versions were compared with the archive.
- **Fix.** Every installed binary with a revision is compared.
- **Cost.** Two runs of `apt-cache` at each update. A first install still takes the revision, and the next update replaces it.
- **Test.** `revision_hides_no_update_and_defeats_no_replaces`.
