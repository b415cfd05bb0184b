# `sync` copied another profile's diverging sibling

**Found by.** An independent model-run test of the client.

**Symptom.** A project that listed only an accepted output got the bytes of a local run that had not reproduced it.

**Cause.** `find_installed` matched closure ids, which such a sibling shares with the accepted output.

**Fix.** It declines another profile's generation if the locked closures use a local run with several outputs.

**Cost.** The first `sync` of such a project needs a query.

**Rejected.** `required_outputs` cannot identify the sibling, because it lists the accepted outputs too.

**Test.** tests/system/client/sync_takes_unwitnessed_sibling.sh.
CI requires tests/system/client/diverging_sibling_reaches_pin_or_project.sh.
