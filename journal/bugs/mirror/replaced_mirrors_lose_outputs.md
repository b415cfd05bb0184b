# Replacing all holders of a blob lost it

An independent model-run test of the operator's tools found it with tests/system/mirror/replaced_mirrors_lose_outputs.py. [mirror/replaced_mirrors_hand_over_nothing.md](replaced_mirrors_hand_over_nothing.md) has the cause, the fix and the test.
