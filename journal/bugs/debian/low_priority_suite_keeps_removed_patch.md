# A suite of low priority kept a removed patch installed

**Found by.** An independent model-run test of apt.

**Symptom.** The channel removed a library's patch and dropped its exact dependent. If a suite such as experimental had a later version
of that dependent, it never returned to the archive's file, and the patch stayed.

**Cause.** `parse_installed_policies` took every later version that is not apt's candidate as the sign of a pin.

**Fix.** Only a version of priority 500 or more counts. The method never selects one of a lower priority.

**Cost.** None.

**Test.** The script, and `later_version_in_a_suite_of_low_priority_is_no_pin`.
