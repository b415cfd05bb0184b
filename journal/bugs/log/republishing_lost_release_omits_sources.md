# log/republishing_lost_release_omits_sources

Found by an independent model-run check of recoveries. After an accepted loss that gave up a channel's last release, publishing again did not upload the sources that older recipes had lost.

**Cause.** Only a publication that appended no release uploaded the sources of logged recipes.

**Fix.** So does one whose previous release precedes the epoch's base, whose size the replica's status now has. Doing it in every publication after a loss was rejected:
it would cost a request for each source and replica for good.

**Cost.** One more request in each publication, beside the search for missing objects. A replica of a58d3112 omits the size, and a second, unchanged publication then uploads them.

**Test.** The script, and log/republishing_uploads_lost_sources.
