# Eviction lost an accepted output

**Found** by an independent model-run test of the known issues. A sealed recipe recorded the type of its file system. After its eviction the builders moved to another one, and no rebuild gave the accepted bytes.

**Cause.** All three holders took `sealed` for reproducible, and evicted.

**Fix.** The first mirror of a blob's placement, its primary, never evicts a command's output. Another deletes its copy only after the primary confirms one, and remembers the id, so that it copies the output back if an amendment makes it the primary. `has-blobs` was rejected as the confirmation: a mirror without `url` would ask itself, and two mirrors with different charters would each trust the other.

**Cost.** One copy of every accepted output of a command stays for good. After a primary loses its disk, its share of history is rebuilt. A primary that lies leaves only the rebuild.

**Test.** `the_last_copy_of_a_command_output_is_kept_and_follows_the_charter` and `a_command_output_is_not_evicted_while_its_primary_mirror_is_down`, and tests/system/mirror/eviction_loses_sealed_output.py.
