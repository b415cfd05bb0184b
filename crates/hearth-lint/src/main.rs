//! Checks the style rules that neither rustfmt nor Clippy has.

mod rules;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use clap::Parser;

#[derive(Parser)]
#[command(about = "Check Rust files for redundant parentheses and tuple assignments")]
struct Arguments {
    /// Rewrite the files. Run `cargo fmt` afterwards
    #[arg(long)]
    fix: bool,
    files: Vec<PathBuf>,
}

fn main() -> anyhow::Result<ExitCode> {
    let arguments = Arguments::parse();
    let mut exit_code = ExitCode::SUCCESS;
    for path in &arguments.files {
        let source = fs_err::read_to_string(path)?;
        let describe_error = || format!("cannot parse {}", path.display());
        if arguments.fix {
            let fixed_source = rules::fix_violations(&source).with_context(describe_error)?;
            if fixed_source != source {
                fs_err::write(path, fixed_source)?;
            }
            continue;
        }
        for violation in rules::find_violations(&source).with_context(describe_error)? {
            let line_number = source[..violation.range.start].matches('\n').count() + 1;
            eprintln!("{}:{line_number}: {}", path.display(), violation.message);
            exit_code = ExitCode::FAILURE;
        }
    }
    Ok(exit_code)
}
