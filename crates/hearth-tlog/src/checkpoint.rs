//! C2SP `tlog-checkpoint`. Parsing is strict: text and value correspond one to one.

use std::fmt;
use std::io;
use std::str::FromStr;

use base64::prelude::{BASE64_STANDARD, Engine};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::note::MAX_NOTE_SIGNATURES;
use crate::{Error, Hash, MAX_NOTE_BYTES, NoteKey, NoteSignature};

/// A tree head. `Display` and `FromStr` use the note text that signatures cover. Extension lines
/// are refused, because a Hearth log never writes one.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Checkpoint {
    pub origin: String,
    pub size: u64,
    pub root: Hash,
}

impl fmt::Display for Checkpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let root = BASE64_STANDARD.encode(self.root);
        writeln!(formatter, "{}\n{}\n{root}", self.origin, self.size)
    }
}

impl FromStr for Checkpoint {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let parse = || {
            let mut lines = text.split('\n');
            let origin = lines.next()?.to_owned();
            let size = lines.next()?.parse().ok()?;
            let root = BASE64_STANDARD
                .decode(lines.next()?)
                .ok()?
                .try_into()
                .ok()?;
            let is_valid_origin = !origin.is_empty() && !origin.contains(char::is_control);
            is_valid_origin.then_some(Self { origin, size, root })
        };
        parse()
            .filter(|checkpoint| checkpoint.to_string() == text)
            .ok_or(Error::malformed(
                "checkpoint",
                "expected origin, size and root hash lines",
            ))
    }
}

/// A checkpoint with signature lines that have not been verified. `Display`, `FromStr` and borsh
/// (as a string) use the signed note.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SignedCheckpoint {
    pub checkpoint: Checkpoint,
    pub signatures: Vec<NoteSignature>,
}

impl SignedCheckpoint {
    /// Parses a signed note from a file or a response body.
    pub fn parse(bytes: &[u8]) -> Result<Self, Error> {
        str::from_utf8(bytes)
            .map_err(|error| Error::malformed("note", error.to_string()))?
            .parse()
    }

    /// Returns the body of a `tlog-witness` `add-checkpoint` request. `proof` is the consistency
    /// proof from `old_size`.
    pub fn format_witness_request(&self, old_size: u64, proof: &[Hash]) -> String {
        let lines: String = proof
            .iter()
            .map(|hash| BASE64_STANDARD.encode(hash) + "\n")
            .collect();
        format!("old {old_size}\n{lines}\n{self}")
    }

    /// Counts the distinct public keys among `keys` that signed. Lines of unknown keys are
    /// skipped; an invalid signature of a known key is an error. The caller checks the origin and
    /// compares the count with its quorum.
    pub fn count_signers(&self, keys: &[NoteKey]) -> Result<usize, Error> {
        let text = self.checkpoint.to_string();
        let mut signers = std::collections::BTreeSet::new();
        for key in keys {
            for signature in self.signatures.iter().filter(|line| key.matches(line)) {
                key.verify(&text, signature)?;
                signers.insert(key.public_key);
            }
        }
        Ok(signers.len())
    }
}

impl fmt::Display for SignedCheckpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{}", self.checkpoint)?;
        self.signatures
            .iter()
            .try_for_each(|line| writeln!(formatter, "{line}"))
    }
}

impl FromStr for SignedCheckpoint {
    type Err = Error;

    fn from_str(note: &str) -> Result<Self, Error> {
        let refuse = |cause: &str| Error::malformed("note", cause);
        if note.len() > MAX_NOTE_BYTES {
            return Err(refuse(&format!(
                "it has {} bytes; the limit is {MAX_NOTE_BYTES}",
                note.len()
            )));
        }
        let separator = note.rfind("\n\n").ok_or(refuse("it has no empty line"))?;
        let lines = note[separator + 2..].strip_suffix('\n').ok_or(refuse(
            "it does not end with a signature line and a newline",
        ))?;
        let line_count = lines.split('\n').count();
        if line_count > MAX_NOTE_SIGNATURES {
            return Err(refuse(&format!(
                "it has {line_count} signature lines; the limit is {MAX_NOTE_SIGNATURES}"
            )));
        }
        Ok(Self {
            checkpoint: note[..=separator].parse()?,
            signatures: lines
                .split('\n')
                .map(str::parse)
                .collect::<Result<_, _>>()?,
        })
    }
}

impl BorshSerialize for SignedCheckpoint {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.to_string().serialize(writer)
    }
}

impl BorshDeserialize for SignedCheckpoint {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let note = String::deserialize_reader(reader)?;
        note.parse()
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }
}
