//! Makes the archive's `.deb` of another architecture installable beside the channel's.
//!
//! dpkg requires that all instances have one version, and that the files which they share are identical.

use std::collections::HashSet;
use std::io::{self, BufReader, BufWriter, Read, Seek, Write};

use anyhow::{Context, bail};
use fs_err::File;

use crate::control::Control;
use crate::deb::{MAX_CONTROL_BYTES, XZ_LEVEL, create_decoder, rewrite_deb};

type Entry<'a, 'b> = tar::Entry<'a, Box<dyn Read + 'b>>;

/// Copies `foreign` to `output`, with the version and the shared files of `native`. The copy ends with
/// `built_sha256`, the SHA-256 of `native` as it was built.
pub(crate) fn convert_foreign_deb(
    mut foreign: File,
    mut native: File,
    built_sha256: &str,
    output: impl Write,
) -> anyhow::Result<()> {
    let mut control = None;
    visit_entries(&mut native, "control.tar", |entry| {
        if matches!(&*entry.path_bytes(), b"./control" | b"control") {
            control = Some(Control::parse(&io::read_to_string(
                entry.take(MAX_CONTROL_BYTES),
            )?)?);
        }
        Ok(())
    })?;
    let control = control.context("the binary has no control file")?;
    let mut native_paths = HashSet::new();
    let mut shared_paths = HashSet::new();
    visit_entries(&mut native, "data.tar", |entry| {
        if !entry.header().entry_type().is_dir() {
            native_paths.insert(entry.path()?.into_owned());
        }
        Ok(())
    })?;
    let mut builder = tar::Builder::new(liblzma::write::XzEncoder::new(Vec::new(), XZ_LEVEL));
    visit_entries(&mut foreign, "data.tar", |entry| {
        match native_paths.take(&*entry.path()?) {
            Some(path) => drop(shared_paths.insert(path)),
            None => append_entry(&mut builder, entry)?,
        }
        Ok(())
    })?;
    visit_entries(&mut native, "data.tar", |entry| {
        if shared_paths.contains(&*entry.path()?) {
            append_entry(&mut builder, entry)?;
        }
        Ok(())
    })?;
    let data = builder.into_inner()?.finish()?;
    let size = foreign.metadata()?.len() + native.metadata()?.len();
    foreign.rewind()?;
    rewrite_deb(
        BufReader::new(foreign),
        (size, built_sha256),
        BufWriter::new(output),
        &|each| each.adopt_versions(&control),
        Some(&data),
    )
}

fn visit_entries(
    file: &mut File,
    member_name: &str,
    mut visit: impl FnMut(Entry<'_, '_>) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    file.rewind()?;
    let mut members = ar::Archive::new(BufReader::new(file));
    while let Some(member) = members.next_entry().transpose()? {
        let name = member.header().identifier().to_vec();
        if let Some(extension) = name.strip_prefix(member_name.as_bytes()) {
            let mut archive = tar::Archive::new(create_decoder(extension, member)?);
            return archive.entries()?.try_for_each(|entry| visit(entry?));
        }
    }
    bail!("the binary has no member {member_name}")
}

fn append_entry(builder: &mut tar::Builder<impl Write>, entry: Entry<'_, '_>) -> io::Result<()> {
    let mut header = entry.header().clone();
    let path = entry.path()?.into_owned();
    match entry.link_name()?.map(|target| target.into_owned()) {
        Some(target) => builder.append_link(&mut header, path, target),
        None => builder.append_data(&mut header, path, entry),
    }
}
