//! A key in a random stack of encodings is refused whenever standard tools recover it.

use std::path::Path;
use std::process::{Command, Stdio};

use hearth_collection::load_collection;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

const SEED_COUNT: u64 = 240;

/// Shell commands. `encode` prints the encoding of the file `input`, and `decode` prints what that
/// file encodes. `$N` is a random number, and `other` is a random file.
struct Encoding {
    encode: &'static str,
    decode: &'static str,
}

const fn create_encoding(encode: &'static str, decode: &'static str) -> Encoding {
    Encoding { encode, decode }
}

const EXTRACT: &str = "bsdtar -xOf input input";
const DECODE_BASE64: &str = "tr -cd 'A-Za-z0-9+/=' <input | base64 -d";
const ENCODINGS: &[Encoding] = &[
    create_encoding("gzip -n -$((N % 9 + 1)) <input", "gzip -d <input"),
    create_encoding("split -n 3 --filter='gzip -n' input", "gzip -d <input"),
    create_encoding("gzip -n <input; cat other", "gzip -d <input"),
    create_encoding("split -n 2 --filter=bzip2 input", "bzip2 -d <input"),
    create_encoding("xz -1 --block-size=9000 <input", "xz -d <input"),
    create_encoding(
        "split -n 2 --filter='xz -1; head -c 8 /dev/zero' input",
        "xz -d <input",
    ),
    create_encoding("zstd --long=$((N % 8 + 20)) <input", "zstd -d <input"),
    create_encoding("pzstd -qc <input", "zstd -d <input"),
    create_encoding(
        "gzip -n <other; xz -1 <input",
        "tail -c +$(($(gzip -n <other | wc -c) + 1)) input | xz -d",
    ),
    create_encoding("tar --format=v7 -c other input", EXTRACT),
    create_encoding(
        "tar --format=gnu -b $((N % 20 + 1)) -c input other",
        EXTRACT,
    ),
    create_encoding("bsdtar --format=pax -czf - other input", EXTRACT),
    create_encoding("tar -c other; tar -c input", "tar -ixOf input input"),
    create_encoding(
        "tar -c other; cat input",
        "tail -c +$(($(tar -c other | wc -c) + 1)) input",
    ),
    create_encoding("bsdtar --format=zip -cf - other input", EXTRACT),
    create_encoding(
        "bsdtar --format=zip --options=zip:compression=store,zip:zip64 -cf - input other",
        EXTRACT,
    ),
    create_encoding(
        "echo '#!/bin/sh'; cat other; bsdtar --format=zip -cf - input",
        "tail -c +$((11 + $(wc -c <other))) input | bsdtar -xOf -",
    ),
    create_encoding(
        "bsdtar --format=zip -s /other/input/ -cf - input other",
        "bsdtar -qxOf - input <input",
    ),
    create_encoding(
        "printf '#!/bin/sh\\nexit\\n'; tar -cz other input",
        "tail -n +3 input | tar -xzO input",
    ),
    create_encoding(
        "gzip -n <input >data.gz; bsdtar --format=ar -cf - other data.gz",
        "bsdtar -xOf input data.gz | gzip -d",
    ),
    create_encoding("base64 -w $((N % 100)) input", "base64 -d input"),
    create_encoding(
        "echo Label$N; base64 -w $((N % 90 + 10)) input; echo end",
        "sed '1d;$d' input | base64 -d",
    ),
    create_encoding(
        "base64 -w 52 input | sed 's/^/\\t\\t/; s/$/\\r/'",
        DECODE_BASE64,
    ),
    create_encoding("echo $(base64 input)", DECODE_BASE64),
    create_encoding(
        "base64 input | sed 's|^|// |'",
        "cut -c 4- input | base64 -d",
    ),
    create_encoding(
        "base64 input | sed 's/.*/  \"&\" +/'",
        "cut -d '\"' -f 2 input | base64 -d",
    ),
    create_encoding(
        r"base64 input | sed 's|/|\\/|g; s/$/\\n/' | tr -d '\n'",
        r"sed 's/\\n//g; s/\\//g' input | base64 -d",
    ),
    create_encoding(
        "base64 input | diff -u --label a --label b /dev/null -",
        "sed '1,3d; s/^+//' input | base64 -d",
    ),
    create_encoding("basenc --base64url input", "basenc --base64url -d input"),
    create_encoding(
        "base64 input | iconv -t UTF-16BE",
        "iconv -f UTF-16BE input | base64 -d",
    ),
];
/// Even without a key, these are refused.
const UNSEARCHABLE_ENCODINGS: &[Encoding] = &[
    create_encoding("zstd --long=28 <input", "zstd -d --long=31 <input"),
    create_encoding("xz --format=lzma -1 <input", "xz -d <input"),
    create_encoding("bsdtar --format=7zip -cf - other input", EXTRACT),
    create_encoding("bsdtar --format=newc -cf - other input", EXTRACT),
    create_encoding("bsdtar -cZf - other input", EXTRACT),
    create_encoding("bsdtar --lzip -cf - other input", EXTRACT),
    create_encoding("bsdtar --lz4 -cf - other input", EXTRACT),
];

/// An encoding with its random parameters.
struct Layer {
    encoding: &'static Encoding,
    number: u16,
    other: Vec<u8>,
}

impl Layer {
    /// Returns what `script` prints, also if it fails afterwards.
    fn run_script(&self, script: &str, input: &[u8]) -> Vec<u8> {
        let directory = tempfile::tempdir().unwrap();
        for (name, bytes) in [("input", input), ("other", &self.other)] {
            let mut file = std::fs::File::create(directory.path().join(name)).unwrap();
            std::io::Write::write_all(&mut file, bytes).unwrap();
            file.set_modified(std::time::UNIX_EPOCH).unwrap();
        }
        let mut command = Command::new("bash");
        command.args(["-c", script]).current_dir(&directory);
        command.env("N", self.number.to_string());
        command.stdin(Stdio::null()).output().unwrap().stdout
    }
}

fn create_random_bytes(random: &mut StdRng, max_length: usize) -> Vec<u8> {
    let mut bytes = vec![0; random.random_range(1..max_length)];
    random.fill(&mut bytes[..]);
    bytes
}

/// Returns a key in one of its forms, and a file with it.
fn create_key_file(random: &mut StdRng) -> (Vec<u8>, Vec<u8>) {
    let hearth_key = format!(
        "hearth-secret-key-v1:{}\n",
        hex::encode(random.random::<[u8; 32]>())
    );
    let pem_key = format!(
        "-----BEGIN {0}-----\n{1}\n-----END {0}-----\n",
        "PRIVATE KEY",
        "Ab0/".repeat(16)
    );
    let encode_utf16 = |text: &str| Vec::from_iter(text.bytes().flat_map(|byte| [byte, 0]));
    let key = match random.random_range(0..6) {
        0 => {
            let prefix = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
            let key = [&prefix[..], &random.random::<[u8; 32]>()].concat();
            return (key.clone(), key);
        }
        1 => pem_key.into_bytes(),
        2 => encode_utf16(&pem_key),
        3 => encode_utf16(&hearth_key),
        _ => hearth_key.into_bytes(),
    };
    let file = [create_random_bytes(random, 150_000), key.clone()].concat();
    (key, file)
}

fn load_source(bytes: &[u8]) -> Result<(), String> {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let recipe = "[[package]]\nname = 'tool'\nimport.path = 'sources/data'\n";
    hearth_io::fs::write_atomic(&path.join("sources/data"), bytes).unwrap();
    std::fs::write(path.join("tool.toml"), recipe).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
        .unwrap();
    let result = runtime.block_on(load_collection(path, &Path::join(path, ".cache")));
    result
        .map(drop)
        .map_err(|error| hearth_io::format_error(&error.into()))
}

/// Returns a description of each wrong result.
fn check_stack(seed: u64) -> Vec<String> {
    let random = &mut StdRng::seed_from_u64(seed);
    let is_searchable = random.random_bool(0.85);
    let layer_count = random.random_range(1..=3);
    let unsearchable_index = (!is_searchable).then(|| random.random_range(0..layer_count));
    let layers = Vec::from_iter((0..layer_count).map(|index| {
        let encodings = if unsearchable_index == Some(index) {
            UNSEARCHABLE_ENCODINGS
        } else {
            ENCODINGS
        };
        Layer {
            encoding: encodings.choose(random).unwrap(),
            number: random.random(),
            other: create_random_bytes(random, 90_000),
        }
    }));
    let encode = |bytes: Vec<u8>| {
        layers.iter().fold(bytes, |bytes, layer| {
            layer.run_script(layer.encoding.encode, &bytes)
        })
    };
    let (key, file) = create_key_file(random);
    let is_recoverable = |bytes: &[u8]| {
        let decoded = layers.iter().rev().fold(bytes.to_vec(), |bytes, layer| {
            layer.run_script(layer.encoding.decode, &bytes)
        });
        decoded.windows(key.len()).any(|window| window == key)
    };
    let is_refused =
        |bytes: &[u8]| load_source(bytes).is_err_and(|error| error.contains("private"));
    let stack = Vec::from_iter(layers.iter().map(|layer| layer.encoding.encode));
    let intact = encode(file);
    assert!(
        is_recoverable(&intact),
        "seed {seed}: the tools failed for {stack:?}"
    );
    let truncated = intact[..intact.len() - random.random_range(1..intact.len() / 4)].to_vec();
    let mut damaged = intact.clone();
    damaged[random.random_range(0..intact.len())] ^= 1;
    let mut failures = Vec::new();
    for (state, bytes) in [
        ("intact", intact),
        ("truncated", truncated),
        ("damaged", damaged),
    ] {
        if !is_refused(&bytes) && is_recoverable(&bytes) {
            failures.push(format!("seed {seed}: published the {state} {stack:?}"));
        }
    }
    if is_searchable && let Err(error) = load_source(&encode(create_random_bytes(random, 90_000))) {
        failures.push(format!(
            "seed {seed}: refused {stack:?} without a key: {error}"
        ));
    }
    failures
}

/// Runs `check_seed` in parallel for each seed below `seed_count`.
fn assert_no_failures(seed_count: u64, check_seed: fn(u64) -> Vec<String>) {
    const THREAD_COUNT: usize = 6;
    let failures = std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..THREAD_COUNT as u64).map(|first_seed| {
            let seeds = (first_seed..seed_count).step_by(THREAD_COUNT);
            scope.spawn(move || Vec::from_iter(seeds.flat_map(check_seed)))
        }));
        Vec::from_iter(
            threads
                .into_iter()
                .flat_map(|thread| thread.join().unwrap()),
        )
    });
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn key_is_refused_whenever_standard_tools_recover_it() {
    assert_no_failures(SEED_COUNT, check_stack);
}

/// Shell commands that print the file `input` in rows.
const TRANSCRIPTIONS: &[&str] = &[
    r#"base64 -w $((N % 60 + 20)) input | sed "s/.*/  b'&'/""#,
    "base64 input | sed 's/^/REM /'",
    "base64 input | sed 's/^/X/'",
    "base64 input | sed 's/.*/echo & >>the_encoded_archive_file.b64/'",
    r"base64 input | sed 's/$/\&#13;/'",
    r"base64 -w 60 input | sed 's|.*|<line>&</line>|' | tr -d '\n'",
    "base64 input | cat -n",
    "(printf 'let data = '; base64 -w 0 input) | fold | sed 's/$/ # more/'",
    r"base64 input | sed 's/+/%2B/g; s|/|%2F|g; s/$/%0A/' | tr -d '\n'",
    r"base64 -w 0 input | sed 's/+/\\u002B/g'",
    "base32 -w $((N % 60 + 20)) input",
    "basenc --base16 -w $((N % 50 * 2)) input",
    "basenc --base16 -w 32 input | tr A-F a-f | sed 's/.*/data += \"&\";/'",
    "od -v -A x -t x1z input | sed 's/  >/  /; s/<$//'",
    "od -v -A n -t x1 input | sed -E 's/ (..)/0x\\1, /g'",
    "od -v -A n -t x1 input | sed -E 's/ /\\\\x/g; s/.*/\"&\"/'",
    "od -v -A n -t u1 input | sed -E 's/[0-9]+/&,/g'",
    "python3 -c 'print(open(\"input\", \"rb\").read())'",
    "od -v -A x -t x1z input",
    "od -v -A x -t x1z -w32 input | sed 's/^/# /'",
    "od -v -A x -t x4 input | cat -n",
    "od -v -x input | sed 's/^/+/'",
    "od -v input",
    "od -v -A n -t x1z input",
    "od -v -b input",
    r#"od -v -A x -t x2z --endian=big input | sed 's/ /: /; s/^/log("0x/'"#,
    r#"python3 -c 'print({"name": "x", "separator": b"\0", "key": open("input", "rb").read()})'"#,
    r#"python3 -c 'import base64; print(base64.b85encode(open("input", "rb").read()))'"#,
    r#"python3 -c 'import base64; print(base64.b85encode(open("input", "rb").read()).decode())' | fold -w $((N % 60 + 20)) | sed 's/.*/  "&"/'"#,
    r#"python3 -c 'import base64; print(base64.a85encode(open("input", "rb").read(), adobe=True, wrapcol=72).decode())'"#,
    r#"python3 -c 'import base64; print(base64.a85encode(open("input", "rb").read()))'"#,
    "truncate -s %4 input; printf PRIVATE_KEY=; basenc --z85 -w $((N % 2 * 76)) input",
    "echo 'input binary' >.gitattributes; git init -q; git add input; git diff --cached --binary",
    r"od -v -A x -t x1 input | sed -E 's/( ..){4}/& /g'",
    "od -v -A x -t x1 input | sed 's/ /  /g'",
    "od -v -A x -t x1 input | sed -E 's/^[0-9a-f]+/20270110/'",
    "od -v -A x -t x1 input | sed 's/$/  # 20270110 12/'",
];

/// Returns a description of each wrong result for the script at `index` of [`TRANSCRIPTIONS`].
fn check_transcription(index: u64) -> Vec<String> {
    let script = TRANSCRIPTIONS[index as usize];
    let mut failures = Vec::new();
    let random = &mut StdRng::seed_from_u64(index);
    for compressor in ["cat", "cat", "gzip -n", "gzip -n"] {
        let layer = Layer {
            encoding: &ENCODINGS[0],
            number: random.random(),
            other: Vec::new(),
        };
        let script = format!("{compressor} <input >other; mv other input; {script}");
        let load_encoded = |bytes: &[u8]| load_source(&layer.run_script(&script, bytes));
        let (_, file) = create_key_file(random);
        if !load_encoded(&file).is_err_and(|error| error.contains("private")) {
            failures.push(format!("published {} bytes of {script}", file.len()));
        }
        // An archive in some of these forms looks damaged to the collector of runs.
        if compressor == "cat"
            && let Err(error) = load_encoded(&create_random_bytes(random, 9_000))
        {
            failures.push(format!("refused {script} without a key: {error}"));
        }
    }
    failures
}

#[test]
fn key_is_refused_in_any_transcription() {
    assert_no_failures(TRANSCRIPTIONS.len() as u64, check_transcription);
}

#[test]
fn binary_key_is_refused_after_any_word_and_separator() {
    use base64::Engine;

    let mut key = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20".to_vec();
    key.extend([7; 32]);
    let key = base64::engine::general_purpose::STANDARD.encode(key);
    let separators = [
        " ",
        "-",
        "_",
        " \n",
        "\r",
        "\n \n",
        "\",\n  \"",
        "\n# ",
        "\n// ",
        "\n-- ",
        "\n-",
        "\\\n",
        "\\t",
        "\\x22",
        "\n---\n",
    ];
    for separator in separators {
        for word_length in [41, 64, 70, 129] {
            let word = &"aB3".repeat(word_length)[..word_length];
            let text = format!("{word}{separator}{key}\n");
            let result = load_source(text.as_bytes());
            assert!(
                result.is_err_and(|error| error.contains("has a private key")),
                "{text:?}"
            );
        }
    }
}

#[test]
fn hearth_key_is_refused_in_several_literals() {
    let digits = "0123456789abcdef".repeat(2);
    for separator in ["\n", "'\n b'", "\" +\r\n  \"", "\\\n", "\n# "] {
        let text = format!("hearth-secret-key-v1:{digits}{separator}{digits}\n");
        let result = load_source(text.as_bytes());
        assert!(
            result.is_err_and(|error| error.contains("private")),
            "{text:?}"
        );
    }
}

#[test]
fn key_is_refused_with_short_last_row_or_percent_sign() {
    let digits = hex::encode(format!("hearth-secret-key-v1:{}\n", "3a".repeat(32)));
    let rows = digits.as_bytes().chunks(32);
    let rows = rows.flat_map(|row| [b"'", row, b"'\n"]).flatten().copied();
    let header = r#"0.\x02\x01\x000\x05\x06\x03+ep\x04"\x04 "#;
    let literal = format!("b'{header}%41{}'", r"\x80".repeat(29));
    for text in [rows.collect(), literal.into_bytes()] {
        assert!(load_source(&text).is_err_and(|error| error.contains("private")));
    }
}

#[test]
fn key_header_without_secret_is_accepted() {
    let header = r#"header = b'0.\x02\x01\x000\x05\x06\x03+en\x04"\x04 '"#;
    let comment = r"# The last bytes are \x04\x20, which start an OCTET STRING of length 32.";
    for lines in [[comment, header, ""], [header, comment, ""], [header; 3]] {
        assert_eq!(
            load_source(lines.join("\n").as_bytes()),
            Ok(()),
            "{lines:?}"
        );
    }
}
