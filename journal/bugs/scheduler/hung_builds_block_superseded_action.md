# Hung builds kept a superseded action from its last vote

**Found by** an independent model-run test of the scheduler.

**Symptom.** An action of 12 s that lacked one vote took about 450 s.

**Cause.** It shared the background reservations with eight hung builds. Its builder was also redirected to an unreachable node every 20 s, and each absence withdrew the request.

**Fix and cost.** Background jobs that are expected to finish have their own account, which divides the same total share further. A builder that returns from a redirect stays for 10 minutes, so the load of the nodes evens out later.

**Tests.** `a_superseded_action_with_votes_shares_no_reservations_with_hung_builds`. Only the script covers the redirects.
