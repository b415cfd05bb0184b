//! Who was drawn for an action, what each answered, and what that adds up to.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};

use hearth_core::{
    ActionId, Advisory, BlobRef, Level, OperatorId, OperatorName, Outcome, OutputName, PackageName,
    Seed, VoteStatus,
};
use hearth_verify::{
    ActionDraw, OutputReport, PackageReport, Passage, RecordReport, Status, VerifiedGraph,
};
use serde::Serialize;

use crate::get_operator_name;

/// The most operators of a draw that are listed.
const MAX_STEP_COUNT: usize = 64;

#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct Explanation {
    pub package: PackageName,
    pub output_name: OutputName,
    /// Free text. Escape it before display.
    pub version: String,
    pub action: Option<ActionId>,
    #[serde(flatten)]
    pub status: Status,
    /// The level of the binding, or else the highest level with a vote.
    pub level: Level,
    pub other_outputs: BTreeMap<OutputName, Status>,
    pub draw: Option<DrawExplanation>,
    /// The installable variant first, then the others by their number of vouchers.
    pub outputs: Vec<ResultGroup>,
    /// Each failure log with the operators that reported it.
    pub failures: Vec<ResultGroup>,
    /// Records that count for nothing: an operator's later ones, and those by revoked keys.
    pub ignored_record_count: usize,
    /// Operators that vouched with a key that has been revoked since.
    pub revoked_vouchers: Vec<OperatorName>,
    pub yank: Option<Advisory>,
}

/// The operators that reported one output or one failure log, in the order of their ids.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct ResultGroup {
    /// `None` for an output without files.
    pub blob: Option<BlobRef>,
    pub operators: Vec<OperatorName>,
}

/// The draw rule as it applies to the first of [`Explanation::outputs`] at [`Explanation::level`].
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct DrawExplanation {
    pub seed: Seed,
    pub roster_sequence: u32,
    pub operator_count: usize,
    pub threshold: u32,
    /// The odds that the rule requires beside `threshold`. `None` under the score rule.
    pub required_odds: Option<f64>,
    pub count_threshold: usize,
    pub forgery_risk: f64,
    /// The highest running score.
    pub best_score: f64,
    /// The highest running odds.
    pub best_odds: Option<f64>,
    /// The clause that passes on the roster of the draw, if any.
    pub passage: Option<Passage>,
    /// The order, up to where the rule passes, or else up to the last operator that answered.
    pub steps: Vec<DrawStep>,
}

#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct DrawStep {
    pub operator: OperatorName,
    pub answer: Answer,
    /// The running score after this operator.
    pub score: f64,
    /// The running odds after this operator. `None` under the score rule.
    pub odds: Option<f64>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Answer {
    Agrees,
    Differs,
    Failed,
    NoRecord,
}

/// Explains `output` of `package`, which belongs to `graph`. The records are complete only if the
/// query asked for the package in detail, or if no single binding covers its outputs.
pub fn explain_output(
    graph: &VerifiedGraph,
    package: &PackageReport,
    output: &OutputReport,
) -> Explanation {
    let outputs = group_outputs(graph, package, output);
    let votes = package
        .records
        .iter()
        .filter(|record| record.vote_status.is_counted());
    let level = output
        .bound_level
        .or_else(|| votes.clone().map(|record| record.level).max());
    let subject = Subject {
        level: level.unwrap_or(Level::Base),
        output: &output.name,
        blob: outputs.first().and_then(|group| group.blob),
    };
    let revoked_vouchers: BTreeSet<_> = votes
        .clone()
        .filter(|record| record.is_revoked && record.vote_status == VoteStatus::Vouches)
        .map(|record| record.operator)
        .collect();
    let get_log = |record: &RecordReport| match record.outcome {
        Outcome::Failure { log } if record.vote_status.is_counted() => Some(Some(log)),
        _ => None,
    };
    Explanation {
        package: package.recipe.name.clone(),
        output_name: output.name.clone(),
        version: package.recipe.version.clone(),
        action: package.action,
        status: output.status.clone(),
        level: subject.level,
        other_outputs: package
            .outputs
            .iter()
            .filter(|other| other.name != output.name)
            .map(|other| (other.name.clone(), other.status.clone()))
            .collect(),
        draw: package
            .draw
            .as_ref()
            .zip(package.action)
            .map(|(draw, action)| explain_draw(graph, package, draw, action, &subject)),
        outputs,
        failures: group_records(graph, package, get_log),
        ignored_record_count: package.records.len() - votes.count(),
        revoked_vouchers: revoked_vouchers
            .into_iter()
            .map(|id| get_operator_name(graph, id))
            .collect(),
        yank: graph
            .find_yank(&package.recipe.name, &package.recipe.version)
            .cloned(),
    }
}

/// Each variant of `output` with its vouchers at either level: the installable one first, then the
/// largest group.
pub fn group_outputs(
    graph: &VerifiedGraph,
    package: &PackageReport,
    output: &OutputReport,
) -> Vec<ResultGroup> {
    group_outputs_at(graph, package, output, &[Level::Base, Level::Serial])
}

/// [`group_outputs`] for the runs at `levels`.
pub fn group_outputs_at(
    graph: &VerifiedGraph,
    package: &PackageReport,
    output: &OutputReport,
    levels: &[Level],
) -> Vec<ResultGroup> {
    let get_blob = |record: &RecordReport| {
        let outputs = record.get_vouched_outputs()?;
        levels
            .contains(&record.level)
            .then(|| outputs.get(&output.name).copied())
    };
    let mut groups = group_records(graph, package, get_blob);
    if let Status::Accepted { output } | Status::Waived { output, .. } = output.status {
        groups.sort_by_key(|group| group.blob != output);
    }
    groups
}

/// Leaves out each record for which `get_blob` returns `None`.
fn group_records(
    graph: &VerifiedGraph,
    package: &PackageReport,
    get_blob: impl Fn(&RecordReport) -> Option<Option<BlobRef>>,
) -> Vec<ResultGroup> {
    let mut groups = BTreeMap::<_, BTreeSet<_>>::new();
    for record in &package.records {
        if let Some(blob) = get_blob(record) {
            groups.entry(blob).or_default().insert(record.operator);
        }
    }
    let mut groups = Vec::from_iter(groups);
    groups.sort_by_key(|(_, operators)| (Reverse(operators.len()), operators.first().copied()));
    let create_group = |(blob, operators): (_, BTreeSet<OperatorId>)| ResultGroup {
        blob,
        operators: operators
            .into_iter()
            .map(|id| get_operator_name(graph, id))
            .collect(),
    };
    groups.into_iter().map(create_group).collect()
}

/// The statement that a draw is scored for.
struct Subject<'a> {
    level: Level,
    output: &'a OutputName,
    blob: Option<BlobRef>,
}

fn explain_draw(
    graph: &VerifiedGraph,
    package: &PackageReport,
    draw: &ActionDraw,
    action: ActionId,
    subject: &Subject<'_>,
) -> DrawExplanation {
    let mut answers = HashMap::new();
    let votes = package.records.iter().filter_map(RecordReport::to_vote);
    for vote in votes.filter(|vote| vote.level == subject.level) {
        // A success replaces the operator's earlier failure.
        let answer = answers.entry(vote.operator).or_insert(Answer::Failed);
        if let Some(run) = vote.outcome.get_outputs() {
            *answer = if run.get(subject.output) == subject.blob.as_ref() {
                Answer::Agrees
            } else {
                Answer::Differs
            };
        }
    }
    let vouchers = answers
        .iter()
        .filter(|(_, answer)| **answer == Answer::Agrees)
        .map(|(operator, _)| *operator);
    let passage = draw
        .rule
        .create_judge(draw.seed, action)
        .check_vouchers(vouchers);

    let mut walk = draw.rule.start_walk::<f64>();
    let create_step = |operator| {
        let answer = answers.get(&operator).copied().unwrap_or(Answer::NoRecord);
        walk.add_operator(operator, answer == Answer::Agrees);
        DrawStep {
            operator: get_operator_name(graph, operator),
            answer,
            score: walk.get_score(),
            odds: walk.get_odds(),
        }
    };
    let mut steps: Vec<_> = draw
        .rule
        .draw(&draw.seed, &action)
        .take(MAX_STEP_COUNT)
        .map(create_step)
        .collect();
    let answered_length = steps
        .iter()
        .rposition(|step| step.answer != Answer::NoRecord)
        .map_or(0, |index| index + 1);
    steps.truncate(match passage {
        Some(Passage::Draw { prefix_length }) => prefix_length,
        _ => answered_length.max(draw.rule.quorum_size() as usize),
    });
    DrawExplanation {
        seed: draw.seed,
        roster_sequence: draw.roster_sequence,
        operator_count: draw.rule.table().operator_count(),
        threshold: draw.rule.threshold(),
        required_odds: draw.rule.get_required_odds(),
        count_threshold: draw.rule.count_threshold(),
        forgery_risk: draw.rule.forgery_risk(),
        best_score: steps.iter().map(|step| step.score).fold(0.0, f64::max),
        best_odds: steps.iter().filter_map(|step| step.odds).reduce(f64::max),
        passage,
        steps,
    }
}
