# Colluders' late votes hide the record that a waiver needs

**Found** by an independent model-run test. With 43 MiB of colluders' votes before those of the waived operator, an install asked for 16 local builds.

**Cause.** Optional records were truncated to a third of the free space, even if all of them fitted.

**Fix.** The assembler includes all of them, and truncates only if the encoded bundle exceeds its limit. That may cost a second assembly. See [message sizes](../../message-sizes.md).

**Test.** tests/system/mirror/colluders_late_votes_hide_waived_record.py.
