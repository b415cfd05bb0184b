use std::fmt::Write;

use hearth_core::{ChannelName, Job, Level, OutputRef, PackageName};
use hearth_inspect::{Answer, DrawExplanation, Explanation, explain_output};
use hearth_verify::{Passage, Status, format_odds};
use serde::Serialize;

use crate::context::Context;
use crate::format::{format_count, format_names, format_operators, format_risk, format_table};
use crate::inspection::{Inspection, PackageArguments, format_group};
use crate::replacement::ReplacementReport;

/// The number of outputs, and of failure logs, that the text lists.
const MAX_SHOWN_GROUP_COUNT: usize = 8;

/// Show why a package is accepted or not: the draw, each operator's answer, the odds and the risk.
///
/// Everything shown is verified. If a dependency blocks the package, that one is explained too.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    package: PackageArguments,
}

#[derive(Serialize)]
struct Report {
    channel: ChannelName,
    release_sequence: u64,
    checkpoint_size: u64,
    #[serde(flatten)]
    explanation: Explanation,
    /// The number of actions in the build graph, this package's included.
    action_count: usize,
    /// The inputs of the build graph that are imports, whose content only the publisher vouches for.
    imported_packages: Vec<PackageName>,
    waived_packages: Vec<PackageName>,
    /// The outputs of the runtime closure that an install builds on this machine.
    locally_built_outputs: Vec<OutputRef>,
    /// The packages from this one down to `blocker`.
    blocking_path: Vec<PackageName>,
    blocker: Option<Explanation>,
    #[serde(flatten)]
    replacement: ReplacementReport,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let (inspection, replacement) = context.block_on(async {
        let inspection = arguments.package.inspect_package(context).await?;
        let Inspection {
            client,
            query,
            graph,
            name,
            ..
        } = &inspection;
        let replacement = ReplacementReport::fetch(client, query, graph, name).await;
        Ok((inspection, replacement))
    })?;
    let graph = &inspection.graph;
    let package = inspection.get_package();
    if !graph.has_all_votes && package.action.is_some() {
        context.print_warning(format_args!(
            "the log did not confirm the votes in the evidence of {}, so there may be more",
            graph.cosigned_at
        ));
    }
    let refusal = graph
        .find_refusal()
        .filter(|refusal| refusal.package != package.recipe.name);
    let blocker = refusal.as_ref().and_then(|refusal| {
        graph
            .get_package(&refusal.package)
            .zip(graph.get_output(&refusal.to_output_ref()))
    });
    let report = Report {
        replacement,
        channel: graph.release.channel.clone(),
        release_sequence: graph.release.sequence,
        checkpoint_size: graph.checkpoint.checkpoint.size,
        explanation: explain_output(graph, package, inspection.get_output()),
        action_count: graph.packages.len(),
        imported_packages: graph
            .packages
            .iter()
            .map(|each| &each.recipe)
            .filter(|recipe| {
                matches!(recipe.job, Job::Import(_)) && recipe.name != package.recipe.name
            })
            .map(|recipe| recipe.name.clone())
            .collect(),
        waived_packages: graph
            .list_waived()
            .map(|package| package.recipe.name.clone())
            .collect(),
        locally_built_outputs: graph
            .to_closure()
            .into_iter()
            .flatten()
            .filter(|each| each.is_built_locally)
            .map(|each| OutputRef {
                package: each.name,
                output: each.output_name,
            })
            .collect(),
        blocker: blocker.map(|(package, output)| explain_output(graph, package, output)),
        blocking_path: refusal
            .into_iter()
            .flat_map(|refusal| refusal.required_by.into_iter().chain([refusal.package]))
            .collect(),
    };
    context.print_report(&report, |report| {
        format_report(report, &inspection) + &report.replacement.format_lines(&inspection.name)
    })
}

fn join_names(names: &[impl ToString], separator: &str) -> String {
    names
        .iter()
        .map(ToString::to_string)
        .collect::<Vec<_>>()
        .join(separator)
}

fn format_report(report: &Report, inspection: &Inspection) -> String {
    let mut text = format!(
        "In {} release {}, ",
        report.channel, report.release_sequence
    );
    if let Some(blocker) = &report.blocker {
        let path = join_names(&report.blocking_path, " -> ");
        let _ = writeln!(
            text,
            "{} is blocked by a dependency: {path}\n",
            report.explanation.package
        );
        return text + &format_explanation(blocker, inspection);
    }
    text += &format_explanation(&report.explanation, inspection);
    let actions = format_count(report.action_count, "action");
    if !report.waived_packages.is_empty() {
        let _ = writeln!(
            text,
            "Its build graph of {actions} depends on waivers for {}.",
            join_names(&report.waived_packages, ", ")
        );
    } else if report.action_count > 1
        && inspection
            .graph
            .packages
            .iter()
            .all(|each| matches!(each.status, Status::Accepted { .. }))
    {
        let _ = writeln!(text, "All {actions} of its build graph are accepted.");
    }
    if !report.imported_packages.is_empty() {
        let _ = writeln!(
            text,
            "It uses {}, not built from source: {}.",
            format_count(report.imported_packages.len(), "import"),
            format_names(&report.imported_packages)
        );
    }
    if !report.locally_built_outputs.is_empty() {
        let _ = writeln!(
            text,
            "{} builds {} on this machine.",
            inspection.format_command("install --build-locally", &inspection.name),
            join_names(&report.locally_built_outputs, ", ")
        );
    }
    text
}

fn format_explanation(explanation: &Explanation, inspection: &Inspection) -> String {
    let package = &OutputRef {
        package: explanation.package.clone(),
        output: explanation.output_name.clone(),
    };
    let status = &explanation.status;
    let mut text = format!("{package} is {status}\n");
    let create_row = |label: &str, value: String| [format!("  {label}"), value];
    let mut rows = vec![create_row("version", explanation.version.clone())];
    rows.extend(
        explanation
            .action
            .map(|action| create_row("action", action.to_string())),
    );
    rows.extend(
        explanation
            .yank
            .iter()
            .map(|yank| create_row("yanked", yank.message.clone())),
    );
    if explanation.level == Level::Serial {
        rows.push(create_row(
            "level",
            "serial, after a proved dispute".to_owned(),
        ));
    }
    for (name, status) in &explanation.other_outputs {
        if *status != explanation.status && *status != (Status::Accepted { output: None }) {
            rows.push(create_row("sibling", format!("{name} is {status}")));
        }
    }
    for (label, groups) in [
        ("output", &explanation.outputs),
        ("failure", &explanation.failures),
    ] {
        for group in groups.iter().take(MAX_SHOWN_GROUP_COUNT) {
            rows.push(create_row(label, format_group(group)));
        }
        if groups.len() > MAX_SHOWN_GROUP_COUNT {
            rows.push(create_row(
                label,
                format!("and {} more", groups.len() - MAX_SHOWN_GROUP_COUNT),
            ));
        }
    }
    if !explanation.revoked_vouchers.is_empty() {
        rows.push(create_row(
            "revoked",
            format!(
                "the keys of {}, after they vouched",
                format_operators(&explanation.revoked_vouchers)
            ),
        ));
    }
    if explanation.ignored_record_count > 0 {
        let records = format_count(explanation.ignored_record_count, "record");
        rows.push(create_row(
            "ignored",
            format!("{records}, repeated or by a revoked key"),
        ));
    }
    text += &format_table(rows);
    text += &match (&explanation.draw, status) {
        (_, Status::BuiltLocally | Status::NoSuchOutput | Status::OtherPlatform { .. }) => {
            String::new()
        }
        (Some(draw), _) => format_draw(draw),
        (None, _) => "No vote on the action is counted yet.\n".to_owned(),
    };
    if status.get_blob().is_none() && explanation.outputs.len() > 1 {
        let _ = writeln!(
            text,
            "{} shows the bytes that differ.",
            inspection.format_command("diff", package)
        );
    }
    if !matches!(status, Status::Accepted { .. }) && !explanation.failures.is_empty() {
        let _ = writeln!(
            text,
            "{} shows the build log.",
            inspection.format_command("logs", package)
        );
    }
    text
}

fn format_draw(draw: &DrawExplanation) -> String {
    let operators = format_count(draw.operator_count, "operator");
    let mut text = format!("\nThe draw among {operators}, scored for the first output:\n");
    text += &format_table((1..).zip(&draw.steps).map(|(rank, step)| {
        let answer = match step.answer {
            Answer::Agrees => "agrees",
            Answer::Differs => "differs",
            Answer::Failed => "failed",
            Answer::NoRecord => "no record",
        };
        [
            format!("{rank:4}"),
            step.operator.to_string(),
            answer.to_owned(),
            match step.odds {
                Some(odds) => format!("{:>10} to 1", format_odds(odds)),
                None => format!("{:4.1}", step.score),
            },
        ]
    }));
    let DrawExplanation {
        best_score,
        threshold,
        count_threshold,
        ..
    } = draw;
    let odds = draw.best_odds.zip(draw.required_odds);
    if odds.is_some() {
        text += "An operator that agrees raises the odds, the more the less often it is drawn. Any other lowers them.\n";
    }
    let alternative = format!("or any {count_threshold} operators that agree");
    let _ = match (draw.passage, odds) {
        (Some(Passage::Draw { .. }), Some((_, required))) => {
            writeln!(
                text,
                "The odds reach the required {} to 1.",
                format_odds(required)
            )
        }
        (Some(Passage::Draw { .. }), None) => {
            writeln!(text, "The score reaches the threshold of {threshold}.")
        }
        (Some(_), _) => writeln!(
            text,
            "At least {count_threshold} operators agree, which is more than can collude."
        ),
        (None, Some((best, required))) if best.round() < required.round() => writeln!(
            text,
            "The best odds are {} to 1; this roster requires {} to 1, {alternative}.",
            format_odds(best),
            format_odds(required)
        ),
        (None, _) => writeln!(
            text,
            "The best score is {best_score}; this roster requires {threshold}, {alternative}."
        ),
    };
    let risk = format_risk(draw.forgery_risk);
    let _ = writeln!(text, "The forgery risk of this rule is {risk} per action.");
    text
}

#[cfg(test)]
mod tests {
    use hearth_inspect::DrawStep;

    use super::*;

    #[test]
    fn a_draw_under_the_odds_rule_shows_the_odds_and_what_is_missing() {
        let create_step = |(name, answer, odds): (&str, _, _)| DrawStep {
            operator: name.parse().unwrap(),
            answer,
            score: 1.0,
            odds: Some(odds),
        };
        let steps = [
            ("north", Answer::Agrees, 1234.5),
            ("south", Answer::NoRecord, 150.0),
        ];
        let mut draw = DrawExplanation {
            seed: hearth_core::Seed([0; 32]),
            roster_sequence: 1,
            operator_count: 400,
            threshold: 3,
            required_odds: Some(2e7),
            count_threshold: 41,
            forgery_risk: 5e-8,
            best_score: 1.0,
            best_odds: Some(1234.5),
            passage: None,
            steps: steps.map(create_step).into(),
        };
        let text = format_draw(&draw);
        assert!(
            text.contains("   1  north  agrees          1,234 to 1\n"),
            "{text}"
        );
        assert!(
            text.contains("The best odds are 1,234 to 1; this roster requires 20,000,000 to 1,")
        );
        draw.best_odds = draw.required_odds;
        assert!(format_draw(&draw).contains("The best score is 1; this roster requires 3,"));
        draw.passage = Some(Passage::Draw { prefix_length: 2 });
        assert!(format_draw(&draw).contains("The odds reach the required 20,000,000 to 1."));
    }
}
