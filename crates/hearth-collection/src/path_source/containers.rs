//! Recognizes compressed files and archives, and decodes them.

use std::io::{self, Read};
use std::path::Path;
use std::sync::LazyLock;

use regex::bytes::{Regex, RegexSet};

use super::input::Input;

pub(super) const TAR_BLOCK_BYTES: usize = 512;
const TAR_MAGIC_OFFSET: usize = 257;
const TAR_CHECKSUM_RANGE: std::ops::Range<usize> = 148..156;
pub(super) const ZIP_SIGNATURE: &[u8] = b"PK\x03\x04";
const ZIP_HEADER_BYTES: usize = 30;
const MAX_ZIP_NAME_BYTES: usize = 4096;

/// The name and the first bytes of each format that has no decoder here.
const UNSUPPORTED_FORMATS: [(&str, &str); 17] = [
    ("7z", r"7z\xbc\xaf\x27\x1c"),
    ("cab", r"MSCF\x00{4}"),
    ("compress", r"\x1f\x9d\x90"),
    ("cpio", r"07070[12][0-9A-Fa-f]{104}[^0-9A-Fa-f\s]"),
    ("cpio", r"070707[0-7]{70}[^0-9\s]"),
    ("Git pack", r"PACK\x00\x00\x00[\x02\x03]"),
    ("lrzip", r"LRZI\x00"),
    ("LZ4", r"\x04\x22\x4d\x18|\x02\x21\x4c\x18"),
    ("lzip", r"LZIP[\x00\x01]"),
    ("LZMA", r"\x5d\x00\x00..(?:\xff{8}|[^\x00]...\x00{4})\x00"),
    ("lzop", r"\x89LZO\x00"),
    ("RAR", r"Rar!\x1a\x07"),
    ("Snappy", r"\xff\x06\x00\x00sNaPpY"),
    ("SquashFS", r"hsqs.{24}\x04\x00"),
    ("uuencode", r"begin [0-7]{3,4} [^\n]+\nM[ -`]{60}\r?\n"),
    ("WIM", r"MSWIM\x00"),
    ("xar", r"xar!\x00"),
];
static UNSUPPORTED_SIGNATURES: LazyLock<RegexSet> = LazyLock::new(|| {
    RegexSet::new(UNSUPPORTED_FORMATS.map(|(_, pattern)| format!("(?s-u)^(?:{pattern})")))
        .expect("the patterns are valid")
});
/// The signatures that are long enough to be searched at every offset.
static EMBEDDED_SIGNATURE: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(
        r"(?-u)\x1f\x8b\x08|BZh[1-9]1AY&SY|\xfd7zXZ\x00|\x28\xb5\x2f\xfd|PK\x03\x04|ustar(?:\x00|  \x00)",
    )
    .expect("the pattern is valid")
});
const CONTAINER_EXTENSIONS: [&str; 16] = [
    "br", "bz2", "cpio", "dmg", "gz", "iso", "lzma", "tar", "tbz2", "tgz", "txz", "tzst", "xz",
    "Z", "zip", "zst",
];

#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) enum Compression {
    Bzip2,
    Gzip,
    Xz,
    Zstd,
}

impl Compression {
    /// `bytes` are the start of a stream.
    pub(super) fn detect_format(bytes: &[u8]) -> Option<Self> {
        match bytes {
            [b'B', b'Z', b'h', b'1'..=b'9', 0x31 | 0x17, 0x41 | 0x72, ..] => Some(Self::Bzip2),
            [0x1f, 0x8b, 8, ..] => Some(Self::Gzip),
            [0xfd, b'7', b'z', b'X', b'Z', 0, ..] => Some(Self::Xz),
            // The second is a skippable frame.
            [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => Some(Self::Zstd),
            _ => None,
        }
    }
}

enum FrameDecoder<'a, 'b> {
    Bzip2(bzip2::bufread::BzDecoder<&'a mut Input<'b>>),
    Gzip(flate2::bufread::GzDecoder<&'a mut Input<'b>>),
    Xz(liblzma::bufread::XzDecoder<&'a mut Input<'b>>),
    Zstd(zstd::Decoder<'static, &'a mut Input<'b>>),
}

impl<'a, 'b> FrameDecoder<'a, 'b> {
    fn new(format: Compression, input: &'a mut Input<'b>) -> io::Result<Self> {
        Ok(match format {
            Compression::Bzip2 => Self::Bzip2(bzip2::bufread::BzDecoder::new(input)),
            Compression::Gzip => Self::Gzip(flate2::bufread::GzDecoder::new(input)),
            Compression::Xz => Self::Xz(liblzma::bufread::XzDecoder::new(input)),
            Compression::Zstd => Self::Zstd(zstd::Decoder::with_buffer(input)?.single_frame()),
        })
    }

    fn get_reader(&mut self) -> &mut dyn Read {
        match self {
            Self::Bzip2(decoder) => decoder,
            Self::Gzip(decoder) => decoder,
            Self::Xz(decoder) => decoder,
            Self::Zstd(decoder) => decoder,
        }
    }

    fn into_input(self) -> &'a mut Input<'b> {
        match self {
            Self::Bzip2(decoder) => decoder.into_inner(),
            Self::Gzip(decoder) => decoder.into_inner(),
            Self::Xz(decoder) => decoder.into_inner(),
            Self::Zstd(decoder) => decoder.finish(),
        }
    }
}

/// Decodes consecutive frames of one format. Unlike the libraries' decoders of several frames, it
/// leaves the bytes after the last one in the input.
pub(super) struct Decompressor<'a, 'b> {
    format: Compression,
    frame: Option<FrameDecoder<'a, 'b>>,
}

impl<'a, 'b> Decompressor<'a, 'b> {
    pub(super) fn new(format: Compression, input: &'a mut Input<'b>) -> io::Result<Self> {
        let frame = Some(FrameDecoder::new(format, input)?);
        Ok(Self { format, frame })
    }
}

impl Read for Decompressor<'_, '_> {
    fn read(&mut self, destination: &mut [u8]) -> io::Result<usize> {
        while let Some(frame) = self.frame.as_mut().filter(|_| !destination.is_empty()) {
            if let byte_count @ 1.. = frame.get_reader().read(destination)? {
                return Ok(byte_count);
            }
            let input = self.frame.take().expect("a frame was read").into_input();
            input.skip_zeros();
            if Compression::detect_format(input.peek_bytes(TAR_BLOCK_BYTES)) == Some(self.format) {
                self.frame = Some(FrameDecoder::new(self.format, input)?);
            }
        }
        Ok(0)
    }
}

/// A header of the v7 format has no magic, only a checksum.
pub(super) fn is_tar_header(bytes: &[u8]) -> bool {
    let Some(block) = bytes.get(..TAR_BLOCK_BYTES) else {
        return false;
    };
    let compute_checksum = || {
        let sum = |bytes: &[u8]| bytes.iter().copied().map(u32::from).sum::<u32>();
        sum(block) - sum(&block[TAR_CHECKSUM_RANGE]) + sum(b"        ")
    };
    let magic = &block[TAR_MAGIC_OFFSET..];
    magic.starts_with(b"ustar\0")
        || magic.starts_with(b"ustar  \0")
        || block.contains(&0)
            && tar::Header::from_byte_slice(block)
                .cksum()
                .is_ok_and(|checksum| checksum == compute_checksum())
}

/// The checksum of RFC 1950 has only five bits, so the result may be wrong.
pub(super) fn is_zlib_header(bytes: &[u8]) -> bool {
    matches!(bytes, [0x78, 0x01 | 0x5e | 0x9c | 0xda, ..])
}

/// `bytes` are the start of the file `path`. A repository's packs count as version control data.
pub(super) fn find_unsupported_format(path: &Path, bytes: &[u8]) -> Option<&'static str> {
    let index = UNSUPPORTED_SIGNATURES.matches(bytes).into_iter().next()?;
    let is_in_repository = path
        .parent()
        .is_some_and(|parent| parent.ends_with("objects/pack"));
    (!is_in_repository).then_some(UNSUPPORTED_FORMATS[index].0)
}

/// Whether the binary file `path`, which starts with `bytes`, has the name of a container.
pub(super) fn has_container_name(path: &Path, bytes: &[u8]) -> bool {
    const APPLE_DOUBLE_SIGNATURE: &[u8] = b"\x00\x05\x16\x07";
    path.extension()
        .is_some_and(|extension| CONTAINER_EXTENSIONS.iter().any(|name| extension == *name))
        && str::from_utf8(bytes).is_err_and(|error| error.error_len().is_some())
        && !bytes.starts_with(APPLE_DOUBLE_SIGNATURE)
}

/// Returns the indexes in `bytes` at which a container may start.
pub(super) fn find_embedded_containers(bytes: &[u8]) -> impl Iterator<Item = usize> {
    EMBEDDED_SIGNATURE.find_iter(bytes).filter_map(|signature| {
        let is_tar = signature.as_bytes().starts_with(b"ustar");
        signature
            .start()
            .checked_sub(if is_tar { TAR_MAGIC_OFFSET } else { 0 })
    })
}

/// The local header of a zip member. See section 4.3.7 of PKWARE's APPNOTE.TXT.
pub(super) struct ZipHeader {
    pub(super) name: Vec<u8>,
    is_encrypted: bool,
    method: u16,
    compressed_bytes: u32,
    header_bytes: u64,
}

impl ZipHeader {
    /// Returns `None` if the signature is a coincidence, such as a constant of a program.
    pub(super) fn parse(input: &mut Input) -> Option<Self> {
        let bytes = input.peek_bytes(ZIP_HEADER_BYTES + MAX_ZIP_NAME_BYTES);
        let (header, rest) = bytes.split_first_chunk::<ZIP_HEADER_BYTES>()?;
        let read_u16 = |index: usize| u16::from_le_bytes([header[index], header[index + 1]]);
        let name = rest.get(..read_u16(26).into())?;
        let is_valid = header.starts_with(ZIP_SIGNATURE)
            && header[4] <= 63
            && read_u16(8) <= 99
            && (1..=MAX_ZIP_NAME_BYTES).contains(&name.len())
            && !name.iter().any(u8::is_ascii_control);
        is_valid.then(|| Self {
            name: name.to_owned(),
            is_encrypted: read_u16(6) & 1 == 1,
            method: read_u16(8),
            compressed_bytes: u32::from(read_u16(18)) | u32::from(read_u16(20)) << 16,
            header_bytes: (ZIP_HEADER_BYTES + name.len()) as u64 + u64::from(read_u16(28)),
        })
    }

    /// `input` starts with this header.
    pub(super) fn open_member<'a>(&self, input: &'a mut Input) -> io::Result<Box<dyn Read + 'a>> {
        io::copy(&mut input.take(self.header_bytes), &mut io::sink())?;
        match self.method {
            _ if self.is_encrypted => Err(io::Error::other("a zip member is encrypted")),
            0 => Ok(Box::new(input.take(self.compressed_bytes.into()))),
            8 => Ok(Box::new(flate2::bufread::DeflateDecoder::new(input))),
            method => Err(io::Error::other(format!(
                "a zip member has the unsupported method {method}"
            ))),
        }
    }
}
