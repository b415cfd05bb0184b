# The variant of a later waiver blocked other installs

Found by an independent model-run test of the client. After an install had taken the second waiver, the next one exited
3.

**Cause.** Every command selected a variant from the policy alone, and compared it with the profile afterwards.

**Fix.** The manifest is the record. A query carries the installed variants, and the resolver prefers them if any waiver
permits them. An installed local build also stays when a waiver is added. `audit` no longer needs a query for each
waiver.

**Cost.** Reordering or adding waivers changes no installed package.

**Test.** `installed_variant_precedes_the_first_waiver` in crates/hearth/tests/client/variants.rs.
