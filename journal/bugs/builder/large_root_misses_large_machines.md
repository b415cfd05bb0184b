# A large root missed the large machines

Found by an independent model-run check of [the quota errors](../../quota-errors.md).
With 20 small machines and 4 large ones, a package was `unbuildable` for 110 s. The quota error for root layers caused it.

**Cause.** That error excludes one machine, so each small one built the layers in turn.

**Fix.** It is undone: oversized root layers are an exceeded limit again. Fleets of unequal machines are more common than [equal offers with unequal quotas](oversized_root_layers_do_not_move.md).

**Test.** The script, which CI skips.
