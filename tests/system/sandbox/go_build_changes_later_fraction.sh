#!/bin/bash
# X4, X5. Trigger: `go build` compiles five independent packages, and the recipe then writes a file.
# Expected: the file has the same time in every build. Seen: its microseconds differ. CONTROL=1 runs `gofmt` instead.
BUILD_ARGUMENTS='unicode/utf8 math/bits container/list unicode/utf16 encoding' exec "$(dirname "$0")/go_build_changes_later_dates.sh"
