//! A `path` source publishes no file that may be secret, unless its recipe allows that.

use std::path::PathBuf;

use hearth_collection::load_collection;
use hearth_core::BlobRef;
use hearth_transfer::Content;

/// The base64 of a sentence, in place of a key's body.
const KEY_BODY: &str = "VGhpcyBpcyBub3QgYSBrZXksIGJ1dCBhIGxpbmUgb2YgNDggYnl0ZXMgaW4gYWxs";

/// A directory that holds `collection`, whose one recipe imports `sources/tool`.
struct Fixture(tempfile::TempDir);

impl Fixture {
    /// Each path is relative to the source.
    fn new(files: &[(&str, &str)]) -> Self {
        let fixture = Self(tempfile::tempdir().unwrap());
        for (path, text) in [("main.c", "int main;")].iter().chain(files) {
            let path = fixture.get_path("collection/sources/tool").join(path);
            hearth_io::fs::write_atomic(&path, text.as_bytes()).unwrap();
        }
        fixture
    }

    fn get_path(&self, relative_path: &str) -> PathBuf {
        self.0.path().join(relative_path)
    }

    fn run_git(&self, arguments: &[&str]) {
        let mut command = std::process::Command::new("git");
        let output = command.args(arguments).current_dir(&self.0).output();
        assert!(output.unwrap().status.success());
    }

    async fn load_import(&self, fields: &str) -> Result<BlobRef, String> {
        let recipe = format!("[[package]]\nname = 'tool'\n[package.import]\n{fields}\n");
        std::fs::write(self.get_path("collection/tool.toml"), recipe).unwrap();
        let collection = load_collection(&self.get_path("collection"), &self.get_path("cache"))
            .await
            .map_err(|error| hearth_io::format_error(&error.into()))?;
        let blob = collection.get_graph().get_package(0).recipe.list_sources()[0];
        let Content::Path(path) = collection.get_source(blob.id).unwrap().get_content() else {
            panic!("expected a path");
        };
        assert_eq!(hearth_blob::hash_path(path).unwrap(), blob);
        Ok(blob)
    }

    async fn load_source(&self, fields: &str) -> Result<BlobRef, String> {
        self.load_import(&format!("path = 'sources/tool'\n{fields}"))
            .await
    }

    async fn assert_refused(&self, fields: &str, expected: &str) {
        let error = self.load_source(fields).await.unwrap_err();
        assert!(error.contains(expected), "{expected}: {error}");
        assert!(!error.contains(KEY_BODY), "{error}");
    }

    async fn assert_published_whole(&self, fields: &str) {
        let expected = hearth_blob::hash_path(&self.get_path("collection/sources/tool")).unwrap();
        assert_eq!(self.load_source(fields).await, Ok(expected));
    }
}

fn format_key(label: &str, separator: &str) -> String {
    format!("-----BEGIN {label}-----{separator}{KEY_BODY}{separator}-----END {label}-----\n")
}

#[tokio::test]
async fn version_control_data_is_refused_at_any_depth() {
    let patch = "--- a/.git/config\n+++ b/.git/config\t2024-01-01\n@@ -0,0 +1 @@\n+token\n";
    let cases: [(&str, &[(&str, &str)]); 9] = [
        (".git", &[(".git/config", "token")]),
        (".git", &[(".git", "gitdir: /elsewhere/worktrees/tool")]),
        (
            "vendor/zlib/.git",
            &[("vendor/zlib/.git", "gitdir: ../../.git/modules/zlib")],
        ),
        ("a/.GIT", &[("a/.GIT/config", "")]),
        (".hg", &[(".hg/hgrc", "")]),
        ("a/.svn", &[("a/.svn/wc.db", "")]),
        (
            "CVS",
            &[
                ("CVS/Root", ""),
                ("CVS/Entries", ""),
                ("CVS/Repository", ""),
            ],
        ),
        (
            "bare",
            &[
                ("bare/HEAD", ""),
                ("bare/objects/a", ""),
                ("bare/refs/a", ""),
            ],
        ),
        ("fix.patch", &[("fix.patch", patch)]),
    ];
    for (path, files) in cases {
        let fixture = Fixture::new(files);
        let expected = format!("{path:?} has version control data");
        fixture.assert_refused("", &expected).await;
        fixture
            .assert_refused(
                "allow = { ignored = ['*'], private_keys = ['*'] }",
                &expected,
            )
            .await;
        fixture
            .assert_published_whole(&format!("allow.version_control = ['/{path}']"))
            .await;
    }
    Fixture::new(&[(".github/ci.yml", ""), (".gitattributes", ""), ("HEAD", "")])
        .assert_published_whole("")
        .await;
}

#[tokio::test]
async fn ignored_file_is_refused_wherever_its_pattern_is() {
    let repository = ("../../../.git/HEAD", "");
    let cases: [&[(&str, &str)]; 9] = [
        &[(".gitignore", ".env")],
        &[("config/.gitignore", "/.env")],
        &[(".gitignore", "\u{feff}config/\r\n")],
        &[(".gitignore", "[\n.*\n!.gitignore")],
        &[("../../.gitignore", "/sources/tool/config/.env")],
        &[("../../.gitignore", "sources/")],
        &[repository, ("../../../.gitignore", "/collection\n.env")],
        &[("../../../.git/info/exclude", ".env")],
        &[
            ("../../.git", "gitdir: ../main/worktrees/linked\n"),
            ("../../../main/worktrees/linked/commondir", "../..\n"),
            ("../../../main/info/exclude", ".env"),
        ],
    ];
    for files in cases {
        let fixture = Fixture::new(&[files, &[("config/.env", "PASSWORD=1")]].concat());
        fixture
            .assert_refused("", "\"config/.env\" is ignored by")
            .await;
        fixture
            .assert_published_whole("allow.ignored = ['config/', 'main.c']")
            .await;
    }
}

#[tokio::test]
async fn file_that_git_does_not_ignore_is_published() {
    let cases: [&[(&str, &str)]; 5] = [
        &[(".gitignore", "*.c\n!main.c")],
        &[("../.gitignore", "*.c"), (".gitignore", "!main.c")],
        &[("a/.gitignore", "*.c"), ("b/other.c", "")],
        &[("../../../.gitignore", "*.c"), ("../../.git/HEAD", "")],
        // The pattern covers the recipe too.
        &[("../../../.gitignore", "*"), ("../../../.git/HEAD", "")],
    ];
    for files in cases {
        Fixture::new(files).assert_published_whole("").await;
    }
}

#[tokio::test]
async fn single_file_is_checked_like_a_directory() {
    let key = format_key("PRIVATE KEY", "\n+");
    let fixture = Fixture::new(&[
        (".gitignore", "*.local"),
        ("a.local", ""),
        ("a.patch", &key),
    ]);
    std::os::unix::fs::symlink("sources/tool/a.local", fixture.get_path("collection/link"))
        .unwrap();
    for (path, kind) in [
        ("sources/tool/a.local", "ignored"),
        ("link", "ignored"),
        ("sources/tool/a.patch", "private_keys"),
    ] {
        let fields = format!("path = '{path}'");
        let error = fixture.load_import(&fields).await.unwrap_err();
        assert!(error.contains(&format!("`allow.{kind}`")), "{error}");
        let fields = format!("{fields}\nallow.{kind} = ['*']");
        fixture.load_import(&fields).await.unwrap();
    }
}

#[tokio::test]
async fn private_key_is_refused_in_every_text_form() {
    let legacy_headers =
        "\nProc-Type: 4,ENCRYPTED\nDEK-Info: AES-128-CBC,00112233445566778899AABBCCDDEEFF\n\n";
    let mut texts = vec![
        format_key("PRIVATE KEY", "\n"),
        format_key("ENCRYPTED PRIVATE KEY", "\r\n"),
        format_key("RSA PRIVATE KEY", legacy_headers),
        format_key("EC PRIVATE KEY", "\\n"),
        format_key("OPENSSH PRIVATE KEY", "\n    "),
        format_key("PGP PRIVATE KEY BLOCK", "\n\n"),
        format_key(
            "PGP PRIVATE KEY BLOCK",
            "\\nComment: http://example.org\\n\\n",
        ),
        format_key("PRIVATE KEY", "\\n\");\n    builder.append(\""),
        format_key("PRIVATE KEY", "\n// "),
        format_key("PRIVATE KEY", "\" + \"").replace(
            KEY_BODY,
            "MC4CAQAwBQYDK2VwBCIEIKthisbodyhasmanylowercaseletters/bychance0A",
        ),
        format!("PuTTY-User-Key-File-3: ssh-rsa\nPrivate-Lines: 1\n{KEY_BODY}\n"),
    ];
    let offsets = [65_400, 65_500, 65_530, 200_000];
    texts.extend(offsets.map(|offset| "\0".repeat(offset) + &format_key("PRIVATE KEY", "\n")));
    for text in &texts {
        let fixture = Fixture::new(&[("tests/key", text)]);
        let expected = "\"tests/key\" has a private key";
        fixture
            .assert_refused("allow.private_keys = ['other']", expected)
            .await;
        fixture
            .assert_published_whole("allow.private_keys = ['tests/']")
            .await;
    }
    let comment = format!("# {}", format_key("PRIVATE KEY", "\n# "));
    Fixture::new(&[])
        .assert_refused(&comment, "the recipe file holds a private key")
        .await;
}

#[tokio::test]
async fn certificates_quoted_headers_and_libraries_are_published() {
    let example = format_key("PRIVATE KEY", "\n").replace(KEY_BODY, "...");
    Fixture::new(&[
        (
            "parser.c",
            "if (starts_with(text, \"-----BEGIN RSA PRIVATE KEY-----\")) return;",
        ),
        (
            "Parser.java",
            "HEADER = \"-----BEGIN PRIVATE KEY-----\";\nparsePKCS8PrivateKeyFromPEMEncodedRSAString();",
        ),
        (
            "parser.go",
            "// \"-----BEGIN PRIVATE KEY-----\", as in\n\
             // http://example.org/Keys/blob/0123456789abcdef0123456789abcdef01234567/README",
        ),
        ("README", &(example + &format_key("CERTIFICATE", "\n"))),
        ("public.pem", &format_key("PUBLIC KEY", "\n")),
        (
            "library.so",
            &format!("\x7fELF{}", format_key("EC PRIVATE KEY", "")),
        ),
    ])
    .assert_published_whole("")
    .await;
}

#[tokio::test]
async fn hearth_key_can_be_excluded_but_not_allowed() {
    let key = format!("hearth-secret-key-v1:{}", "a".repeat(64));
    let fixture = Fixture::new(&[("key", &key)]);
    fixture
        .assert_refused("allow.private_keys = ['*']", "holds the private key")
        .await;
    fixture.load_source("exclude = ['key']").await.unwrap();
}

#[tokio::test]
async fn exclude_gives_a_checkout_the_blob_of_its_export() {
    let shared_files = [
        (".gitignore", ".env\nbuild/"),
        ("a/build.c", ""),
        ("a/keep.o", ""),
    ];
    let local_files = [
        (".git/config", "token"),
        ("a/.env", ""),
        ("build/b/c", ""),
        ("main.o", ""),
    ];
    let export = Fixture::new(&shared_files);
    let checkout = Fixture::new(&[&shared_files[..], &local_files].concat());
    for fixture in [&export, &checkout] {
        let directory = fixture.get_path("collection/sources/tool");
        std::os::unix::fs::symlink("absent", directory.join("link")).unwrap();
        std::fs::create_dir(directory.join("empty")).unwrap();
        let mode = std::os::unix::fs::PermissionsExt::from_mode(0o755);
        std::fs::set_permissions(directory.join("main.c"), mode).unwrap();
    }
    checkout
        .assert_refused("exclude = ['.git']", "\"a/.env\" is ignored")
        .await;
    let fields = "exclude = ['.git', '.env', '/build/', '*.o', '!keep.o']";
    export.assert_published_whole(fields).await;
    assert_eq!(
        checkout.load_source(fields).await,
        export.load_source("").await
    );
    let copies = checkout.get_path("cache/filtered-sources").read_dir();
    assert_eq!(copies.unwrap().count(), 0);
}

#[tokio::test]
async fn many_ignored_files_do_not_displace_another_finding() {
    let names = Vec::from_iter((0..100).map(|index| format!("build/{index}")));
    let mut files = Vec::from_iter(names.iter().map(|name| (name.as_str(), "")));
    files.extend([(".gitignore", "build\nsecret*"), ("secret\n", "")]);
    let fixture = Fixture::new(&files);
    fixture.assert_refused("", "\"secret\\n\" is ignored").await;
    fixture.assert_refused("", "and 81 more").await;
}

#[tokio::test]
async fn pattern_that_cannot_match_is_an_error() {
    let fixture = Fixture::new(&[]);
    for pattern in [
        "", "./a", "../a", "a//b", " a", "a ", "a\\b", "#a", "[a", "!",
    ] {
        fixture
            .assert_refused(&format!("exclude = ['{pattern}']"), "tool.toml:5:")
            .await;
    }
    fixture
        .assert_refused("exclude = ['sources/tool/a']", "is relative to the source")
        .await;
    for (location, expected) in [
        ("path = 'sources/tool/main.c'", "is not a directory"),
        ("url = 'http://127.0.0.1:1/'", "need a source with `path`"),
    ] {
        let fields = format!("{location}\nexclude = ['a']");
        let error = fixture.load_import(&fields).await.unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

#[tokio::test]
async fn only_a_wildcard_that_covers_an_untracked_recipe_is_skipped() {
    for (patterns, is_recipe_tracked, is_refused) in [
        ("*", false, false),
        ("collection/**", false, false),
        ("/collection/*", false, false),
        ("/collection", false, false),
        ("*", true, true),
        ("/collection", true, true),
        ("tool.*", true, true),
        ("tool.*", false, true),
        ("*.env\ncollection/**", false, true),
        ("**/config/*\n*", false, true),
        ("*\n!*/\n!*.c\n!*.toml", false, true),
    ] {
        let fixture = Fixture::new(&[
            ("../../../.gitignore", patterns),
            ("../../tool.toml", ""),
            ("config/tool.env", "PASSWORD=1"),
        ]);
        fixture.run_git(&["init"]);
        if is_recipe_tracked {
            fixture.run_git(&["add", "--force", "*.toml", "*.c"]);
        }
        let error = fixture.load_source("").await.err().unwrap_or_default();
        assert_eq!(
            (error.contains("tool.env\" is ignored"), error.is_empty()),
            (is_refused, !is_refused),
            "{patterns:?}, is_recipe_tracked = {is_recipe_tracked}: {error}"
        );
    }
}

#[tokio::test]
async fn binary_keys_and_netrc_passwords_are_refused() {
    let decode_hex = |text: &str| hex::decode(text.replace(' ', "")).unwrap();
    let pem = format!("\u{feff}{}", format_key("PRIVATE KEY", "\r\n"));
    let encode_utf16 = |convert: fn(u16) -> [u8; 2]| pem.encode_utf16().flat_map(convert).collect();
    let pkcs12 = "308209cf 020103 30820985 06092a864886f70d010701 060b2a864886f70d010c0a01";
    let secret_files: [(&str, Vec<u8>); 15] = [
        ("old.gpg", decode_hex("9408 04 6b4f0000 16 0000 b4")),
        ("new.gpg", decode_hex("c508 06 6b4f0000 1b 0000 c2")),
        ("agent.key", b"(11:private-key(3:rsa(1:n257:".into()),
        (
            "extended.key",
            b"Created: 1\nKey: (protected-private-key (ecc (curve".into(),
        ),
        ("pkcs8.der", decode_hex("302e 020100 3005 06032b6570 0422")),
        ("pkcs1.der", decode_hex("308204a4 020100 0282010100")),
        (
            "sec1.der",
            decode_hex(&format!("3077 020101 0420 {} a00a06", "00".repeat(32))),
        ),
        (
            "encrypted.der",
            decode_hex("30819b 3057 06092a864886f70d01050d"),
        ),
        ("key.p12", decode_hex(&format!("{pkcs12}02"))),
        ("little_endian.pem", encode_utf16(u16::to_le_bytes)),
        ("big_endian.pem", encode_utf16(u16::to_be_bytes)),
        (
            "age.txt",
            format!("AGE-SECRET-KEY-1{}\n", "Q2".repeat(29)).into(),
        ),
        (".netrc", b"machine a login b password c".into()),
        (".netrc", b"machine a login b#c password d".into()),
        ("_netrc", b"default\npassword\tc".into()),
    ];
    let public_files: [(&str, Vec<u8>); 8] = [
        ("public.gpg", decode_hex("9808 04 6b4f0000 16 0000 b4")),
        ("data", decode_hex("9408 04 6b4f0000 16 0000 00")),
        ("certificate.der", decode_hex("30820303 308201eb a003")),
        ("public.der", decode_hex("302a 3005 06032b6570 0321")),
        ("certificates.p12", decode_hex(&format!("{pkcs12}03"))),
        ("agent.c", b"puts(\"(11:private-key(3:rsa\");".into()),
        (
            "README",
            format!("password c\nAGE-SECRET-KEY-1{}", "X".repeat(58)).into(),
        ),
        (".netrc", b"machine a login b".into()),
    ];
    for (files, is_secret) in [(&secret_files[..], true), (&public_files, false)] {
        for (name, bytes) in files {
            let fixture = Fixture::new(&[]);
            let directory = fixture.get_path("collection/sources/tool");
            std::fs::write(directory.join(name), bytes).unwrap();
            assert_eq!(fixture.load_source("").await.is_err(), is_secret, "{name}");
            fixture
                .assert_published_whole(&format!("allow.private_keys = ['{name}']"))
                .await;
        }
    }
}

#[tokio::test]
async fn patterns_follow_the_case_sensitivity_of_the_repository() {
    let fixture = Fixture::new(&[(".gitignore", ".env"), (".ENV", "")]);
    fixture.run_git(&["init"]);
    fixture.run_git(&["config", "core.ignoreCase", "false"]);
    fixture.assert_published_whole("").await;
    fixture.run_git(&["config", "core.ignoreCase", "yes"]);
    fixture.assert_refused("", "\".ENV\" is ignored").await;
}

/// The PKCS #8 structure of an Ed25519 key whose seed is zero.
fn create_binary_key() -> Vec<u8> {
    let prefix = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
    [&prefix[..], &[0; 32]].concat()
}

fn create_tar(member_path: &str, content: &[u8]) -> Vec<u8> {
    let mut builder = tar::Builder::new(Vec::new());
    for (path, content) in [("padding", &[b' '; 100_000][..]), (member_path, content)] {
        let mut header = tar::Header::new_gnu();
        header.set_size(content.len() as u64);
        builder.append_data(&mut header, path, content).unwrap();
    }
    builder.into_inner().unwrap()
}

fn create_zip(member_path: &str, content: &[u8]) -> Vec<u8> {
    let mut writer = zip::ZipWriter::new(std::io::Cursor::new(Vec::new()));
    let options = zip::write::SimpleFileOptions::default();
    writer.start_file(member_path, options).unwrap();
    std::io::Write::write_all(&mut writer, content).unwrap();
    writer.finish().unwrap().into_inner()
}

fn read_all(mut input: impl std::io::Read) -> Vec<u8> {
    let mut bytes = Vec::new();
    input.read_to_end(&mut bytes).unwrap();
    bytes
}

fn compress_gzip(bytes: &[u8]) -> Vec<u8> {
    read_all(flate2::read::GzEncoder::new(bytes, Default::default()))
}

/// Breaks the text after each `line_length` digits.
fn encode_base64(bytes: &[u8], line_length: usize, separator: &str) -> Vec<u8> {
    let text = base64::Engine::encode(&base64::prelude::BASE64_STANDARD, bytes);
    let lines = Vec::from_iter(text.as_bytes().chunks(line_length));
    [
        b"data: ",
        &lines.join(separator.as_bytes())[..],
        b"\nnext: 1",
    ]
    .concat()
}

fn create_binary_fixture(bytes: &[u8]) -> Fixture {
    let fixture = Fixture::new(&[]);
    std::fs::write(fixture.get_path("collection/sources/tool/data"), bytes).unwrap();
    fixture
}

#[tokio::test]
async fn keys_are_found_in_base64_compressed_files_and_archives() {
    type Encoder = fn(&[u8]) -> Vec<u8>;
    let encoders: [Encoder; 11] = [
        |bytes| [b"Label12345\n", &encode_base64(bytes, 10, "\n")[6..]].concat(),
        |bytes| encode_base64(bytes, usize::MAX, ""),
        |bytes| encode_base64(bytes, 76, "\r\n    "),
        |bytes| encode_base64(bytes, 64, "\\n"),
        compress_gzip,
        |bytes| read_all(bzip2::read::BzEncoder::new(bytes, Default::default())),
        |bytes| read_all(liblzma::read::XzEncoder::new(bytes, 1)),
        |bytes| zstd::encode_all(bytes, 1).unwrap(),
        |bytes| create_tar("a/b", bytes),
        |bytes| create_zip("a/b", bytes),
        |bytes| {
            compress_gzip(&create_tar(
                "a.zip",
                &create_zip("b", &compress_gzip(bytes)),
            ))
        },
    ];
    let text_key = format_key("PRIVATE KEY", "\n").into_bytes();
    let late_key = [&[b'#'; 200_001][..], &text_key].concat();
    for encode in encoders {
        for key in [&create_binary_key(), &text_key, &late_key] {
            let fixture = create_binary_fixture(&encode(key));
            let expected = "\"data\" has a private key";
            fixture.assert_refused("", expected).await;
            let fields = "allow.private_keys = ['data']";
            fixture.assert_published_whole(fields).await;
        }
        let bytes = encode(format_key("CERTIFICATE", "\n").as_bytes());
        create_binary_fixture(&bytes)
            .assert_published_whole("")
            .await;
    }
}

#[tokio::test]
async fn damaged_file_is_refused_only_if_a_member_stays_unread() {
    let key = compress_gzip(format_key("PRIVATE KEY", "\n").as_bytes());
    let zip = create_zip("a", &key);
    let mut tar_with_bad_header = create_tar("a", &key);
    tar_with_bad_header[0] ^= 1;
    let mut zip_with_other_method = zip.clone();
    let table_index = zip.windows(4).position(|bytes| bytes == b"PK\x01\x02");
    // The method 14 is LZMA.
    zip_with_other_method[table_index.unwrap() + 10] = 14;
    let truncated_zip = &zip[..zip.len() - 10];
    for bytes in [truncated_zip, &zip_with_other_method, &tar_with_bad_header] {
        let fixture = create_binary_fixture(bytes);
        let expected = "\"data\" cannot be searched for keys: an archive in it is unreadable";
        fixture.assert_refused("", expected).await;
        let fields = "allow.private_keys = ['data']";
        fixture.assert_published_whole(fields).await;
    }
    let tar = create_tar("a", format_key("CERTIFICATE", "\n").as_bytes());
    for bytes in [&tar, &compress_gzip(&tar)] {
        let fixture = create_binary_fixture(&bytes[..bytes.len() / 2]);
        fixture.assert_published_whole("").await;
    }
}

#[tokio::test]
async fn version_control_data_is_found_in_archives() {
    for create_archive in [create_tar, create_zip] {
        let bytes = compress_gzip(&create_archive("tool/.git/config", b"token"));
        let fixture = create_binary_fixture(&bytes);
        let expected = "\"data\" has version control data";
        fixture.assert_refused("", expected).await;
        let names = ["./a.git/HEAD", "a.git/objects/1", "a.git/refs/2"];
        let bytes = names.map(|name| create_archive(name, b"")).concat();
        create_binary_fixture(&bytes)
            .assert_refused("", expected)
            .await;
        let fixture = create_binary_fixture(&create_archive("tool/.gitignore", b"*.o"));
        fixture.assert_published_whole("").await;
    }
}

#[tokio::test]
async fn deeply_nested_file_is_refused() {
    let nest = |depth| (0..depth).fold(b"text".to_vec(), |bytes, _| compress_gzip(&bytes));
    let fixture = create_binary_fixture(&nest(12));
    fixture.assert_published_whole("").await;
    let fixture = create_binary_fixture(&nest(13));
    fixture.assert_refused("", "over 12 levels").await;
}

#[tokio::test]
async fn braces_in_an_ignore_file_are_literal() {
    let ignore_file = (".gitignore", "*.{c,h}\n\\{a}");
    let fixture = Fixture::new(&[ignore_file]);
    fixture.assert_published_whole("").await;
    for path in ["a.{c,h}", "{a}"] {
        let fixture = Fixture::new(&[ignore_file, (path, "")]);
        fixture.assert_refused("", "is ignored by").await;
    }
}

#[tokio::test]
async fn braces_in_exclude_are_literal_or_hold_alternatives() {
    let fixture = Fixture::new(&[("{{name}}/.env", "token"), ("a.o", ""), ("a.so", "")]);
    let expected = fixture
        .load_source("exclude = ['.env', 'a.*']")
        .await
        .unwrap();
    let fields = "exclude = ['/{{name}}/.env', '*.{o,so}']";
    assert_eq!(fixture.load_source(fields).await, Ok(expected));
}

#[tokio::test]
async fn every_pattern_that_git_applies_refuses_its_file() {
    use std::os::unix::ffi::OsStrExt;
    let cases: [(&[u8], &[u8]); 8] = [
        (b"cl\xe9\xe8.txt", b"cl\xe9\xe8.txt"),
        (b"***/x", b"d/e/x"),
        (br"a[\]]c", b"a]c"),
        (b"a[z-a]c", b"azc"),
        (b"a[a-c-e]c", b"a-c"),
        (b"key[[:digit:]]", b"key1"),
        (b"*.py[cod]", b"a.pyc"),
        (br"a\[b]", b"a[b]"),
    ];
    for (pattern, name) in cases {
        let fixture = Fixture::new(&[]);
        let directory = fixture.get_path("collection/sources/tool");
        std::fs::write(directory.join(".gitignore"), pattern).unwrap();
        let path = directory.join(std::ffi::OsStr::from_bytes(name));
        hearth_io::fs::write_atomic(&path, b"token").unwrap();
        fixture.assert_refused("", "is ignored by").await;
    }
    Fixture::new(&[(".gitignore", "*.[oa]\n*.[d-f]\nmain.[!c]\nmain.[_-]")])
        .assert_published_whole("")
        .await;
}

#[tokio::test]
async fn elf_file_is_searched_only_for_hearth_keys() {
    let hearth_key = format!("hearth-secret-key-v1:{}", "a".repeat(64));
    let encoders = [compress_gzip, |bytes: &[u8]| encode_base64(bytes, 76, "\n")];
    for encode in encoders {
        let create_library = |key: &str| {
            create_binary_fixture(&[b"\x7fELF\0", &encode(key.as_bytes())[..]].concat())
        };
        create_library(&hearth_key)
            .assert_refused("", "holds the private key")
            .await;
        create_library(&format_key("PRIVATE KEY", "\n"))
            .assert_published_whole("")
            .await;
    }
}
