# The supervisor patched the end of a longer instruction

Found by an independent model-run test of the sandbox. An inline `renameat2` after `mov r8d, 1` became `write` from its second execution on.

**Cause.** Call sites were matched by their last bytes, and `41 b8 ...` ends like `mov eax, N`.

**Fix.** Version 3 decodes the preceding 128 bytes with iced-x86 from each of the first 15 offsets, and patches only if every valid decoding has an instruction boundary at the displaced code. The scan before a first thread skips static executables other than Go's, whose code can hold constants. The stub also preserves the flags. Rejecting only a REX prefix was not enough: `lea edi, [rax + 1]` has the same ending. The proof assumes that those 128 bytes are code. Any other site stops for the supervisor at each call.

**Cost.** Threaded static programs stop at unpatched sites; new dependency iced-x86.

**Tests.** `instruction_that_ends_like_a_call_site_is_not_patched`, `scan_before_the_first_thread_patches_only_call_sites`, and the script `sandbox/call_site_mispatched` in tests/system.
