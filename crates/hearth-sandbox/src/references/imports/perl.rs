//! Lists the modules that a Perl file loads unconditionally.

use std::collections::HashSet;

/// Returns the modules as paths without an extension. Only Perl can parse Perl, so the search ends at
/// the first line that may start a string of several lines.
pub(super) fn list_imports(source: &str) -> Vec<String> {
    let mut imports = Vec::new();
    let mut is_documentation = false;
    let mut has_block = false;
    let mut is_continuation = false;
    let mut inline_packages = HashSet::new();
    'lines: for line in source.lines() {
        let is_command = line
            .strip_prefix('=')
            .is_some_and(|rest| rest.starts_with(char::is_alphabetic));
        if is_command || is_documentation {
            is_documentation = !line.starts_with("=cut");
            continue;
        }
        let code = line.split(" #").next().unwrap_or_default().trim();
        if code.starts_with('#') {
            continue;
        }
        for part in code.split_inclusive(';') {
            let statement = part.trim_end_matches(';').trim();
            // A condition can be on the previous or the next line.
            let is_whole = !is_continuation && part.ends_with(';');
            is_continuation = !part.ends_with(';');
            let words = list_words(statement);
            let is_import = statement.starts_with(['u', 'r']);
            let modules = match words[..] {
                ["use", "base" | "parent", ref modules @ ..] if !modules.contains(&"norequire") => {
                    modules
                }
                ["use", _, ..] => &words[1..2],
                ["require", _]
                    if is_whole && !has_block && !statement.contains(['$', '"', '\'']) =>
                {
                    &words[1..]
                }
                _ => &[],
            };
            if let ["package", name, ..] = words[..] {
                inline_packages.insert(name.replace("::", "/"));
            } else if is_import {
                imports.extend(modules.iter().map(|module| module.replace("::", "/")));
            }
            if may_end_code(statement, &words) {
                break 'lines;
            }
            has_block |= statement.contains('{');
        }
    }
    imports.retain(|module| !inline_packages.contains(module));
    imports
}

fn list_words(statement: &str) -> Vec<&str> {
    let words = statement.split(|character: char| {
        !character.is_ascii_alphanumeric() && !matches!(character, '_' | ':')
    });
    Vec::from_iter(words.filter(|word| !matches!(*word, "" | "qw")))
}

/// Returns whether the text after `statement` may be data, a string or unreachable.
fn may_end_code(statement: &str, words: &[&str]) -> bool {
    let has_open_quote = |quote| statement.matches(quote).count() % 2 == 1;
    let has_open_bracket = |[opening, closing]: [char; 2]| {
        statement.matches(opening).count() > statement.matches(closing).count()
    };
    let brackets = [['(', ')'], ['[', ']'], ['{', '}'], ['<', '>']];
    let has_quote_operator = words.iter().any(|word| matches!(*word, "q" | "qq"));
    matches!(words, ["__END__" | "__DATA__" | "exit" | "format", ..])
        || statement.contains("<<")
        || ['"', '\'', '`'].into_iter().any(has_open_quote)
        || has_quote_operator
            && (brackets.into_iter().any(has_open_bracket) || !statement.ends_with([')', '}']))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unconditional_imports_are_listed() {
        let source = "package A; use B::C 1.0 qw(\n d\n);\n=pod\n\nuse E;\n=cut\n# it's\n\
            use parent qw(F G); use parent -norequire, 'H';\nrequire I;\nsub f {\n  use J;\n}";
        assert_eq!(list_imports(source), ["B/C", "F", "G", "parent", "I", "J"]);
    }

    #[test]
    fn optional_and_quoted_imports_are_ignored() {
        for source in [
            "eval { require A; 1 };",
            "eval {\nrequire A;\n};",
            "require A if $b;",
            "require A\n  if $b;",
            "$b and\n  require A;",
            "package A; package main; use base qw(A);",
            "eval 'use A; use B; 1';",
            "eval q{\nuse A;\n};",
            "eval q!\nuse A;\n!;",
            "print <<END;\nuse A;\nEND",
            "__END__\nuse A;",
            "my $x; # use A;",
            "$use = A;",
        ] {
            assert_eq!(list_imports(source), [""; 0], "{source}");
        }
    }
}
