//! Recipe files as maintainers write them, right and wrong.

use std::path::Path;

use hearth_collection::{Collection, load_collection};
use hearth_core::{DependencyKind, Job, Platform};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// The SHA-256 of `hello\n`.
const HELLO_SHA256: &str = "5891b5b522d5df086d0ff0b110fbd9d21bb4fc7163af34d08286a2e846f6be03";

fn format_synthetic(name: &str, dependencies: &str) -> String {
    format!(
        "[[package]]\nname = \"{name}\"\nruntime_dependencies = [{dependencies}]\n\
         synthetic = {{ cpu_ms = 1, output_bytes = 100 }}\n"
    )
}

fn format_import(source: &str) -> String {
    format!("[[package]]\nname = \"data\"\n[package.import]\n{source}\n")
}

/// Loads `files`, and formats an error as the command line does.
async fn load_files(files: &[(&str, &str)]) -> Result<Collection, String> {
    let directory = tempfile::tempdir().unwrap();
    for (name, text) in files {
        hearth_io::fs::write_atomic(&directory.path().join(name), text.as_bytes()).unwrap();
    }
    load_directory(directory.path()).await
}

async fn load_directory(directory: &Path) -> Result<Collection, String> {
    let result = load_collection(directory, &directory.join(".cache")).await;
    result.map_err(|error| {
        hearth_io::format_error(&error.into()).replace(&format!("{}/", directory.display()), "")
    })
}

/// Answers one request with `body`, and returns the URL.
async fn serve_once(body: &'static str) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/hello.txt", listener.local_addr().unwrap());
    tokio::spawn(async move {
        let (mut stream, _) = listener.accept().await.unwrap();
        assert!(stream.read(&mut [0; 4096]).await.unwrap() > 0);
        let response = format!(
            "HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n{body}",
            body.len()
        );
        stream.write_all(response.as_bytes()).await.unwrap();
    });
    url
}

const COMMAND_RECIPES: &str = r#"
[[package]]
name = "toolchain"
import.path = "sources/toolchain"

[[package]]
name = "hello"
version = "1.0"
runtime_dependencies = ["libc"]
build_dependencies = ["libc"]

[package.command]
root = "toolchain"
environment.CFLAGS = "-O2"
sources.text = { path = "sources/hello.txt", sha256 = "5891b5b522d5df086d0ff0b110fbd9d21bb4fc7163af34d08286a2e846f6be03" }
script = '''
cp /src/text "$out"
true
'''
"#;

async fn load_command_recipes(text: &str) -> Collection {
    let files = [
        ("all.toml", text),
        ("nested/libc.toml", &format_synthetic("libc", "")),
        ("sources/hello.txt", "hello\n"),
        ("sources/toolchain/Cargo.toml", "not a recipe"),
    ];
    load_files(&files).await.unwrap()
}

#[tokio::test]
async fn command_recipe_loads_with_its_dependencies_and_sources() {
    let collection = load_command_recipes(COMMAND_RECIPES).await;
    let graph = collection.get_graph();
    assert_eq!(graph.get_packages().len(), 3);
    let recipe = &graph
        .get_package(
            graph
                .find_package(&"hello".parse().unwrap(), &Platform::get_host())
                .unwrap(),
        )
        .recipe;
    assert_eq!(
        recipe.dependencies[&"libc".parse().unwrap()],
        DependencyKind::Runtime
    );
    assert_eq!(
        recipe.dependencies[&"toolchain".parse().unwrap()],
        DependencyKind::Build
    );
    let Job::Command(command) = &recipe.job else {
        panic!("expected a command: {recipe:?}")
    };
    assert_eq!(command.script, "cp /src/text \"$out\"\ntrue\n");
    assert!(collection.get_source(command.sources["text"].id).is_some());
}

#[tokio::test]
async fn crlf_byte_order_mark_and_upper_case_hex_give_the_same_release() {
    let variant = COMMAND_RECIPES
        .replace('\n', "\r\n")
        .replace(HELLO_SHA256, &format!(" {} ", HELLO_SHA256.to_uppercase()));
    assert_eq!(
        load_command_recipes(&format!("\u{feff}{variant}"))
            .await
            .get_root(),
        load_command_recipes(COMMAND_RECIPES).await.get_root()
    );
}

#[tokio::test]
async fn url_is_downloaded_once_and_equals_the_local_file() {
    let directory = tempfile::tempdir().unwrap();
    let source = format!(
        "url = \"{}\"\nsha256 = \"{HELLO_SHA256}\"",
        serve_once("hello\n").await
    );
    std::fs::write(directory.path().join("a.toml"), format_import(&source)).unwrap();
    let files = [
        ("a.toml", &*format_import("path = \"hello\"")),
        ("hello", "hello\n"),
    ];
    let get_recipe_id = |collection: Collection| collection.get_graph().get_package(0).recipe_id;
    let expected_id = get_recipe_id(load_files(&files).await.unwrap());
    for _ in 0..2 {
        assert_eq!(
            get_recipe_id(load_directory(directory.path()).await.unwrap()),
            expected_id
        );
    }
}

#[tokio::test]
async fn wrong_digest_is_refused_for_a_url_and_for_a_path() {
    let url = format!("url = \"{}\"", serve_once("other\n").await);
    let mut errors = Vec::new();
    for location in [url.as_str(), "path = \"other\""] {
        let recipe = format_import(&format!("{location}\nsha256 = \"{HELLO_SHA256}\""));
        errors.push(
            load_files(&[("a.toml", &recipe), ("other", "other\n")])
                .await
                .unwrap_err(),
        );
    }
    assert_eq!(errors[0], errors[1]);
    insta::assert_snapshot!(errors[0]);
}

#[tokio::test]
async fn each_error_names_the_file_the_line_and_a_next_step() {
    let zlib = format_synthetic("zlib", "\"libc\"");
    let command = "[[package]]\nname = \"libc\"\n[package.command]\nroot = \"base\"\n";
    let base = format_synthetic("base", "");
    let cases = [
        format_synthetic("libc", "\"zlib\""),
        format_synthetic("libc", "\"libc\""),
        format_synthetic("libc", "\"zlbi\""),
        format_synthetic("zlib", ""),
        format_synthetic("../libc", ""),
        format_synthetic("libc", "").replace("runtime_dependencies", "runtime_dependences"),
        format_synthetic("libc", "").replace("= 100", "= 100, nondeterminism_probability = 5"),
        "[[package]]\nname = \"libc\"\n".to_owned(),
        format_import("url = \"https://example.org/a.tar\""),
        format_import("path = \"a.tar\"\nsha256 = \"abc\""),
        format!("{command}script = \"{}\"\n{base}", "x".repeat(70_000)),
        format!("{command}script = \"true\"\nenvironment.\"A=B\" = \"1\"\n{base}"),
    ];
    let mut errors = Vec::new();
    for text in cases {
        errors.push(
            load_files(&[("a.toml", &zlib), ("b.toml", &text)])
                .await
                .unwrap_err(),
        );
    }
    insta::assert_snapshot!(errors.join("\n\n"));
}

#[tokio::test]
async fn directory_without_packages_is_refused() {
    let error = load_files(&[("notes.txt", "")]).await.unwrap_err();
    assert!(error.contains("defines no package"), "{error}");
}

#[tokio::test]
async fn source_cannot_publish_outside_or_hidden_files_or_a_private_key() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path().join("collection");
    for name in ["secret", "collection/.git/config"] {
        hearth_io::fs::write_atomic(&directory.path().join(name), b"token").unwrap();
    }
    let key = hearth_core::SecretKey::generate();
    hearth_io::key_file::write_key_file(&root.join("sources/tree/nested/file"), &key).unwrap();
    std::os::unix::fs::symlink(directory.path(), root.join("sources/link")).unwrap();
    let absolute_path = directory.path().join("secret");
    let outside_paths = [
        "../secret",
        absolute_path.to_str().unwrap(),
        "sources/link/secret",
        "sources/link",
        ".git/config",
        ".",
    ];
    let cases = outside_paths.map(|path| (path, "not below the collection's directory"));
    for (path, expected) in cases
        .into_iter()
        .chain([("sources/tree", "holds the private key")])
    {
        std::fs::write(
            root.join("a.toml"),
            format_import(&format!("path = {path:?}")),
        )
        .unwrap();
        let error = load_directory(&root).await.unwrap_err();
        assert!(
            error.starts_with("error: a.toml:4:8: ") && error.contains(expected),
            "{path}: {error}"
        );
    }
}

const TEMPLATE: &str = r#"
[template.copy]
root = "base"
runtime_dependencies = ["libc"]
parameters = { flags = "-r", text = "" }
environment = { CC = "cc", CFLAGS = "-O2" }
script = "true"
"#;

async fn load_with_template(command: &str) -> Result<Collection, String> {
    let recipe = format!("[[package]]\nname = 'tool'\n{command}");
    let others = [
        TEMPLATE,
        &format_synthetic("base", ""),
        &format_synthetic("libc", ""),
    ]
    .concat();
    load_files(&[("a.toml", &recipe), ("b.toml", &others)]).await
}

#[tokio::test]
async fn template_gives_the_recipe_that_spells_it_out() {
    let short = "[package.command]\ntemplate = 'copy'\narguments.text = \"it's $x\"\nenvironment.CC = 'gcc'";
    let long = r#"runtime_dependencies = ["libc"]
        [package.command]
        root = "base"
        environment = { CC = "gcc", CFLAGS = "-O2" }
        script = "flags='-r'\ntext='it'\\''s $x'\ntrue""#;
    assert_eq!(
        load_with_template(short).await.unwrap().get_root(),
        load_with_template(long).await.unwrap().get_root()
    );
}

#[tokio::test]
async fn template_root_layers_precede_those_of_the_package() {
    let shared_layer = "{ script = 'first', dependencies = ['libc'] }";
    let template = format!(
        "[template.layered]\nroot = 'base'\nscript = 'true'\nroot_layers = [{shared_layer}]"
    );
    let short = format!(
        "[package.command]\ntemplate = 'layered'\nroot_layers = [{{ script = 'second' }}]\n{template}"
    );
    let long = format!(
        "[package.command]\nroot = 'base'\nscript = 'true'\nroot_layers = [{shared_layer}, {{ script = 'second' }}]"
    );
    assert_eq!(
        load_with_template(&short).await.unwrap().get_root(),
        load_with_template(&long).await.unwrap().get_root()
    );
}

#[tokio::test]
async fn unpack_script_precedes_the_script_of_its_layer() {
    let text = "[package.command]\ntemplate = 'layered'\n[template.layered]\nroot = 'base'\nscript = 'true'\n\
                root_layers = [{ unpack_script = 'unpack', script = 'first' }]";
    let collection = load_with_template(text).await.unwrap();
    let mut packages = collection.get_graph().get_packages().iter();
    assert!(packages.any(|package| {
        matches!(&package.recipe.job, hearth_core::Job::Command(job) if job.root_scripts == ["unpack\0first"])
    }));
}

#[tokio::test]
async fn misused_template_is_an_error_at_its_line() {
    let mut errors = Vec::new();
    for command in [
        "template = 'cpoy'",
        "template = 'copy'\narguments.flag = ''",
        "template = 'copy'\narguments.'a;b' = ''",
        "template = 'copy'\nscript = ''",
        "root = 'base'\nscript = ''\narguments.flags = ''",
        "root = 'base'",
        "template = 'rootless'\n[template.rootless]\nscript = ''",
        "template = 'copy'\n[template.copy]\nscript = ''",
    ] {
        errors.push(
            load_with_template(&format!("[package.command]\n{command}"))
                .await
                .unwrap_err(),
        );
    }
    insta::assert_snapshot!(errors.join("\n\n"));
}

#[tokio::test]
async fn likely_mistakes_in_sizes_and_output_paths_are_errors() {
    let load_with =
        async |line: &str| load_files(&[("a.toml", &(format_synthetic("a", "") + line))]).await;
    for (line, expected) in [
        ("resources.memory = 8", "has no unit"),
        ("resources.memory = '4096'", "has no unit"),
        ("resources.disk = 0.5", "has no unit"),
        ("resources.disk = -1", "invalid size"),
        ("outputs.dev = ['lib/*.a']", "is not expanded"),
        ("outputs.dev = ['share/{man,doc}']", "is not expanded"),
        ("outputs.dev = ['$out/include']", "is not expanded"),
        ("outputs.dev = ['include ']", "white space"),
    ] {
        let error = load_with(line).await.unwrap_err();
        assert!(
            error.contains("a.toml:5:") && error.contains(expected),
            "{error}"
        );
    }
    let line = "resources = { memory = ' 8 gib', disk = 2000000 }\noutputs.test = ['bin/[']";
    let collection = load_with(line).await.unwrap();
    let resources = collection
        .get_graph()
        .get_package(0)
        .package
        .metadata
        .resources;
    assert_eq!(
        (resources.memory_bytes, resources.disk_bytes),
        (8 << 30, 2_000_000)
    );
}

#[tokio::test]
async fn oversized_templates_are_refused_before_they_are_copied() {
    let packages = String::from_iter(
        (0..10_000)
            .map(|index| format!("[[package]]\nname = 'p{index}'\ncommand.template = 'large'\n")),
    );
    for (fields, expected) in [
        (
            format!("script = '{}'", "x".repeat(1 << 20)),
            "above a recipe's limit",
        ),
        (
            format!(
                "script = ''\nbuild_dependencies = [{}]",
                "'a',".repeat(10_000)
            ),
            "the copies of the templates",
        ),
    ] {
        let template = format!("[template.large]\nroot = 'a'\n{fields}");
        let error = load_files(&[("packages.toml", &packages), ("template.toml", &template)])
            .await
            .unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

#[tokio::test]
async fn private_key_is_found_at_any_offset_of_a_source_or_a_recipe() {
    let key = format!("hearth-secret-key-v1:{}", "a".repeat(64));
    let recipe = format_import("path = 'sources/tree'");
    for offset in [0, 300, 65_460, 65_530, 200_000] {
        let text = format!("{}{key}{}", "x".repeat(offset), "\n".repeat(300));
        let result = load_files(&[("a.toml", &recipe), ("sources/tree/.env", &text)]).await;
        assert!(result.unwrap_err().contains("holds the private key"));
    }
    let text = format_synthetic("a", "") + &format!("description = '{key}'");
    let error = load_files(&[("a.toml", &text)]).await.unwrap_err();
    assert!(
        error.contains("holds a private key") && !error.contains(&key),
        "{error}"
    );
}

#[tokio::test]
async fn new_url_is_checked_although_its_digest_is_cached() {
    let directory = tempfile::tempdir().unwrap();
    for (body, is_valid) in [("hello\n", true), ("other\n", false), ("hello\n", true)] {
        let source = format!(
            "url = '{}?{is_valid}'\nsha256 = '{HELLO_SHA256}'",
            serve_once(body).await
        );
        std::fs::write(directory.path().join("a.toml"), format_import(&source)).unwrap();
        assert_eq!(load_directory(directory.path()).await.is_ok(), is_valid);
    }
}

#[tokio::test]
async fn unknown_output_is_an_error_at_its_line() {
    let text = format_synthetic("a", "'b:dev'") + &format_synthetic("b", "");
    let error = load_files(&[("a.toml", &text)]).await.unwrap_err();
    assert!(
        error.contains("a.toml:3:") && error.contains("`outputs` of b"),
        "{error}"
    );
}

/// Sends one of `responses` to each connection. Returns the address, and then the requests.
async fn serve_responses(
    responses: &'static [&'static str],
) -> (std::net::SocketAddr, tokio::task::JoinHandle<Vec<String>>) {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let task = tokio::spawn(async move {
        let mut requests = Vec::new();
        for response in responses {
            let (mut stream, _) = listener.accept().await.unwrap();
            let mut buffer = [0; 4096];
            let length = stream.read(&mut buffer).await.unwrap();
            requests.push(String::from_utf8_lossy(&buffer[..length]).to_lowercase());
            stream.write_all(response.as_bytes()).await.unwrap();
        }
        requests
    });
    (address, task)
}

#[tokio::test]
async fn download_is_retried_and_resumed() {
    let (address, requests) = serve_responses(&[
        "HTTP/1.0 503 Service Unavailable\r\n\r\n",
        "HTTP/1.0 429 Too Many Requests\r\nretry-after: 0\r\n\r\n",
        "HTTP/1.0 200 OK\r\netag: \"1\"\r\ncontent-length: 6\r\n\r\nhe",
        "HTTP/1.0 206 Partial Content\r\netag: \"1\"\r\ncontent-range: bytes 1-5/6\r\ncontent-length: 5\r\n\r\nello\n",
    ])
    .await;
    let source = format!("url = 'http://{address}/'\nsha256 = '{HELLO_SHA256}'");
    load_files(&[("a.toml", &format_import(&source))])
        .await
        .unwrap();
    assert!(requests.await.unwrap()[3].contains("range: bytes=1-"));
}

#[tokio::test]
async fn credentials_reach_only_the_server() {
    let directory = tempfile::tempdir().unwrap();
    let load_source = async |source: String| {
        let recipe = format_import(&format!("{source}\nsha256 = '{HELLO_SHA256}'"));
        std::fs::write(directory.path().join("a.toml"), recipe).unwrap();
        load_directory(directory.path()).await
    };
    let (address, requests) = serve_responses(&[
        "HTTP/1.0 404 Not Found\r\n\r\n",
        "HTTP/1.0 200 OK\r\n\r\nhello\n",
    ])
    .await;
    for source in [
        format!("url = 'http://reader:secret@{address}/?token=secret'"),
        format!("url = 'ftp://reader:secret@{address}/'"),
        format!("url = 'http://reader:secret/1@{address}/'"),
        format!("path = 'http://reader:secret@{address}/'"),
        format!("exclude = 'http://reader:secret@{address}/'"),
    ] {
        let error = load_source(source).await.unwrap_err();
        assert!(!error.contains("secret"), "{error}");
    }
    let collection = load_source(format!("url = 'http://reader:secret@{address}/'")).await;
    assert!(requests.await.unwrap()[1].contains("authorization: basic"));
    // The server has stopped, so the cache knows the URL without its credentials.
    let cached_collection = load_source(format!("url = 'http://{address}/'")).await;
    assert_eq!(
        collection.unwrap().get_root(),
        cached_collection.unwrap().get_root()
    );
}

#[tokio::test]
async fn unanswered_url_is_retried_only_if_nothing_else_has_its_source() {
    let directory = tempfile::tempdir().unwrap();
    let load_url = async |address| {
        let source = format!("url = 'http://{address}/'\nsha256 = '{HELLO_SHA256}'");
        std::fs::write(directory.path().join("a.toml"), format_import(&source)).unwrap();
        load_directory(directory.path()).await.unwrap();
    };
    // The second time, the cached file belongs to another URL.
    let responses = &["", "", "HTTP/1.0 200 OK\r\n\r\nhello\n"];
    for (address, requests) in [
        serve_responses(responses).await,
        serve_responses(responses).await,
    ] {
        load_url(address).await;
        assert_eq!(requests.await.unwrap().len(), 3);
    }

    // A cached file that no URL is known to have had may stand for any URL that fails.
    let urls_path = format!(".cache/downloads/{HELLO_SHA256}.urls");
    std::fs::remove_dir_all(directory.path().join(urls_path)).unwrap();
    let (address, requests) = serve_responses(&["", "HTTP/1.0 200 OK\r\n\r\nother\n"]).await;
    load_url(address).await;
    assert!(!requests.is_finished());
}
