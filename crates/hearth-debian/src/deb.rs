//! Gives a `.deb` another version. Its data member is copied unchanged.

use std::io::{self, Read, Seek, SeekFrom, Write};

use anyhow::{Context, bail};

use crate::control::Control;
use crate::version::VersionLabel;

/// The limit of the control member after decompression.
pub(crate) const MAX_CONTROL_BYTES: u64 = 256 << 20;
/// The length of the hexadecimal SHA-256 that ends the padding.
const DIGEST_BYTES: usize = 64;
const AR_MAGIC_BYTES: u64 = 8;
const AR_HEADER_BYTES: u64 = 60;
pub(crate) const XZ_LEVEL: u32 = 6;

/// apt needs a file's size before any download, so [`replace_deb_version`] pads to this even size.
pub(crate) fn compute_revised_size(built_size: u64) -> u64 {
    (built_size + built_size / 256 + 2048).next_multiple_of(2)
}

/// Copies the `.deb` of `built_size` bytes from `input` to `output`, with `label` in its control file.
/// The copy ends with `built_sha256`.
pub(crate) fn replace_deb_version(
    input: impl Read,
    (built_size, built_sha256): (u64, &str),
    label: &VersionLabel,
    output: impl Write,
) -> anyhow::Result<()> {
    let edit_control = |control: &mut Control| *control = control.clone().apply_label(label);
    rewrite_deb(
        input,
        (built_size, built_sha256),
        output,
        &edit_control,
        None,
    )
}

/// Returns the SHA-256 of the file from which [`replace_deb_version`] made `file`. Earlier releases wrote none.
pub(crate) fn read_built_sha256(mut file: impl Read + Seek) -> io::Result<Option<String>> {
    let mut digits = [0; DIGEST_BYTES];
    file.seek(SeekFrom::End(-(DIGEST_BYTES as i64)))?;
    file.read_exact(&mut digits)?;
    Ok((digits != [0; DIGEST_BYTES]).then(|| String::from_utf8_lossy(&digits).into_owned()))
}

/// Copies a `.deb`, and pads it to the revised size of `built_size`. `data` replaces its data member,
/// and is compressed with xz.
pub(crate) fn rewrite_deb(
    input: impl Read,
    (built_size, built_sha256): (u64, &str),
    output: impl Write,
    edit_control: &dyn Fn(&mut Control),
    data: Option<&[u8]>,
) -> anyhow::Result<()> {
    let mut members = ar::Archive::new(input);
    let mut builder = ar::Builder::new(output);
    let mut written_size = AR_MAGIC_BYTES;
    let mut append_member = |name: &[u8], size: u64, content: &mut dyn Read| {
        let mut header = ar::Header::new(name.to_vec(), size);
        header.set_mode(0o100644);
        written_size += AR_HEADER_BYTES + size.next_multiple_of(2);
        builder.append(&header, content).map(|()| written_size)
    };
    let mut size = 0;
    while let Some(mut member) = members.next_entry().transpose()? {
        let header = member.header().clone();
        size = match header.identifier().strip_prefix(b"control.tar") {
            Some(extension) => {
                let control =
                    rewrite_control_member(create_decoder(extension, member)?, edit_control)?;
                let max_size = header.size() + compute_revised_size(built_size)
                    - built_size
                    - 2 * AR_HEADER_BYTES
                    - DIGEST_BYTES as u64;
                let mut bytes = liblzma::encode_all(&control[..], XZ_LEVEL)?;
                for level in [XZ_LEVEL, 9] {
                    if bytes.len() as u64 > max_size {
                        bytes = liblzma::encode_all(
                            &control[..],
                            level | liblzma::stream::PRESET_EXTREME,
                        )?;
                    }
                }
                append_member(b"control.tar.xz", bytes.len() as u64, &mut &bytes[..])?
            }
            None => match data.filter(|_| header.identifier().starts_with(b"data.tar")) {
                Some(mut bytes) => append_member(b"data.tar.xz", bytes.len() as u64, &mut bytes)?,
                None => append_member(header.identifier(), header.size(), &mut member)?,
            },
        };
    }
    // deb(5): a member after the data is ignored.
    let padding_size = compute_revised_size(built_size)
        .checked_sub(size + AR_HEADER_BYTES + built_sha256.len() as u64)
        .context("the recompressed control member exceeds the space that is reserved for it")?;
    append_member(
        b"_padding",
        padding_size + built_sha256.len() as u64,
        &mut io::repeat(0)
            .take(padding_size)
            .chain(built_sha256.as_bytes()),
    )?;
    Ok(builder.into_inner()?.flush()?)
}

pub(crate) fn create_decoder<'a>(
    extension: &[u8],
    input: impl Read + 'a,
) -> anyhow::Result<Box<dyn Read + 'a>> {
    Ok(match extension {
        b"" => Box::new(input),
        b".gz" => Box::new(flate2::read::MultiGzDecoder::new(input)),
        b".xz" => Box::new(liblzma::read::XzDecoder::new_multi_decoder(input)),
        b".zst" => Box::new(zstd::Decoder::new(input)?),
        _ => bail!(
            "the control member has the unknown extension {}",
            extension.escape_ascii()
        ),
    })
}

fn rewrite_control_member(
    input: impl Read,
    edit_control: &dyn Fn(&mut Control),
) -> anyhow::Result<Vec<u8>> {
    let mut builder = tar::Builder::new(Vec::new());
    for entry in tar::Archive::new(input.take(MAX_CONTROL_BYTES))
        .entries()?
        .raw(true)
    {
        let mut entry = entry?;
        let mut bytes = Vec::new();
        let mut header = entry.header().clone();
        entry.read_to_end(&mut bytes)?;
        if matches!(&*header.path_bytes(), b"./control" | b"control") {
            let mut control = Control::parse(&String::from_utf8_lossy(&bytes))?;
            edit_control(&mut control);
            bytes = control.to_string().into_bytes();
            header.set_size(bytes.len() as u64);
            header.set_cksum();
        }
        builder.append(&header, &bytes[..])?;
    }
    Ok(builder.into_inner()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn revised_deb_has_the_announced_size_and_changes_only_its_control_file() {
        let mut builder = tar::Builder::new(Vec::new());
        for (path, text) in [
            ("control", "Package: app\nVersion: 1\n"),
            ("postinst", "exit\n"),
        ] {
            let mut header = tar::Header::new_gnu();
            header.set_size(text.len() as u64);
            builder
                .append_data(&mut header, path, text.as_bytes())
                .unwrap();
        }
        let control = builder.into_inner().unwrap();
        for (name, control) in [
            (
                "control.tar.zst",
                zstd::encode_all(&control[..], 19).unwrap(),
            ),
            (
                "control.tar.xz",
                liblzma::encode_all(&control[..], 9).unwrap(),
            ),
            (
                "control.tar.xz",
                Vec::from_iter(
                    control
                        .chunks(1024)
                        .flat_map(|stream| liblzma::encode_all(stream, 0).unwrap()),
                ),
            ),
            ("control.tar", control),
        ] {
            let mut builder = ar::Builder::new(Vec::new());
            for (name, bytes) in [
                ("debian-binary", &b"2.0\n"[..]),
                (name, &control),
                ("data.tar", b"odd"),
            ] {
                builder
                    .append(&ar::Header::new(name.into(), bytes.len() as u64), bytes)
                    .unwrap();
            }
            let built = builder.into_inner().unwrap();
            let mut revised = Vec::new();
            let sha256 = "a".repeat(DIGEST_BYTES);
            replace_deb_version(
                &built[..],
                (built.len() as u64, &sha256),
                &VersionLabel::parse("1+~r2"),
                &mut revised,
            )
            .unwrap();
            assert_eq!(
                read_built_sha256(io::Cursor::new(&revised)).unwrap(),
                Some(sha256)
            );
            assert_eq!(
                revised.len() as u64,
                compute_revised_size(built.len() as u64)
            );

            let mut members = ar::Archive::new(&revised[..]);
            members.next_entry();
            let control = liblzma::decode_all(members.next_entry().unwrap().unwrap()).unwrap();
            let mut control = tar::Archive::new(&control[..]);
            let texts = control
                .entries()
                .unwrap()
                .map(|entry| io::read_to_string(entry.unwrap()).unwrap());
            let expected = "Package: app\nVersion: 1+~r2\nSource: app (1)\nProvides: app (= 1)\n";
            assert_eq!(Vec::from_iter(texts), [expected, "exit\n"]);
            assert_eq!(
                io::read_to_string(members.next_entry().unwrap().unwrap()).unwrap(),
                "odd"
            );
        }
    }
}
