// Runs inside a sealed process in place of a `syscall` instruction. See stub.rs.
//
// On entry, rax holds the call's number and rcx the address at which to continue. As with a real
// system call, only rax, rcx and r11 change. The code is position-independent.

// Makes the call with the marker that the seccomp filter allows: r9 equal to the instruction pointer.
.macro hearth_marked_syscall
    lea r9, [rip + 9f]
    syscall
9:
.endm

// Clamps the timestamp at offset `offset` from rcx to the limit in r11.
.macro hearth_clamp offset
    cmp [rcx + \offset], r11
    jl 9f
    mov [rcx + \offset], r11
    mov qword ptr [rcx + \offset + 8], 0
9:
.endm

// Replaces the sizes that depend on the host's file system, in the structure at rcx.
.macro hearth_normalize_sizes mode, size, blocks, block_size
    mov r9d, [rcx + \mode]
    and r9d, 0xf000
    cmp r9d, 0x4000                     // S_IFDIR
    jne 9f
    mov qword ptr [rcx + \size], 4096
9:
    mov r9, [rcx + \size]
    add r9, 511
    shr r9, 9
    mov [rcx + \blocks], r9
    mov dword ptr [rcx + \block_size], 4096
.endm

.pushsection .rodata.hearth_stub, "a"
.globl hearth_stub_start, hearth_stub_end
.hidden hearth_stub_start, hearth_stub_end
hearth_stub_start:
// The supervisor fills in these two words. The entry point follows them.
.Lhearth_file_time_limit: .quad 0
.Lhearth_frozen_time: .quad 0           // 0 leaves the clock real

    lea rsp, [rsp - 128]                // skip the caller's red zone
    push rcx
    push r9
    cmp eax, {newfstatat}
    je .Lhearth_newfstatat
    cmp eax, {openat}
    je .Lhearth_openat
    cmp eax, {statx}
    je .Lhearth_statx
    cmp eax, {clock_gettime}
    je .Lhearth_clock_gettime
    cmp eax, {gettimeofday}
    je .Lhearth_gettimeofday
    cmp eax, {time}
    je .Lhearth_time
    cmp eax, {open}
    je .Lhearth_open
    cmp eax, {stat}
    je .Lhearth_stat
    cmp eax, {fstat}
    je .Lhearth_stat
    cmp eax, {lstat}
    je .Lhearth_stat
.Lhearth_unmarked_call:                 // the filter decides, as for any other code
    syscall
.Lhearth_return:
    pop r9
    pop rcx
    lea rsp, [rsp + 128]
    jmp rcx

.Lhearth_stat:
    hearth_marked_syscall
    mov rcx, rsi
    jmp .Lhearth_fix_stat
.Lhearth_newfstatat:
    hearth_marked_syscall
    mov rcx, rdx
.Lhearth_fix_stat:
    test rax, rax
    jnz .Lhearth_return
    mov r11, [rip + .Lhearth_file_time_limit]
    hearth_clamp 72
    hearth_clamp 88
    hearth_clamp 104
    hearth_normalize_sizes 24, 48, 64, 56
    jmp .Lhearth_return

.Lhearth_statx:
    hearth_marked_syscall
    test rax, rax
    jnz .Lhearth_return
    mov rcx, r8
    mov r11, [rip + .Lhearth_file_time_limit]
    hearth_clamp 64
    hearth_clamp 80
    hearth_clamp 96
    hearth_clamp 112
    hearth_normalize_sizes 28, 40, 48, 4
    jmp .Lhearth_return

// The supervisor sees an open only if the path starts with "/proc" or the kernel answers EACCES,
// as it does for the random devices.
.Lhearth_open:
    mov rcx, rdi
    jmp .Lhearth_check_path
.Lhearth_openat:
    mov rcx, rsi
.Lhearth_check_path:
    test rcx, rcx
    jz .Lhearth_try_open
    cmp byte ptr [rcx], 0x2f
    jne .Lhearth_try_open
    cmp byte ptr [rcx + 1], 0x70
    jne .Lhearth_try_open
    cmp byte ptr [rcx + 2], 0x72
    je .Lhearth_unmarked_call
.Lhearth_try_open:
    push rax
    hearth_marked_syscall
    pop r9
    cmp rax, -13
    jne .Lhearth_return
    mov rax, r9
    jmp .Lhearth_unmarked_call

.Lhearth_clock_gettime:
    hearth_marked_syscall
    cmp edi, 31
    ja .Lhearth_return
    mov ecx, {real_time_clock_mask}
    bt ecx, edi
    jnc .Lhearth_return
    mov rcx, rsi
    jmp .Lhearth_freeze
.Lhearth_gettimeofday:
    hearth_marked_syscall
    mov rcx, rdi
.Lhearth_freeze:
    mov r11, [rip + .Lhearth_frozen_time]
    test rax, rax
    jnz .Lhearth_return
    test rcx, rcx
    jz .Lhearth_return
    test r11, r11
    jz .Lhearth_return
    mov [rcx], r11
    mov qword ptr [rcx + 8], 0
    jmp .Lhearth_return

.Lhearth_time:
    hearth_marked_syscall
    mov r11, [rip + .Lhearth_frozen_time]
    test rax, rax
    js .Lhearth_return
    test r11, r11
    jz .Lhearth_return
    mov rax, r11
    test rdi, rdi
    jz .Lhearth_return
    mov [rdi], r11
    jmp .Lhearth_return
hearth_stub_end:
.popsection
