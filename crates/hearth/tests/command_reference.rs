//! `docs/commands.md` is generated from the command line's definition.

use std::fmt::Write;
use std::path::Path;

const INTRODUCTION: &str = "\
# Commands

This page is generated from `hearth --help`. To update it, run
`HEARTH_UPDATE_DOCS=1 cargo test -p hearth --test command_reference`.

Every command prints its result on stdout, and progress, warnings and errors on stderr. The
options of a command group, and those of `hearth` itself, apply to each command in it.

| Variable | Effect |
|---|---|
| `HEARTH_LOG` | the log filter, such as `debug` or `hearth_transfer=info` |
| `HEARTH_LOG_FORMAT=json` | one JSON object for each log line |
| `HEARTH_CA_FILE` | a PEM file of CA certificates to trust besides the system's |
| `HEARTH_NETWORK_TIMEOUT` | how long a download may make no progress, such as `2min` |
| `NETRC` | the file with passwords for servers, instead of `~/.netrc` |
| `HTTPS_PROXY`, `HTTP_PROXY`, `ALL_PROXY`, `NO_PROXY` | proxies; loopback addresses never use one |
| `NO_COLOR` | no color on stderr; stdout never has any |
";

fn escape_cell(text: &str) -> String {
    let text = text.split_whitespace().collect::<Vec<_>>().join(" ");
    // Markdown would read `<name>` outside a code span as HTML.
    let escape_part = |(index, part): (usize, &str)| {
        if index % 2 == 0 {
            part.replace('<', "\\<")
        } else {
            part.to_owned()
        }
    };
    text.split('`')
        .enumerate()
        .map(escape_part)
        .collect::<Vec<_>>()
        .join("`")
        .replace('|', "\\|")
}

fn format_argument(argument: &clap::Arg) -> String {
    let help = argument.get_long_help().or(argument.get_help());
    let mut text = help
        .unwrap_or_else(|| panic!("argument {argument} has no help"))
        .to_string()
        .trim_end_matches('.')
        .to_owned()
        + ".";
    if argument.get_action().takes_values() {
        let values: Vec<_> = argument
            .get_possible_values()
            .iter()
            .map(|value| format!("`{}`", value.get_name()))
            .collect();
        if !values.is_empty() {
            write!(text, " Values: {}.", values.join(", ")).unwrap();
        }
        if let [value] = argument.get_default_values()
            && !value.is_empty()
        {
            write!(text, " Default: `{}`.", value.display()).unwrap();
        }
    }
    if let Some(variable) = argument.get_env() {
        write!(text, " Variable: `{}`.", variable.display()).unwrap();
    }
    let short = argument
        .get_short()
        .map(|letter| format!("`-{letter}`, "))
        .unwrap_or_default();
    format!(
        "| {} | {} |\n",
        escape_cell(&format!("{short}`{argument}`")),
        escape_cell(&text)
    )
}

fn append_command(
    page: &mut String,
    command: &mut clap::Command,
    depth: usize,
    inherited_ids: &[clap::Id],
) {
    let name = command.get_bin_name().unwrap_or("hearth").to_owned();
    let about = command
        .get_long_about()
        .or(command.get_about())
        .unwrap_or_else(|| panic!("{name} has no help"))
        .to_string();
    write!(page, "\n{} {name}\n\n", "#".repeat(depth.clamp(1, 2) + 1)).unwrap();
    for paragraph in about.split("\n\n") {
        write!(
            page,
            "{}.\n\n",
            escape_cell(paragraph).trim_end_matches('.')
        )
        .unwrap();
    }
    let usage = command.render_usage().to_string();
    writeln!(
        page,
        "```text\n{}\n```",
        usage.trim_start_matches("Usage: ")
    )
    .unwrap();
    let is_listed = |argument: &&clap::Arg| {
        !argument.is_hide_set()
            && argument.get_id() != "help"
            && !inherited_ids.contains(argument.get_id())
    };
    let rows: String = command
        .get_arguments()
        .filter(is_listed)
        .map(format_argument)
        .collect();
    if !rows.is_empty() {
        write!(page, "\n| Argument | Meaning |\n|---|---|\n{rows}").unwrap();
    }
    if let Some(text) = command.get_after_long_help() {
        write!(page, "\n```text\n{text}\n```\n").unwrap();
    }
    let global_arguments = command
        .get_arguments()
        .filter(|argument| argument.is_global_set());
    let global_ids: Vec<_> = global_arguments
        .map(|argument| argument.get_id().clone())
        .collect();
    for subcommand in command
        .get_subcommands_mut()
        .filter(|each| !each.is_hide_set() && each.get_name() != "help")
    {
        append_command(page, subcommand, depth + 1, &global_ids);
    }
}

#[test]
fn command_reference_is_current() {
    let mut command = hearth::describe_command_line();
    let mut page = INTRODUCTION.to_owned();
    command.build();
    append_command(&mut page, &mut command, 0, &[]);
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs/commands.md");
    if std::env::var_os("HEARTH_UPDATE_DOCS").is_some() {
        std::fs::write(&path, &page).unwrap();
    }
    assert!(
        std::fs::read_to_string(path).unwrap() == page,
        "docs/commands.md is out of date; run `HEARTH_UPDATE_DOCS=1 cargo test -p hearth --test command_reference`"
    );
}
