//! Progress on stderr: a bar on a terminal, and an occasional line elsewhere.

use std::io::IsTerminal;
use std::time::{Duration, Instant};

use hearth_io::hint::escape_control_characters;
use indicatif::ProgressStyle;

/// The least time between two lines when stderr is not a terminal.
const LINE_INTERVAL: Duration = Duration::from_secs(2);

/// Draws nothing before the first update, and clears itself when dropped.
pub(crate) enum ProgressBar {
    Hidden,
    Lines {
        last_time: Instant,
        last_message: String,
    },
    Terminal(indicatif::ProgressBar),
}

impl ProgressBar {
    pub(crate) fn new(is_quiet: bool) -> Self {
        if is_quiet {
            Self::Hidden
        } else if std::io::stderr().is_terminal() {
            let style = ProgressStyle::with_template("[{bar:24}] {wide_msg}")
                .expect("the template is valid");
            Self::Terminal(
                indicatif::ProgressBar::no_length().with_style(style.progress_chars("=> ")),
            )
        } else {
            Self::Lines {
                last_time: Instant::now(),
                last_message: String::new(),
            }
        }
    }

    pub(crate) fn update(&mut self, position: u64, length: u64, message: &str) {
        match self {
            Self::Hidden => {}
            Self::Lines {
                last_time,
                last_message,
            } => {
                if last_time.elapsed() >= LINE_INTERVAL && last_message != message {
                    crate::context::print_on_stderr(message);
                    *last_time = Instant::now();
                    *last_message = message.to_owned();
                }
            }
            Self::Terminal(bar) => {
                bar.set_length(length);
                bar.set_position(position);
                bar.set_message(escape_control_characters(message));
            }
        }
    }
}

impl Drop for ProgressBar {
    fn drop(&mut self) {
        if let Self::Terminal(bar) = self {
            bar.finish_and_clear();
        }
    }
}
