//! Runs uv with those of the user's settings that say how to reach the indexes, and with no other.
//!
//! The others, such as constraints or an output file, belong to the user's own environments.

use std::path::{Path, PathBuf};

use hearth_io::fs::create_secret_file;
use hearth_io::load_toml;
use tokio::process::Command;
use toml::{Table, Value};

/// Each is a key of uv.toml, or in upper case the start of a variable's name after `UV_`.
const RETAINED_SETTINGS: [&str; 25] = [
    "allow-insecure-host",
    "cache-dir",
    "concurrent-downloads",
    "credentials-dir",
    "default-index",
    "extra-index-url",
    "find-links",
    "http-connect-timeout",
    "http-proxy",
    "http-retries",
    "http-timeout",
    "https-proxy",
    "index",
    "index-strategy",
    "index-url",
    "insecure-host",
    "keyring-provider",
    "native-tls",
    "no-cache",
    "no-index",
    "no-proxy",
    "offline",
    "python",
    "request-timeout",
    "system-certs",
];

/// Whether the indexes of the project in the working directory count.
#[derive(PartialEq)]
pub(super) enum ProjectIndexes {
    Included,
    Excluded,
}

/// Adds the retained settings of `source`, which has the lower precedence. uv concatenates lists.
fn merge_settings(settings: &mut Table, source: &Table) {
    for (key, value) in source {
        let is_retained = RETAINED_SETTINGS.contains(&key.as_str()) && key != "python";
        match (settings.get_mut(key), value) {
            (_, Value::Table(source)) if key == "pip" => {
                if let Value::Table(settings) = settings.entry(key).or_insert(Table::new().into()) {
                    merge_settings(settings, source);
                }
            }
            (Some(Value::Array(items)), Value::Array(others)) => items.extend(others.clone()),
            (None, _) if is_retained => drop(settings.insert(key.clone(), value.clone())),
            _ => {}
        }
    }
}

/// uv resolves a relative path against the `directory` of the file that has it.
fn resolve_paths(key: &str, value: &mut Value, directory: &Path) {
    match (key, value) {
        (_, Value::Array(items)) => {
            for item in items {
                resolve_paths(key, item, directory);
            }
        }
        ("index" | "pip", Value::Table(table)) => {
            for (key, value) in table {
                resolve_paths(key, value, directory);
            }
        }
        ("extra-index-url" | "find-links" | "index-url" | "url", Value::String(location))
            if !location.contains(":/") && !location.starts_with("${") =>
        {
            let path = location.strip_prefix("file:").unwrap_or(location);
            *location = directory.join(path).to_string_lossy().into_owned();
        }
        _ => {}
    }
}

/// Returns `settings`, which are from the file `path`, with absolute paths.
fn resolve_settings(mut settings: Table, path: &Path) -> anyhow::Result<Table> {
    let directory = std::path::absolute(path)?.with_file_name("");
    for (key, value) in &mut settings {
        resolve_paths(key, value, &directory);
    }
    Ok(settings)
}

/// Returns the settings of the working directory or its nearest ancestor that has some.
fn read_project_settings() -> anyhow::Result<Table> {
    let mut settings = Table::new();
    for directory in std::env::current_dir()?.ancestors() {
        let [uv_path, project_path] =
            ["uv.toml", "pyproject.toml"].map(|name| directory.join(name));
        if uv_path.is_file() {
            return resolve_settings(load_toml(&uv_path)?, &uv_path);
        }
        if project_path.is_file() {
            let project: Table = load_toml(&project_path)?;
            if let Some(table) = project
                .get("tool")
                .and_then(|tool| tool.get("uv")?.as_table())
            {
                merge_settings(
                    &mut settings,
                    &resolve_settings(table.clone(), &project_path)?,
                );
            }
        }
        if !settings.is_empty() {
            break;
        }
    }
    Ok(settings)
}

/// Reads the files that uv would discover.
fn read_settings(project_indexes: ProjectIndexes) -> anyhow::Result<Table> {
    let get_variable = |name| std::env::var_os(name).filter(|value| !value.is_empty());
    let is_false = |value: std::ffi::OsString| {
        ["0", "f", "false", "n", "no", "off"]
            .iter()
            .any(|text| value.eq_ignore_ascii_case(text))
    };
    let mut settings = Table::new();
    let mut paths = Vec::from_iter(get_variable("UV_CONFIG_FILE").map(PathBuf::from));
    if paths.is_empty() && get_variable("UV_NO_CONFIG").is_none_or(is_false) {
        if project_indexes == ProjectIndexes::Included {
            merge_settings(&mut settings, &read_project_settings()?);
        }
        let user_directory = get_variable("XDG_CONFIG_HOME")
            .map(PathBuf::from)
            .or_else(|| Some(std::env::home_dir()?.join(".config")));
        let system_directories = get_variable("XDG_CONFIG_DIRS").unwrap_or("/etc/xdg".into());
        let system_directories = std::env::split_paths(&system_directories).chain(["/etc".into()]);
        let find_file =
            |directory: PathBuf| Some(directory.join("uv/uv.toml")).filter(|path| path.is_file());
        paths.extend(user_directory.and_then(find_file));
        paths.extend(system_directories.filter_map(find_file).take(1));
    }
    for path in paths {
        merge_settings(&mut settings, &resolve_settings(load_toml(&path)?, &path)?);
    }
    Ok(settings)
}

/// Returns `uv` with the subcommand `arguments`, for the project in the temporary `directory`.
pub(super) fn create_uv_command(
    arguments: &[&str],
    directory: &Path,
    project_indexes: ProjectIndexes,
) -> anyhow::Result<Command> {
    let settings_path = directory.join("settings.toml");
    // An index's URL may have a password.
    create_secret_file(
        &settings_path,
        toml::to_string(&read_settings(project_indexes)?)?.as_bytes(),
    )?;
    let mut command = Command::new("uv");
    for (name, _) in std::env::vars_os() {
        let text = name
            .to_string_lossy()
            .to_ascii_lowercase()
            .replace('_', "-");
        if let Some(key) = text.strip_prefix("uv-")
            && !RETAINED_SETTINGS
                .iter()
                .any(|prefix| key.starts_with(prefix))
        {
            command.env_remove(name);
        }
    }
    command
        .args(arguments)
        .args(["--quiet", "--color=never", "--no-python-downloads"]);
    command
        .arg("--project")
        .arg(directory)
        .arg("--config-file")
        .arg(settings_path);
    Ok(command)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn relative_paths_are_resolved_against_their_file() {
        let text = "find-links = ['@wheels', '/wheels', 'http://127.0.0.1/', 'file:///wheels']
            index = [{ name = 'local', url = '@../simple' }]
            pip = { index-url = '@simple', extra-index-url = ['@extra'], index-strategy = 'first-index' }";
        let parse_with = |prefix| text.replace('@', prefix).parse::<Table>().unwrap();
        let settings = resolve_settings(parse_with(""), Path::new("/project/uv.toml"));
        assert_eq!(settings.unwrap(), parse_with("/project/"));
    }
}
