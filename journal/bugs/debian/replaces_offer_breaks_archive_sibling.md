# A `+~x` offer broke a sibling in the archive

- **Found by** an independent model-run test of publishing and Debian.
- **Cause.** Siblings were adjusted only for the channel's sources, and before the replacers were marked.
- **Fix.** One last pass revises every candidate from the archive whose `Breaks` or `Conflicts` would exclude a revision, until none
  does.
- **Cost.** More archive files get `+~r0`.
- **Test.** The script, and `full_upgrade_installs_every_security_update_and_removes_nothing`.
