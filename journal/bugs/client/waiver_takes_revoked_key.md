# A waiver took the variant of a revoked key, or mixed two runs

Found by reading the code. A new install took bytes that only a revoked key had signed. A package could also get a
waived tool beside another run of a library that the tool embeds.

**Cause.** The resolver ignored revocations, and checked only runtime inputs.

**Fix.** A revoked key's run applies only if the profile has it, so that `audit` still reports it. No waiver applies to
a build whose local input is in the closure of the same requested package.

**Cost.** Revoking a builder key, even of a retired machine, makes new installs of its variants need another waiver or a
local build.

**Test.** `no_waiver_adds_the_variant_of_a_revoked_key` and `no_waiver_applies_beside_a_local_input_of_the_waived_build`
in crates/hearth/tests/client/variants.rs.
