//! An in-toto Statement v1 with a SLSA Provenance v1 predicate. `docs/auditing.md` defines the
//! build type.

use std::collections::BTreeSet;

use base64::prelude::{BASE64_STANDARD, Engine};
use hearth_core::{BlobRef, Job, NetworkId, OutputRef, Record, Signable};
use hearth_verify::{ComposedGraph, RecordReport, ReplacedPackage, Status, VerifiedGraph};
use serde_json::{Value, json};

use crate::get_operator_name;

const STATEMENT_TYPE: &str = "https://in-toto.io/Statement/v1";
const PREDICATE_TYPE: &str = "https://slsa.dev/provenance/v1";
const BUILD_TYPE: &str = "urn:hearth:build-type:action:v1";
const NAR_MEDIA_TYPE: &str = "application/x-nix-nar";

/// Describes a NAR archive, whose digest is the blob id. An output without a blob gets the URI of its
/// closure instead.
fn describe_blob(name: &str, blob: Option<BlobRef>, mut annotations: Value) -> Value {
    let Some(blob) = blob else {
        let uri = format!(
            "urn:hearth:closure:{}",
            annotations["closure"].as_str().unwrap_or_default()
        );
        return json!({"name": name, "uri": uri, "annotations": annotations});
    };
    annotations["size"] = blob.size.into();
    json!({"name": name, "digest": {"blake3": blob.id}, "mediaType": NAR_MEDIA_TYPE, "annotations": annotations})
}

fn get_status_name(status: &Status) -> Value {
    json!(status)["status"].take()
}

/// Returns the statement for the output `name` of `graph`, which was queried in detail, unless it has
/// no blob. `local_blob` is this machine's copy, if the output is built locally.
pub fn export_provenance(
    graph: &VerifiedGraph,
    network: &NetworkId,
    name: &OutputRef,
    local_blob: Option<BlobRef>,
) -> Option<Value> {
    let package = graph.get_package(&name.package)?;
    let output = graph.get_output(name)?;
    let recipe = &package.recipe;
    let action = package.action?;
    let blob = output.status.get_blob().or(local_blob)?;

    let mut dependencies = Vec::new();
    for (input, kind) in &recipe.dependencies {
        let action = graph.get_package(&input.package)?.action;
        let output = graph.get_output(input)?;
        let status = get_status_name(&output.status);
        let annotations =
            json!({"kind": kind, "action": action, "closure": output.closure_id, "status": status});
        dependencies.push(describe_blob(
            &input.to_string(),
            output.content?.get_blob(),
            annotations,
        ));
    }
    let describe_source =
        |name: &str, blob: &BlobRef| describe_blob(name, Some(*blob), json!({"kind": "source"}));
    match &recipe.job {
        Job::Command(job) => dependencies.extend(
            job.sources
                .iter()
                .map(|(name, blob)| describe_source(name.as_str(), blob)),
        ),
        Job::Import(blob) => dependencies.push(describe_source("import", blob)),
        Job::Synthetic(_) => {}
    }

    let describe_witness = |record: &RecordReport| {
        let message = Record {
            action,
            format: recipe.get_format().to_result_format(),
            level: record.level,
            outcome: record.outcome.clone(),
        }
        .to_message(network);
        json!({
            "name": format!("witness/{}", get_operator_name(graph, record.operator)),
            "content": BASE64_STANDARD.encode(message),
            "annotations": {
                "key": record.key,
                "signature": record.signature,
                "rootKey": record.root_key,
                "isRevoked": record.is_revoked,
            },
        })
    };
    let witnesses = package
        .records
        .iter()
        .filter(|_| output.status != Status::BuiltLocally)
        .filter(|record| {
            record
                .get_vouched_outputs()
                .is_some_and(|run| run.get(&name.output) == Some(&blob))
        });
    let checkpoint = json!({"name": "checkpoint", "content": BASE64_STANDARD.encode(graph.checkpoint.to_string())});
    let byproducts: Vec<_> = witnesses
        .map(describe_witness)
        .chain([checkpoint])
        .collect();

    let draw = package.draw.as_ref().map(|draw| {
        json!({
            "seed": draw.seed,
            "rosterSequence": draw.roster_sequence,
            "threshold": draw.rule.threshold(),
            "requiredOdds": draw.rule.get_required_odds(),
            "forgeryRisk": draw.rule.forgery_risk(),
        })
    });
    let waived_packages: Vec<_> = graph
        .list_waived()
        .map(|package| &package.recipe.name)
        .collect();
    let annotations = json!({"version": recipe.version, "status": get_status_name(&output.status)});
    Some(json!({
        "_type": STATEMENT_TYPE,
        "subject": [describe_blob(&name.to_string(), Some(blob), annotations)],
        "predicateType": PREDICATE_TYPE,
        "predicate": {
            "buildDefinition": {
                "buildType": BUILD_TYPE,
                "externalParameters": {
                    "channel": graph.release.channel,
                    "release": graph.release.sequence,
                    "recipeId": package.recipe_id,
                    "recipe": recipe,
                },
                "internalParameters": {"draw": draw, "waivedPackages": waived_packages},
                "resolvedDependencies": dependencies,
            },
            "runDetails": {
                "builder": {"id": format!("urn:hearth:network:{network}")},
                "metadata": {"invocationId": action},
                "byproducts": byproducts,
            },
        },
    }))
}

/// Adds to the `statement` of `name` that it is installed with `packages` replaced. The rest of the
/// statement describes its build, which saw no replacement.
pub fn add_replacement(
    statement: &mut Value,
    graph: &ComposedGraph,
    name: &OutputRef,
    packages: &BTreeSet<ReplacedPackage>,
) {
    let replacement = &graph.replacement;
    let check = replacement.get_check();
    let embedders = graph.list_embedders([name]);
    statement["subject"][0]["annotations"]["replacement"] = json!({
        "status": "replaced",
        "channel": replacement.release.channel,
        "release": replacement.release.sequence,
        "baseRelease": graph.base.release.sequence,
        "check": {
            "channel": replacement.graph.release.channel,
            "release": replacement.graph.release.sequence,
            "version": check.recipe.version,
            "action": check.action,
        },
        "packages": Vec::from_iter(packages.iter().map(|package| {
            json!({"name": package.name, "oldVersion": package.old_version, "newVersion": package.new_version})
        })),
        "mayEmbedOldCode": BTreeSet::from_iter(embedders.iter().map(|embedder| &embedder.package)),
    });
}
