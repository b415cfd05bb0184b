//! Lists the modules that a file of Node.js loads unconditionally.

/// Node.js prefers these to the packages of the same names.
const BUILTIN_MODULES: &str = "assert async_hooks buffer child_process cluster console constants crypto \
    dgram diagnostics_channel dns domain events fs http http2 https inspector module net os path perf_hooks \
    process punycode querystring readline repl stream string_decoder sys timers tls trace_events tty url util \
    v8 vm wasi worker_threads zlib";

/// What can precede an unconditional `require`: nothing, or a helper of Babel or TypeScript.
const COMPILER_WRAPPERS: [&str; 5] = [
    "",
    "__importDefault(",
    "__importStar(",
    "_interopRequireDefault(",
    "_interopRequireWildcard(",
];

/// Returns the specifiers in the file's prologue, which ends at the first line that may start a block or
/// a template string.
pub(super) fn list_imports(source: &str) -> Vec<String> {
    let mut imports = Vec::new();
    let mut is_comment = false;
    // The line is in the braces of `import {` or `const {`.
    let mut is_binding_list = false;
    // The previous line is a declaration that ends with a comma.
    let mut is_continuation = false;
    for line in source.lines().map(str::trim_end) {
        if is_comment || line.starts_with("/*") {
            is_comment = !line.contains("*/");
            continue;
        }
        if line.trim_start().starts_with("//") {
            continue;
        }
        let is_declaration = is_continuation
            || [
                "import ",
                "export ",
                "const ",
                "let ",
                "var ",
                "module.exports ",
            ]
            .iter()
            .any(|keyword| line.starts_with(keyword));
        if is_declaration || is_binding_list || line.starts_with("require(") {
            imports.extend(find_specifier(line));
        }
        is_continuation = is_declaration
            && line.ends_with(',')
            && line.matches('(').count() == line.matches(')').count();
        if is_binding_list
            || matches!(
                line,
                "import {" | "export {" | "const {" | "let {" | "var {"
            )
        {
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
        Some(target) => {
            let expression = target
                .split_once('=')
                .map_or(target, |(_, expression)| expression);
            COMPILER_WRAPPERS.contains(&expression.trim())
        }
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
            export * from 'm';\nvar n = _interopRequireDefault(require('n')),\n  o = require('o');\n\
            let j = k ? require('j') : 0;\ntry {\nrequire('l');\n} catch {}";
        assert_eq!(list_imports(source), ["b", "@e/f", "./g", "m", "n", "o"]);
    }
}
