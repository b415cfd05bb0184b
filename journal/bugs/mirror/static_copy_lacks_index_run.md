# The documented copy of a running mirror was unusable

**Found** by an independent model-run test of the mirrors. After a copy of over two minutes, the saved head named deleted runs.

**Cause.** The procedure copied the runs long after the head.

**Fix.** It keeps the runs with hard links first.

**Cost.** None.

**Test.** Only the script, which takes over two minutes. The script is tests/system/mirror/static_copy_lacks_index_run.py.
