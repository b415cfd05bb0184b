//! Finds the functions of a Go program in its `pclntab`, which a stripped executable has too.

use std::fs::File;
use std::os::unix::fs::FileExt;

use goblin::container::{Container, Ctx, Endian};
use goblin::elf::{Elf, SectionHeader};
use goblin::elf64::{header::SIZEOF_EHDR, section_header::SIZEOF_SHDR};
use hearth_core::SandboxFeatures;

use super::tracee::{Tracee, decode_words};

const MAX_SECTION_NAME_BYTES: u64 = 1 << 20;
const MAX_TABLE_BYTES: u64 = 256 << 20;
/// The fields of `moduledata` from `pcHeader` to `text`.
const MODULE_WORD_COUNT: usize = 23;
/// The first bytes of the table, after one that names its format.
const TABLE_SIGNATURE: [u8; 7] = [0xff, 0xff, 0xff, 0, 0, 1, 8];

/// The section of an executable that contains the table.
pub(super) struct GoSymbolSection {
    /// The section's address minus that of the entry point.
    entry_offset: u64,
    byte_count: usize,
    /// The same offset for the runtime's `moduledata`, which has a section from Go 1.26.
    module_offset: Option<u64>,
}

impl GoSymbolSection {
    /// Returns `None` unless Go's linker has produced `executable`.
    pub(super) fn find_in_file(executable: &File, features: SandboxFeatures) -> Option<Self> {
        let read_bytes = |offset, length| {
            let mut bytes = vec![0; length];
            executable.read_exact_at(&mut bytes, offset).ok()?;
            Some(bytes)
        };
        let header = Elf::parse_header(&read_bytes(0, SIZEOF_EHDR)?).ok()?;
        let count = header.e_shnum.into();
        let context = Ctx::new(Container::Big, Endian::Little);
        let bytes = read_bytes(header.e_shoff, count * SIZEOF_SHDR)?;
        let sections = SectionHeader::parse_from(&bytes, 0, count, context).ok()?;
        let names = sections.get(usize::from(header.e_shstrndx))?;
        let names = read_bytes(
            names.sh_offset,
            names.sh_size.min(MAX_SECTION_NAME_BYTES) as usize,
        )?;
        let find_section = |name: &str| {
            sections
                .iter()
                .find(|section| get_string(&names, section.sh_name) == Some(name.as_bytes()))
        };
        // The first exists from Go 1.13.
        find_section(".go.buildinfo").or_else(|| {
            find_section(".noptrdata").filter(|_| features.counts_go_timer_callbacks)
        })?;
        // An external linker merges the second into the third.
        let section = [".gopclntab", ".data.rel.ro.gopclntab", ".data.rel.ro"]
            .into_iter()
            .find_map(find_section)?;
        Some(Self {
            entry_offset: section.sh_addr.wrapping_sub(header.e_entry),
            byte_count: section.sh_size.min(MAX_TABLE_BYTES) as usize,
            module_offset: find_section(".go.module")
                .map(|module| module.sh_addr.wrapping_sub(header.e_entry)),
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
        let section_address = entry_address.wrapping_add(self.entry_offset);
        let section = tracee.read_memory(section_address, self.byte_count);
        let index = section.as_chunks::<8>().0.iter().position(|word| {
            matches!(word[0], 0xf0 | 0xf1 | 0xfa | 0xfb) && word[1..] == TABLE_SIGNATURE
        })?;
        let table = &section[index * 8..];
        let header = decode_words(table.get(..72)?);
        // Each entry has two fields: the function's code, and its record, whose second field is its name.
        let (field_bytes, text_address, names_offset, records_offset, entries_offset) =
            match table[0] {
                // From Go 1.2, 1.16, 1.26 and 1.18.
                0xfb => (8, 0, 0, 0, 16),
                0xfa => (8, 0, header[3], header[7], 0),
                _ if header[3] == 0 => {
                    let module_address = entry_address.wrapping_add(self.module_offset?);
                    let [table_address, .., text_address] =
                        tracee.read_words::<MODULE_WORD_COUNT>(module_address)?;
                    if table_address != section_address.wrapping_add(index as u64 * 8) {
                        return None;
                    }
                    (4, text_address, header[4], header[8], 0)
                }
                _ => (4, header[3], header[4], header[8], 0),
            };
        let names = table.get(names_offset as usize..)?;
        let records = table.get(records_offset as usize..)?;
        let read_field = |offset: usize, length: usize| {
            let mut bytes = [0; 8];
            bytes[..length].copy_from_slice(records.get(offset..)?.get(..length)?);
            Some(usize::from_le_bytes(bytes))
        };
        let mut functions = Vec::new();
        for index in 0..header[1] as usize {
            let entry_offset = entries_offset + index * 2 * field_bytes;
            let address = text_address.wrapping_add(read_field(entry_offset, field_bytes)? as u64);
            let record_offset = read_field(entry_offset + field_bytes, field_bytes)?;
            let name_offset = read_field(record_offset.checked_add(field_bytes)?, 4)?;
            let name = get_string(names, name_offset).unwrap_or_default();
            functions.extend(classify(name).map(|class| (address, class)));
        }
        Some(functions)
    }
}

/// Returns `None` for a string that is longer than any name of interest.
fn get_string(strings: &[u8], offset: usize) -> Option<&[u8]> {
    let bytes = strings.get(offset..)?;
    Some(&bytes[..bytes.iter().take(64).position(|byte| *byte == 0)?])
}
