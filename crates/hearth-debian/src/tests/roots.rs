//! What reaches a root besides its resolved binaries, and how a large one is listed.

use super::*;

#[test]
fn patch_to_a_source_of_the_base_reaches_every_build() {
    let mut fixture = Fixture::new();
    fixture.add_source("tool", "");
    fixture.add_source("xml", "tool");
    fixture.add_source("app", "xml");
    fixture.import_all();
    assert!(fixture.find_package("xml_stage1").is_none());

    fixture.write_patch("xml");
    fixture.import_all();
    assert_eq!(fixture.list_layers("xml_stage1"), ["tool_archive"]);
    assert_eq!(fixture.list_layers("tool"), ["xml_stage1:libxml"]);
    assert_eq!(
        fixture.list_layers("xml"),
        ["xml_stage1:libxml", "tool:tool"]
    );
    assert_eq!(
        fixture.list_layers("app"),
        ["xml_stage1:libxml", "xml:libxml xml:xml"]
    );
    let [stage1, final_build] =
        ["xml_stage1", "xml"].map(|name| fixture.find_package(name).unwrap());
    assert_eq!(
        stage1["command"]["sources"],
        final_build["command"]["sources"]
    );
    assert_ne!(
        stage1["command"]["root"].as_str(),
        Some(crate::recipe::BOOTSTRAP_NAME)
    );

    fs_err::remove_file(fixture.directory.path().join("patches/xml.patch")).unwrap();
    fixture.import_all();
    let files = fixture.read_generated_files();
    assert!(files.values().all(|text| !text.contains("stage1")));
}

#[test]
fn patch_reaches_the_other_members_of_its_cycle() {
    let mut fixture = Fixture::new();
    fixture.add_source("tool", "");
    fixture.add_source("zlib", "curl, tool");
    fixture.add_source("curl", "zlib");
    fixture.add_source("compiler", "compiler");
    fixture.add_source("app", "zlib");
    for source in ["compiler", "tool", "zlib"] {
        fixture.write_patch(source);
    }
    fixture.import_all();
    for (name, expected) in [
        ("zlib_stage1", "curl_archive tool:tool"),
        ("curl", "zlib_stage1:zlib"),
        ("zlib", "curl_archive tool:tool"),
        ("app", "zlib:zlib"),
        ("compiler_stage1", "compiler_archive"),
        ("compiler", "compiler_stage1:compiler"),
    ] {
        assert_eq!(fixture.list_layers(name), [expected], "{name}");
    }
    assert!(fixture.find_package("tool_stage1").is_none());
}

#[test]
fn build_with_the_r_helper_gets_the_list_of_r_packages() {
    let mut fixture = Fixture::new();
    fixture.add_binary("dh-r", "");
    fixture.add_binary("r-cran-suggested", "Version: 1.6-1");
    fixture.add_source("r-cran-app", "dh-r");
    fixture.add_source("other", "");
    fixture.import_all();
    let path = &fixture.read_package("r-cran-app")["command"]["sources"]["available"]["path"];
    assert_eq!(
        fixture.read_file(&format!("debian/packages/{}", path.as_str().unwrap())),
        "Package: r-cran-app\nVersion: 1\n\nPackage: r-cran-suggested\nVersion: 1.6-1\n\n"
    );
    assert!(
        fixture.read_package("other")["command"]["sources"]
            .get("available")
            .is_none()
    );
}

#[test]
fn inputs_that_exceed_a_recipe_are_listed_in_groups() {
    let mut fixture = Fixture::new();
    let names = Vec::from_iter((0..1500).map(|index| format!("library-{index:060}")));
    for name in &names {
        fixture.add_binary(name, "");
    }
    fixture.add_source("app", &names.join(", "));
    fixture.import_sources(&["app"]).unwrap();
    let mut inputs = Vec::new();
    for group in fixture.list_inputs("app") {
        let dependencies = fixture.find_package(&group).unwrap()["runtime_dependencies"].clone();
        let dependencies: Vec<String> = dependencies.try_into().unwrap();
        let byte_count: usize = dependencies.iter().map(|name| 12 + name.len()).sum();
        assert!(byte_count + 1000 < hearth_core::MAX_PACKAGE_BYTES);
        inputs.extend(dependencies);
    }
    assert_eq!(
        inputs,
        Vec::from_iter(names.iter().map(|name| format!("{name}_archive")))
    );
}

#[test]
fn source_with_many_files_lists_their_prefix_once() {
    let mut fixture = Fixture::new();
    fixture.add_source("app", "");
    let prefix = format!("app_{}", "1".repeat(200));
    let lines =
        String::from_iter((0..300).map(|index| format!(" 00 1 {prefix}.orig-{index}.tar\n")));
    fixture.sources = fixture
        .sources
        .replace(" app_1~rc.dsc\n", &format!(" {prefix}-1.dsc\n{lines}"));
    fixture.import_sources(&["app"]).unwrap();
    let arguments = &fixture.read_package("app")["command"]["arguments"];
    assert_eq!(arguments["file_prefix"], prefix.into());
    assert!(
        arguments["files"]
            .as_str()
            .unwrap()
            .starts_with("-1.dsc .orig-0.tar .orig-1.tar ")
    );
}

#[test]
fn bootstrap_loads_although_git_ignores_its_files() {
    let fixture = Fixture::new();
    let text = crate::template::format_bootstrap("bootstrap-1", true);
    fixture.write_file("collection/debian/template.toml", &text);
    fixture.write_file(
        "collection/debian/sources/bootstrap-1/usr/lib/libc.so.6",
        "",
    );
    fixture.write_file(".git/HEAD", "ref: refs/heads/main\n");
    let [directory, cache] =
        ["collection", "cache"].map(|name| fixture.directory.path().join(name));
    for pattern in ["/collection/", "lib/", "*.so.*"] {
        fixture.write_file(".gitignore", pattern);
        let result =
            futures::executor::block_on(hearth_collection::load_collection(&directory, &cache));
        assert_eq!(
            result.err().map(|error| error.to_string()),
            None,
            "{pattern}"
        );
    }
}

/// An expected failure: a record lists every output in one log entry.
#[test]
#[should_panic(expected = "it has 500 binaries")]
fn source_with_500_binaries_is_imported() {
    let mut fixture = Fixture::new();
    fixture.add_source("cross", "");
    for index in 1..500 {
        fixture.add_binary(&format!("cross{index}"), "Source: cross");
    }
    fixture.import_sources(&["cross"]).unwrap();
}
