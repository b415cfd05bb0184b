//! The build's environment variables: a function of the recipe and of its inputs' content only.

use std::collections::BTreeMap;

use crate::Build;

/// Returns `NAME=value` strings in name order. The recipe's variables override the defaults.
pub(crate) fn compute_environment(
    build: &Build<'_>,
    search_paths: BTreeMap<&'static str, String>,
) -> Vec<String> {
    let defaults = hearth_core::SealParameters::default();
    let parameters = build.profile.get_seal_parameters().unwrap_or(&defaults);
    let mut linker_flags = format!("-Wl,-rpath,{}", search_paths["LD_RUN_PATH"]);
    // A build system that searches for libraries itself, as CPython's does, ignores `LIBRARY_PATH`.
    linker_flags.extend(
        search_paths
            .get("LIBRARY_PATH")
            .map(|directory| format!(" -L{directory}")),
    );
    let mut variables: BTreeMap<&str, String> = BTreeMap::from([
        ("HOME", "/build".into()),
        ("JOBS", parameters.cpu_count.to_string()),
        ("LC_ALL", "C".into()),
        ("LDFLAGS", linker_flags),
        ("LOGNAME", "builder".into()),
        ("SHELL", "/bin/sh".into()),
        ("SOURCE_DATE_EPOCH", parameters.epoch.to_string()),
        ("TMPDIR", "/tmp".into()),
        ("TZ", "UTC".into()),
        ("USER", "builder".into()),
        ("out", format!("/pkg/{}", build.get_output_name())),
    ]);
    variables.extend(search_paths);
    variables.extend(
        build
            .environment
            .iter()
            .map(|(name, value)| (name.as_str(), value.clone())),
    );
    variables
        .iter()
        .map(|(name, value)| format!("{name}={value}"))
        .collect()
}
