//! Parses an ELF file of an output in bounded memory. This runs in the caller's process, to which the
//! build's limits do not apply.

use goblin::container::Ctx;
use goblin::elf::program_header::PT_DYNAMIC;
use goblin::elf::section_header::{SHN_XINDEX, SHT_SYMTAB};
use goblin::elf::{Dynamic, Elf, ProgramHeader, SectionHeader};

const MAX_SECTION_COUNT: usize = 1 << 20;
const MAX_DYNAMIC_BYTES: usize = 1 << 20;
/// The parser allocates 24 bytes for each string of a table.
const MAX_STRING_COUNT: usize = 8 << 20;
const MAX_NAME_BYTES: usize = 1 << 20;

pub(crate) enum ElfError {
    Malformed,
    /// Names the quantity and its limit.
    Oversized(String),
}

impl From<goblin::error::Error> for ElfError {
    fn from(_: goblin::error::Error) -> Self {
        Self::Malformed
    }
}

/// `origin` is the value of `$ORIGIN` in the file's run path.
pub(crate) fn parse_elf<'a>(content: &'a [u8], origin: &str) -> Result<Elf<'a>, ElfError> {
    check_table_sizes(content)?;
    let elf = Elf::parse(content)?;
    let mut name_bytes = 0;
    for name in elf
        .runpaths
        .iter()
        .chain(&elf.rpaths)
        .chain(&elf.libraries)
        .chain(&elf.interpreter)
    {
        name_bytes += name.len() + name.matches('$').count() * origin.len();
        check_limit(
            name_bytes,
            MAX_NAME_BYTES,
            "or more bytes of library names and run paths",
        )?;
    }
    Ok(elf)
}

/// Checks each table that [`Elf::parse`] copies. One that exceeds the file is malformed.
fn check_table_sizes(content: &[u8]) -> Result<(), ElfError> {
    let header = Elf::parse_header(content)?;
    let context = Ctx::new(header.container()?, header.endianness()?);
    let get_bytes = |offset: usize, length: usize| {
        content
            .get(offset..offset.saturating_add(length))
            .unwrap_or_default()
    };
    let check_strings = |offset, length| {
        let count = memchr::memchr_iter(0, get_bytes(offset, length)).count();
        check_limit(count, MAX_STRING_COUNT, "strings in one table")
    };
    let section_offset = header.e_shoff as usize;
    // The first section has the count if the file header has 0.
    if header.e_shnum == 0
        && let [first] = &SectionHeader::parse(content, section_offset, 1, context)?[..]
    {
        let entry_bytes = SectionHeader::size(context);
        if first.sh_size as usize > content.len() / entry_bytes {
            return Err(ElfError::Malformed);
        }
        check_limit(first.sh_size as usize, MAX_SECTION_COUNT, "sections")?;
    }
    let sections = SectionHeader::parse(content, section_offset, header.e_shnum.into(), context)?;
    let name_index = match header.e_shstrndx.into() {
        SHN_XINDEX => sections.first().map(|section| section.sh_link),
        index => Some(index),
    };
    let symbols = sections
        .iter()
        .rfind(|section| section.sh_type == SHT_SYMTAB);
    let indexes = name_index
        .into_iter()
        .chain(symbols.map(|section| section.sh_link));
    for table in indexes.filter_map(|index| sections.get(index as usize)) {
        check_strings(table.sh_offset as usize, table.sh_size as usize)?;
    }
    let segments = ProgramHeader::parse(
        content,
        header.e_phoff as usize,
        header.e_phnum.into(),
        context,
    )?;
    if let Some(segment) = segments.iter().find(|segment| segment.p_type == PT_DYNAMIC) {
        let length = get_bytes(segment.p_offset as usize, segment.p_filesz as usize).len();
        check_limit(length, MAX_DYNAMIC_BYTES, "bytes in its dynamic segment")?;
    }
    match Dynamic::parse(content, &segments, context)? {
        Some(dynamic) => check_strings(dynamic.info.strtab, dynamic.info.strsz),
        None => Ok(()),
    }
}

fn check_limit(count: usize, limit: usize, unit: &str) -> Result<(), ElfError> {
    if count <= limit {
        Ok(())
    } else {
        Err(ElfError::Oversized(format!(
            "has {count} {unit}, and the limit is {limit}"
        )))
    }
}
