# shellcheck shell=bash
# shellcheck source=/dev/null
. "$(dirname "${BASH_SOURCE[0]}")/sandbox.sh"
# Compiles the C source on stdin to the program $1 of the root, with the common headers included.
compile_with_headers() {
  local header options=()
  for header in errno fcntl pthread signal stdio stdlib string time ucontext unistd sys/epoll sys/socket sys/stat sys/time sys/uio sys/wait; do
    options+=(-include "$header.h")
  done
  compile_program "$1" "${options[@]}"
}
