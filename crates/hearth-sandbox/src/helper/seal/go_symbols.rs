//! Finds the functions of a Go program in its `pclntab`, which a stripped executable has too.

use std::fs::File;
use std::os::unix::fs::FileExt;

use goblin::container::{Container, Ctx, Endian};
use goblin::elf::{Elf, SectionHeader};
use goblin::elf64::{header::SIZEOF_EHDR, section_header::SIZEOF_SHDR};

use super::tracee::{Tracee, decode_words};

const MAX_SECTION_NAME_BYTES: u64 = 1 << 20;
const MAX_TABLE_BYTES: u64 = 256 << 20;
/// The first bytes of the table in Go 1.18 and 1.19, and in later versions.
const TABLE_SIGNATURES: [[u8; 8]; 2] = [
    [0xf0, 0xff, 0xff, 0xff, 0, 0, 1, 8],
    [0xf1, 0xff, 0xff, 0xff, 0, 0, 1, 8],
];

/// The section of an executable that contains the table.
pub(super) struct GoSymbolSection {
    /// The section's address minus that of the entry point.
    entry_offset: u64,
    byte_count: usize,
}

impl GoSymbolSection {
    /// Returns `None` unless Go's linker has produced `executable`.
    pub(super) fn find_in_file(executable: &File) -> Option<Self> {
        let read_bytes = |offset, length| {
            let mut bytes = vec![0; length];
            executable.read_exact_at(&mut bytes, offset).ok()?;
            Some(bytes)
        };
        let header = Elf::parse_header(&read_bytes(0, SIZEOF_EHDR)?).ok()?;
        let (count, context) = (
            header.e_shnum.into(),
            Ctx::new(Container::Big, Endian::Little),
        );
        let bytes = read_bytes(header.e_shoff, count * SIZEOF_SHDR)?;
        let sections = SectionHeader::parse_from(&bytes, 0, count, context).ok()?;
        let names = sections.get(usize::from(header.e_shstrndx))?;
        let names = read_bytes(
            names.sh_offset,
            names.sh_size.min(MAX_SECTION_NAME_BYTES) as usize,
        )?;
        let find_section = |name: &str| {
            (sections.iter())
                .find(|section| get_string(&names, section.sh_name) == Some(name.as_bytes()))
        };
        find_section(".go.buildinfo")?;
        // An external linker merges the second into the third.
        let section = [".gopclntab", ".data.rel.ro.gopclntab", ".data.rel.ro"]
            .into_iter()
            .find_map(find_section)?;
        Some(Self {
            entry_offset: section.sh_addr.wrapping_sub(header.e_entry),
            byte_count: section.sh_size.min(MAX_TABLE_BYTES) as usize,
        })
    }

    /// Returns the address of each function for whose name `classify` has a result, or `None` if the
    /// table has an unknown format.
    pub(super) fn find_functions<T>(
        &self,
        tracee: Tracee,
        entry_address: u64,
        classify: impl Fn(&[u8]) -> Option<T>,
    ) -> Option<Vec<(u64, T)>> {
        let section = tracee.read_memory(
            entry_address.wrapping_add(self.entry_offset),
            self.byte_count,
        );
        let index =
            (section.as_chunks().0.iter()).position(|word| TABLE_SIGNATURES.contains(word))?;
        let table = &section[index * 8..];
        let [
            _,
            function_count,
            _,
            text_address,
            names_offset,
            _,
            _,
            _,
            functions_offset,
        ] = decode_words(table.get(..72)?).try_into().ok()?;
        let names = table.get(names_offset as usize..)?;
        let entries = table.get(functions_offset as usize..)?;
        let read_field =
            |offset: usize| Some(u32::from_le_bytes(*entries.get(offset..)?.first_chunk()?));
        // From Go 1.26 the field is 0.
        let mut text_address = (text_address != 0).then_some(text_address);
        let mut functions = Vec::new();
        for index in 0..function_count as usize {
            let code_offset = u64::from(read_field(index * 8)?);
            let name_offset = read_field(read_field(index * 8 + 4)? as usize + 4)?;
            let name = get_string(names, name_offset as usize).unwrap_or_default();
            if name == b"_rt0_amd64_linux" {
                text_address.get_or_insert(entry_address.wrapping_sub(code_offset));
            }
            functions.extend(classify(name).map(|class| (code_offset, class)));
        }
        for (address, _) in &mut functions {
            *address = address.wrapping_add(text_address?);
        }
        Some(functions)
    }
}

/// Returns `None` for a string that is longer than any name of interest.
fn get_string(strings: &[u8], offset: usize) -> Option<&[u8]> {
    let bytes = strings.get(offset..)?;
    Some(&bytes[..bytes.iter().take(64).position(|byte| *byte == 0)?])
}
