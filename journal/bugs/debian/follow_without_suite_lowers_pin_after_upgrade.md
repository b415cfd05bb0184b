# `follow` without the security suite rebuilt a program with the unfixed library

- **Found by** an independent model-run check of the Debian connector.
- **Symptom.** In a directory of 0.2.0 it started, and apt installed the result as an upgrade.
- **Cause.** Without `suites.txt` it accepted a lower pin that already had a file, and some kept recipe nearly always has that pin.
- **Fix.** That exemption is removed. Such a directory does not show whether a suite is missing or the archive has withdrawn a version.
- **Cost.** After a withdrawal, `follow` refuses to start in a directory of 0.2.0, as 0.2.0 did, and names the file.
- **Test.** The script, and `follow_refuses_an_existing_lower_pin_if_no_suites_are_recorded`.
