//! Patches, which turn a base into a target of at most one frame.
//!
//! A patch has four sections. Each is its size, followed by a zstd frame unless it is empty. Numbers
//! are LEB128.
//!
//! ```text
//! copies        for each: the literals before it, its size, and the zigzag-coded jump in the base
//! gaps          for each difference: the bytes of the target since the previous one
//! differences   bytes to add to the copied ones, modulo 256
//! literals      the bytes that no copy covers. The base is this frame's zstd prefix.
//! ```

use std::io;

use zstd::zstd_safe::{self, CCtx, CParameter, DCtx};

use super::FrameBuffer;
use super::matcher::{count_common_bytes, find_copies};

/// The zstd window covers the largest base and a frame.
const WINDOW_LOG: u32 = 22;
const COMPRESSION_LEVEL: i32 = 9;
/// Loading the base into zstd takes longer than all other steps, and gains nothing if the literals
/// are under this fraction of it.
const MAX_BASE_BYTES_PER_LITERAL: usize = 1024;

pub(super) fn encode_patch(base: &[u8], target: &[u8], output: &mut Vec<u8>) -> io::Result<()> {
    let [mut copies, mut gaps, mut differences, mut literals] = <[Vec<u8>; 4]>::default();
    let mut target_end = 0;
    let mut base_end = 0;
    let mut difference_end = 0;
    for copy in find_copies(base, target) {
        let literal_size = copy.target_start - target_end;
        literals.extend(&target[target_end..copy.target_start]);
        let jump = copy.base_start as isize - (base_end + literal_size) as isize;
        let zigzag_jump = ((jump << 1) ^ (jump >> (isize::BITS - 1))) as usize;
        for number in [literal_size, copy.size, zigzag_jump] {
            write_number(number, &mut copies);
        }
        target_end = copy.target_start + copy.size;
        base_end = copy.base_start + copy.size;
        let mut old = &base[copy.base_start..base_end];
        let mut new = &target[copy.target_start..target_end];
        while let index = count_common_bytes(old, new)
            && index < new.len()
        {
            let offset = target_end - new.len() + index;
            write_number(offset - difference_end, &mut gaps);
            differences.push(new[index].wrapping_sub(old[index]));
            old = &old[index + 1..];
            new = &new[index + 1..];
            difference_end = offset + 1;
        }
    }
    literals.extend(&target[target_end..]);
    for section in [copies, gaps, differences] {
        write_section(&section, &[], output)?;
    }
    let uses_base = literals.len() * MAX_BASE_BYTES_PER_LITERAL >= base.len();
    write_section(&literals, if uses_base { base } else { &[] }, output)
}

/// Returns `None` unless `patch` is valid for `base` and yields `target_size` bytes.
pub(super) fn apply_patch(
    base: &[u8],
    mut patch: &[u8],
    target_size: usize,
) -> Option<FrameBuffer> {
    let mut decompressor = DCtx::create();
    let mut read_section = |prefix| {
        let size = read_number(&mut patch)?;
        let compressed = patch.split_off(..size)?;
        // No valid section is longer than the target.
        let mut section = FrameBuffer::with_capacity(if size == 0 { 0 } else { target_size });
        decompressor.ref_prefix(prefix).ok()?;
        decompressor.decompress(&mut *section, compressed).ok()?;
        Some(section)
    };
    let copies = read_section(&[][..])?;
    let gaps = read_section(&[])?;
    let differences = read_section(&[])?;
    let literals = read_section(base)?;
    let mut copies = &copies[..];
    let mut gaps = &gaps[..];
    let mut literals = &literals[..];

    let mut target = FrameBuffer::with_capacity(target_size);
    let mut append = |bytes: &[u8]| {
        (target.len() + bytes.len() <= target_size).then(|| target.extend_from_slice(bytes))
    };
    let mut base_end = 0;
    while !copies.is_empty() {
        let literal_size = read_number(&mut copies)?;
        let size = read_number(&mut copies)?;
        let zigzag_jump = read_number(&mut copies)? as isize;
        let jump = (zigzag_jump >> 1) ^ -(zigzag_jump & 1);
        let base_start = (base_end + literal_size).checked_add_signed(jump)?;
        base_end = base_start + size;
        append(literals.split_off(..literal_size)?)?;
        append(base.get(base_start..base_end)?)?;
    }
    append(literals)?;
    let mut rest = &mut target[..];
    for difference in differences.iter() {
        let byte;
        (byte, rest) = rest.get_mut(read_number(&mut gaps)?..)?.split_first_mut()?;
        *byte = byte.wrapping_add(*difference);
    }
    (patch.is_empty() && gaps.is_empty() && target.len() == target_size).then_some(target)
}

fn write_section(section: &[u8], prefix: &[u8], output: &mut Vec<u8>) -> io::Result<()> {
    let mut compressed = Vec::with_capacity(zstd_safe::compress_bound(section.len()));
    if !section.is_empty() {
        let mut compressor = CCtx::create();
        compressor
            .set_parameter(CParameter::CompressionLevel(COMPRESSION_LEVEL))
            .and_then(|_| compressor.set_parameter(CParameter::WindowLog(WINDOW_LOG)))
            .and_then(|_| compressor.ref_prefix(prefix))
            .and_then(|_| compressor.compress2(&mut compressed, section))
            .map_err(|code| io::Error::other(zstd_safe::get_error_name(code)))?;
    }
    write_number(compressed.len(), output);
    output.extend(compressed);
    Ok(())
}

fn write_number(mut number: usize, output: &mut Vec<u8>) {
    while number >= 0x80 {
        output.push(number as u8 | 0x80);
        number >>= 7;
    }
    output.push(number as u8);
}

/// Reads up to four bytes, so sums of a few numbers cannot overflow.
fn read_number(input: &mut &[u8]) -> Option<usize> {
    let size = 1 + input.iter().take(4).position(|byte| *byte < 0x80)?;
    let bytes = input.split_off(..size)?.iter().rev();
    Some(bytes.fold(0, |number, byte| number << 7 | usize::from(byte & 0x7F)))
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn check_round_trip(base: &[u8], target: &[u8]) -> usize {
        let mut patch = Vec::new();
        encode_patch(base, target, &mut patch).unwrap();
        assert_eq!(*apply_patch(base, &patch, target.len()).unwrap(), target);
        assert!(apply_patch(base, &patch, target.len() + 1).is_none());
        patch.len()
    }

    #[test]
    fn shifted_addresses_cost_almost_nothing() {
        let mut base = vec![0; 200_000];
        blake3::Hasher::new().finalize_xof().fill(&mut base);
        let mut target = base.clone();
        for byte in target[100..].iter_mut().step_by(20) {
            *byte = byte.wrapping_add(16);
        }
        target.rotate_left(70_001);
        let size = check_round_trip(&base, &target);
        assert!(size < 200, "{size}");
    }

    proptest! {
        /// A small alphabet makes matches overlap.
        #[test]
        fn patch_restores_any_target(
            base in vec(0..3u8, 0..2000),
            pieces in vec((0..2000usize, 0..300usize, vec(0..4u8, 1..9)), 1..12),
        ) {
            let mut target = Vec::new();
            for (start, size, literals) in pieces {
                target.extend(base.iter().skip(start).take(size).chain(&literals));
            }
            check_round_trip(&base, &target);
        }

        #[test]
        fn arbitrary_sections_yield_the_target_size_or_nothing(
            sections in proptest::array::uniform4(vec(prop_oneof![0..9u8, any::<u8>()], 0..8)),
            target_size in 1..20usize,
        ) {
            let mut patch = Vec::new();
            for section in sections {
                write_section(&section, &[], &mut patch).unwrap();
            }
            let target = apply_patch(&[7; 16], &patch, target_size);
            prop_assert!(target.is_none_or(|target| target.len() == target_size));
        }
    }
}
