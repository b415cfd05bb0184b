# A later publisher draws for a moved channel

Found by an independent model-run test. After `stable` left a domain, a new key of `staging` published the recipe of a superseded
release of `stable`, and its draw decided that release.

**Cause.** A domain's only channel keeps the domain when its keys change, although the domain holds releases of channels that have
left.

**Fix.** The leader refuses a key that enters a domain with an undecided release of a former channel, unless that channel has or
had the key. The refusal names both remedies. Deriving a new domain instead was rejected: released clients derive domains from the
amendments alone, and would disagree.

**Cost.** Such a rotation needs the key on the moved channel first, or a new domain and so a rebuild. Keys that a log has already
admitted stay.

**Test.** `no_new_key_enters_a_domain_with_an_unfinished_release_of_a_former_channel` in
crates/hearth-log/tests/replica/limits.rs. The script now follows the advice of the refusal, and then makes its original check.
