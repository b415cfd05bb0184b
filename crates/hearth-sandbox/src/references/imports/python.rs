//! Lists the imports that a Python module executes unconditionally.

use super::{MAX_IMPORT_COUNT, MAX_MODULE_NAME_BYTES};

/// Returns the imported modules as paths without an extension. That of a relative import starts with
/// `.` or `..`. `from a import b` gives `a` and `a/b`, because `b` can be a module.
pub(super) fn list_imports(source: &str) -> Vec<String> {
    let code = remove_strings_and_comments(source);
    // An indented line is in a function, a condition or a `try`.
    let lines = code.lines().filter(|line| !line.starts_with([' ', '\t']));
    let mut imports = Vec::new();
    for line in lines {
        // The statements after a colon belong to a block too.
        let line = line.split(':').next().unwrap_or_default();
        for statement in line.split(';') {
            let words = Vec::from_iter(statement.split_whitespace());
            match words[..] {
                ["import", ref names @ ..] => {
                    imports.extend(list_names(names).map(convert_to_path))
                }
                ["from", module, "import", ref names @ ..]
                    if module.len() <= MAX_MODULE_NAME_BYTES =>
                {
                    let directory = convert_to_path(module);
                    let names =
                        list_names(names).take(MAX_IMPORT_COUNT.saturating_sub(imports.len()));
                    imports.extend(names.map(|name| format!("{directory}/{name}")));
                    imports.push(directory);
                }
                ["raise" | "exit" | "sys.exit", ..] => return imports,
                _ => {}
            }
        }
    }
    imports
}

/// Returns the first word of each item in `a as b , c`.
fn list_names<'a>(words: &[&'a str]) -> impl Iterator<Item = &'a str> {
    let items = words.split(|word| *word == ",");
    items.filter_map(|item| item.first().copied())
}

fn convert_to_path(module: &str) -> String {
    let name = module.trim_start_matches('.');
    let prefix = match module.len() - name.len() {
        0 => String::new(),
        level => format!("./{}", "../".repeat(level - 1)),
    };
    prefix + &name.replace('.', "/")
}

/// Returns one line for each logical line of `source`, without brackets and with spaces around commas.
fn remove_strings_and_comments(source: &str) -> String {
    let mut code = String::new();
    let mut bracket_depth = 0usize;
    let mut rest = source;
    while let Some(character) = rest.chars().next() {
        let mut length = character.len_utf8();
        match character {
            '#' => length = rest.find('\n').unwrap_or(rest.len()),
            '\'' | '"' => {
                length = measure_string(rest.as_bytes());
                code.push('_');
            }
            '\\' if rest.starts_with("\\\n") => {
                length = 2;
                code.push(' ');
            }
            '(' | '[' | '{' => {
                bracket_depth += 1;
                code.push(' ');
            }
            ')' | ']' | '}' => bracket_depth = bracket_depth.saturating_sub(1),
            '\n' if bracket_depth > 0 => code.push(' '),
            ',' => code.push_str(" , "),
            _ => code.push(character),
        }
        rest = &rest[length..];
    }
    code
}

/// Returns the length of the string literal at the start of `text`, or of all if it does not end.
fn measure_string(text: &[u8]) -> usize {
    let is_triple_quoted = text.starts_with(&[text[0]; 3]);
    let delimiter = &text[..if is_triple_quoted { 3 } else { 1 }];
    let mut index = delimiter.len();
    while index < text.len() {
        if text[index..].starts_with(delimiter) {
            return index + delimiter.len();
        }
        index += if text[index] == b'\\' { 2 } else { 1 };
    }
    text.len()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unconditional_imports_are_listed() {
        let source = "import a.b as c, d; import e  # import f\nfrom g import (h,\n  i as j,)\n\
            from . import k\nfrom ..l import \\\n m\nsys.exit(0)\nimport n";
        assert_eq!(
            list_imports(source).join(" "),
            "a/b d e g/h g/i g .//k ./ ./../l/m ./../l"
        );
    }

    #[test]
    fn one_statement_cannot_multiply_a_long_name() {
        let names = "a,".repeat(4 * MAX_IMPORT_COUNT);
        let count_imports =
            |length| list_imports(&format!("from {} import {names}", "m".repeat(length))).len();
        assert_eq!(count_imports(MAX_MODULE_NAME_BYTES), MAX_IMPORT_COUNT + 1);
        assert_eq!(count_imports(1 << 20), 0);
    }

    #[test]
    fn optional_and_quoted_imports_are_ignored() {
        let source = "'''\nimport a\n\\''''\ntry:\n  import b\nexcept: import c\n\
            if x: y = 1; import d\ndef f():\n\timport e\nx = \"\\\nimport é\"\n\"\\é";
        assert_eq!(list_imports(source), [""; 0]);
    }
}
