# A project's program ran on the global profile's variant

**Found by.** An independent model-run check of the client.

**Symptom.** Started by a global program, a project's program ran on a waived variant instead of the local one that it was built against.

**Cause.** A view skipped an output whose closure id it had, but all variants share that id.

**Fix.** It compares the contents of the whole closure when the two come from different profiles.

**Test.** The script, and the seeded `enclosing_root_is_visible_exactly_if_it_agrees_on_each_variant`.
