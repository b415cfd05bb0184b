# Installs that receive blobs are refused on full links

**Found** by an independent model-run check of mirrors. Many of 50 installs exited 4 after 130 s while their other blobs arrived.

**Cause.** Each blob had its own retry window.

**Fix.** For an install, every verified frame of any blob restarts the window. See [Slow sources](../../slow-sources.md).

**Cost.** An install with one unreachable blob is refused only after its other downloads.

**Test.** tests/system/mirror/crowd_on_full_links_is_refused.py, and in CI `install_that_verifies_other_blobs_outlasts_the_window_of_a_refused_one`.
