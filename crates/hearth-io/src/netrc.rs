//! Credentials from netrc files, with the extensions of apt_auth.conf(5).

use std::fmt;
use std::path::{Path, PathBuf};

use base64::prelude::{BASE64_STANDARD, Engine};
use reqwest::header::HeaderValue;
use url::{Host, Url};

const MAX_FILE_BYTES: u64 = 1 << 20;
const VALUE_KEYWORDS: [&str; 4] = ["account", "login", "machine", "password"];

/// Logins in order of precedence.
///
/// `machine [SCHEME://]HOST[:PORT][/PATH]` without a scheme applies to HTTPS and to loopback only, and
/// `default` is ignored. Recipes, charters and peers choose URLs, and must not obtain a password.
#[derive(Clone, Default)]
pub struct Netrc(Vec<Entry>);

#[derive(Clone, Default)]
struct Entry {
    machine: String,
    login: String,
    password: String,
}

impl Netrc {
    /// Reads `$NETRC`, or else `~/.netrc`.
    pub fn read_default() -> Self {
        let path = std::env::var_os("NETRC")
            .filter(|path| !path.is_empty())
            .map(PathBuf::from)
            .or_else(|| Some(std::env::home_dir()?.join(".netrc")));
        let mut netrc = Self::default();
        if let Some(path) = path.filter(|path| path.is_file())
            && let Err(error) = netrc.append_file(&path)
        {
            tracing::warn!("ignoring the netrc file: {error}");
        }
        netrc
    }

    /// Adds the entries of the file at `path`, after the present ones.
    pub fn append_file(&mut self, path: &Path) -> std::io::Result<()> {
        let bytes = crate::fs::read_limited(path, MAX_FILE_BYTES)?;
        self.append_text(&String::from_utf8_lossy(&bytes));
        Ok(())
    }

    pub fn append_text(&mut self, text: &str) {
        let mut lines = text.trim_start_matches('\u{feff}').lines();
        let mut entries: Vec<Entry> = Vec::new();
        // The keyword whose value is the next token, which may be on a later line.
        let mut keyword: Option<String> = None;
        while let Some(line) = lines.next() {
            if line.trim_start().starts_with('#') {
                continue;
            }
            for token in split_tokens(line) {
                match (keyword.take().as_deref(), entries.last_mut()) {
                    (Some("machine"), Some(entry)) => entry.machine = token,
                    (Some("login"), Some(entry)) => entry.login = token,
                    (Some("password"), Some(entry)) => entry.password = token,
                    (Some(_), _) => {}
                    // A value may start with `#`, but a keyword may not.
                    (None, _) if token.starts_with('#') => break,
                    (None, _) if token == "macdef" => {
                        // A macro ends at the next empty line.
                        lines.find(|line| line.trim().is_empty());
                        break;
                    }
                    (None, _) => {
                        if token == "machine" || token == "default" {
                            entries.push(Entry::default());
                        }
                        keyword = VALUE_KEYWORDS.contains(&&*token).then_some(token);
                    }
                }
            }
        }
        self.0.extend(entries);
    }

    /// Returns the login and the password for `url`.
    pub fn find_login(&self, url: &Url) -> Option<(&str, &str)> {
        let entry = self.0.iter().find(|entry| entry.matches_url(url))?;
        Some((&entry.login, &entry.password))
    }

    /// Returns the `Authorization` header for `url`. It replaces the header `present` only if that has
    /// the entry's login and no password, as for `http://LOGIN@HOST`.
    pub(crate) fn find_authorization(
        &self,
        url: &Url,
        present: Option<&HeaderValue>,
    ) -> Option<HeaderValue> {
        let format_header = |login: &str, password: &str| {
            format!(
                "Basic {}",
                BASE64_STANDARD.encode(format!("{login}:{password}"))
            )
        };
        let entry = self.0.iter().find(|entry| {
            entry.matches_url(url)
                && present.is_none_or(|value| *value == format_header(&entry.login, ""))
        })?;
        let mut value = HeaderValue::try_from(format_header(&entry.login, &entry.password)).ok()?;
        value.set_sensitive(true);
        Some(value)
    }
}

impl fmt::Debug for Netrc {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Netrc({} entries)", self.0.len())
    }
}

impl Entry {
    fn matches_url(&self, url: &Url) -> bool {
        let (has_scheme, machine) = match self.machine.split_once("://") {
            Some((scheme, rest)) => (scheme.eq_ignore_ascii_case(url.scheme()), rest),
            None => (url.scheme() == "https" || is_loopback(url), &*self.machine),
        };
        let (authority, path) = machine.split_at(machine.find('/').unwrap_or(machine.len()));
        let host = url.host_str().unwrap_or_default();
        let port = url.port_or_known_default().unwrap_or_default();
        has_scheme
            && (authority.eq_ignore_ascii_case(host)
                || authority.eq_ignore_ascii_case(&format!("{host}:{port}")))
            && url.path().starts_with(path)
    }
}

fn is_loopback(url: &Url) -> bool {
    match url.host() {
        Some(Host::Ipv4(address)) => address.is_loopback(),
        Some(Host::Ipv6(address)) => address.is_loopback(),
        host => host == Some(Host::Domain("localhost")),
    }
}

/// Splits `line` at whitespace. As in curl, a token may be in double quotes, with backslash escapes.
fn split_tokens(line: &str) -> Vec<String> {
    let mut characters = line.chars();
    let mut tokens = Vec::new();
    while let Some(first) = characters.find(|character| !character.is_whitespace()) {
        let mut token = String::new();
        if first == '"' {
            while let Some(character) = characters.next().filter(|character| *character != '"') {
                match character {
                    '\\' => token.extend(characters.next()),
                    _ => token.push(character),
                }
            }
        } else {
            token.push(first);
            token.extend(characters.by_ref().take_while(|next| !next.is_whitespace()));
        }
        tokens.push(token);
    }
    tokens
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn login_is_sent_only_to_its_machine_and_not_in_cleartext() {
        let mut netrc = Netrc::default();
        netrc.append_text(
            "\u{feff}# machine other.example login comment\r\n\
             machine a.example:8443/private login port password \"x \\\"y\"\r\n\
             macdef init\nmachine other.example login macro\n\n\
             machine A.example\n  login host\n  password #machine\n\
             machine http://b.example login plain password 1 # password expires in May\n\
             machine 127.0.0.1 #a machine\n login local account default password 2\n\
             default login anyone password 3\n",
        );
        for (url, expected) in [
            ("https://a.example:8443/private/1", Some("port:x \"y")),
            ("https://a.example:8443/public", Some("host:#machine")),
            ("http://a.example/", None),
            ("https://a.example.org/", None),
            ("http://b.example/", Some("plain:1")),
            ("http://127.0.0.1:7600/", Some("local:2")),
            ("https://other.example/", None),
        ] {
            let header = netrc.find_authorization(&url.parse().unwrap(), None);
            assert_eq!(
                header.map(|value| value.to_str().unwrap().to_owned()),
                expected.map(|login| format!("Basic {}", BASE64_STANDARD.encode(login))),
                "{url}"
            );
        }
    }
}
