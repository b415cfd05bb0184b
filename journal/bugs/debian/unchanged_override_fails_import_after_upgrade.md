# An unchanged override failed the import after an upgrade

- **Found by** an independent model-run check of the Debian connector.
- **Symptom.** In a directory of 0.2.0, an edit of another source's table was reported as a change of a retained source. After `follow`, undoing the edit did not help.
- **Cause.** A missing record of the applied overrides was taken for none, and then saved.
- **Fix.** It is saved as `unknown`, and the overrides are compared with the recipe until they match. To assume that they match would silently ignore a real change.
- **Cost.** That one comparison does not notice a removed `extra_dependencies` entry, or the replacement of one `.buildinfo` with another.
- **Test.** The script, and `unrecorded_overrides_are_compared_with_the_retained_recipe`.
