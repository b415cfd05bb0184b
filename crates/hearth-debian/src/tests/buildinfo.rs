//! Sources that are built as a `.buildinfo` records.

use super::rebuild_policies::upload_source;
use super::*;

const BUILDINFO: &str = "-----BEGIN PGP SIGNED MESSAGE-----
Hash: SHA512

Source: app
Binary: app app-dbgsym
Version: 1
Build-Architecture: amd64
Build-Path: /build/app-x1/app-1
Installed-Build-Depends:
 dpkg (= 1),
 library (= 1),
 libxml (= 1)
Environment:
 DEB_BUILD_OPTIONS=\"parallel=6\"
 DEB_CFLAGS_APPEND=\"-DNAME=\\\"a b\\\"\"

-----BEGIN PGP SIGNATURE-----

AAAA
-----END PGP SIGNATURE-----
";

/// Returns an archive whose second suite has the earlier versions of `dpkg` and `library`.
fn create_fixture(buildinfo: &str) -> Fixture {
    let mut fixture = Fixture::new();
    for (name, build_depends) in [("library", ""), ("app", "library"), ("other", "library")] {
        fixture.add_source(name, build_depends);
    }
    fixture.add_binary("app-doc", "Source: app");
    fixture.other_suites = fixture.list_suites();
    for name in ["dpkg", "library"] {
        upload_source(&mut fixture, name);
    }
    fixture.write_file("overrides.toml", "app.buildinfo = 'app.buildinfo'");
    fixture.write_file("app.buildinfo", buildinfo);
    fixture
}

#[test]
fn source_gets_the_recorded_root_and_environment() {
    for text in [BUILDINFO, &BUILDINFO.replace('\n', "\r\n")] {
        let fixture = create_fixture(text);
        fixture.import_all();
        fixture.load_collection();
        assert_eq!(fixture.list_pinned_versions("app"), "dpkg=1 library=1");
        assert_eq!(fixture.list_layers("other"), ["library:library"]);
        let arguments = &fixture.read_package("app")["command"]["arguments"];
        for (key, expected) in [
            ("binaries", "app"),
            ("parent_directory", "/build/app-x1"),
            ("directory", "app-1"),
            (
                "buildinfo_variables",
                "DEB_BUILD_OPTIONS=parallel=6\nDEB_CFLAGS_APPEND=-DNAME=\"a b\"\n",
            ),
        ] {
            assert_eq!(arguments[key], expected.into());
        }
        fixture.write_file("app.buildinfo", &text.replace("parallel=6", "parallel=2"));
        assert!(fixture.check_import().is_err());
    }
}

#[test]
fn patch_gets_a_test_suite_if_the_recorded_build_has_none() {
    let fixture = create_fixture(BUILDINFO);
    fixture.write_patch("app");
    fixture.import_all();
    assert!(fixture.find_package("app_promotion_check").is_none());
    let text = BUILDINFO.replace("parallel=6", "nocheck parallel=6");
    fixture.write_file("app.buildinfo", &text);
    fixture.import_all();
    let suite = fixture.find_package("app_promotion_check");
    let arguments = &suite.expect("a test suite")["command"]["arguments"];
    let variables = arguments["buildinfo_variables"].as_str().unwrap();
    assert!(variables.starts_with("DEB_BUILD_OPTIONS= parallel=6\n"));
}

#[test]
fn archive_rebuild_sets_the_version_only_if_the_recorded_build_has_it() {
    for (version, expected) in [("1", None), ("1+b1", Some("1+b1"))] {
        let text = BUILDINFO
            .replace("Binary: app", "Binary: app-tool app")
            .replace("Version: 1", &format!("Version: {version}"));
        let mut fixture = create_fixture(&text);
        let other_binaries = std::mem::take(&mut fixture.binaries);
        fixture.add_binary("app-tool", "Source: app (1)");
        let stanza = fixture.binaries.replace("Version: 1\n", "Version: 1+b1\n");
        fixture.binaries = other_binaries + &stanza;
        fixture.import_all();
        let arguments = &fixture.read_package("app")["command"]["arguments"];
        let rebuild_version = arguments.get("rebuild_version");
        assert_eq!(rebuild_version.and_then(toml::Value::as_str), expected);
    }
}

#[test]
fn unusable_buildinfo_is_an_error() {
    for (old, new, expected) in [
        ("library (= 1)", "library (= 0)", "its buildinfo: library 0"),
        ("library (= 1)", "library", "expected NAME (= VERSION)"),
        ("Version: 1", "Version: 0", "its buildinfo is of app 0"),
        ("Source: app", "Source: other", "its buildinfo is of other"),
        ("/build/app-x1", "/home", "expected a directory below"),
        ("/build/app-x1", "/build/..", "expected a directory below"),
        (
            "Architecture: amd64",
            "Architecture: i386",
            "expected amd64",
        ),
        ("DEB_BUILD_OPTIONS", "A;B", "expected NAME=\"value\""),
    ] {
        let fixture = create_fixture(&BUILDINFO.replace(old, new));
        let error = format!("{:#}", fixture.import_sources(&["app"]).unwrap_err());
        assert!(error.contains(expected), "{error}");
    }
}
