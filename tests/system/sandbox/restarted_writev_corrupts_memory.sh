#!/bin/bash
# X4 ("A sealed build computes what it would on an ordinary Linux machine"). Regression: 4ae497b passes.
# Trigger: a coroutine with a stack of 16 KiB blocks in writev with 1,024 buffers, and a child exits meanwhile. The program handles short writes.
# Expected: its other memory is unchanged. Got: the tracer copies the 16 KiB vector below the stack, over the program's data, and the
# build succeeds. CONTROL=1 omits the child that exits.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_programs.sh"
has_child=1; is_control && has_child=0
write_root_package
compile_with_headers write_buffers <<SOURCE
struct { char table[8192], stack[16384]; } memory;
char data[1024]; struct iovec buffers[1024]; int pipe_ends[2]; ucontext_t main_context, coroutine;
void write_buffers(void) {
  for (long index = 0, length; index < 1024; index += length / sizeof data)
    if ((length = writev(pipe_ends[1], buffers + index, 1024 - index)) < 0) exit(1);
}
int main(void) {
  int changed_count = 0;
  for (int index = 0; index < 1024; index++) buffers[index] = (struct iovec){data, sizeof data};
  pipe(pipe_ends);
  if (!fork()) { close(pipe_ends[1]); sleep(3); while (read(pipe_ends[0], data, sizeof data) > 0) {} _exit(0); }
  if ($has_child && !fork()) { sleep(1); _exit(0); }
  getcontext(&coroutine);
  coroutine.uc_stack = (stack_t){.ss_sp = memory.stack, .ss_size = sizeof memory.stack};
  coroutine.uc_link = &main_context;
  makecontext(&coroutine, write_buffers, 0);
  swapcontext(&main_context, &coroutine);
  for (int index = 0; index < sizeof memory.table; index++) changed_count += memory.table[index] != 0;
  printf("%d", changed_count);
}
SOURCE
write_recipe sealed <<<"write_buffers >\$out/result"
write_recipe isolated '' 'profile = "isolated"' <<<"write_buffers >\$out/result"
echo "outside the sandbox: $("$ROOT/bin/write_buffers")"
report_comparison "changed bytes of an unrelated array, sealed and isolated" "0 0" "$(build_result sealed) $(build_result isolated)"
