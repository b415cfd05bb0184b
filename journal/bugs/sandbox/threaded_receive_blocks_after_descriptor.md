# `recv` with `MSG_WAITALL` blocked after a descriptor in a threaded process

Found by a model-run review of the sandbox.

**Cause.** A passed descriptor and a signal that another thread has dequeued end the call with the same result, and the tracer continued both.

**Fix.** On a Unix socket the tracer runs `recvmsg` in place of `recvfrom`, and does not continue a call with `MSG_CTRUNC`, or one at urgent data. This replaces the rule for single-threaded processes, which still blocked if an ignored signal came with the descriptor.

**Cost.** 72 bytes below the thread's red zone, and two more `ptrace` requests at each call exit. With `SO_PASSCRED` every receive has that flag, so an ignored signal can shorten one.

**Tests.** `passed_descriptor_ends_a_receive_that_waits_for_all_data`.
