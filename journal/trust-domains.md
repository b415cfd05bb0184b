# Trust domains

## The problem

At f65d1ca a derivation had two draws, but any channel could create derivations, and every channel adopted an existing
action's seed. A review set the risk to 1e-3 for speed. Another channel's publisher then got forged bytes installable on
`stable` after 6,929 draws, and forged `stable`'s own unchanged recipe after 2,149. At the default risk, the quota of
draws allowed 6.8% a day (computed).

## Options

| Option | Result |
|---|---|
| Each channel draws again, with shared bindings | Another channel's forged binding blocks `stable` for ever |
| The k-th draw of a name gets a summable share of the risk | 1e-7 for each name for ever, but draw 5,000 needs 15 votes instead of 8 |
| A fresh quorum when a channel adopts an older binding | Another channel can draw after `stable`'s release |
| **A trust domain in every derivation and action id** | Chosen. The risk becomes a rate over the domain's own builds |

Where the domain enters the ids:

| Option | Result |
|---|---|
| A parameter of `resolve_action`, `ActionSpec` and `DerivationId::new` | About 30 call sites and the run order change, and an action's format is no longer its recipe's. A promotion across domains could reuse the trie |
| **A field of the recipe** | Chosen. No signature changes, and a builder recomputes it as before. It costs 4 bytes a package. `publish`, `review` and `build` convert a collection that is not in domain 0 |

Closure ids and records keep version 2. So a client whose package rebuilds to the same bytes downloads nothing: the
upgrade test's `upgrade` prints "Unchanged".

## The independent check

A model that had not written the design checked it by reading, before it was built. As first worded, it failed:

| Finding | Rule now |
|---|---|
| If initial keys define a domain, curators can add a channel with a stolen, replaced key | Only genesis channels are grouped by their keys. An added channel gets a new domain |
| `stable` replaces a stolen key and `staging` keeps it, so the thief still draws for `stable` | A domain's channels always have equal keys |
| Objects are shared, and a release is checked only where it differs from its parent | Replicas and clients check each recipe's domain. A change of domain is compared with the empty trie |
| Only the leader refused old formats, and a `Schedule` has no format | The first version 3 release ends older releases and draws, on every replica |
| An attacker can give a domain with selected draws the keys that `stable` is about to take | Equal keys alone never join a domain |
| An action's format was inferred from its origin | The row stores it |

It found no extra draw through a shared speculative action, a reopened derivation, `retry`, an abandoned escalation, a
roster change or a local closure. The limits that it listed are in the threat model.

It proposed that a channel whose keys change gets a new domain, and a new amendment, signed by the old and the new keys,
to rotate a whole domain. That was not built: the documented rotation, one channel at a time and signed by the old keys,
would have cost a full rebuild. In the first version built, the changed channel kept the domain and the others left.

## The review of the code

Another model read the code after it was built. It found no way to more than two draws for each derivation that a domain
releases: for the scheduler, a source, an added channel, another domain, a replaced key, or formats 1 and 2 after the first
version 3 release. It found the odds rule's arithmetic and the dispute proof of small networks sound. It found two faults:

| Fault | Rule now |
|---|---|
| A key added to `staging` alone inherited the domain that held `stable`'s releases, and could draw for their unbound actions. Letting the unchanged channels keep it gives the same power to a replaced key | A domain is suspended while its channels' keys differ, and resumes once all are equal. Nobody draws in it meanwhile, so taking a channel's announced keys gains nothing |
| A schedule could abandon any version 2 action, which f65d1ca ignored. A replay of such a log could derive other draws | Only after the first version 3 release |

A rotation still rebuilds nothing. A lasting change to `staging` alone rebuilds both channels, unless `staging` first leaves.
No second review covered the suspension rule.

## Unfinished version 2 work

Letting it finish would have kept two draws available for every version 2 derivation that any channel had released, and
those can be draws for another channel's unbound actions. So only actions that are already drawn finish. The state still
applies version 2 draws before the first version 3 release, because a replay must derive the same leaves.

## What new ids exposed

One planner scenario, `hung_recipes_delay_no_other_release`, failed with the new action ids and no change to the planner.
It had passed by the luck of its draws.
