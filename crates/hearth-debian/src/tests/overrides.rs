//! `overrides.toml`.

use super::*;
use crate::RebuildPolicy;

fn create_fixture() -> Fixture {
    let mut fixture = Fixture::new();
    fixture.add_binary("extra", "");
    fixture.add_source("library", "");
    fixture.add_source("app", "library");
    fixture.import_all();
    fixture
}

#[test]
fn overrides_reach_the_recipes_of_every_import() {
    let fixture = create_fixture();
    fixture.write_file(
        "overrides.toml",
        "\u{feff}[library]\r\nuse_archive = true\r\nprofile = 'isolated'\r\n\
         [app]\nextra_dependencies = ['extra (>= 1)']\nbuild_options = ['nodoc', 'noopt']\n\
         cpu_count = 16\nresources = { memory = '8 GiB' }\n",
    );
    let error = format!("{:#}", fixture.check_import().unwrap_err());
    assert!(error.contains("overrides.toml has changed"), "{error}");
    fixture.import_all();
    assert_eq!(fixture.import_all().written_file_count, 0);
    fixture.check_import().unwrap();
    let app = fixture.read_package("app");
    assert_eq!(
        fixture.list_layers("app"),
        ["extra_archive library_archive"]
    );
    assert_eq!(
        app["command"]["arguments"]["build_options"],
        "nodoc noopt".into()
    );
    assert_eq!(app["command"]["seal"]["cpu_count"], 16.into());
    assert_eq!(app["resources"]["memory"], "8 GiB".into());
    let command = &fixture.read_package("library")["command"];
    assert_eq!(command["profile"], "isolated".into());
    assert!(command.get("seal").is_none());
    let files = fixture.read_generated_files();
    assert!(files.keys().all(|path| !path.ends_with("overrides.toml")));

    fs_err::remove_file(fixture.directory.path().join("overrides.toml")).unwrap();
    fixture.check_import().unwrap_err();
}

#[test]
fn invalid_override_is_an_error_that_changes_nothing() {
    let fixture = create_fixture();
    let files = fixture.read_generated_files();
    for (text, expected) in [
        ("[libxml]\nuse_archive = true", "not imported: libxml"),
        ("[app]\nuse_archiv = true", "use_archiv"),
        (
            "[app]\nextra_dependencies = ['missing']",
            "no binary satisfies missing",
        ),
        (
            "[app]\nextra_dependencies = ['extra (>=']",
            "invalid relation",
        ),
        ("[app]\nbuild_options = ['a b']", "one word"),
        ("[app]\ncpu_count = 0", "cpu_count is 0"),
        ("[app]\ncpu_count = 2\nprofile = 'isolated'", "no effect"),
    ] {
        fixture.write_file("overrides.toml", text);
        let error = format!("{:#}", fixture.import_sources(&[]).unwrap_err());
        assert!(error.contains(expected), "{error}");
        assert_eq!(fixture.read_generated_files(), files);
    }
}

#[test]
fn test_suite_is_a_package_that_changes_no_other() {
    for policy in RebuildPolicy::ALL {
        let mut fixture = rebuild_policies::create_fixture(policy);
        assert!(fixture.find_package("library_promotion_check").is_none());
        fixture.write_patch("library");
        fixture.follow_archive(&[], &[]);
        let library = fixture.read_package("library");
        let suite = fixture.find_package("library_promotion_check").unwrap();
        assert_eq!(suite["command"]["arguments"]["build_options"], "".into());
        assert_eq!(suite["command"]["sources"], library["command"]["sources"]);
        assert!(suite.get("outputs").is_none());
        assert_eq!(fixture.follow_archive(&[], &[]).written_file_count, 0);
        let files = hearth_collection::list_recipe_files(fixture.directory.path()).unwrap();
        for name in ["library", "library_stage1", "library_promotion_check"] {
            let names = ["app", name].map(|name| name.parse().unwrap()).into();
            let names = crate::list_tested_packages(&files, &names).unwrap();
            let names = Vec::from_iter(names.iter().map(ToString::to_string));
            assert_eq!(names, ["library", "library_promotion_check"]);
        }
        fixture.release_seconds += 1;
        fixture.write_file(
            "overrides.toml",
            "library.check = false\nwrapper.check = true",
        );
        assert_eq!(fixture.follow_archive(&[], &[]).updated_source_count, 2);
        assert_eq!(fixture.read_package("library"), library);
        assert!(fixture.find_package("library_promotion_check").is_none());
        assert!(fixture.find_package("wrapper_promotion_check").is_some());
    }
}
