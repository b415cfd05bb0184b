//! Checks that a tar header and its extensions have one meaning.
//!
//! npm skips a header that it finds invalid, and then reads the member's contents as further headers.

use std::ops::Range;

use anyhow::{bail, ensure};
use tar::{EntryType, Header, PaxExtensions};

const NAME: Range<usize> = 0..100;
const LINK_NAME: Range<usize> = 157..257;
const MAGIC: Range<usize> = 257..263;
const PREFIX: Range<usize> = 345..500;
/// npm reads two times after a prefix that ends within this range.
const SHORT_PREFIX: Range<usize> = 345..476;
const MODE: Range<usize> = 100..108;
const SIZE: Range<usize> = 124..136;
const CHECKSUM: Range<usize> = 148..156;
/// The user, the group, the modification time and the two device numbers.
const UNUSED_NUMBERS: [Range<usize>; 5] = [108..116, 116..124, 136..148, 329..337, 337..345];
const TIMES_AFTER_PREFIX: [Range<usize>; 2] = [476..488, 488..500];

/// Whether only NUL follows the first NUL.
fn is_padded(field: &[u8]) -> bool {
    field
        .iter()
        .skip_while(|byte| **byte != 0)
        .all(|byte| *byte == 0)
}

fn is_terminated_octal(field: &[u8]) -> bool {
    let digits = field.iter().skip_while(|byte| **byte == b' ');
    let mut rest = digits
        .skip_while(|byte| (b'0'..=b'7').contains(byte))
        .peekable();
    rest.peek().is_some() && rest.all(|byte| b" \0".contains(byte))
}

/// Whether `field` is text, or a base-256 number that JavaScript represents exactly.
fn is_safe_number(field: &[u8]) -> bool {
    let high_bytes = &field[1..field.len() - 6];
    match field[0] {
        0x80 => high_bytes.iter().all(|byte| *byte == 0),
        0xff => high_bytes.iter().all(|byte| *byte == 0xff),
        first_byte => first_byte.is_ascii(),
    }
}

pub(super) fn check_header(header: &Header) -> anyhow::Result<()> {
    let bytes = header.as_bytes();
    let has_times = bytes[SHORT_PREFIX.end - 1] == 0;
    let prefix = &bytes[if has_times { SHORT_PREFIX } else { PREFIX }];
    let is_ustar = header.as_ustar().is_some();
    ensure!(
        bytes[0] != 0
            && is_padded(&bytes[NAME])
            && is_padded(&bytes[LINK_NAME])
            && if is_ustar {
                is_padded(prefix)
            } else {
                bytes[MAGIC] != *b"ustar\0" || prefix[0] == 0
            },
        "it has an empty or ambiguous name"
    );
    let entry_type = header.entry_type();
    ensure!(
        (bytes[LINK_NAME.start] != 0) == (entry_type.is_symlink() || entry_type.is_hard_link()),
        "it is a link without a target, or has a target and is no link"
    );
    let times = TIMES_AFTER_PREFIX
        .into_iter()
        .filter(|_| is_ustar && has_times);
    ensure!(
        [MODE, SIZE, CHECKSUM]
            .into_iter()
            .all(|range| is_terminated_octal(&bytes[range]))
            && UNUSED_NUMBERS
                .into_iter()
                .chain(times)
                .all(|range| is_safe_number(&bytes[range])),
        "it has an ambiguous number"
    );
    Ok(())
}

/// What the extension entries before a member override.
#[derive(Default)]
pub(super) struct Overrides {
    pub path: Option<Vec<u8>>,
    pub link_target: Option<Vec<u8>>,
    pub size: Option<Vec<u8>>,
}

fn set_once(field: &mut Option<Vec<u8>>, value: &[u8]) -> anyhow::Result<()> {
    ensure!(
        field.replace(value.to_owned()).is_none(),
        "a member has two extended paths, targets or sizes"
    );
    ensure!(
        !value.is_empty(),
        "a member has an empty extended path, target or size"
    );
    Ok(())
}

impl Overrides {
    pub(super) fn add_extension(
        &mut self,
        entry_type: EntryType,
        data: &[u8],
    ) -> anyhow::Result<()> {
        // Some versions of npm apply the size to this extension.
        ensure!(
            self.size.is_none(),
            "an extended header follows an extended size"
        );
        let text = data.strip_suffix(b"\0").unwrap_or(data);
        match entry_type {
            EntryType::GNULongName => return set_once(&mut self.path, text),
            EntryType::GNULongLink => return set_once(&mut self.link_target, text),
            _ => {}
        }
        // npm reads each line as a record, and GNU tar follows the lengths.
        let mut lines = data.split_inclusive(|byte| *byte == b'\n');
        for extension in PaxExtensions::new(data) {
            let extension = extension?;
            ensure!(
                lines
                    .next()
                    .is_some_and(|line| line.starts_with(format!("{} ", line.len()).as_bytes())),
                "an extended header has an ambiguous record"
            );
            let field = match extension.key_bytes() {
                b"path" => &mut self.path,
                b"linkpath" => &mut self.link_target,
                b"size" => &mut self.size,
                b"mode" | b"type" => bail!("an extended header sets a mode or a type"),
                key if key.starts_with(b"GNU.sparse") => bail!("the archive has a sparse file"),
                _ => continue,
            };
            ensure!(
                entry_type == EntryType::XHeader,
                "a global header sets a path, a target or a size"
            );
            set_once(field, extension.value_bytes())?;
        }
        ensure!(
            lines.next().is_none(),
            "an extended header has data after its records"
        );
        Ok(())
    }
}
