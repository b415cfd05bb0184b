# A sealed program died of its own seccomp allow-list

**Found by.** An independent model-run differential test of the sandbox.

**Symptom.** A program whose filter allows only its own calls got SIGSYS at a `write`, also with 4ae497b.

**Cause.** The stub reports events with `tuxcall`, and its clock functions make calls that the kernel's vDSO does not. Linux applies the strictest result of all filters.

**Fix.** In version 3, the supervisor installs a copy of the filter whose first instructions allow `tuxcall`, and those clock calls from the stub's page.

**Cost.** One more stop for each installed filter.

**Test.** `own_allow_list_admits_the_stubs_calls`.

**Open.** The copy needs up to 32 KiB of the program's memory. Below the stack of a goroutine or another thread it could overwrite data, so such a filter stays unchanged.
A filter also still sees each call that the tracer substitutes (`socket`, `sendto`, `recvmsg`, `poll`, `utimensat`, `seccomp`), and the stub's calls after `execve`.
Allowing those numbers would disable the program's own rules for them. Each would need a marker in an unused argument, which was not built. The script is expected to fail.
