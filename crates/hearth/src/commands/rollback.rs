use hearth_client::roll_back_profile;

use crate::client::{ProfileArguments, convert_client_error, warn_of_yanks};
use crate::context::Context;
use crate::format::format_count;
use crate::reporter::ProgressReporter;

/// Switch a profile to the generation before its last change. It uses no network connection.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Switch to this generation instead, which may be a later one.
    #[arg(long, value_name = "GENERATION")]
    to: Option<u64>,
    #[command(flatten)]
    profile: ProfileArguments,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let profile = arguments.profile.open_for_change(context)?;
    let generation = roll_back_profile(
        &context.get_directories()?,
        &profile,
        arguments.to,
        &ProgressReporter::new(context),
    )
    .map_err(convert_client_error)?;
    let name = profile.get_name();
    let number = generation.number;
    let roots = &generation.manifest.roots;
    warn_of_yanks(&generation.manifest, context)?;
    let packages: Vec<_> = roots.keys().collect();
    let report = serde_json::json!({"profile": name, "generation": number, "packages": packages});
    context.print_report(&report, |_| {
        format!(
            "Switched profile {name} to generation {number}, with {}",
            format_count(roots.len(), "package")
        )
    })
}
