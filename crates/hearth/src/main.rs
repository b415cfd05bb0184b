#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> std::process::ExitCode {
    // `execve` keeps an ignored SIGCHLD, under which every wait for a child fails with ECHILD.
    // SAFETY: the call installs no handler.
    unsafe { libc::signal(libc::SIGCHLD, libc::SIG_DFL) };
    hearth::run(std::env::args_os())
}
