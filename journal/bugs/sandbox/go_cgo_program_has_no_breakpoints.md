# A cgo program from Go 1.26 had no breakpoints

Found by an independent model-run test of the clock.

**Cause.** Its symbol table has no text address, and the supervisor took the entry point for Go's own.

**Fix.** It reads the address from `moduledata` in the section `.go.module`, after checking that this points to the table.

**Cost.** None known.

**Test.** The script `sandbox/go_cgo_program_has_no_breakpoints`, with Go 1.26.3.
