//! The build's environment variables: a function of the recipe and of its inputs' content only.

use std::collections::BTreeMap;

use hearth_core::SandboxProfile;

use crate::Build;

/// Each search path, with the subdirectories of an input that it lists.
const SEARCH_PATHS: [(&str, &[&str]); 4] = [
    ("PATH", &["bin"]),
    ("CPATH", &["include"]),
    ("LIBRARY_PATH", &["lib"]),
    ("PKG_CONFIG_PATH", &["lib/pkgconfig", "share/pkgconfig"]),
];

/// Returns `NAME=value` strings in name order. The recipe's variables override the defaults.
pub(crate) fn compute_environment(build: &Build<'_>) -> Vec<String> {
    let mut paths: BTreeMap<&str, Vec<String>> = BTreeMap::new();
    let mut inputs: Vec<_> = build
        .inputs
        .iter()
        .filter(|input| input.name != build.root)
        .collect();
    inputs.sort_by_key(|input| &input.name);
    for input in inputs {
        // A symbolic link would be resolved against the host, so only real directories count.
        let has_directory = |subdirectory: &str| {
            (std::path::Path::new(subdirectory).ancestors()).all(|ancestor| {
                let path: std::path::PathBuf = input.path.join(ancestor).components().collect();
                path.symlink_metadata()
                    .is_ok_and(|metadata| metadata.is_dir())
            })
        };
        for (variable, subdirectories) in SEARCH_PATHS {
            for subdirectory in subdirectories.iter().filter(|name| has_directory(name)) {
                let directory = format!("/pkg/{}/{subdirectory}", input.name);
                paths.entry(variable).or_default().push(directory);
            }
        }
    }
    let output = format!("/pkg/{}", build.name);
    let mut run_path = vec![format!("{output}/lib")];
    run_path.extend(paths.get("LIBRARY_PATH").into_iter().flatten().cloned());
    let run_path = run_path.join(":");
    let prefixes = (paths.get("LIBRARY_PATH").into_iter().flatten())
        .map(|directory| directory.trim_end_matches("/lib").to_owned());
    paths.insert("CMAKE_PREFIX_PATH", prefixes.collect());
    paths
        .entry("PATH")
        .or_default()
        .push("/usr/bin:/bin:/usr/sbin:/sbin".into());

    let defaults = hearth_core::SealParameters::default();
    let parameters = match build.profile {
        SandboxProfile::Sealed(parameters) => parameters,
        SandboxProfile::Isolated { .. } => &defaults,
    };
    let mut variables: BTreeMap<&str, String> = BTreeMap::from([
        ("HOME", "/build".into()),
        ("JOBS", parameters.cpu_count.to_string()),
        ("LC_ALL", "C".into()),
        ("LDFLAGS", format!("-Wl,-rpath,{run_path}")),
        ("LD_RUN_PATH", run_path),
        ("SOURCE_DATE_EPOCH", parameters.epoch.to_string()),
        ("TMPDIR", "/tmp".into()),
        ("TZ", "UTC".into()),
        ("USER", "builder".into()),
        ("out", output),
    ]);
    let search_paths = paths
        .into_iter()
        .filter(|(_, directories)| !directories.is_empty());
    variables.extend(search_paths.map(|(name, directories)| (name, directories.join(":"))));
    variables
        .extend((build.environment.iter()).map(|(name, value)| (name.as_str(), value.clone())));
    variables
        .iter()
        .map(|(name, value)| format!("{name}={value}"))
        .collect()
}
