use std::collections::BTreeSet;
use std::fmt::Write;
use std::path::Path;

use hearth_client::{Settings, load_policy};
use hearth_core::{
    Format, MAX_OPERATOR_COUNT, OperatorName, PackageName, Platform, PublicKey, RiskDivisor,
};
use hearth_verify::{Detail, DrawRule, NamedRule, Policy, Query, VerifiedGraph, format_odds};
use serde::Serialize;

use crate::client::{convert_client_error, open_client};
use crate::context::Context;
use crate::format::{format_count, format_risk};

/// Inspect acceptance policies.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show what a policy requires, and the forgery risk that it leaves.
    Explain(ExplainArguments),
}

#[derive(clap::Args)]
struct ExplainArguments {
    /// `default`, `three` or a policy file [default: the configured policy].
    #[arg(long)]
    policy: Option<String>,
    /// Assume this many operators of equal weight, instead of fetching the network's roster.
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u64).range(1..=MAX_OPERATOR_COUNT as u64))]
    operator_count: Option<u64>,
    /// The platform whose draw weights apply [default: this machine's].
    #[arg(long, conflicts_with = "operator_count")]
    platform: Option<Platform>,
}

#[derive(Serialize)]
struct Explanation {
    policy: String,
    operator_count: usize,
    /// Absent if the policy has only named rules.
    #[serde(flatten)]
    draw: Option<DrawExplanation>,
    rules: Vec<RuleExplanation>,
    waivers: Vec<WaiverExplanation>,
    min_replicas: usize,
    min_cosigners: usize,
    warnings: Vec<String>,
}

#[derive(Serialize)]
struct DrawExplanation {
    threshold: u32,
    /// `None` under the score rule.
    required_odds: Option<f64>,
    quorum_size: u32,
    forgery_risk: f64,
    colluder_count: usize,
    count_threshold: usize,
}

#[derive(Serialize)]
struct RuleExplanation {
    name: String,
    threshold: u32,
    operators: Vec<KeyHolder>,
}

#[derive(Serialize)]
struct WaiverExplanation {
    #[serde(flatten)]
    holder: KeyHolder,
    /// `None` covers every package.
    packages: Option<BTreeSet<PackageName>>,
}

#[derive(Serialize)]
struct KeyHolder {
    root_key: PublicKey,
    /// `None` without a roster, or if the roster does not know the key.
    name: Option<OperatorName>,
    is_subscriber: Option<bool>,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let Command::Explain(arguments) = arguments.command;
    let (name, policy) = select_policy(arguments.policy, context)?;
    let (weights, graph) = match arguments.operator_count {
        Some(count) => (vec![1; count as usize], None),
        None => {
            let client = open_client(context, None)?;
            let query = Query {
                detail: Detail::Roots,
                ..Query::new(client.get_settings().channel.clone(), [])
            };
            let graph = context.block_on(async {
                client
                    .fetch_graph(query)
                    .await
                    .map_err(convert_client_error)
            })?;
            (
                graph
                    .roster
                    .get_weights(&arguments.platform.unwrap_or_else(Platform::get_host)),
                Some(graph),
            )
        }
    };
    let explanation = explain_policy(name, &policy, weights, graph.as_ref());
    explanation
        .warnings
        .iter()
        .for_each(|warning| context.print_warning(warning));
    context.print_report(&explanation, format_explanation)
}

/// Returns the policy `name`, or else the configured one, or else `default`.
fn select_policy(name: Option<String>, context: &Context) -> anyhow::Result<(String, Policy)> {
    if let Some(name) = name {
        return Ok((name.clone(), load_policy(&name, Path::new(""))?));
    }
    let directories = context.get_directories()?;
    let name = if Settings::get_path(&directories).exists() {
        Settings::read(&directories)?.policy
    } else {
        "default".to_owned()
    };
    Ok((name.clone(), load_policy(&name, &directories.config)?))
}

fn explain_policy(
    name: String,
    policy: &Policy,
    weights: Vec<u32>,
    graph: Option<&VerifiedGraph>,
) -> Explanation {
    let operator_count = weights.iter().filter(|weight| **weight > 0).count();
    let mut warnings = Vec::new();
    let create_rule = |policy| {
        let divisor = graph.map_or(RiskDivisor::ONE, |graph| {
            graph.risk_divisors.select_typical(&policy)
        });
        DrawRule::with_risk_divisor(weights.clone(), &policy, Format::LATEST, divisor)
    };
    let draw = policy.draw.map(|parameters| {
        let rule = create_rule(parameters);
        if rule.forgery_risk() > parameters.to_single_draw(Format::LATEST).max_forgery_risk {
            warnings.push(format!(
                "colluders can expect to forge {:.1} of every 40,000 actions under this policy",
                rule.forgery_risk() * 40_000.0
            ));
        }
        if operator_count < rule.count_threshold() {
            warnings.push(format!(
                "with {}, no action can satisfy this policy",
                format_count(operator_count, "operator")
            ));
        }
        if let Some(graph) = graph {
            let target = create_rule(graph.charter.services.target_policy);
            warnings.extend(describe_shortfall(&rule, &target));
        }
        DrawExplanation {
            threshold: rule.threshold(),
            required_odds: rule.get_required_odds(),
            quorum_size: rule.quorum_size(),
            forgery_risk: rule.forgery_risk(),
            colluder_count: rule.colluder_count(),
            count_threshold: rule.count_threshold(),
        }
    });
    let rules = policy
        .rules
        .iter()
        .map(|rule| explain_rule(rule, graph, &mut warnings))
        .collect();
    let min_replicas = policy.checkpoint.min_replicas;
    if let Some(graph) = graph
        && graph.charter.replicas.len() < min_replicas
    {
        warnings.push(format!("`min_replicas` is {min_replicas}, but the network has {}, so no checkpoint can satisfy this policy", format_count(graph.charter.replicas.len(), "replica")));
    }
    Explanation {
        policy: name,
        operator_count,
        draw,
        rules,
        waivers: policy
            .waivers
            .iter()
            .map(|waiver| WaiverExplanation {
                holder: find_key_holder(waiver.root_key, graph),
                packages: waiver.packages.clone(),
            })
            .collect(),
        min_replicas,
        min_cosigners: policy.checkpoint.min_cosigners,
        warnings,
    }
}

/// Returns a warning if quorums that pass the network's `target` can fall short of `rule`.
fn describe_shortfall(rule: &DrawRule, target: &DrawRule) -> Option<String> {
    let share = if target.quorum_size() < rule.quorum_size() {
        "most"
    } else if target.get_required_odds() < rule.get_required_odds()
        || target.threshold() < rule.threshold()
    {
        "some"
    } else {
        return None;
    };
    (rule.count_threshold() > target.quorum_size() as usize)
        .then(|| format!("the network builds only to {target}, so {share} actions will fall short"))
}

fn explain_rule(
    rule: &NamedRule,
    graph: Option<&VerifiedGraph>,
    warnings: &mut Vec<String>,
) -> RuleExplanation {
    let operators: Vec<_> = rule
        .root_keys
        .iter()
        .map(|key| find_key_holder(*key, graph))
        .collect();
    for holder in operators
        .iter()
        .filter(|holder| holder.is_subscriber == Some(false))
    {
        let reason = match holder.name {
            Some(_) => {
                "does not subscribe to the channel, so it builds only the actions that it is drawn for"
            }
            None => "is not in the roster",
        };
        warnings.push(format!(
            "rule {:?} names {}, which {reason}",
            rule.name,
            format_holder(holder)
        ));
    }
    RuleExplanation {
        name: rule.name.clone(),
        threshold: rule.threshold,
        operators,
    }
}

fn find_key_holder(root_key: PublicKey, graph: Option<&VerifiedGraph>) -> KeyHolder {
    let operator = graph.and_then(|graph| graph.roster.root_key_owners.get(&root_key));
    let check_subscription = |graph: &VerifiedGraph| {
        let subscription = operator.and_then(|id| graph.subscriptions.get(id));
        subscription
            .is_some_and(|subscription| subscription.channels.contains(&graph.release.channel))
    };
    KeyHolder {
        root_key,
        name: graph
            .zip(operator)
            .and_then(|(graph, id)| Some(graph.roster.get_operator(*id)?.name.clone())),
        is_subscriber: graph.map(check_subscription),
    }
}

fn format_holder(holder: &KeyHolder) -> String {
    holder.name.as_ref().map_or_else(
        || format!("key {:.16}", holder.root_key),
        ToString::to_string,
    )
}

fn format_explanation(explanation: &Explanation) -> String {
    let operators = format_count(explanation.operator_count, "operator");
    let mut text = format!(
        "Policy {} with {operators}. Every action must satisfy each rule:\n",
        explanation.policy
    );
    if let Some(DrawExplanation {
        threshold,
        required_odds,
        quorum_size,
        forgery_risk,
        colluder_count,
        count_threshold,
    }) = &explanation.draw
    {
        let score = format!(
            "the score in draw order reaches {threshold} (+1 for a voucher, -1/2 for any other operator)"
        );
        let _ = match required_odds {
            Some(odds) => writeln!(
                text,
                "- Draw: the odds in draw order reach {} to 1, which takes about {quorum_size} vouchers\n  \
                 (a voucher raises them, the more the less often it is drawn, and any other operator lowers them),\n  \
                 and {score},",
                format_odds(*odds)
            ),
            None => writeln!(text, "- Draw: {score},"),
        };
        let _ = writeln!(text, "  or any {count_threshold} operators vouch.");
        let colluders = required_odds.map_or("the heaviest", |_| "any");
        let risk = format_risk(*forgery_risk);
        let _ = writeln!(
            text,
            "  If {colluders} {colluder_count} collude, the forgery risk is {risk} per action."
        );
    }
    for rule in &explanation.rules {
        let names: Vec<_> = rule.operators.iter().map(format_holder).collect();
        let _ = writeln!(
            text,
            "- {:?}: at least {} of {} vouch.",
            rule.name,
            rule.threshold,
            names.join(", ")
        );
    }
    for (count, signer) in [
        (explanation.min_replicas, "replica"),
        (explanation.min_cosigners, "outside cosigner"),
    ] {
        if count > 0 {
            let _ = writeln!(
                text,
                "- The checkpoint is signed by at least {}.",
                format_count(count, signer)
            );
        }
    }
    for WaiverExplanation { holder, packages } in &explanation.waivers {
        let scope = packages.as_ref().map_or("any package".to_owned(), |names| {
            let names = Vec::from_iter(names.iter().map(PackageName::as_str));
            format!("only these packages: {}", names.join(", "))
        });
        let _ = writeln!(
            text,
            "A proved dispute may be waived in favor of {}, for {scope}.",
            format_holder(holder)
        );
    }
    text
}
