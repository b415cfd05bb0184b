//! apt's method, for the source `deb [trusted=yes] hearth:HOME CHANNEL/`.
//!
//! apt starts one process as root for all such sources. That one routes messages to a worker
//! process for each `HOME`, which drops its privileges before it reads from the network. For a file
//! of the archive it runs apt, which does the same.

mod archive_lists;
mod archive_update;
mod foreign;
mod history;
mod hook;
mod http_options;
mod index_entry;
mod installed_builds;
mod message;
#[cfg(test)]
mod model_tests;
mod offers;
mod packages_file;
mod privileges;
mod removals;
mod setup;
mod worker;

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Stdio};

use anyhow::{Context, ensure};
use hearth_core::ChannelName;

use crate::foreign_deb::convert_foreign_deb;
use crate::version::VersionLabel;
use archive_update::{answer_cache_query, fetch_archive_binary};
pub(crate) use foreign::ForeignInstances;
pub use hook::check_apt_files;
use message::Message;
pub use setup::{get_default_apt_home, set_up_apt};
pub use worker::serve_apt_worker;
use worker::{create_destination, write_revised_file};

/// The parts of `hearth:HOME/CHANNEL/FILE_NAME`.
struct Uri<'a> {
    home: &'a Path,
    channel: ChannelName,
    file_name: &'a str,
}

impl<'a> Uri<'a> {
    fn parse(text: &'a str) -> anyhow::Result<Self> {
        let split_text = || {
            let (directory, file_name) = text.strip_prefix("hearth:")?.rsplit_once('/')?;
            let (home, channel) = directory
                .rsplit_once('/')
                .filter(|(home, _)| home.starts_with('/'))?;
            Some(Self {
                home: Path::new(home),
                channel: channel.parse().ok()?,
                file_name,
            })
        };
        split_text().context("expected the source `deb [trusted=yes] hearth:/HOME CHANNEL/`")
    }
}

/// Answers apt's requests on `input`, one at a time, until it ends. `create_command` returns a
/// command that runs [`serve_apt_worker`] for a `HOME`.
pub fn serve_apt_method(
    mut input: impl BufRead,
    mut output: impl Write,
    create_command: impl Fn(&Path) -> Command,
) -> anyhow::Result<()> {
    let capabilities = [
        ("Version", "1.0"),
        ("Single-Instance", "true"),
        ("Send-Config", "true"),
    ];
    Message::new("100 Capabilities", &capabilities).write(&mut output)?;
    let mut configuration = Message::new("601 Configuration", &[]);
    let mut workers: HashMap<PathBuf, Worker> = HashMap::new();
    while let Some(mut message) = Message::read(&mut input)? {
        if message.has_code("601") {
            configuration = message;
        } else if message.has_code("600") {
            let uri = message.get_field("URI")?.to_owned();
            // A worker has another working directory.
            let path = std::path::absolute(message.get_field("Filename")?)?;
            message.add_field("Absolute-Filename", &path.to_string_lossy());
            let result = serve_request(
                &message,
                &configuration,
                &mut output,
                &mut |home, request, mut output| {
                    let worker = match workers.entry(home.to_owned()) {
                        Entry::Occupied(entry) => entry.into_mut(),
                        Entry::Vacant(entry) => {
                            entry.insert(Worker::start(create_command(home), &configuration)?)
                        }
                    };
                    worker.forward_request(request, &mut output)
                },
            );
            if let Err(error) = result {
                Message::create_failure(&uri, &error).write(&mut output)?;
            }
        }
    }
    Ok(())
}

/// Passes a request to the worker of a `HOME`.
type Forwarder<'a> = dyn FnMut(&Path, &Message, &mut dyn Write) -> anyhow::Result<()> + 'a;

fn serve_request(
    request: &Message,
    configuration: &Message,
    mut output: &mut dyn Write,
    forward: &mut Forwarder<'_>,
) -> anyhow::Result<()> {
    let uri = request.get_field("URI")?;
    let destination = request.get_field("Absolute-Filename")?;
    let Uri {
        home, file_name, ..
    } = Uri::parse(uri)?;
    let path = Path::new(destination);
    let user = configuration.find_sandbox_user();
    let sha256 = match Vec::from_iter(file_name.splitn(4, '_'))[..] {
        ["archive", name, versions] => {
            let (archive_version, version) = versions
                .strip_suffix(".deb")
                .and_then(|text| text.split_once('='))
                .with_context(|| format!("expected VERSION=VERSION.deb, got {versions}"))?;
            fetch_archive_binary(name, archive_version, path, user, |file, sha256| {
                write_revised_file(file, sha256, &VersionLabel::parse(version), path)
            })?
        }
        ["foreign", name, archive_version, native_name] => {
            let native_uri = [&uri[..uri.len() - file_name.len()], native_name].concat();
            let fields = [
                ("URI", &*native_uri),
                ("Filename", destination),
                ("Absolute-Filename", destination),
            ];
            let mut responses = Vec::new();
            serve_request(
                &Message::new("600 URI Acquire", &fields),
                configuration,
                &mut responses,
                forward,
            )?;
            let mut responses = &responses[..];
            let mut built_sha256 = String::new();
            while let Some(response) = Message::read(&mut responses)? {
                ensure!(
                    !response.has_code("400"),
                    "{}",
                    response.get_field("Message")?
                );
                if response.has_code("201") {
                    built_sha256 = response.get_field("SHA256-Hash")?.to_owned();
                }
            }
            let native = fs_err::File::open(path)?;
            fetch_archive_binary(name, archive_version, path, user, |file, _| {
                let file = fs_err::File::open(file)?;
                convert_foreign_deb(file, native, &built_sha256, create_destination(path)?)
            })?
        }
        _ => return forward(home, request, output),
    };
    Ok(Message::create_success(request, &sha256)?.write(&mut output)?)
}

/// The process ends when its stdin closes.
struct Worker {
    child: Child,
    responses: BufReader<ChildStdout>,
}

impl Worker {
    fn start(mut command: Command, configuration: &Message) -> anyhow::Result<Self> {
        let mut child = command
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .context("cannot start the method's worker")?;
        let responses = BufReader::new(child.stdout.take().expect("stdout is piped"));
        configuration.write(child.stdin.as_mut().expect("stdin is piped"))?;
        Ok(Self { child, responses })
    }

    fn forward_request(
        &mut self,
        request: &Message,
        output: &mut impl Write,
    ) -> anyhow::Result<()> {
        let requests = self.child.stdin.as_mut().expect("stdin is piped");
        request.write(requests)?;
        loop {
            let response =
                Message::read(&mut self.responses)?.context("the method's worker has exited")?;
            if response.has_code("900") {
                answer_cache_query(&response)?.write(requests)?;
                continue;
            }
            response.write(output)?;
            if response.has_code("201") || response.has_code("400") {
                return Ok(());
            }
        }
    }
}
