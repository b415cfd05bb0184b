//! An in-toto Statement v1 with a SLSA Provenance v1 predicate. `docs/auditing.md` defines the
//! build type.

use base64::prelude::{BASE64_STANDARD, Engine};
use hearth_core::{BlobRef, Job, NetworkId, PackageName, Record, Signable};
use hearth_verify::{RecordReport, VerifiedGraph};
use serde_json::{Value, json};

use crate::get_operator_name;

const STATEMENT_TYPE: &str = "https://in-toto.io/Statement/v1";
const PREDICATE_TYPE: &str = "https://slsa.dev/provenance/v1";
const BUILD_TYPE: &str = "urn:hearth:build-type:action:v1";
const NAR_MEDIA_TYPE: &str = "application/x-nix-nar";

/// Describes a NAR archive. The digest is the blob id.
fn describe_blob(name: &str, blob: BlobRef, mut annotations: Value) -> Value {
    annotations["size"] = blob.size.into();
    json!({"name": name, "digest": {"blake3": blob.id}, "mediaType": NAR_MEDIA_TYPE, "annotations": annotations})
}

/// Returns the statement for the package `name` of `graph`, which was queried in detail, unless
/// that package has no accepted or waived output.
pub fn export_provenance(
    graph: &VerifiedGraph,
    network: &NetworkId,
    name: &PackageName,
) -> Option<Value> {
    let package = graph.get_package(name)?;
    let (recipe, action, output) = (
        &package.recipe,
        package.action?,
        package.status.get_output()?,
    );

    let mut dependencies = Vec::new();
    for (name, kind) in &recipe.dependencies {
        let dependency = graph.get_package(name)?;
        let annotations =
            json!({"kind": kind, "action": dependency.action, "closure": dependency.closure_id});
        dependencies.push(describe_blob(
            name.as_str(),
            dependency.status.get_output()?,
            annotations,
        ));
    }
    let describe_source =
        |name: &str, blob: &BlobRef| describe_blob(name, *blob, json!({"kind": "source"}));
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
            outcome: record.outcome,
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
        .filter(|record| record.vouches_for(output));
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
            "forgeryRisk": draw.rule.forgery_risk(),
        })
    });
    let waived_packages: Vec<_> = graph
        .list_waived()
        .map(|package| &package.recipe.name)
        .collect();
    Some(json!({
        "_type": STATEMENT_TYPE,
        "subject": [describe_blob(name.as_str(), output, json!({"version": recipe.version}))],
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
