use std::collections::BTreeMap;
use std::io::Write;

use hearth_client::quote_shell_word;

use crate::client::ProfileArguments;
use crate::context::Context;

/// Print shell commands that make a profile's programs and libraries available.
///
/// Put `eval "$(hearth env)"` in the start-up file of a POSIX shell. It sets the search paths for
/// programs, Python, C compilers, pkg-config and CMake. They follow later changes to the profile.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    profile: ProfileArguments,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let profile = arguments.profile.export_profile(context)?;
    arguments.profile.pin_generation(&profile)?;
    let variables = profile.compute_shell_variables(None)?;
    let values = variables
        .iter()
        .filter_map(|(name, value)| Some((name, value.as_ref()?)));
    if context.is_json() {
        let report =
            BTreeMap::from_iter(values.map(|(name, value)| (name, value.to_string_lossy())));
        return context.print_report(&report, |_| String::new());
    }
    // Escaping for a terminal would change the paths.
    let mut stdout = std::io::stdout().lock();
    for (name, value) in values {
        write!(stdout, "export {name}=")?;
        stdout.write_all(&quote_shell_word(value))?;
        writeln!(stdout)?;
    }
    Ok(())
}
