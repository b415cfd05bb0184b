# `promote` passed a lost output while the mirrors were silent

Found by an independent model-run check of wrong answers. With all mirrors paused, `promote` published a release whose library no node had.

**Cause.** `list_unserved_packages` took no answer for an empty list.

**Fix.** It asks again for 20 s, and then exits 4. A release that only adds or removes packages still passes, since the target's
packages keep their outputs. **Cost:** any other promotion needs a mirror, or `--allow-regressions`.

**Test.** tests/system/publisher/promote_needs_an_answer_from_a_mirror.sh.
