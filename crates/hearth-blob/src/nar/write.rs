//! Serializes files on disk as a NAR stream.

use std::io::{self, BufWriter, Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use fs_err::os::unix::fs::OpenOptionsExt;
use hearth_core::{BlobId, BlobRef};
use rustix::fs::OFlags;

use super::{MAGIC, MAX_DEPTH, MAX_ENTRY_COUNT, get_padding_size};
use crate::{BlobError, MAX_BLOB_BYTES};

const BUFFER_BYTES: usize = 128 << 10;
const OWNER_EXECUTE_BIT: u32 = 0o100;

/// Writes the archive of the file, symlink or directory at `path`. Symlinks are never followed.
pub fn write_nar(path: &Path, output: impl Write) -> Result<(), BlobError> {
    let mut writer = TokenWriter::new(BufWriter::with_capacity(BUFFER_BYTES, output))?;
    write_node(&mut writer, path, 0, &mut 0, &|output, path, size| {
        copy_contents(open_file(path)?, size, output)
    })?;
    Ok(writer.output.flush()?)
}

/// Writes the archive of one non-executable file whose `size` bytes come from `contents`.
pub fn write_file_nar(size: u64, contents: impl Read, output: impl Write) -> io::Result<()> {
    TokenWriter::new(output)?.write_file(false, size, contents)
}

/// Computes the id and size of the archive of `path`.
pub fn hash_path(path: &Path) -> Result<BlobRef, BlobError> {
    let mut hasher = blake3::Hasher::new();
    write_nar(path, &mut hasher)?;
    Ok(BlobRef {
        id: BlobId(hasher.finalize().into()),
        size: hasher.count(),
    })
}

pub(super) fn open_file(path: &Path) -> io::Result<fs_err::File> {
    fs_err::OpenOptions::new()
        .read(true)
        .custom_flags((OFlags::NOFOLLOW | OFlags::NONBLOCK).bits() as i32)
        .open(path)
}

fn copy_contents(contents: impl Read, size: u64, output: &mut impl Write) -> io::Result<()> {
    let copied_size = io::copy(&mut contents.take(size), output)?;
    if copied_size != size {
        let message = format!("file contents ended after {copied_size} of {size} bytes");
        return Err(io::Error::new(io::ErrorKind::UnexpectedEof, message));
    }
    Ok(())
}

/// `write_contents` receives the output, and the path and size of each regular file.
pub(super) fn write_node<W: Write>(
    writer: &mut TokenWriter<W>,
    path: &Path,
    depth: usize,
    entry_count: &mut u64,
    write_contents: &impl Fn(&mut W, &Path, u64) -> io::Result<()>,
) -> Result<(), BlobError> {
    let refuse = |reason: String| {
        Err(BlobError::Unarchivable {
            path: path.to_owned(),
            reason,
        })
    };
    let metadata = fs_err::symlink_metadata(path)?;
    if metadata.is_file() {
        if metadata.len() > MAX_BLOB_BYTES {
            return refuse(format!("its size exceeds {MAX_BLOB_BYTES} bytes"));
        }
        let executable = metadata.permissions().mode() & OWNER_EXECUTE_BIT != 0;
        writer.write_file_with(executable, metadata.len(), |output| {
            write_contents(output, path, metadata.len())
        })?;
    } else if metadata.is_symlink() {
        writer.write_symlink(fs_err::read_link(path)?.as_os_str().as_bytes())?;
    } else if !metadata.is_dir() {
        return refuse("it is not a regular file, a directory or a symlink".into());
    } else if depth == MAX_DEPTH {
        return refuse(format!("directories nest deeper than {MAX_DEPTH} levels"));
    } else {
        let mut names = fs_err::read_dir(path)?
            .map(|entry| Ok(entry?.file_name()))
            .collect::<io::Result<Vec<_>>>()?;
        *entry_count += names.len() as u64;
        if *entry_count > MAX_ENTRY_COUNT {
            return refuse(format!("the tree has over {MAX_ENTRY_COUNT} entries"));
        }
        names.sort_unstable();
        writer.begin_directory()?;
        for name in names {
            writer.begin_entry(name.as_bytes())?;
            write_node(
                writer,
                &path.join(name),
                depth + 1,
                entry_count,
                write_contents,
            )?;
            writer.write_close()?;
        }
        writer.write_close()?;
    }
    Ok(())
}

/// Emits the productions of the NAR grammar. The caller orders and balances them.
pub(super) struct TokenWriter<W> {
    output: W,
}

impl<W: Write> TokenWriter<W> {
    pub(super) fn new(output: W) -> io::Result<Self> {
        let mut writer = Self { output };
        writer.write_tokens(&[MAGIC])?;
        Ok(writer)
    }

    pub(super) fn write_file(
        &mut self,
        executable: bool,
        size: u64,
        contents: impl Read,
    ) -> io::Result<()> {
        self.write_file_with(executable, size, |output| {
            copy_contents(contents, size, output)
        })
    }

    fn write_file_with(
        &mut self,
        executable: bool,
        size: u64,
        write_contents: impl FnOnce(&mut W) -> io::Result<()>,
    ) -> io::Result<()> {
        self.write_tokens(&[b"(", b"type", b"regular"])?;
        if executable {
            self.write_tokens(&[b"executable", b""])?;
        }
        self.write_tokens(&[b"contents"])?;
        self.output.write_all(&size.to_le_bytes())?;
        write_contents(&mut self.output)?;
        self.write_padding(size)?;
        self.write_close()
    }

    pub(super) fn write_symlink(&mut self, target: &[u8]) -> io::Result<()> {
        self.write_tokens(&[b"(", b"type", b"symlink", b"target", target, b")"])
    }

    pub(super) fn begin_directory(&mut self) -> io::Result<()> {
        self.write_tokens(&[b"(", b"type", b"directory"])
    }

    pub(super) fn begin_entry(&mut self, name: &[u8]) -> io::Result<()> {
        self.write_tokens(&[b"entry", b"(", b"name", name, b"node"])
    }

    pub(super) fn write_close(&mut self) -> io::Result<()> {
        self.write_tokens(&[b")"])
    }

    fn write_tokens(&mut self, tokens: &[&[u8]]) -> io::Result<()> {
        tokens.iter().try_for_each(|token| {
            let length = token.len() as u64;
            self.output.write_all(&length.to_le_bytes())?;
            self.output.write_all(token)?;
            self.write_padding(length)
        })
    }

    fn write_padding(&mut self, length: u64) -> io::Result<()> {
        self.output.write_all(&[0; 8][..get_padding_size(length)])
    }
}
