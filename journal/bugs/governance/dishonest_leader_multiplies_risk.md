# A dishonest leader multiplied the forgery risk

**Found by** a model-run review of the threat model.

**Symptom.** At a target of 0.002 for each draw, colluders won 0.0115 of 10,000 draws if they could pick among ten seeds. The risks before and after a
change of the target policy also added.

**Cause.** A leader picks the majority whose shares make the seed, and the rule assumed one seed and one policy.

**Fix.** Version 2 of the rules (`../rules-version.md`) divides the target's risk by the number of majorities. An action whose replicas or whose policy's
test changed passes only by the count clause. No replica gives a share under older rules, so a leader cannot omit the leaf. A threshold signature would make
the seed unique, but needs a distributed key generation at every change of the replicas, and a `Seed` entry that released clients cannot read.

**Cost.** With five replicas, 9 votes instead of 8 on 400 equal operators, and none more where the count clause decides. An action that is open at such a change needs 41.

**Tests.** `seed_choices.rs` in the tests of `hearth-state` and `hearth-evidence`, and tests/system/upgrade/upgrade_seeds_pending_schedule.py.

**Later.** Under version 2 a client did not divide its own risk: no bundle showed the version of the rules, so it would have withdrawn earlier acceptances.
Version 3 puts the divisor in the seed, and also covers a leader with several histories: see `journal/rooted-seeds.md`.
