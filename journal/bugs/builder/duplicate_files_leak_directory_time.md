# Equal files in an input leaked the time of its download

**Found by.** An independent model-run check of the operators' tools.

**Symptom.** A deterministic `tar` of a source differed between builders that had just downloaded it and those that had restarted since, so the package became local.

**Cause.** A download makes equal files hard links, and the normalization replaces each with a copy, which changes its directory's time. It compared the directory's status from before that, and so left the time alone.

**Fix.** It reads each directory's status again after its children, for one more `stat` each. Every version now shows the documented 1980-01-02. An output that was accepted with the leaked time no longer reproduces; before, it did so only on a fresh download.

**Tests.** The script, and `directory_keeps_the_time_of_an_input_when_a_hard_link_in_it_is_copied`.
