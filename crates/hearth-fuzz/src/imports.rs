//! Lock files and the archives of registries. An accepted archive must give another reader the same files.

use std::collections::BTreeMap;
use std::io::{Cursor, Read, Write};

use hearth_import::{LockFile, read_tar_gz, read_zip};
use hearth_io::TomlFile;

const FILES: [(&str, &str); 2] = [("package/a.py", "x = 1\n"), ("package/b/c", "")];

pub(crate) fn check_lock(input: &[u8]) {
    let parse_text = |text: &str| LockFile::parse(&TomlFile::new("lock".as_ref(), text)).ok();
    let text = String::from_utf8_lossy(input).replace(['\r', '\u{feff}'], "");
    let windows_text = format!("\u{feff}{}", text.replace('\n', "\r\n"));
    assert_eq!(parse_text(&text), parse_text(&windows_text));
    parse_text(&String::from_utf8_lossy(input));
}

pub(crate) fn create_lock_seeds() -> Vec<Vec<u8>> {
    let seeds = [
        "version = 1\n[[package]]\nname = 'a'\nversion = '1'\nsource = { registry = 'x' }\n\
         sdist = { path = 'a.tar.gz', hash = 'sha256:HEX' }\nwheels = [{ url = 'http://127.0.0.1/a.whl', hash = 'sha256:HEX' }]\n",
        "lock-version = '1.0'\n[[packages]]\nname = 'a'\ndirectory.path = '.'\n[[packages]]\nname = 'b'\n\
         wheels = [{ name = 'b.whl', hashes.sha256 = 'HEX', upload-time = 2024-01-02T03:04:05Z }]\n",
        r#"{"lockfileVersion": 3, "packages": {"": {"dependencies": {"@a/b": "1"}}, "c": {},
         "node_modules/c": {"link": true, "resolved": "c"},
         "node_modules/@a/b": {"version": "1", "integrity": "sha512-BASE64==", "os": ["!aix"], "bin": {"b": "b"}}}}"#,
    ];
    Vec::from_iter(seeds.map(|seed| {
        seed.replace("HEX", &"0".repeat(64))
            .replace("BASE64", &"A".repeat(86))
            .into_bytes()
    }))
}

fn compress_tar(tar: &[u8]) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::none());
    encoder.write_all(tar).unwrap();
    encoder.finish().unwrap()
}

/// `input` is not compressed, so that the fuzzer reaches the headers.
pub(crate) fn check_tar(input: &[u8]) {
    let mut input = input.to_owned();
    for block in input
        .chunks_exact_mut(512)
        .filter(|block| block[257..].starts_with(b"ustar"))
    {
        let mut header = tar::Header::from_byte_slice(block).clone();
        header.set_cksum();
        block.copy_from_slice(header.as_bytes());
    }
    let Ok(archive) = read_tar_gz(&compress_tar(&input), &["a.py"]) else {
        return;
    };
    let mut expected = None;
    for entry in tar::Archive::new(&input[..]).entries().unwrap() {
        // It refuses some repeated and final extensions, which change no member.
        let Ok(mut entry) = entry else { return };
        let path = entry.path().unwrap().into_owned();
        if entry.header().entry_type().is_file()
            && !entry.path_bytes().ends_with(b"/")
            && path.iter().skip(1).eq(["a.py"])
        {
            entry.read_to_end(expected.insert(Vec::new())).unwrap();
        }
    }
    assert_eq!(archive.get_contents("a.py"), expected.as_deref());
}

pub(crate) fn create_tar_seeds() -> Vec<Vec<u8>> {
    let create_seed = |mut header: tar::Header| {
        let mut builder = tar::Builder::new(Vec::new());
        header.set_mode(0o644);
        let record = "21 path=package/a.py\n";
        let mut extension = header.clone();
        extension.set_entry_type(tar::EntryType::XHeader);
        extension.set_size(record.len() as u64);
        builder
            .append_data(&mut extension, "header", record.as_bytes())
            .unwrap();
        for (path, contents) in FILES {
            header.set_size(contents.len() as u64);
            builder
                .append_data(&mut header, path, contents.as_bytes())
                .unwrap();
        }
        header.set_entry_type(tar::EntryType::Symlink);
        let long_path = format!("package/{}", "d".repeat(120));
        builder
            .append_link(&mut header, &long_path, "a.py")
            .unwrap();
        builder.into_inner().unwrap()
    };
    vec![
        create_seed(tar::Header::new_gnu()),
        create_seed(tar::Header::new_ustar()),
    ]
}

pub(crate) fn check_wheel(input: &[u8]) {
    let Ok(archive) = read_zip(input, |_| true) else {
        return;
    };
    let Ok(mut reader) = zip::ZipArchive::new(Cursor::new(input)) else {
        return;
    };
    let mut files = BTreeMap::new();
    for index in 0..reader.len() {
        let Ok(mut file) = reader.by_index(index) else {
            return;
        };
        let mut contents = Vec::new();
        if file.read_to_end(&mut contents).is_ok() && !file.is_dir() {
            files.insert(
                String::from_utf8_lossy(file.name_raw()).into_owned(),
                contents,
            );
        }
    }
    for (path, contents) in files {
        assert_eq!(archive.get_contents(&path), Some(&contents[..]));
    }
}

pub(crate) fn create_wheel_seeds() -> Vec<Vec<u8>> {
    let create_seed = |method| {
        let mut writer = zip::ZipWriter::new(Cursor::new(Vec::new()));
        for (path, contents) in FILES {
            writer
                .start_file(
                    path,
                    zip::write::SimpleFileOptions::default().compression_method(method),
                )
                .unwrap();
            writer.write_all(contents.as_bytes()).unwrap();
        }
        writer.finish().unwrap().into_inner()
    };
    Vec::from_iter(
        [
            zip::CompressionMethod::Stored,
            zip::CompressionMethod::Deflated,
        ]
        .map(create_seed),
    )
}

#[test]
fn the_parsers_accept_their_seeds() {
    for seed in create_lock_seeds() {
        LockFile::parse(&TomlFile::new(
            "lock".as_ref(),
            str::from_utf8(&seed).unwrap(),
        ))
        .unwrap();
    }
    for seed in create_tar_seeds() {
        read_tar_gz(&compress_tar(&seed), &[]).unwrap();
    }
    for seed in create_wheel_seeds() {
        read_zip(&seed, |_| false).unwrap();
    }
}
