//! The rules. Each reports only code that it can rewrite without changing its behavior.

use std::ops::Range;

use syn::punctuated::Punctuated;
use syn::spanned::Spanned;
use syn::visit::{self, Visit};
use syn::{Expr, Macro, Pat, Stmt, Token};

/// A guard that one of these calls returns lives until the end of its statement.
const GUARD_METHODS: [&str; 4] = [".lock()", ".read()", ".write()", ".borrow"];

pub(crate) struct Violation {
    pub(crate) range: Range<usize>,
    pub(crate) message: &'static str,
    replacement: String,
}

/// Returns the violations in source order. One that is nested in another follows it.
pub(crate) fn find_violations(source: &str) -> syn::Result<Vec<Violation>> {
    let mut visitor = Visitor {
        source,
        violations: Vec::new(),
    };
    visitor.visit_file(&syn::parse_file(source)?);
    let mut violations = visitor.violations;
    violations.sort_by_key(|violation| violation.range.start);
    Ok(violations)
}

pub(crate) fn fix_violations(source: &str) -> syn::Result<String> {
    let violations = find_violations(source)?;
    if violations.is_empty() {
        return Ok(source.to_owned());
    }
    let mut output = String::new();
    let mut offset = 0;
    for violation in violations {
        // The next pass fixes nested violations.
        if violation.range.start >= offset {
            output += &source[offset..violation.range.start];
            output += &violation.replacement;
            offset = violation.range.end;
        }
    }
    fix_violations(&(output + &source[offset..]))
}

struct Visitor<'a> {
    source: &'a str,
    violations: Vec<Violation>,
}

impl<'a> Visitor<'a> {
    fn get_text(&self, node: &impl Spanned) -> &'a str {
        &self.source[node.span().byte_range()]
    }

    fn check_receiver(&mut self, receiver: &Expr) {
        let Expr::Paren(parenthesized) = receiver else {
            return;
        };
        let is_postfix = matches!(
            *parenthesized.expr,
            Expr::Array(_)
                | Expr::Await(_)
                | Expr::Call(_)
                | Expr::Field(_)
                | Expr::Index(_)
                | Expr::MethodCall(_)
                | Expr::Path(_)
                | Expr::Try(_)
        );
        if is_postfix {
            let text = self.get_text(receiver);
            self.violations.push(Violation {
                range: receiver.span().byte_range(),
                message: "redundant parentheses around a receiver",
                replacement: text[1..text.len() - 1].to_owned(),
            });
        }
    }

    /// Reports `statement` if assigning `values` to `targets` one by one is equivalent.
    fn check_tuple(&mut self, statement: &Stmt, keyword: &str, targets: &[&str], values: &Expr) {
        let Expr::Tuple(tuple) = values else { return };
        let values: Vec<_> = tuple
            .elems
            .iter()
            .map(|value| self.get_text(value))
            .collect();
        let text = self.get_text(statement);
        let reads_earlier_target = values.iter().enumerate().any(|(index, value)| {
            targets
                .iter()
                .take(index)
                .flat_map(|target| split_words(target))
                .any(|name| split_words(value).any(|word| word == name))
        });
        let can_assign_partly = keyword.is_empty()
            && values
                .iter()
                .skip(1)
                .any(|value| value.contains('?') || split_words(value).any(|word| word == "await"));
        if targets.len() < 2
            || targets.len() != values.len()
            || targets.iter().any(|target| ["_", ".."].contains(target))
            || reads_earlier_target
            || can_assign_partly
            || text.contains("// ")
            || GUARD_METHODS.iter().any(|method| text.contains(method))
        {
            return;
        }
        let statements: Vec<_> = targets
            .iter()
            .zip(values)
            .map(|(target, value)| format!("{keyword}{target} = {value};"))
            .collect();
        let line_start = self.source[..statement.span().byte_range().start]
            .rsplit('\n')
            .next();
        let indentation = " ".repeat(line_start.map_or(0, str::len));
        self.violations.push(Violation {
            range: statement.span().byte_range(),
            message: "several assignments in one statement",
            replacement: statements.join(&format!("\n{indentation}")),
        });
    }
}

impl<'ast> Visit<'ast> for Visitor<'_> {
    fn visit_expr(&mut self, expression: &'ast Expr) {
        match expression {
            Expr::Await(inner) => self.check_receiver(&inner.base),
            Expr::Field(inner) => self.check_receiver(&inner.base),
            Expr::MethodCall(inner) => self.check_receiver(&inner.receiver),
            Expr::Try(inner) => self.check_receiver(&inner.expr),
            _ => {}
        }
        visit::visit_expr(self, expression);
    }

    fn visit_stmt(&mut self, statement: &'ast Stmt) {
        match statement {
            Stmt::Local(local) if local.attrs.is_empty() => {
                if let (Pat::Tuple(tuple), Some(initializer)) = (&local.pat, &local.init)
                    && initializer.diverge.is_none()
                {
                    let targets: Vec<_> = tuple
                        .elems
                        .iter()
                        .map(|target| self.get_text(target))
                        .collect();
                    self.check_tuple(statement, "let ", &targets, &initializer.expr);
                }
            }
            Stmt::Expr(Expr::Assign(assignment), Some(_)) => {
                if let Expr::Tuple(tuple) = &*assignment.left {
                    let targets: Vec<_> = tuple
                        .elems
                        .iter()
                        .map(|target| self.get_text(target))
                        .collect();
                    self.check_tuple(statement, "", &targets, &assignment.right);
                }
            }
            _ => {}
        }
        visit::visit_stmt(self, statement);
    }

    fn visit_macro(&mut self, invocation: &'ast Macro) {
        let parser = Punctuated::<Expr, Token![,]>::parse_terminated;
        for argument in invocation.parse_body_with(parser).iter().flatten() {
            self.visit_expr(argument);
        }
    }
}

fn split_words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|character: char| !character.is_alphanumeric() && character != '_')
        .filter(|word| !["", "mut"].contains(word))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn assert_fixed(body: &str, expected_body: &str) {
        assert_eq!(
            fix_violations(&format!("fn f() {{\n{body}\n}}")).unwrap(),
            format!("fn f() {{\n{expected_body}\n}}")
        );
    }

    #[test]
    fn redundant_syntax_is_rewritten() {
        assert_fixed("((a.b()).c()).d();", "a.b().c().d();");
        assert_fixed("assert!((a.b).c());", "assert!(a.b.c());");
        assert_fixed("let (a, mut b) = (1, 2);", "let a = 1;\nlet mut b = 2;");
        assert_fixed("(a.x, a.y) = (1, 2);", "a.x = 1;\na.y = 2;");
    }

    #[test]
    fn significant_syntax_is_kept() {
        for body in [
            "(a + b).c();",
            "(a.b)();",
            "(a, b) = (b, a);",
            "(a, b) = (1, c()?);",
            "let (a, b) = (1, format!(\"{a}\"));",
            "let (a, b) = (c.lock().d, e.lock().f);",
        ] {
            assert_fixed(body, body);
        }
    }
}
