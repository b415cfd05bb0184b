//! The tags and the metadata of a wheel.

use crate::archive::{Archive, read_zip};

/// The minor version of the base toolchain's Python 3.
pub(super) const PYTHON_MINOR_VERSION: u32 = 11;

pub(crate) fn is_pure_wheel(file_name: &str) -> bool {
    file_name.ends_with("-none-any.whl")
}

/// Whether every Python 3 can load this wheel.
pub(super) fn is_universal_wheel(file_name: &str) -> bool {
    let python_tags = file_name.rsplit('-').nth(2).unwrap_or_default();
    is_pure_wheel(file_name) && python_tags.split('.').any(|tag| tag == "py3")
}

/// Whether the base toolchain's Python can load this native wheel.
pub(super) fn is_toolchain_wheel(file_name: &str) -> bool {
    let [platform, abi, python] = Vec::from_iter(file_name.rsplit('-').take(3))[..] else {
        return false;
    };
    let minor_version = python
        .strip_prefix("cp3")
        .and_then(|text| text.parse::<u32>().ok());
    let has_abi = match abi {
        "abi3" => minor_version.is_some_and(|version| version <= PYTHON_MINOR_VERSION),
        "none" => python.ends_with("py3"),
        _ => abi == python && minor_version == Some(PYTHON_MINOR_VERSION),
    };
    has_abi && platform.starts_with("manylinux") && platform.ends_with("_x86_64.whl")
}

/// Whether `path` is the file `file_name` of the wheel's own `.dist-info` directory.
pub(crate) fn is_metadata_file(path: &str, file_name: &str) -> bool {
    path.split_once('/')
        .is_some_and(|(directory, rest)| directory.ends_with(".dist-info") && rest == file_name)
}

pub(crate) fn read_wheel(bytes: &[u8]) -> anyhow::Result<Archive> {
    read_zip(bytes, |path| {
        is_metadata_file(path, "WHEEL") || is_metadata_file(path, "METADATA")
    })
}

/// Returns the field `name` of the header of `WHEEL` or `METADATA`, for a result of [`read_wheel`].
pub(crate) fn find_metadata_field<'a>(
    wheel: &'a Archive,
    file_name: &str,
    name: &str,
) -> Option<&'a str> {
    let (_, contents) = wheel
        .list_selected()
        .find(|(path, _)| is_metadata_file(path, file_name))?;
    let header = str::from_utf8(contents)
        .ok()?
        .lines()
        .take_while(|line| !line.is_empty());
    let mut fields = header.filter_map(|line| line.split_once(':'));
    Some(
        fields
            .find(|(key, _)| key.eq_ignore_ascii_case(name))?
            .1
            .trim(),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_wheels_for_the_toolchain_are_selected() {
        for (tags, expected) in [
            (
                "cp311-cp311-manylinux2014_x86_64.manylinux_2_17_x86_64",
                true,
            ),
            ("cp36-abi3-manylinux_2_28_x86_64", true),
            ("py3-none-manylinux_2_17_x86_64", true),
            ("cp312-abi3-manylinux_2_28_x86_64", false),
            ("cp312-cp312-manylinux_2_28_x86_64", false),
            ("cp311-cp311-musllinux_1_2_x86_64", false),
            ("cp311-cp311-manylinux_2_28_aarch64", false),
        ] {
            assert_eq!(
                is_toolchain_wheel(&format!("a-1-{tags}.whl")),
                expected,
                "{tags}"
            );
        }
    }
}
