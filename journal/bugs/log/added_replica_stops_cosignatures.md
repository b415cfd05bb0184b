# log/added_replica_stops_cosignatures

Found by an independent model-run test of the keys of majorities. A cosigner with the keys of three replicas answered 403 for good once there were four.

**Cause.** The replicas signed only with majorities of the current size. After a 403 the leader guessed, by excluding the highest id.

**Fix.** After a 403 it takes the next earlier charter of which a majority remains, and the replicas sign for such a majority too. That gives no new power: the same members held that
key before, and each still signs only a tree that it has applied.

**Cost.** After a change of the leader, 1 s for each charter that is later than the cosigner's keys.

**Test.** The script.
