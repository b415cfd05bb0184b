//! An incremental NAR parser that accepts only the canonical encoding of a safe tree.

use std::io::{self, Write};

use super::{
    MAGIC, MAX_DEPTH, MAX_ENTRY_COUNT, MAX_NAME_BYTES, MAX_TARGET_BYTES, get_padding_size,
};
use crate::BlobError;

/// Receives the nodes of an archive in order.
///
/// `name` is empty for the root. Otherwise it is a single path component that sorts after its
/// previous sibling, so no name occurs twice in a directory.
#[allow(unused_variables)]
pub trait NarVisitor {
    fn begin_directory(&mut self, name: &[u8]) -> io::Result<()> {
        Ok(())
    }
    fn end_directory(&mut self) -> io::Result<()> {
        Ok(())
    }
    fn begin_file(&mut self, name: &[u8], executable: bool) -> io::Result<()> {
        Ok(())
    }
    fn begin_contents(&mut self, size: u64) -> io::Result<()> {
        Ok(())
    }
    fn write_contents(&mut self, bytes: &[u8]) -> io::Result<()> {
        Ok(())
    }
    fn end_file(&mut self) -> io::Result<()> {
        Ok(())
    }
    fn add_symlink(&mut self, name: &[u8], target: &[u8]) -> io::Result<()> {
        Ok(())
    }
}

/// Validates an archive and discards it.
impl NarVisitor for () {}

/// What the next bytes of the stream must be, once the pending keywords are consumed.
#[derive(Clone, Copy)]
enum State {
    NodeType,
    FileAttribute,
    ContentsLength { executable: bool },
    Contents { remaining: u64, padding: usize },
    Padding(usize),
    SymlinkTarget,
    EntryOrClose,
    EntryName,
    End,
}

/// Parses the bytes written to it, in slices of any size, with bounded memory.
pub struct NarParser<V> {
    visitor: V,
    state: State,
    /// Fixed tokens that must come before `state` applies.
    keywords: &'static [&'static [u8]],
    /// The part of the current token that has arrived, including its length.
    token: Vec<u8>,
    /// The latest entry name of each open directory.
    names: Vec<Vec<u8>>,
    entry_count: u64,
}

impl<V: NarVisitor> NarParser<V> {
    pub fn new(visitor: V) -> Self {
        Self {
            visitor,
            state: State::NodeType,
            keywords: &[MAGIC, b"(", b"type"],
            token: Vec::new(),
            names: Vec::new(),
            entry_count: 0,
        }
    }

    /// Consumes the next bytes of the archive. After an error, the parser must be dropped.
    pub fn push(&mut self, mut input: &[u8]) -> Result<(), BlobError> {
        while !input.is_empty() {
            match self.state {
                State::Contents { remaining, padding } => {
                    let length = remaining.min(input.len() as u64);
                    let (contents, rest) = input.split_at(length as usize);
                    input = rest;
                    self.visitor.write_contents(contents)?;
                    self.continue_file(remaining - length, padding)?;
                }
                State::End if self.keywords.is_empty() => {
                    return Err(create_nar_error("bytes follow the end of the archive"));
                }
                _ => {
                    let missing_size = self.get_token_size()? - self.token.len();
                    let (part, rest) = input.split_at(missing_size.min(input.len()));
                    input = rest;
                    self.token.extend_from_slice(part);
                    if self.token.len() == self.get_token_size()? {
                        let token = std::mem::take(&mut self.token);
                        self.consume_token(&token)?;
                        self.token = token;
                        self.token.clear();
                    }
                }
            }
        }
        Ok(())
    }

    /// Checks that the archive is complete.
    pub fn finish(self) -> Result<V, BlobError> {
        match self.state {
            State::End if self.keywords.is_empty() => Ok(self.visitor),
            _ => Err(create_nar_error(format!(
                "the archive is truncated after {} entries",
                self.entry_count
            ))),
        }
    }

    /// Returns the encoded size of the current token, as far as it is known.
    fn get_token_size(&self) -> Result<usize, BlobError> {
        match (self.state, read_length(&self.token)) {
            (State::Padding(size), _) => Ok(size),
            (State::ContentsLength { .. }, _) if self.keywords.is_empty() => Ok(8),
            (_, None) => Ok(8),
            (_, Some(length)) if length <= MAX_TARGET_BYTES as u64 => {
                Ok(8 + length as usize + get_padding_size(length))
            }
            (_, Some(length)) => Err(create_nar_error(format!(
                "token length {length} exceeds {MAX_TARGET_BYTES} bytes"
            ))),
        }
    }

    fn consume_token(&mut self, encoded: &[u8]) -> Result<(), BlobError> {
        let length = read_length(encoded).unwrap_or(0);
        match self.state {
            State::Padding(_) => {
                check_padding(encoded)?;
                self.continue_file(0, 0)
            }
            State::ContentsLength { executable } if self.keywords.is_empty() => {
                self.visitor
                    .begin_file(get_node_name(&self.names), executable)?;
                self.visitor.begin_contents(length)?;
                self.continue_file(length, get_padding_size(length))
            }
            _ => {
                let (text, padding) = encoded[8..].split_at(length as usize);
                check_padding(padding)?;
                match self.keywords.split_first() {
                    Some((&keyword, rest)) if keyword == text => self.keywords = rest,
                    Some(_) => return Err(create_token_error(text)),
                    None => self.consume_text(text)?,
                }
                Ok(())
            }
        }
    }

    fn consume_text(&mut self, text: &[u8]) -> Result<(), BlobError> {
        match (self.state, text) {
            (State::NodeType, b"regular") => self.expect_tokens(&[], State::FileAttribute),
            (State::NodeType, b"symlink") => self.expect_tokens(&[b"target"], State::SymlinkTarget),
            (State::NodeType, b"directory") => {
                if self.names.len() == MAX_DEPTH {
                    return Err(create_nar_error(format!(
                        "directories nest deeper than {MAX_DEPTH} levels"
                    )));
                }
                self.visitor.begin_directory(get_node_name(&self.names))?;
                self.names.push(Vec::new());
                self.expect_tokens(&[], State::EntryOrClose);
            }
            (State::FileAttribute, b"executable") => self.expect_tokens(
                &[b"", b"contents"],
                State::ContentsLength { executable: true },
            ),
            (State::FileAttribute, b"contents") => {
                self.expect_tokens(&[], State::ContentsLength { executable: false });
            }
            (State::SymlinkTarget, target) => {
                if target.is_empty() || target.contains(&0) {
                    return Err(create_nar_error(
                        "a symlink target is empty or contains NUL",
                    ));
                }
                self.visitor
                    .add_symlink(get_node_name(&self.names), target)?;
                self.close_node();
            }
            (State::EntryOrClose, b"entry") => {
                self.expect_tokens(&[b"(", b"name"], State::EntryName)
            }
            (State::EntryOrClose, b")") => {
                self.visitor.end_directory()?;
                self.names.pop();
                self.close_node();
                self.keywords = &self.keywords[1..];
            }
            (State::EntryName, name) => {
                self.accept_name(name)?;
                self.expect_tokens(&[b"node", b"(", b"type"], State::NodeType);
            }
            _ => return Err(create_token_error(text)),
        }
        Ok(())
    }

    fn accept_name(&mut self, name: &[u8]) -> Result<(), BlobError> {
        let refuse_name = |reason: &str| {
            Err(create_nar_error(format!(
                "entry name \"{}\" {reason}",
                name.escape_ascii()
            )))
        };
        if matches!(name, b"" | b"." | b"..") || name.contains(&b'/') || name.contains(&0) {
            return refuse_name("is not a single path component");
        }
        if name.len() > MAX_NAME_BYTES {
            return refuse_name(&format!("is longer than {MAX_NAME_BYTES} bytes"));
        }
        self.entry_count += 1;
        if self.entry_count > MAX_ENTRY_COUNT {
            return refuse_name(&format!("exceeds the limit of {MAX_ENTRY_COUNT} entries"));
        }
        match self.names.last_mut() {
            Some(previous) if name > previous.as_slice() => name.clone_into(previous),
            _ => return refuse_name("is a duplicate or is out of order"),
        }
        Ok(())
    }

    fn continue_file(&mut self, remaining: u64, padding: usize) -> Result<(), BlobError> {
        match (remaining, padding) {
            (0, 0) => {
                self.visitor.end_file()?;
                self.close_node();
            }
            (0, _) => self.state = State::Padding(padding),
            _ => self.state = State::Contents { remaining, padding },
        }
        Ok(())
    }

    /// Expects the parenthesis that closes the node and, below the root, the one of its entry.
    fn close_node(&mut self) {
        if self.names.is_empty() {
            self.expect_tokens(&[b")"], State::End);
        } else {
            self.expect_tokens(&[b")", b")"], State::EntryOrClose);
        }
    }

    fn expect_tokens(&mut self, keywords: &'static [&'static [u8]], state: State) {
        self.keywords = keywords;
        self.state = state;
    }
}

impl<V: NarVisitor> Write for NarParser<V> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.push(bytes)?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn get_node_name(names: &[Vec<u8>]) -> &[u8] {
    names.last().map_or(&[], Vec::as_slice)
}

fn read_length(token: &[u8]) -> Option<u64> {
    token.first_chunk().copied().map(u64::from_le_bytes)
}

fn check_padding(padding: &[u8]) -> Result<(), BlobError> {
    if padding.iter().any(|&byte| byte != 0) {
        return Err(create_nar_error("padding is not zero"));
    }
    Ok(())
}

fn create_nar_error(reason: impl Into<String>) -> BlobError {
    BlobError::InvalidNar(reason.into())
}

fn create_token_error(text: &[u8]) -> BlobError {
    let prefix = &text[..text.len().min(32)];
    create_nar_error(format!("unexpected token \"{}\"", prefix.escape_ascii()))
}
