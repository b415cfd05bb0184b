# A machine got no fixes after a change of channel

Found by an independent model-run test of publishing and Debian. staging's `+~r4` was above stable's `+~r3`.

**Cause.** The method ignored the installed versions.

**Fix.** A build is raised above an installed revision that the history lacks, unless its built version is lower. Equal revisions
of two channels are not told apart until the file changes again. Cost: an identical file may be downloaded again.

**Test.** `build_replaces_a_higher_revision_from_another_channel`.
