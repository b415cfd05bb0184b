//! Lists the modules that a file of Node.js loads unconditionally.

/// Node.js prefers these to the packages of the same names.
const BUILTIN_MODULES: &str = "assert buffer child_process cluster console constants crypto dgram dns \
    domain events fs http https module net os path process punycode querystring readline stream \
    string_decoder sys timers tls tty url util vm zlib";

/// Returns the specifiers in the file's prologue, which ends at the first line that may start a block or
/// a template string.
pub(super) fn list_imports(source: &str) -> Vec<String> {
    let mut imports = Vec::new();
    let mut is_comment = false;
    // The line is in the braces of `import {` or `const {`.
    let mut is_binding_list = false;
    for line in source.lines().map(str::trim_end) {
        if is_comment || line.starts_with("/*") {
            is_comment = !line.contains("*/");
            continue;
        }
        if line.trim_start().starts_with("//") {
            continue;
        }
        let is_declaration = ["import ", "const ", "let ", "var ", "module.exports "]
            .iter()
            .any(|keyword| line.starts_with(keyword));
        if is_declaration || is_binding_list || line.starts_with("require(") {
            imports.extend(find_specifier(line));
        }
        if is_binding_list || matches!(line, "import {" | "const {" | "let {" | "var {") {
            is_binding_list = !line.contains('}');
        } else if line.contains('`')
            || line.contains("/*")
            || line.matches('{').count() != line.matches('}').count()
        {
            break;
        }
    }
    imports
}

fn find_specifier(line: &str) -> Option<String> {
    let (prefix, rest) = line.split_once(['\'', '"'])?;
    let (specifier, _) = rest.split_once(['\'', '"'])?;
    let is_import = match prefix.strip_suffix("require(") {
        // Anything but a plain assignment can be a function or a condition.
        Some(target) => target
            .split_once('=')
            .map_or(target, |(_, expression)| expression)
            .trim()
            .is_empty(),
        None => prefix == "import " || prefix.ends_with(" from "),
    };
    let package = specifier.split('/').next()?;
    let is_builtin = BUILTIN_MODULES.split(' ').any(|name| name == package);
    (is_import && !is_builtin).then(|| specifier.to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_unconditional_imports_are_listed() {
        let source = "/*\nrequire('a')\n*/\nconst b = require('b').c;\nimport {\n  d,\n} from \"@e/f\"\n\
            module.exports = require('./g');\nvar h = require('path');\nconst i = () => require('i');\n\
            let j = k ? require('j') : 0;\ntry {\nrequire('l');\n} catch {}";
        assert_eq!(list_imports(source), ["b", "@e/f", "./g"]);
    }
}
