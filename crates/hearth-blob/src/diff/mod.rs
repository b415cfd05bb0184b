//! The files and byte ranges in which two unpacked blobs differ.

mod archive;
mod text;

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fmt;
use std::io::{self, Cursor, Read, Seek, SeekFrom};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use serde::Serialize;

use self::archive::{MAX_EXPANDED_BYTES, find_section, read_members};
use self::text::diff_text;

/// Further files are counted but not listed.
const MAX_LISTED_FILES: usize = 200;
const MAX_LISTED_MEMBERS: usize = 20;
/// Compression counts as one level.
const MAX_ARCHIVE_DEPTH: u32 = 6;
/// Further ranges of a file are counted but not listed.
const MAX_LISTED_RANGES: usize = 8;
/// Differing bytes that are closer than this belong to one range.
const MERGE_DISTANCE: u64 = 8;
const EXCERPT_CONTEXT_BYTES: u64 = 8;
const MAX_EXCERPT_BYTES: u64 = 48;
const CHUNK_BYTES: u64 = 64 << 10;

/// Every string in it is printable ASCII: other bytes are escaped.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
pub struct TreeDifference {
    /// The number of differing paths, which may exceed the length of `files`.
    pub file_count: u64,
    pub files: Vec<FileDifference>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct FileDifference {
    /// Relative to the roots, which are `.`.
    pub path: String,
    pub left: Node,
    pub right: Node,
    /// Counted by offset, so an insertion makes the rest of the file differ.
    pub differing_byte_count: u64,
    pub range_count: u64,
    pub ranges: Vec<ByteRange>,
    /// A unified diff. Empty unless both files are text.
    pub lines: Vec<String>,
    /// Empty unless both files are archives.
    pub members: TreeDifference,
}

/// What an archive records about a path, apart from its content.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Node {
    Absent,
    Directory,
    Symlink {
        target: String,
    },
    File {
        size: u64,
        executable: bool,
    },
    /// A member of a tar, zip or ar file, or the content of a compressed file.
    Member {
        size: u64,
        attributes: String,
    },
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
pub struct ByteRange {
    pub offset: u64,
    pub length: u64,
    /// The ELF section of the left file in which the range starts.
    pub section: Option<String>,
    /// The start of the range in each file, with a few bytes of context.
    pub left_excerpt: String,
    pub right_excerpt: String,
}

/// Compares two files, symlinks or directories. It follows no symlink, and streams file contents.
pub fn diff_trees(left: &Path, right: &Path) -> io::Result<TreeDifference> {
    let mut difference = TreeDifference::default();
    let mut pending = vec![(PathBuf::new(), left.to_owned(), right.to_owned())];
    while let Some((path, left_path, right_path)) = pending.pop() {
        let left = read_node(&left_path)?;
        let right = read_node(&right_path)?;
        if (&left, &right) == (&Node::Directory, &Node::Directory) {
            let names = &list_names(&left_path)? | &list_names(&right_path)?;
            let children = names.iter().rev();
            pending.extend(
                children.map(|name| (path.join(name), left_path.join(name), right_path.join(name))),
            );
            continue;
        }
        let path = if path.as_os_str().is_empty() {
            ".".into()
        } else {
            escape_path(&path)
        };
        let mut file = FileDifference::new(path, left, right);
        if let (
            &Node::File {
                size: left_size, ..
            },
            &Node::File {
                size: right_size, ..
            },
        ) = (&file.left, &file.right)
        {
            file.compare_contents(
                fs_err::File::open(&left_path)?,
                fs_err::File::open(&right_path)?,
            )?;
            if file.range_count > 0
                && difference.files.len() < MAX_LISTED_FILES
                && left_size.max(right_size) <= MAX_EXPANDED_BYTES / 2
            {
                let mut remaining_bytes = MAX_EXPANDED_BYTES;
                file.compare_structure(
                    [&fs_err::read(left_path)?, &fs_err::read(right_path)?],
                    0,
                    &mut remaining_bytes,
                )?;
            }
        }
        if file.left != file.right || file.range_count > 0 {
            difference.file_count += 1;
            if difference.files.len() < MAX_LISTED_FILES {
                difference.files.push(file);
            }
        }
    }
    Ok(difference)
}

fn read_node(path: &Path) -> io::Result<Node> {
    Ok(match fs_err::symlink_metadata(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Node::Absent,
        Err(error) => return Err(error),
        Ok(metadata) if metadata.is_dir() => Node::Directory,
        Ok(metadata) if metadata.is_symlink() => Node::Symlink {
            target: escape_path(&fs_err::read_link(path)?),
        },
        Ok(metadata) if metadata.is_file() => Node::File {
            size: metadata.len(),
            executable: metadata.mode() & 0o100 != 0,
        },
        Ok(_) => {
            return Err(io::Error::other(format!(
                "{path:?} is not a file, directory or symlink"
            )));
        }
    })
}

fn list_names(directory: &Path) -> io::Result<BTreeSet<OsString>> {
    fs_err::read_dir(directory)?
        .map(|entry| Ok(entry?.file_name()))
        .collect()
}

fn escape_path(path: &Path) -> String {
    path.as_os_str().as_bytes().escape_ascii().to_string()
}

fn read_chunk(file: &mut impl Read, length: u64) -> io::Result<Vec<u8>> {
    let mut chunk = Vec::with_capacity(length as usize);
    file.take(length).read_to_end(&mut chunk)?;
    Ok(chunk)
}

impl FileDifference {
    fn new(path: String, left: Node, right: Node) -> Self {
        Self {
            path,
            left,
            right,
            differing_byte_count: 0,
            range_count: 0,
            ranges: Vec::new(),
            lines: Vec::new(),
            members: TreeDifference::default(),
        }
    }

    /// Names the section of each range, and compares the lines of text files and the members of archives.
    fn compare_structure(
        &mut self,
        [left, right]: [&[u8]; 2],
        depth: u32,
        remaining_bytes: &mut u64,
    ) -> io::Result<()> {
        for range in &mut self.ranges {
            range.section = find_section(left, range.offset);
        }
        self.lines = diff_text(left, right).unwrap_or_default();
        let mut expand =
            |bytes| (depth < MAX_ARCHIVE_DEPTH).then(|| read_members(bytes, remaining_bytes))?;
        let Some((left, right)) = expand(left).zip(expand(right)) else {
            return Ok(());
        };
        for name in BTreeSet::from_iter(left.keys().chain(right.keys())) {
            let members = [left.get(name), right.get(name)];
            let contents = members.map(|member| member.map_or(&[][..], |each| &each.contents));
            let [left_node, right_node] = members.map(|member| {
                member.map_or(Node::Absent, |each| Node::Member {
                    size: each.contents.len() as u64,
                    attributes: each.attributes.clone(),
                })
            });
            if left_node == right_node && contents[0] == contents[1] {
                continue;
            }
            self.members.file_count += 1;
            if self.members.files.len() < MAX_LISTED_MEMBERS {
                let mut member = Self::new(name.clone(), left_node, right_node);
                if members.iter().all(Option::is_some) && contents[0] != contents[1] {
                    member.compare_contents(Cursor::new(contents[0]), Cursor::new(contents[1]))?;
                    member.compare_structure(contents, depth + 1, remaining_bytes)?;
                }
                self.members.files.push(member);
            }
        }
        Ok(())
    }

    fn compare_contents<R: Read + Seek>(&mut self, mut left: R, mut right: R) -> io::Result<()> {
        let mut last_offset = None;
        for chunk_offset in (0..).step_by(CHUNK_BYTES as usize) {
            let left_chunk = read_chunk(&mut left, CHUNK_BYTES)?;
            let right_chunk = read_chunk(&mut right, CHUNK_BYTES)?;
            let length = left_chunk.len().max(right_chunk.len());
            if length == 0 {
                break;
            }
            if left_chunk != right_chunk {
                for index in
                    (0..length).filter(|index| left_chunk.get(*index) != right_chunk.get(*index))
                {
                    let offset = chunk_offset + index as u64;
                    self.add_differing_byte(offset, last_offset.replace(offset));
                }
            }
        }
        for range in &mut self.ranges {
            let start = range.offset.saturating_sub(EXCERPT_CONTEXT_BYTES);
            let length = (range.offset + range.length + EXCERPT_CONTEXT_BYTES - start)
                .min(MAX_EXCERPT_BYTES);
            for (file, excerpt) in [
                (&mut left, &mut range.left_excerpt),
                (&mut right, &mut range.right_excerpt),
            ] {
                file.seek(SeekFrom::Start(start))?;
                *excerpt = read_chunk(file, length)?.escape_ascii().to_string();
            }
        }
        Ok(())
    }

    fn add_differing_byte(&mut self, offset: u64, previous_offset: Option<u64>) {
        self.differing_byte_count += 1;
        if previous_offset.is_none_or(|previous| offset - previous > MERGE_DISTANCE) {
            self.range_count += 1;
            if self.ranges.len() < MAX_LISTED_RANGES {
                self.ranges.push(ByteRange {
                    offset,
                    ..ByteRange::default()
                });
            }
        }
        if let Some(range) = self.ranges.get_mut(self.range_count as usize - 1) {
            range.length = offset + 1 - range.offset;
        }
    }
}

impl fmt::Display for Node {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Absent => write!(formatter, "absent"),
            Self::Member { size, attributes } if attributes.is_empty() => {
                write!(formatter, "member of {size} bytes")
            }
            Self::Member { size, attributes } => {
                write!(formatter, "member of {size} bytes, {attributes}")
            }
            Self::Directory => write!(formatter, "directory"),
            Self::Symlink { target } => write!(formatter, "symlink to {target}"),
            Self::File {
                size,
                executable: true,
            } => write!(formatter, "executable of {size} bytes"),
            Self::File {
                size,
                executable: false,
            } => write!(formatter, "file of {size} bytes"),
        }
    }
}

/// Lines that start with `-` describe the left tree, and those with `+` the right one.
impl fmt::Display for TreeDifference {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for file in &self.files {
            writeln!(formatter, "{}", file.path)?;
            if file.left != file.right {
                writeln!(formatter, "  - {}\n  + {}", file.left, file.right)?;
            }
            if file.members.file_count > 0 {
                file.members
                    .to_string()
                    .lines()
                    .try_for_each(|line| writeln!(formatter, "  {line}"))?;
                continue;
            }
            if !file.lines.is_empty() {
                file.lines
                    .iter()
                    .try_for_each(|line| writeln!(formatter, "  {line}"))?;
                continue;
            }
            for range in &file.ranges {
                let section = String::from_iter(
                    range
                        .section
                        .iter()
                        .map(|name| format!(", in section {name}")),
                );
                writeln!(
                    formatter,
                    "  bytes {} to {}{section}",
                    range.offset,
                    range.offset + range.length - 1
                )?;
                writeln!(
                    formatter,
                    "    - {}\n    + {}",
                    range.left_excerpt, range.right_excerpt
                )?;
            }
            if file.range_count > file.ranges.len() as u64 {
                writeln!(
                    formatter,
                    "  in all, {} bytes differ in {} ranges",
                    file.differing_byte_count, file.range_count
                )?;
            }
        }
        if self.file_count > self.files.len() as u64 {
            writeln!(formatter, "in all, {} paths differ", self.file_count)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Tree, unpack_nar};

    fn diff_entries(left: Vec<(&str, Tree)>, right: Vec<(&str, Tree)>) -> TreeDifference {
        let directory = tempfile::tempdir().unwrap();
        let [left, right] = [("left", left), ("right", right)].map(|(name, entries)| {
            let path = directory.path().join(name);
            unpack_nar(&Tree::from_entries(entries).to_nar(), &path).unwrap();
            path
        });
        diff_trees(&left, &right).unwrap()
    }

    #[test]
    fn report_names_each_path_and_range() {
        let create_file = |text: &str| Tree::from_contents(text);
        let difference = diff_entries(
            vec![
                ("equal", create_file("a")),
                ("gone\x1b", create_file("")),
                ("stamp", create_file("built at 10:15\0")),
                ("text", create_file("a\nb\n")),
            ],
            vec![
                ("equal", create_file("a")),
                ("stamp", create_file("built at 11:16\0")),
                ("text", create_file("a\nc\n")),
            ],
        );
        let expected = "gone\\x1b\n  - file of 0 bytes\n  + absent\n\
            stamp\n  bytes 10 to 13\n    - ilt at 10:15\\x00\n    + ilt at 11:16\\x00\n\
            text\n  @@ -1,2 +1,2 @@\n   a\n  -b\n  +c\n";
        assert_eq!(difference.to_string(), expected);
    }

    #[test]
    fn ranges_span_chunks_and_are_limited() {
        let left = vec![0; 200_000];
        let mut right = left.clone();
        right[65_535..65_537].fill(1);
        (0..20).for_each(|index| right[100_000 + 100 * index] = 1);
        right.push(1);
        let difference = diff_entries(
            vec![("f", Tree::from_contents(left))],
            vec![("f", Tree::from_contents(right))],
        );
        let file = &difference.files[0];
        assert_eq!(
            (
                file.differing_byte_count,
                file.range_count,
                file.ranges.len()
            ),
            (23, 22, MAX_LISTED_RANGES)
        );
        assert_eq!((file.ranges[0].offset, file.ranges[0].length), (65_535, 2));
        assert_eq!(file.ranges[MAX_LISTED_RANGES - 1].length, 1);
    }
}
