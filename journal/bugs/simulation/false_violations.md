# The simulator reported violations of its own

**Found by.** Model-run sweeps of unused seeds.

| Seeds | Symptom | Cause | Fix |
|---|---|---|---|
| 2795, 700992, 810176 | A node exits with "Address already in use" | The simulated kernel ignored the UDP socket that reserves a port, so two nodes drew the same one | A second UDP socket on a port fails |
| 700745, 700887, 810322 | A release does not install | A scenario interrupted a publication that was logged, and then awaited the release that it superseded | The wait first completes that publication, within the same timeout |
| 810130 | A mirror panics in redb | Bits were flipped in `state.redb`. The store caught the panic and the mirror rebuilt that file from the log, so no data was at risk, but the panic hook counted a crash | A panic in redb on a machine with damaged files is only logged. An exit still counts |

The last exemption is still needed although a mirror now derives its state again after damage. redb parses pages at open before it verifies them,
and the hook runs before the store catches the panic. `a_bit_flip_in_a_page_header_of_a_closed_file_changes_no_row` in hearth-store causes 22 such
panics in a release build, and each open reports corruption or returns every row.

**Tests.** The seeds. They depend on the binary's timing, so none is kept in CI.
