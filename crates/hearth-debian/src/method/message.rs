//! The messages between apt and a method: a status line, fields and an empty line.

use std::ffi::OsString;
use std::io::{self, BufRead, Write};
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;

use anyhow::Context;
use hearth_io::hint::escape_control_characters;

pub(super) struct Message {
    lines: Vec<String>,
}

impl Message {
    pub(super) fn new(status: &str, fields: &[(&str, &str)]) -> Self {
        let mut message = Self {
            lines: vec![status.to_owned()],
        };
        fields
            .iter()
            .for_each(|(key, value)| message.add_field(key, value));
        message
    }

    /// A publisher's `text` must not become a field or a message.
    pub(super) fn with_text(status: &str, uri: &str, text: &str) -> Self {
        let text = escape_control_characters(text).replace('\n', " ");
        Self::new(status, &[("URI", uri), ("Message", &text)])
    }

    /// `sha256` is what apt is to compare with its index.
    pub(super) fn create_success(request: &Self, sha256: &str) -> anyhow::Result<Self> {
        let size = &*fs_err::metadata(request.get_field("Absolute-Filename")?)?
            .len()
            .to_string();
        let fields = [
            ("URI", request.get_field("URI")?),
            ("Filename", request.get_field("Filename")?),
            ("Size", size),
            ("Checksum-FileSize-Hash", size),
            ("SHA256-Hash", sha256),
        ];
        Ok(Self::new("201 URI Done", &fields))
    }

    pub(super) fn create_failure(uri: &str, error: &anyhow::Error) -> Self {
        Self::with_text("400 URI Failure", uri, &format!("{error:#}"))
    }

    /// Returns `None` at the end of `input`.
    pub(super) fn read(input: &mut impl BufRead) -> io::Result<Option<Self>> {
        let mut lines = Vec::new();
        for line in input.split(b'\n') {
            match String::from_utf8_lossy(&line?) {
                line if !line.is_empty() => lines.push(line.into_owned()),
                _ if lines.is_empty() => {}
                _ => return Ok(Some(Self { lines })),
            }
        }
        Ok(None)
    }

    pub(super) fn write(&self, output: &mut impl Write) -> io::Result<()> {
        output.write_all((self.lines.join("\n") + "\n\n").as_bytes())?;
        output.flush()
    }

    pub(super) fn add_field(&mut self, key: &str, value: &str) {
        self.lines.push(format!("{key}: {value}"));
    }

    pub(super) fn has_code(&self, code: &str) -> bool {
        self.lines[0].split(' ').next() == Some(code)
    }

    pub(super) fn get_field(&self, key: &str) -> anyhow::Result<&str> {
        self.lines
            .iter()
            .find_map(|line| line.strip_prefix(key)?.strip_prefix(": "))
            .with_context(|| format!("apt's request lacks the field {key}"))
    }

    /// Returns the name and the value of each option of `601 Configuration`, both percent-encoded.
    fn list_options(&self) -> impl Iterator<Item = (&str, &str)> {
        self.lines
            .iter()
            .filter_map(|line| line.strip_prefix("Config-Item: ")?.split_once('='))
    }

    pub(super) fn find_option(&self, name: &str) -> Option<&str> {
        self.list_options()
            .find_map(|(key, value)| key.eq_ignore_ascii_case(name).then_some(value))
    }

    /// Returns the decoded value of the option `name`, and of each `name::HOST` with its host.
    pub(super) fn list_scoped_options(&self, name: &str) -> Vec<(Option<String>, String)> {
        let parse_option = |(key, value): (&str, &str)| {
            let (prefix, suffix) = key.split_at_checked(name.len())?;
            let host = suffix.strip_prefix("::").map(str::to_owned);
            let value = percent_encoding::percent_decode_str(value).decode_utf8_lossy();
            (prefix.eq_ignore_ascii_case(name)
                && (host.is_some() || suffix.is_empty())
                && !value.is_empty())
            .then(|| (host, value.into_owned()))
        };
        self.list_options().filter_map(parse_option).collect()
    }

    /// apt clears this option if that user cannot write the destination.
    pub(super) fn find_sandbox_user(&self) -> Option<&str> {
        self.find_option("APT::Sandbox::User")
            .filter(|user| !user.is_empty())
    }

    /// Joins the options `names`, of which each is absolute or relative to the one before it.
    pub(super) fn get_path_option(&self, names: &[&str]) -> PathBuf {
        let values = names.iter().filter_map(|name| self.find_option(name));
        let decode_value = |value| percent_encoding::percent_decode_str(value).collect();
        let components = values.map(|value| OsString::from_vec(decode_value(value)));
        [OsString::from("/")]
            .into_iter()
            .chain(components)
            .collect()
    }
}
