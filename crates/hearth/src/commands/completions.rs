use crate::context::Context;

/// Print a completion script for a shell.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The shell that will source the script.
    shell: clap_complete::Shell,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(
        arguments.shell,
        &mut crate::describe_command_line(),
        "hearth",
        &mut script,
    );
    context.print_report(&String::from_utf8(script)?, String::clone)
}
