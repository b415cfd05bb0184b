//! A file tree held in memory.

use std::collections::BTreeMap;
use std::io;

use super::write::TokenWriter;
use super::{NarParser, NarVisitor};
use crate::BlobError;

/// A small file tree. Names and targets are bytes, as they are on Linux.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Tree {
    File { executable: bool, contents: Vec<u8> },
    Symlink { target: Vec<u8> },
    Directory(BTreeMap<Vec<u8>, Tree>),
}

impl Tree {
    /// Creates a non-executable file.
    pub fn from_contents(contents: impl Into<Vec<u8>>) -> Self {
        Self::File {
            executable: false,
            contents: contents.into(),
        }
    }

    /// Creates a directory from `(name, child)` pairs.
    pub fn from_entries<N: Into<Vec<u8>>>(entries: impl IntoIterator<Item = (N, Tree)>) -> Self {
        let entries = entries.into_iter();
        Self::Directory(entries.map(|(name, child)| (name.into(), child)).collect())
    }

    /// Parses a complete archive.
    pub fn from_nar(nar: &[u8]) -> Result<Self, BlobError> {
        let mut parser = NarParser::new(TreeBuilder::default());
        parser.push(nar)?;
        let (_, root) = parser
            .finish()?
            .open_nodes
            .pop()
            .expect("a complete archive leaves its root on the stack");
        Ok(root)
    }

    /// Serializes the tree. Names are not validated here; the parser refuses unsafe ones.
    pub fn to_nar(&self) -> Vec<u8> {
        let mut nar = Vec::new();
        TokenWriter::new(&mut nar)
            .and_then(|mut writer| self.write_node(&mut writer))
            .expect("writing to memory cannot fail");
        nar
    }

    fn write_node(&self, writer: &mut TokenWriter<&mut Vec<u8>>) -> io::Result<()> {
        match self {
            Self::File {
                executable,
                contents,
            } => writer.write_file(*executable, contents.len() as u64, contents.as_slice()),
            Self::Symlink { target } => writer.write_symlink(target),
            Self::Directory(entries) => {
                writer.begin_directory()?;
                for (name, child) in entries {
                    writer.begin_entry(name)?;
                    child.write_node(writer)?;
                    writer.write_close()?;
                }
                writer.write_close()
            }
        }
    }
}

#[derive(Default)]
struct TreeBuilder {
    /// The path from the root to the node being parsed.
    open_nodes: Vec<(Vec<u8>, Tree)>,
}

impl TreeBuilder {
    fn open_node(&mut self, name: &[u8], node: Tree) -> io::Result<()> {
        self.open_nodes.push((name.to_vec(), node));
        Ok(())
    }

    fn close_node(&mut self) -> io::Result<()> {
        if self.open_nodes.len() > 1
            && let Some((name, node)) = self.open_nodes.pop()
            && let Some((_, Tree::Directory(entries))) = self.open_nodes.last_mut()
        {
            entries.insert(name, node);
        }
        Ok(())
    }
}

impl NarVisitor for TreeBuilder {
    fn begin_directory(&mut self, name: &[u8]) -> io::Result<()> {
        self.open_node(name, Tree::Directory(BTreeMap::new()))
    }

    fn end_directory(&mut self) -> io::Result<()> {
        self.close_node()
    }

    fn begin_file(&mut self, name: &[u8], executable: bool) -> io::Result<()> {
        let contents = Vec::new();
        self.open_node(
            name,
            Tree::File {
                executable,
                contents,
            },
        )
    }

    fn write_contents(&mut self, bytes: &[u8]) -> io::Result<()> {
        if let Some((_, Tree::File { contents, .. })) = self.open_nodes.last_mut() {
            contents.extend_from_slice(bytes);
        }
        Ok(())
    }

    fn end_file(&mut self) -> io::Result<()> {
        self.close_node()
    }

    fn add_symlink(&mut self, name: &[u8], target: &[u8]) -> io::Result<()> {
        let target = target.to_vec();
        self.open_node(name, Tree::Symlink { target })?;
        self.close_node()
    }
}
