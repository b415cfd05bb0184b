//! The control fields of a built binary: in its index stanza, and in its `.deb`.

use std::collections::HashSet;

use anyhow::{Context, ensure};
use debian_control::lossy::Relation;

use crate::ARCHITECTURE;
use crate::index::matches_version;
use crate::version::{
    REPLACES_MARKER, REVISION_BOUND, VersionLabel, is_lower, parse_version, split_revision,
    strip_revisions,
};

/// Half of what apt reads of one stanza.
const MAX_STANZA_BYTES: usize = 512 << 10;
const MAX_VERSION_BYTES: usize = 200;
/// The field in which [`Control::adopt_versions`] keeps the version of the archive's file.
pub(crate) const ARCHIVE_VERSION_KEY: &str = "Hearth-Archive-Version";
const RELATION_KEYS: [&str; 9] = [
    "Depends",
    "Pre-Depends",
    "Recommends",
    "Suggests",
    "Enhances",
    "Conflicts",
    "Breaks",
    "Replaces",
    "Provides",
];

/// Each key with its value, whose continuation lines keep their indentation.
#[derive(Clone)]
pub(crate) struct Control(Vec<(String, String)>);

impl Control {
    pub(crate) fn parse(text: &str) -> anyhow::Result<Self> {
        let mut fields = Vec::<(String, String)>::new();
        let mut keys = HashSet::new();
        for line in text.trim().lines() {
            match fields.last_mut() {
                Some((_, value)) if line.starts_with([' ', '\t']) && !line.trim().is_empty() => {
                    value.extend(["\n", line]);
                }
                _ => {
                    let (key, value) = line
                        .split_once(':')
                        .filter(|(key, _)| is_word(key, "-_."))
                        .with_context(|| format!("the line {line:.80?} is not a field"))?;
                    ensure!(
                        keys.insert(key.to_ascii_lowercase()),
                        "the field {key:.80} is repeated"
                    );
                    fields.push((key.to_owned(), value.trim().to_owned()));
                }
            }
        }
        Ok(Self(fields))
    }

    /// Parses a stanza of the index. apt refuses all of its sources if it cannot parse one stanza.
    pub(crate) fn parse_stanza(text: &str) -> anyhow::Result<Self> {
        ensure!(
            text.len() <= MAX_STANZA_BYTES,
            "it exceeds {MAX_STANZA_BYTES} bytes"
        );
        ensure!(
            !text.contains(['\0', '\r']),
            "it has a NUL or a carriage return"
        );
        let control = Self::parse(text)?;
        let check_field = |key: &str, is_valid: &dyn Fn(&str) -> bool| {
            let value = control.get_value(key);
            ensure!(
                is_valid(value),
                "the field {key} has the invalid value {:?}",
                format!("{value:.80}")
            );
            Ok(())
        };
        check_field("Package", &|name| is_word(name, "+-."))?;
        check_field("Version", &is_version)?;
        check_field("Architecture", &|name| {
            ["all", ARCHITECTURE].contains(&name)
        })?;
        check_field("Size", &|size| {
            size.parse::<i64>().is_ok_and(i64::is_positive)
        })?;
        check_field("SHA256", &|digest| {
            hex::decode(digest).is_ok_and(|bytes| bytes.len() == 32)
        })?;
        for key in RELATION_KEYS {
            check_field(key, &|text| {
                text.is_empty() || text.split([',', '|']).all(is_relation)
            })?;
        }
        Ok(control.remove_location_fields())
    }

    /// Removes the fields that refer to the other files of the stanza's repository.
    pub(crate) fn remove_location_fields(mut self) -> Self {
        let is_dropped =
            |key: &str| ["filename", "description-md5"].contains(&&*key.to_ascii_lowercase());
        self.0.retain(|(key, _)| !is_dropped(key));
        self
    }

    /// Returns an empty text for a missing field.
    pub(crate) fn get_value(&self, key: &str) -> &str {
        self.0
            .iter()
            .find(|(each, _)| each.eq_ignore_ascii_case(key))
            .map_or("", |(_, value)| value)
    }

    pub(crate) fn set_value(&mut self, key: &str, value: String) {
        match self
            .0
            .iter_mut()
            .find(|(each, _)| each.eq_ignore_ascii_case(key))
        {
            Some(field) => field.1 = value,
            None => self.0.push((key.to_owned(), value)),
        }
    }

    /// Returns the version for which a revision stands. See [`VersionLabel`].
    pub(crate) fn get_base_version(&self) -> &str {
        let version = self.get_value("Version");
        self.list_provided_versions()
            .last()
            .filter(|_| split_revision(version).1.is_some())
            .unwrap_or(strip_revisions(version))
    }

    /// Returns the versions of its own name in `Provides`.
    pub(crate) fn list_provided_versions(&self) -> impl Iterator<Item = &str> {
        self.list_relations(&["Provides"], self.get_value("Package"))
            .filter_map(|text| text.split_once("(= ")?.1.trim_end().strip_suffix(')'))
    }

    pub(crate) fn get_source_name(&self) -> &str {
        self.get_value("Source")
            .split_whitespace()
            .next()
            .unwrap_or(self.get_value("Package"))
    }

    pub(crate) fn get_source_version(&self) -> &str {
        self.get_value("Source")
            .split_once('(')
            .map_or(self.get_value("Version"), |(_, version)| {
                version.trim_end_matches(')')
            })
    }

    /// Returns the binaries of which `Breaks` or `Conflicts` excludes every version above a bound.
    pub(crate) fn list_bounded_names(&self) -> impl Iterator<Item = &str> {
        ["Breaks", "Conflicts"]
            .into_iter()
            .flat_map(|key| self.get_value(key).split(','))
            .filter_map(|text| text.split_once("(>> ")?.0.trim().split(':').next())
    }

    /// Whether it breaks a sibling only because of that one's revision. `find_versions` returns the
    /// shown and the base version of each instance of a binary.
    pub(crate) fn breaks_revision<'a>(
        &self,
        find_versions: impl Fn(&str) -> Vec<(&'a str, &'a str)>,
    ) -> bool {
        self.list_bounded_names().any(|name| {
            let versions = find_versions(name);
            self.list_relations(&["Breaks", "Conflicts"], name)
                .filter_map(|text| Some(text.split_once("(>> ")?.1.split_once(')')?.0))
                .any(|bound| {
                    versions
                        .iter()
                        .any(|(shown, base)| is_lower(bound, shown) && !is_lower(bound, base))
                })
        })
    }

    /// Whether `Replaces` misses a binary only because of its revision. See [`Self::breaks_revision`].
    pub(crate) fn misses_replaced_revision<'a>(
        &self,
        find_versions: impl Fn(&str) -> Vec<(&'a str, &'a str)>,
    ) -> bool {
        let relations = self.get_value("Replaces").split(',');
        relations
            .filter_map(|text| text.trim().parse::<Relation>().ok())
            .any(|relation| {
                let is_match =
                    |version| matches_version(&relation, parse_version(version).as_ref());
                find_versions(&relation.name)
                    .into_iter()
                    .any(|(shown, base)| is_match(base) && !is_match(shown))
            })
    }

    pub(crate) fn is_native(&self) -> bool {
        ["all", ARCHITECTURE].contains(&self.get_value("Architecture"))
    }

    /// Whether `relation` matches the base version of this binary, or a name that it provides.
    pub(crate) fn matches_relation(&self, relation: &Relation) -> bool {
        let mut provided = self
            .list_relations(&["Provides"], &relation.name)
            .filter_map(|text| text.trim().parse::<Relation>().ok())
            .map(|each| each.version.map(|(_, version)| version.into()));
        relation.name == self.get_value("Package")
            && matches_version(relation, parse_version(self.get_base_version()).as_ref())
            || provided.any(|version| matches_version(relation, version.as_ref()))
    }

    pub(crate) fn depends_on(&self, name: &str) -> bool {
        let keys = ["Depends", "Pre-Depends", "Recommends"];
        self.list_relations(&keys, name).next().is_some()
    }

    /// Returns the relations to the binary `name` in the fields `keys`.
    fn list_relations(&self, keys: &[&str], name: &str) -> impl Iterator<Item = &str> {
        keys.iter()
            .flat_map(|key| self.get_value(key).split([',', '|']))
            .filter(move |text| text.trim().split([' ', ':', '(']).next() == Some(name))
    }

    /// Takes the version of `native`, the same binary for amd64, and its versions of the siblings.
    pub(crate) fn adopt_versions(&mut self, native: &Self) {
        let [name, version] = ["Package", "Version"].map(|key| self.get_value(key).to_owned());
        let source_version = self.get_source_version().to_owned();
        for key in RELATION_KEYS {
            let adopt_relation = |text: &str| {
                let relation = text.trim_matches([',', '|', ' ', '\n']);
                let (prefix, _) = relation.rsplit_once(' ').filter(|(_, bound)| {
                    bound.contains(&version) || bound.contains(&source_version)
                })?;
                let mut relations = native.get_value(key).split([',', '|']).map(str::trim);
                Some(text.replace(relation, relations.find(|each| each.starts_with(prefix))?))
            };
            let relations = self.get_value(key).split_inclusive([',', '|']);
            let mut value = String::from_iter(
                relations.map(|text| adopt_relation(text).unwrap_or(text.to_owned())),
            );
            if key == "Provides" {
                // `get_base_version` reads the last one.
                let mut versions = vec![&*version];
                versions.extend(native.list_provided_versions());
                versions.dedup();
                for version in versions {
                    let separator = if value.is_empty() { "" } else { ", " };
                    value += &format!("{separator}{name} (= {version})");
                }
            }
            if !value.is_empty() {
                self.set_value(key, value);
            }
        }
        let source = format!("{} ({source_version})", self.get_source_name());
        self.set_value("Source", source);
        self.set_value(ARCHIVE_VERSION_KEY, version);
        self.set_value("Version", native.get_value("Version").to_owned());
    }

    /// The package then provides the version that it was built as, so an exact dependency on it
    /// holds and its unchanged siblings need no new version. `Source` keeps the source's version.
    pub(crate) fn apply_label(mut self, label: &VersionLabel) -> Self {
        let built_version = self.get_value("Version").to_owned();
        let source_version = self.get_source_version().to_owned();
        self.set_value(
            "Source",
            format!("{} ({source_version})", self.get_source_name()),
        );
        self.add_provided_versions(&label.provided_versions);
        for version in [&source_version, &built_version] {
            // A sibling's revision is not the later version that such a relation excludes.
            let bound = format!("(>> {version})");
            let new_bound = format!("(>> {version}{REVISION_BOUND})");
            self.edit_conflicts(|text| Some(text.replace(&bound, &new_bound)));
            // Nor is it an earlier one if the label replaces a patch's version.
            if is_lower(&label.version, &built_version) {
                let bound = format!("(<< {version})");
                self.edit_conflicts(|text| (!text.contains(&bound)).then(|| text.to_owned()));
            }
        }
        if label.version.contains(REPLACES_MARKER) {
            let relations = self.get_value("Replaces");
            let names = relations.split(',').filter_map(|text| {
                Some(text.split_once("(<=").or(text.split_once("(="))?.0.trim())
            });
            let value = Vec::from_iter([relations].into_iter().chain(names)).join(", ");
            if !value.is_empty() {
                self.set_value("Replaces", value);
            }
        }
        self.set_value("Version", label.version.clone());
        self
    }

    /// Provides its own name, and each name that it provides at the built version, at each of `versions`.
    fn add_provided_versions(&mut self, versions: &[String]) {
        let [name, built_version, provides] =
            ["Package", "Version", "Provides"].map(|key| self.get_value(key));
        let suffix = format!(" (= {built_version})");
        let mut relations = Vec::from_iter((!provides.is_empty()).then(|| provides.to_owned()));
        for other_name in provides
            .split(',')
            .filter_map(|text| text.trim().strip_suffix(&suffix))
        {
            let other_versions = versions.iter().filter(|version| *version != built_version);
            relations.extend(other_versions.map(|version| format!("{other_name} (= {version})")));
        }
        relations.extend(
            versions
                .iter()
                .map(|version| format!("{name} (= {version})")),
        );
        relations.extend(versions.is_empty().then(|| format!("{name}{suffix}")));
        self.set_value("Provides", relations.join(", "));
    }

    /// Makes this the index stanza of a file that is listed as `alias`. A sibling's alias exceeds every upper
    /// bound, so those are left to dpkg, which sees the file's own fields.
    pub(crate) fn apply_alias(&mut self, alias: &str) {
        self.edit_conflicts(|text| (!text.contains("(>> ")).then(|| text.to_owned()));
        self.set_value("Version", alias.to_owned());
    }

    /// Replaces each relation in `Breaks` and `Conflicts` with the result of `edit`, or removes it.
    fn edit_conflicts(&mut self, edit: impl Fn(&str) -> Option<String>) {
        self.0.retain_mut(|(key, value)| {
            if !["breaks", "conflicts"].contains(&&*key.to_ascii_lowercase()) {
                return true;
            }
            *value = Vec::from_iter(value.split(',').filter_map(&edit))
                .join(",")
                .trim()
                .to_owned();
            !value.is_empty()
        });
    }
}

impl std::fmt::Display for Control {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0
            .iter()
            .try_for_each(|(key, value)| writeln!(formatter, "{key}: {value}"))
    }
}

fn is_word(text: &str, punctuation: &str) -> bool {
    text.starts_with(|first: char| first.is_ascii_alphanumeric())
        && text
            .chars()
            .all(|each| each.is_ascii_alphanumeric() || punctuation.contains(each))
}

fn is_version(text: &str) -> bool {
    text.len() <= MAX_VERSION_BYTES && parse_version(text).is_some()
}

fn is_relation(text: &str) -> bool {
    let is_constraint = |text: &str| {
        ["<<", "<=", ">=", ">>", "=", "<", ">"]
            .iter()
            .find_map(|operator| text.trim_ascii().strip_prefix(operator)?.strip_suffix(')'))
            .is_some_and(|version| is_version(version.trim_ascii()))
    };
    let (name, constraint) = text
        .split_once('(')
        .map_or((text, None), |(name, rest)| (name, Some(rest)));
    name.trim_ascii()
        .splitn(2, ':')
        .all(|word| is_word(word, "+-._"))
        && constraint.is_none_or(is_constraint)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn format_stanza(fields: &str) -> String {
        format!(
            "Package: app\nVersion: 1\nArchitecture: all\nSize: 2\nSHA256: {:064}\n{fields}",
            0
        )
    }

    #[test]
    fn stanza_that_apt_cannot_parse_is_refused() {
        let valid = format_stanza(
            "Depends: a:any (>= 1:2~),\n b | c(<<3)\nfilename: x\nDescription: d\n .\n",
        );
        let text = Control::parse_stanza(&valid).unwrap().to_string();
        assert_eq!(text, valid.replace("filename: x\n", ""));
        for fields in [
            "Depends: a (>= 1",
            "Breaks: a b",
            "Provides: a,,b",
            "Depends: ${x}",
            "version: 2",
            "text",
            " \nPackage: b",
        ] {
            assert!(
                Control::parse_stanza(&format_stanza(fields)).is_err(),
                "{fields}"
            );
        }
        for key in ["Version", "Architecture", "Size", "SHA256"] {
            assert!(
                Control::parse_stanza(&valid.replace(key, "Other")).is_err(),
                "{key}"
            );
        }
    }

    #[test]
    fn replaced_version_keeps_the_built_one_for_relations_and_the_source() {
        for (fields, source, provides) in [
            ("", "app (1)", "app (= 1)"),
            ("Source: s\nProvides: v", "s (1)", "v, app (= 1)"),
            ("Source: s (0.5)", "s (0.5)", "app (= 1)"),
        ] {
            let text = format_stanza(&format!("Breaks: a (<< 1), a (>> 1)\n{fields}"));
            let control = Control::parse(&text)
                .unwrap()
                .apply_label(&VersionLabel::parse("1+~r2"));
            let values = ["Version", "Source", "Provides"].map(|key| control.get_value(key));
            assert_eq!(values, ["1+~r2", source, provides]);
            assert_eq!(control.get_value("Breaks"), "a (<< 1), a (>> 1+~s)");
        }
    }

    #[test]
    fn label_below_a_patchs_version_satisfies_relations_to_both() {
        let text = "Package: app\nVersion: 1+local1\nProvides: abi (= 1+local1), other
Breaks: data (<< 1+local1), old (<< 0.5)\nConflicts: data (<< 1+local1)";
        let label = VersionLabel::parse("1+~r2=1+local1=1");
        let control = Control::parse(text).unwrap().apply_label(&label);
        assert_eq!(
            control.to_string(),
            "Package: app\nVersion: 1+~r2
Provides: abi (= 1+local1), other, abi (= 1), app (= 1+local1), app (= 1)
Breaks: old (<< 0.5)\nSource: app (1+local1)\n"
        );
        assert_eq!(control.get_base_version(), "1");
    }
}
