# `diff` omitted differences beside a differing member

**Found by.** An independent model-run test of the client.

**Symptom.** It showed no pax records, owner names or zip extra fields, nor content after a tar's end marker or under a
repeated zip name.

**Cause.** Byte ranges are hidden once a member differs, and members had only four header fields.

**Fix.** Those fields, entry types, device numbers, comments and the gzip header are compared too. A tar is read past
its end marker. A zip with a repeated name is compared as bytes, because the library exposes only the last such member.

**Cost.** It caused client/diff_does_not_open_valid_tar.md.

**Test.** The script, which CI requires.
