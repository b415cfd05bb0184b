//! Opens compressed files and archives, so that their members can be searched.

use std::io::{self, BufRead, Read};
use std::path::Path;

const TAR_MAGIC_OFFSET: usize = 257;

#[derive(Debug, Clone, Copy)]
pub(super) enum Container {
    Bzip2,
    Gzip,
    Tar,
    Xz,
    Zip,
    Zstd,
}

impl Container {
    /// `bytes` are the start of a file.
    pub(super) fn detect_format(bytes: &[u8]) -> Option<Self> {
        let is_tar = bytes
            .get(TAR_MAGIC_OFFSET..)
            .is_some_and(|magic| magic.starts_with(b"ustar"));
        match bytes {
            _ if is_tar => Some(Self::Tar),
            [b'B', b'Z', b'h', b'1'..=b'9', ..] => Some(Self::Bzip2),
            [0x1f, 0x8b, 8, ..] => Some(Self::Gzip),
            [0xfd, b'7', b'z', b'X', b'Z', 0, ..] => Some(Self::Xz),
            [b'P', b'K', 3, 4, ..] => Some(Self::Zip),
            [0x28, 0xb5, 0x2f, 0xfd, ..] => Some(Self::Zstd),
            _ => None,
        }
    }

    /// Passes the path and the content of each member of the file `path` to `visit`. An error means
    /// that the file may have another member.
    pub(super) fn visit_members(
        self,
        path: &Path,
        input: &mut dyn Read,
        visit: &mut dyn FnMut(&Path, &mut dyn Read),
    ) -> io::Result<()> {
        let plain_name = Path::new(path.file_stem().unwrap_or_default());
        match self {
            Self::Bzip2 => visit(plain_name, &mut bzip2::read::MultiBzDecoder::new(input)),
            Self::Gzip => visit(plain_name, &mut flate2::read::MultiGzDecoder::new(input)),
            Self::Xz => visit(
                plain_name,
                &mut liblzma::read::XzDecoder::new_multi_decoder(input),
            ),
            Self::Zstd => visit(plain_name, &mut zstd::Decoder::new(input)?),
            Self::Tar => {
                let result = visit_tar_members(input, visit);
                // No member follows the end of a truncated archive.
                if input.read_exact(&mut [0]).is_ok() {
                    return result;
                }
            }
            Self::Zip => {
                // The table of members is at the end.
                let mut file = tempfile::tempfile()?;
                io::copy(input, &mut file)?;
                let mut archive = zip::ZipArchive::new(io::BufReader::new(file))?;
                for index in 0..archive.len() {
                    let member = archive.by_index(index)?;
                    let member_path = String::from_utf8_lossy(member.name_raw()).into_owned();
                    let mut content = io::BufReader::new(member);
                    // Only the first read reports an unknown compression method.
                    content.fill_buf()?;
                    visit(Path::new(&member_path), &mut content);
                }
            }
        }
        Ok(())
    }
}

fn visit_tar_members(
    input: &mut dyn Read,
    visit: &mut dyn FnMut(&Path, &mut dyn Read),
) -> io::Result<()> {
    let mut archive = tar::Archive::new(input);
    archive.set_ignore_zeros(true);
    for entry in archive.entries()? {
        let mut entry = entry?;
        let member_path = entry.path()?.into_owned();
        visit(&member_path, &mut entry);
    }
    Ok(())
}
