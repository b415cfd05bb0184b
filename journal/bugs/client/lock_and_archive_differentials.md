# `verify` and the installer read one file differently

**Symptom.** `hearth verify` exited 0 although npm or uv would install other contents than it had compared, and `import npm --rebuild` published a private repository.

**Cause.** The parsers accepted whatever they could read. The sources of npm 11 (`tar`, `ssri`, `pacote`, `arborist`) show more:

| Input | npm |
|---|---|
| A header with a misplaced link name, an empty name or a bad base-256 number | skips the header, and reads the contents as headers |
| Members after the end marker | stops there. The first parser assumed the opposite |
| A pax record with a padded length | ignores it |
| U+FEFF in `integrity` | splits there, and accepts either hash |
| A link, or `hasShrinkwrap` | installs what the lock does not hash |

One struct read both Python formats, so a field that the installer ignores could hide an entry. Git ran with the user's settings, so `insteadOf` and `.netrc` applied to a stranger's URL.

**Fix.** Each parser accepts only the forms with one meaning, and an entry that its hash does not decide is `not covered`. Git runs with an empty home and environment, and only against
public hosts, because a host on the user's network may need no password. The stricter tar reader still accepts 335 real npm tarballs, back to those of gulp 3.
