// The page that replaces the first page of a sealed process's vDSO. See stub.rs.
//
// It is a complete ELF shared object, so every reader of the auxiliary vector finds valid symbols,
// and an unwinder finds the frame of a thread that is cancelled in a blocking call.
//
// It is assembled once for each `StubVariant`, so every label has the number of the image in its name.

// Makes the call with the marker that the seccomp filter allows: the low half of the instruction
// pointer in the high half of r9. No call that the stub handles has a wider sixth argument.
// With `is_trapped` of 1, the marker is invalid.
.macro hearth_marked_syscall is_trapped=0
    lea r11, [rip + 9f + \is_trapped]
    shl r11, 32
    mov r9d, [rsp + 8]
    or r9, r11
    mov rax, [rsp]
    syscall
9:
.endm

// Stops for the supervisor. r9 holds the number of the call, and the other arguments are unchanged.
.macro hearth_notify event
    or r9d, \event << 16
    mov eax, {notification_call}
    syscall
.endm

.macro hearth_notify_about_call event
    mov r9d, [rsp]
    hearth_notify \event
.endm

// Reports the result in rax with the event in rcx, and sets rax to the result of the whole call.
.macro hearth_report_result
    shl rax, 32
    add ecx, [rsp]
    lea r9, [rax + rcx]
    mov eax, {notification_call}
    syscall
.endm

// Sets rax to the OR of the first two words of the socket option r11d of descriptor rdi, or to 0.
.macro hearth_read_socket_option
    mov [rsp - 8], rsi
    mov [rsp - 16], rdx
    mov [rsp - 24], r10
    mov r9, r8
    mov esi, 1                          // SOL_SOCKET
    mov edx, r11d
    lea r10, [rsp - 40]
    lea r8, [rsp - 48]
    xor eax, eax
    mov [r10], rax
    mov [r10 + 8], rax
    mov dword ptr [r8], 16
    mov al, {getsockopt}
    syscall
    mov rax, [r10]
    or rax, [r10 + 8]
    mov r8, r9
    mov r10, [rsp - 24]
    mov rdx, [rsp - 16]
    mov rsi, [rsp - 8]
.endm

// Sets rax to the timestamp at `address`, in nanoseconds. The seconds must be below 2^33.
.macro hearth_load_time address
    imul rax, [\address], 1000000000
    mov edx, [\address + 8]
    add rax, rdx
.endm

// Adjusts `register`, an offset in `steps`, to the address at which the whole segment is attached.
.macro hearth_relocate register
.if {is_relocated}
    add \register, [{segment_displacement}]
.endif
.endm

// Corrects the structure at rcx, whose layout the arguments give, and returns 0 to the caller.
.macro hearth_fix_status mode, size, blocks, block_size, device, procfs_device, access, modification, change, birth
    test rax, rax
    jnz .L{image}_hearth_return
    // Bit 0 of r11d: the file has content whose next change needs a new time. Bit 1: it is a regular
    // file, for which a polling loop may have waited. Neither holds in procfs.
    xor r11d, r11d
    mov r9d, [rcx + \mode]
    and r9d, 0xf000
    cmp r9d, 0x4000                     // S_IFDIR
    jne 7f
    mov qword ptr [rcx + \size], 4096
.if {version} >= 3
    cmp [rcx + 16], eax                 // the link count depends on the file system, unless it is 0
    je 6f
    mov dword ptr [rcx + 16], 1
6:
.endif
    inc r11d
7:
    cmp r9d, 0x8000                     // S_IFREG
    jne 8f
    cmp rax, [rcx + \size]
    adc r11d, 2
8:
    mov r9, [rcx + \size]
    add r9, 511
    shr r9, 9
    mov [rcx + \blocks], r9
    mov dword ptr [rcx + \block_size], 4096
    mov r9, [rcx + \device]
    cmp r9, [\procfs_device]
    cmove r11d, eax
    mov eax, \access | \modification << 8 | \change << 16 | \birth << 24
    call .L{image}_hearth_fix_times
    xor eax, eax
    jmp .L{image}_hearth_return
.endm

// Adds the path of a status call or an open to `missing_paths`. It replaces the latest entry if their
// last components are equal, so that a search of PATH takes one slot. A call that has succeeded
// empties that entry if it has the same path. The result in rax is preserved.
.macro hearth_record_missing_path
    mov [rsp - 8], rax
    cmp rax, -{enoent}
    je 3f
    test rax, rax
    js 8f
    cmp dword ptr [{missing_path_count}], 0
    je 8f
3:
    mov rax, [rsp]
    cmp rax, {call_count}
    jae 8f
    cmp eax, {fstat}
    je 8f
    movzx eax, byte ptr [{call_classes} + rax]
    mov r11, rdi
    cmp al, {class_stat}
    je 3f
    cmp al, {class_open}
    je 3f
    mov ecx, 1 << {class_stat_at} | 1 << {class_statx} | 1 << {class_open_at}
    bt ecx, eax
    jnc 8f
    cmp edi, {at_fdcwd}
    jne 8f
    mov r11, rsi
3:
    test r11, r11
    jz 8f
    xor ecx, ecx                        // the length, with the terminator
4:
    xor r9d, r9d                        // the hash of the component
5:
    movzx eax, byte ptr [r11 + rcx]
    inc ecx
    cmp al, 0x2f
    je 4b
    imul r9d, r9d, 127
    add r9d, eax
    test al, al
    jnz 5b
    cmp ecx, {missing_path_bytes}
    ja 8f
    mov eax, [{missing_path_count}]
    cmp qword ptr [rsp - 8], 0
    jl 5f
    dec eax
    and eax, {missing_path_slot_count} - 1
    imul eax, eax, {missing_path_bytes}
4:
    mov r9b, [r11 + rcx - 1]
    cmp [{missing_paths} - 1 + rax + rcx], r9b
    jne 8f
    dec ecx
    jnz 4b
    mov [{missing_paths} + rax], cl
    jmp 8f
5:
    test eax, eax
    jz 6f
    cmp r9d, [{missing_name_hash}]
    je 7f
6:
    inc eax
    mov [{missing_name_hash}], r9d
    mov [{missing_path_count}], eax
7:
    dec eax
    and eax, {missing_path_slot_count} - 1
    imul eax, eax, {missing_path_bytes}
7:
    mov r9b, [r11 + rcx - 1]
    mov [{missing_paths} - 1 + rax + rcx], r9b
    dec ecx
    jnz 7b
8:
    mov rax, [rsp - 8]
.endm

.macro hearth_segment type, start, end, alignment
    .long \type, 5
    .quad \start - hearth_stub_{image}_start, \start - hearth_stub_{image}_start, \start - hearth_stub_{image}_start
    .quad \end - \start, \end - \start, \alignment
.endm

.macro hearth_symbol name, code
    .long \name - .L{image}_hearth_strings
    .byte 0x12, 0                       // a global function
    .short 1
    .quad \code - hearth_stub_{image}_start, 0
.endm

.pushsection .rodata.hearth_stub, "a"
.globl hearth_stub_{image}_start, hearth_stub_{image}_bootstrap, hearth_stub_{image}_entry, hearth_stub_{image}_leave, hearth_stub_{image}_path, hearth_stub_{image}_end
.hidden hearth_stub_{image}_start, hearth_stub_{image}_bootstrap, hearth_stub_{image}_entry, hearth_stub_{image}_leave, hearth_stub_{image}_path, hearth_stub_{image}_end
.balign 16
hearth_stub_{image}_start:
    .byte 0x7f, 0x45, 0x4c, 0x46, 2, 1, 1, 0
    .quad 0
    .short 3, 62                        // ET_DYN, EM_X86_64
    .long 1
    .quad 0, 64, 0
    .long 0
    .short 64, 56, 3, 64, 0, 0
    hearth_segment 1, hearth_stub_{image}_start, hearth_stub_{image}_end, 4096                 // PT_LOAD
    hearth_segment 2, .L{image}_hearth_dynamic, .L{image}_hearth_symbols, 8                    // PT_DYNAMIC
    hearth_segment 0x6474e550, .L{image}_hearth_frame_header, .L{image}_hearth_common_frame, 4 // PT_GNU_EH_FRAME
.L{image}_hearth_dynamic:
    .quad 4, .L{image}_hearth_hash - hearth_stub_{image}_start                                 // DT_HASH
    .quad 5, .L{image}_hearth_strings - hearth_stub_{image}_start                              // DT_STRTAB
    .quad 6, .L{image}_hearth_symbols - hearth_stub_{image}_start                              // DT_SYMTAB
    .quad 10, hearth_stub_{image}_path - .L{image}_hearth_strings                              // DT_STRSZ
    .quad 11, 24                                                               // DT_SYMENT
    .quad 14, .L{image}_hearth_library_name - .L{image}_hearth_strings                         // DT_SONAME
    .quad 0x6ffffffc, .L{image}_hearth_versions - hearth_stub_{image}_start                    // DT_VERDEF
    .quad 0x6ffffff0, .L{image}_hearth_symbol_versions - hearth_stub_{image}_start             // DT_VERSYM
    .quad 0, 0
.L{image}_hearth_symbols:
    .quad 0, 0, 0
    hearth_symbol .L{image}_hearth_clock_gettime_name, .L{image}_hearth_clock_gettime
    hearth_symbol .L{image}_hearth_getcpu_name, .L{image}_hearth_getcpu
    hearth_symbol .L{image}_hearth_gettimeofday_name, .L{image}_hearth_gettimeofday
    hearth_symbol .L{image}_hearth_time_name, .L{image}_hearth_time
.L{image}_hearth_hash:
    .long 1, 5, 1, 0, 2, 3, 4, 0        // one bucket, whose chain has all symbols
.L{image}_hearth_versions:                      // Go requires one
    .short 1, 0, 2, 1
    .long 0x03ae75f6, 20, 0, .L{image}_hearth_version_name - .L{image}_hearth_strings, 0
.L{image}_hearth_symbol_versions:
    .short 0, 2, 2, 2, 2, 0
.L{image}_hearth_frame_header:
    .byte 1, 0x1b, 0xff, 0xff           // a relative pointer to the frames, and no search table
    .long 4
.L{image}_hearth_common_frame:
    .long 20, 0
    .byte 1, 0x7a, 0x52, 0, 1, 0x78, 16, 1, 0x1b
.if {version} >= 3
    .byte 0x0c, 7, 0xa0, 1              // the caller's stack pointer is rsp + 160
    .byte 0x90, 18, 0                   // its instruction pointer is stored 144 bytes below that
.else
    .byte 0x0c, 7, 0x98, 1              // the caller's stack pointer is rsp + 152
    .byte 0x90, 17, 0                   // its instruction pointer is stored 136 bytes below that
.endif
    .long 16, 28
    .long .L{image}_hearth_dispatch - ., .L{image}_hearth_leave + 1 - .L{image}_hearth_dispatch, 0
    .long 0
.L{image}_hearth_strings:
    .byte 0
.L{image}_hearth_library_name: .asciz "linux-vdso.so.1"
.L{image}_hearth_version_name: .asciz "LINUX_2.6"
.L{image}_hearth_clock_gettime_name: .asciz "__vdso_clock_gettime"
.L{image}_hearth_getcpu_name: .asciz "__vdso_getcpu"
.L{image}_hearth_gettimeofday_name: .asciz "__vdso_gettimeofday"
.L{image}_hearth_time_name: .asciz "__vdso_time"
hearth_stub_{image}_path: .asciz "/dev/.hearth/substitute"

// Reports that the program's own mappings are in the way, if the call failed with `error`.
.macro hearth_check_mapping error
.if {version} >= 3
    cmp rax, -\error
    jne 9f
    hearth_notify {event_address_conflict}
9:
.endif
.endm

// Runs before the program's entry point, which is in r12. r13 holds the id of the shared segment,
// r14 the value of `watch_start`, and rbx that of `has_own_filter`. If r15 is not 0, `cpuid` is made to fault.
hearth_stub_{image}_bootstrap:
    mov edi, {private_address}
    mov esi, 8192 + 4096 * {is_relocated}
    mov edx, 7                          // PROT_READ | PROT_WRITE | PROT_EXEC
    mov r10d, 0x100022                  // MAP_FIXED_NOREPLACE | MAP_ANONYMOUS | MAP_PRIVATE
    xor r9d, r9d
    mov eax, {mmap}
    syscall
    hearth_check_mapping {eexist}
    mov edi, r13d
    mov edx, 0x1000                     // SHM_RDONLY, and the size of a page
    mov eax, {shmat}
.if {is_relocated}
    xor esi, esi
    syscall
    mov rdi, rax
    mov r8d, {shared_address}
    sub rax, r8
    mov [{segment_displacement}], rax
    mov r10d, 3                         // MREMAP_MAYMOVE | MREMAP_FIXED; an old size of 0 makes an alias
    mov eax, {mremap}
.else
    mov esi, {shared_address}
.endif
    syscall
    hearth_check_mapping {einval}
.if {version} >= 4
    test ebx, ebx
    jz 2f
    mov [{has_own_filter}], bl
    xor ebx, ebx
2:
.endif
    test r14, r14
    jz 2f
    mov [{watch_start}], r14
2:
    test r15, r15
    jz 2f
    mov edi, 0x1012                     // ARCH_SET_CPUID
    xor esi, esi
    mov eax, {arch_prctl}
    syscall
2:
    xor eax, eax
    xor edx, edx                        // no finalizer
    jmp r12

.L{image}_hearth_getcpu:
    mov ecx, {getcpu}
.L{image}_hearth_call_from_vdso:
    mov eax, ecx
    syscall
    ret

// Sets rax and rdx to the seconds and nanoseconds of the next reading that the supervisor has granted.
// Without one it jumps to `fallback`, which makes the call that the filter sends to the supervisor.
.macro hearth_take_reading fallback
    mov rdx, [{reading_limit}]
    test rdx, rdx
    jz \fallback
    mov eax, {read_duration}
    lock xadd [{next_reading}], rax
    cmp rdx, [{reading_limit}]          // the grant may have been revoked meanwhile
    jne \fallback
    cmp rax, rdx
    jae \fallback
    xor edx, edx
    mov r8d, 1000000000
    div r8
.endm

.L{image}_hearth_time:
    mov ecx, {time}
    hearth_take_reading .L{image}_hearth_call_from_vdso
    test rdi, rdi
    jz 2f
    mov [rdi], rax
2:
    ret

.L{image}_hearth_gettimeofday:
    mov ecx, {gettimeofday}
    test rdi, rdi
    jz .L{image}_hearth_call_from_vdso
    test rsi, rsi
    jnz .L{image}_hearth_call_from_vdso
    hearth_take_reading .L{image}_hearth_call_from_vdso
    mov [rdi], rax
    mov eax, edx
    xor edx, edx
    mov ecx, 1000
    div ecx
    mov [rdi + 8], rax
    xor eax, eax
    ret

// A monotonic reading is recorded, so that the supervisor can tell the exact duration of a wait whose
// deadline was computed from it.
.L{image}_hearth_clock_gettime:
    test edi, edi                       // CLOCK_REALTIME
    jnz 2f
    hearth_take_reading 2f
    mov [rsi], rax
    mov [rsi + 8], rdx
    xor eax, eax
    ret
2:
    mov eax, {clock_gettime}
    syscall
    cmp edi, 1                          // CLOCK_MONOTONIC
    jne 2f
    test eax, eax
    jnz 2f
    mov eax, {gettid}
    syscall
    movzx ecx, al
    hearth_load_time rsi
    mov [{monotonic_readings} + rcx * 8], rax
    xor eax, eax
2:
    ret

// Runs in place of a `syscall` instruction. rax holds the call's number, and rcx the address at
// which to continue. As with a real system call, only rax, rcx and r11 change.
// `AddressSpace::prepare_for_cancellation` has the offsets of the instructions here and at the end.
hearth_stub_{image}_entry:
    lea rsp, [rsp - 128]                // skip the caller's red zone
.if {version} >= 3
    pushfq
.endif
    push rcx
    push r9
    push rax
.L{image}_hearth_dispatch:
    cmp rax, {call_count}
    jae .L{image}_hearth_unmarked_call
    movzx ecx, byte ptr [{call_classes} + rax]
.if {version} >= 4
    mov r11d, {receive_timeout}
    cmp ecx, {class_read}
    je .L{image}_hearth_run_transfer
.elseif {version} == 3
    cmp ecx, {class_read}
    jne 2f
    hearth_marked_syscall
    jmp .L{image}_hearth_check_space
2:
.endif
    cmp ecx, {class_stat_at}
    je .L{image}_hearth_stat_at
    cmp ecx, {class_open_at}
    je .L{image}_hearth_open_at
    cmp ecx, {class_write}
    je .L{image}_hearth_write
    cmp ecx, {class_stat}
    je .L{image}_hearth_stat
    cmp ecx, {class_statx}
    je .L{image}_hearth_statx
    cmp ecx, {class_open}
    je .L{image}_hearth_open
    cmp ecx, {class_replace}
    je .L{image}_hearth_announce_write
.if {version} >= 3
    cmp eax, {nanosleep}                // only Go's scheduler has its duration at the top of the stack
    jne 2f
    lea r11, [rsp + 160]
    cmp r11, rdi
    jne .L{image}_hearth_unmarked_call
2:
.endif
    cmp ecx, {class_runtime_wait}
    je .L{image}_hearth_run_marked_call
.L{image}_hearth_unmarked_call:                 // the filter decides, as for any other code
    mov rax, [rsp]
    mov r9, [rsp + 8]
    syscall
    jmp .L{image}_hearth_return

.L{image}_hearth_stat:
    hearth_marked_syscall
    mov rcx, rsi
    jmp .L{image}_hearth_fix_stat
.L{image}_hearth_stat_at:
    hearth_marked_syscall
    mov rcx, rdx
.L{image}_hearth_fix_stat:
    hearth_fix_status 24, 48, 64, 56, 0, {procfs_device}, 72, 88, 104, 0
.L{image}_hearth_statx:
.if {version} >= 3
    mov [rsp - 8], r10
    or r10d, 0xc0                       // STATX_MTIME | STATX_CTIME, from which the other times follow
    hearth_marked_syscall
    mov r10, [rsp - 8]
.else
    hearth_marked_syscall
.endif
    mov rcx, r8
    hearth_fix_status 28, 40, 48, 4, 136, {procfs_device_pair}, 64, 112, 96, 80

// The supervisor answers an open only if the path starts with "/pr" or the kernel returns EACCES,
// as it does for the random devices. It is told of every open for writing, except of "/dev/null".
.L{image}_hearth_open:
    mov rcx, rdi
    mov r11d, esi
    jmp .L{image}_hearth_check_path
.L{image}_hearth_open_at:
    mov rcx, rsi
    mov r11d, edx
.L{image}_hearth_check_path:
    cmp rcx, 4096
    jl .L{image}_hearth_run_open
    xor eax, eax                        // collects up to 7 bytes of the path, the first one highest
2:
    shl rax, 8
    or al, [rcx]
    jz 3f
    cmp rax, 0x2f7072
    je .L{image}_hearth_unmarked_call
    inc rcx
    mov r9, rax
    shr r9, 48
    jz 2b
    movabs r9, 0x2f6465762f6e75
    cmp rax, r9
    je .L{image}_hearth_run_open
3:
    test r11d, {write_flags}
    jz .L{image}_hearth_run_open
    hearth_notify_about_call {event_write}
.L{image}_hearth_run_open:
    hearth_marked_syscall
    cmp rax, -{eacces}
    je .L{image}_hearth_unmarked_call
    jmp .L{image}_hearth_check_space

.L{image}_hearth_write:
    cmp qword ptr [{watch_start}], 0
    je .L{image}_hearth_run_write
.L{image}_hearth_announce_write:
    hearth_notify_about_call {event_write}
.L{image}_hearth_run_write:
.if {version} >= 4
    mov r11d, {send_timeout}
.L{image}_hearth_run_transfer:                  // the supervisor times a call on a socket that has the option r11d
    mov eax, [rsp]
    cmp byte ptr [{length_arguments} + rax], 0
    je .L{image}_hearth_run_marked_call
    cmp byte ptr [{has_own_filter}], 0
    jne 2f
    cmp byte ptr [{has_socket_timeouts}], 0
    je .L{image}_hearth_run_marked_call
    cmp eax, {sendfile}
    je 2f
    cmp eax, {splice}
    je 2f
    hearth_read_socket_option
    jz .L{image}_hearth_run_marked_call
2:
    hearth_marked_syscall 1
    jmp .L{image}_hearth_check_space
.endif
.L{image}_hearth_run_marked_call:
    hearth_marked_syscall
.if {version} >= 4
    // A disk error, or a signal that another thread has dequeued, ends the call without a stop.
    cmp byte ptr [{has_own_filter}], 0
    jne .L{image}_hearth_check_space
    mov dword ptr [rsp - 64], {event_final_result} << 16
    jrcxz 2f                            // the supervisor clears rcx if this thread has seen a signal
    mov dword ptr [rsp - 64], {event_short_write} << 16
    cmp eax, -{eintr}
    je 6f
2:
    test eax, eax
    jle .L{image}_hearth_check_space
    mov r9d, [rsp]
    movzx ecx, byte ptr [{length_arguments} + r9]
    mov r11, rdx                        // the requested length
    cmp ecx, {length_third}
    jb .L{image}_hearth_check_space
    je 3f
    mov r11, r10
    cmp ecx, {length_fourth}
    je 3f
    mov r11, r8
    cmp ecx, {length_fifth}
    je 3f
    xor r11d, r11d
    imul ecx, edx, 16
2:
    add r11, [rsi + rcx - 8]
    sub ecx, 16
    jnz 2b
3:
    cmp rax, r11
    je .L{image}_hearth_check_space
    cmp r9d, {readv}
    je 2f
    cmp r9d, {read}
    jne 6f
2:                                      // most short reads are at the end of a file or a pipe's content
    mov [rsp - 56], rax
    mov [rsp - 8], rsi
    mov r9, rdx
    xor esi, esi
    mov edx, 1                          // SEEK_CUR
    mov eax, {lseek}
    syscall
    mov rdx, r9
    mov rsi, [rsp - 8]
    mov rcx, rax
    test rax, rax
    js 4f
    mov rax, [rsp - 56]
    test ecx, {sector_bytes} - 1
    jz 6f
    cmp dword ptr [rsp], {read}
    jne 6f
    lea ecx, [rsi + rax]                // a page of the buffer can have failed
    test ecx, 4095
    jmp 5f
4:
    mov r11d, {low_water_mark}
    hearth_read_socket_option
    cmp eax, 0x7fffffff                 // that of a random stream
    mov rax, [rsp - 56]
5:
    jnz .L{image}_hearth_check_space
6:
    mov ecx, [rsp - 64]
    hearth_report_result
.elseif {version} == 3
    // A signal that another thread has dequeued ends the call without a stop, so the stub reports that.
    jrcxz .L{image}_hearth_check_space  // the supervisor clears rcx if this thread has seen a signal
    cmp eax, -{eintr}
    je 4f
    test eax, eax
    jle .L{image}_hearth_check_space
    mov ecx, [rsp]
    mov r11, rdx                        // the requested length
    cmp ecx, {write}
    je 3f
    mov r11, r10
    cmp ecx, {sendfile}
    je 3f
    cmp ecx, {writev}
    jne .L{image}_hearth_check_space
    xor r11d, r11d
    imul ecx, edx, 16
2:
    add r11, [rsi + rcx - 8]
    sub ecx, 16
    jnz 2b
3:
    cmp rax, r11
    je .L{image}_hearth_check_space
4:
    shl rax, 32
    mov r9d, [rsp]
    lea r9, [r9 + rax + ({event_short_write} << 16)]
    mov eax, {notification_call}
    syscall                             // returns the result of the whole call
.endif
.L{image}_hearth_check_space:
.if {version} >= 5
    cmp rax, -{espipe}                  // the supervisor answers these two for a random device
    je .L{image}_hearth_unmarked_call
    cmp rax, -{einval}
    jne 2f
    cmp dword ptr [rsp], {sendfile}
    je .L{image}_hearth_unmarked_call
2:
.endif
    cmp rax, -{enospc}
    je 2f
    cmp rax, -{edquot}
    jne .L{image}_hearth_return
2:
    hearth_notify_about_call {event_no_space}
    mov rax, -{enospc}                  // the supervisor returns only for "/dev/full"
.L{image}_hearth_return:
.if {version} >= 4
    hearth_record_missing_path
    cmp dword ptr [rsp], {chdir}        // the recorded paths can be relative
    jne 2f
    mov qword ptr [{missing_path_count}], 0
2:
    cmp rax, -{efault}
    jne 2f
    cmp byte ptr [{has_own_filter}], 0
    jne 2f
    mov ecx, {event_final_result} << 16
    hearth_report_result
2:
.endif
.if {version} >= 3
    cmp rax, -{disk_error_0}
    je 2f
    cmp rax, -{disk_error_1}
    je 2f
    cmp rax, -{disk_error_2}
    jne .L{image}_hearth_leave
2:
    mov [rsp - 8], rax
    hearth_notify_about_call {event_disk_error}
    mov rax, [rsp - 8]
.endif
.L{image}_hearth_leave:
hearth_stub_{image}_leave:
    mov r9, [rsp + 8]
    mov rcx, [rsp + 16]
.if {version} >= 3
    push qword ptr [rsp + 24]
    popfq
    lea rsp, [rsp + 160]
.else
    lea rsp, [rsp + 152]
.endif
    jmp rcx

// Replaces the timestamps in the structure at rcx. The bytes of eax are their offsets, and r11d has
// the bits above. `FileClock::get_modification_time` applies the same rules in the supervisor.
.L{image}_hearth_fix_times:
    push rbx
    push rdx
    push rsi
    push rdi
    push r8
    movzx ebx, al
    add rbx, rcx                        // the access time
    movzx edi, ah
    add rdi, rcx                        // the modification time
    shr eax, 16
    movzx esi, al
    add rsi, rcx                        // the change time
    shr eax, 8
    lea r8, [rcx + rax]                 // the birth time, or 0
    cmovz r8, rax
    hearth_load_time rsi
    cmp rax, [{steps}]
    jb .L{image}_hearth_clamp_times
.if {version} >= 5
    // A copy to an overlay's upper layer has a new change time, so only the modification time shows a change.
    cmp byte ptr [{is_root_script}], 0
    je 2f
    cmp dword ptr [rdi + 8], 0
    jne 2f
    cmp qword ptr [rdi], {stored_file_time}
    jl 2f
    mov rdx, [{max_input_time}]
    cmp [rdi], rdx
    jle .L{image}_hearth_clamp_times
2:
.endif
    imul rdx, [{step_count}], 16
    hearth_relocate rdx
    cmp rax, [{steps} - 16 + rdx]
    jae 2f
    and r11d, 2                         // it changed before the current step
2:
    mov rdx, [{watch_start}]
    dec rdx                             // 0 becomes the largest value
    cmp rax, rdx
    ja 2f
    and r11d, 1                         // it has not changed since the process began to sleep
2:
    mov r9d, r11d
    test r9d, r9d
    jz 2f
    hearth_notify {event_status}
2:
    hearth_load_time rsi
    push rax
    call .L{image}_hearth_map_time
    cmp r11, [{latest_file_time}]
    jbe 2f
    mov [{latest_file_time}], r11
    mov qword ptr [{reading_limit}], 0
2:
    mov rsi, rdi
    call .L{image}_hearth_load_kernel_time
    pop rdx
    cmp rax, rdx                        // a time after the change time was set explicitly
    ja 2f
    call .L{image}_hearth_map_time
.if {version} >= 3
    jmp 3f
2:
    mov rax, [rsi]
    shr rax, 33
    jnz 3f
    hearth_load_time rsi
    sub rax, [{first_time_token}]
    cmp rax, {max_step_count}
    jae 3f
    mov ecx, eax
    push rcx
    call .L{image}_hearth_store_step_time
    pop rcx
    shl ecx, 4
    hearth_relocate rcx
    mov r11, [{steps} + rcx]            // the token's access time
    mov rsi, rbx
    call .L{image}_hearth_store_time
    jmp 2f
3:                                      // whether reads update the access time depends on the host
.else
2:
    mov rsi, rbx
    call .L{image}_hearth_load_kernel_time
    inc rax
    jz 2f
.endif
    mov rax, [rdi]
    mov [rbx], rax
    mov eax, [rdi + 8]
    mov [rbx + 8], eax
2:
    mov rsi, r8
    test r8, r8
    jz .L{image}_hearth_times_fixed
    call .L{image}_hearth_map_time
    jmp .L{image}_hearth_times_fixed
.L{image}_hearth_clamp_times:                   // the build has not changed this file
.if {version} >= 3
    mov rax, [rdi]                      // any time but that of an input is the host's
.if {version} >= 4
    cmp rax, {stored_file_time}         // an input of a root layer can have a later whole second
    jl 3f
    cmp dword ptr [rdi + 8], 0
    jne 3f
    movzx edx, word ptr [rcx + {stat_mode_offset}]
    lea r9, [rcx + {stat_access_time_offset}]
    cmp r9, rbx
    je 2f
    movzx edx, word ptr [rcx + {statx_mode_offset}]
2:
    shr edx, 12
    mov r9d, {input_file_types}
.if {version} >= 5
    or r9d, 1 << 1 | 1 << 12            // DT_FIFO and DT_SOCK, which a root script can have dated
.endif
    bt r9d, edx
    jnc 3f
    cmp rax, [{max_input_time}]
    jle 2f
3:
    mov rax, [{epoch}]
2:
.else
    cmp rax, {stored_file_time}
    cmovne rax, [{epoch}]
.endif
    mov [rdi], rax
    mov dword ptr [rdi + 8], 0
    mov [rsi], rax
    mov dword ptr [rsi + 8], 0
.else
    call .L{image}_hearth_clamp_time
    mov rsi, rdi
    call .L{image}_hearth_clamp_time
    mov rax, [rdi]
.endif
    mov [rbx], rax
    mov dword ptr [rbx + 8], 0
    test r8, r8
    jz .L{image}_hearth_times_fixed
    mov [r8], rax
    mov dword ptr [r8 + 8], 0
.L{image}_hearth_times_fixed:
    pop r8
    pop rdi
    pop rsi
    pop rdx
    pop rbx
    ret

.if {version} < 3
// Clamps the timestamp at rsi to the epoch.
.L{image}_hearth_clamp_time:
    mov rax, [{epoch}]
    cmp [rsi], rax
    jl 2f
    mov [rsi], rax
    mov dword ptr [rsi + 8], 0
2:
    ret
.endif

// Sets rax to the timestamp at rsi if the kernel can have assigned it, and otherwise to -1.
.L{image}_hearth_load_kernel_time:
    mov rax, [rsi]
    shr rax, 33
    jnz 2f
    hearth_load_time rsi
    test edx, edx
    jz 2f
    cmp rax, [{earliest_kernel_time}]
    jae 3f
2:
    or rax, -1
3:
    ret

// Replaces the real timestamp at rsi with the logical time of its step, which r11 also receives.
.L{image}_hearth_map_time:
    hearth_load_time rsi
    xor ecx, ecx
    mov r9, [{step_count}]
2:                                      // the step is at least rcx, and less than r9
    lea rdx, [rcx + r9]
    shr rdx, 1
    cmp rdx, rcx
    je 3f
    imul r11, rdx, 16
    hearth_relocate r11
    cmp rax, [{steps} + r11]
    cmovae rcx, rdx
    cmovb r9, rdx
    jmp 2b
3:
.L{image}_hearth_store_step_time:              // of the step with index rcx
    shl rcx, 4
    hearth_relocate rcx
    mov r11, [{steps} + 8 + rcx]
.L{image}_hearth_store_time:                   // the one in r11
    mov rax, r11
.if {version} >= 3
    cqo
    mov ecx, 1000000000
    idiv rcx
    test edx, edx                       // a token's time can be before 1970
    jns 2f
    dec rax
    add edx, ecx
2:
.else
    xor edx, edx
    mov ecx, 1000000000
    div rcx
.endif
    mov [rsi], rax
    mov [rsi + 8], edx
    ret
.balign 8
hearth_stub_{image}_end:
.popsection

.purgem hearth_marked_syscall
.purgem hearth_notify
.purgem hearth_notify_about_call
.purgem hearth_report_result
.purgem hearth_read_socket_option
.purgem hearth_load_time
.purgem hearth_relocate
.purgem hearth_fix_status
.purgem hearth_record_missing_path
.purgem hearth_segment
.purgem hearth_symbol
.purgem hearth_check_mapping
.purgem hearth_take_reading
