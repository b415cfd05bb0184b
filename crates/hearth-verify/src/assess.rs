//! Applies a policy's rules to the entries of one action. Waivers come later, in `resolve`.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use hearth_core::{
    ActionId, Binding, Content, DrawPolicy, Format, KeyIndex, Level, OutputName, Platform, Recipe,
    Record, RiskDivisor, Seed, Signable, VoteStatus, encode,
};

use crate::log_view::{ActionEntries, LogView};
use crate::signatures::SignatureQueue;
use crate::{
    ActionDraw, ActionVotes, Decision, DrawRule, EvidenceError, Judge, Policy, RecordReport,
    Status, Verdict, Vote,
};

pub(crate) struct Assessment {
    /// One for each of [`Recipe::list_output_names`].
    pub(crate) statuses: Vec<Status>,
    pub(crate) draw: Option<ActionDraw>,
    pub(crate) records: Vec<RecordReport>,
}

/// A roster's sequence, a platform, a format, an encoded [`DrawPolicy`] and a seed's divisor.
type RuleKey = (u32, Platform, Format, Vec<u8>, RiskDivisor);

/// Its results hold only once the signatures that it queues are verified.
pub(crate) struct Assessor<'a> {
    policy: &'a Policy,
    view: &'a LogView,
    signatures: &'a mut SignatureQueue,
    rules: HashMap<RuleKey, Arc<DrawRule>>,
}

/// One action with its verified records.
struct ResolvedAction<'a> {
    action: ActionId,
    recipe: &'a Recipe,
    entries: &'a ActionEntries,
    draw: ActionDraw,
    /// That of the first binding, or else the latest.
    target_policy: DrawPolicy,
    records: &'a [RecordReport],
    votes: Vec<Vote>,
    repeats: Vec<Vote>,
}

impl<'a> Assessor<'a> {
    pub(crate) fn new(
        policy: &'a Policy,
        view: &'a LogView,
        signatures: &'a mut SignatureQueue,
    ) -> Self {
        Self {
            policy,
            view,
            signatures,
            rules: HashMap::new(),
        }
    }

    pub(crate) fn assess_action(
        &mut self,
        action: ActionId,
        recipe: &Recipe,
        entries: &ActionEntries,
        needs_later_rules: bool,
    ) -> Result<Assessment, EvidenceError> {
        let records = self.resolve_records(entries, recipe.get_format())?;
        let Some((seed, roster_sequence)) = self.view.find_draw(entries) else {
            let statuses = recipe
                .list_output_names()
                .map(|_| Status::Pending)
                .collect();
            return Ok(Assessment {
                statuses,
                draw: None,
                records,
            });
        };
        let latest_policy = self.view.charter.services.target_policy;
        let target_policy = *entries.binding_policies.first().unwrap_or(&latest_policy);
        let mut resolved = ResolvedAction {
            target_policy,
            action,
            recipe,
            entries,
            draw: ActionDraw {
                seed,
                roster_sequence,
                rule: self.get_rule(seed, roster_sequence, recipe, target_policy)?,
                later_rules: Vec::new(),
            },
            records: &records,
            votes: records.iter().filter_map(RecordReport::to_vote).collect(),
            repeats: records.iter().filter_map(RecordReport::to_repeat).collect(),
        };
        let statuses = match recipe.get_format() {
            Format::V1 => vec![self.assess_v1_output(&resolved)?],
            Format::V2 | Format::V3 => self.assess_outputs(&resolved)?,
        };
        let has_finding = records
            .iter()
            .any(|each| each.is_revoked || each.outcome != records[0].outcome);
        if needs_later_rules
            || has_finding && resolved.votes.len() > resolved.draw.rule.colluder_count()
        {
            let (mut sequences, _) = self
                .view
                .rosters
                .list_later_sequences(roster_sequence, &entries.leaf_indexes);
            sequences.extend(
                Some(self.view.get_roster().sequence).filter(|latest| *latest > roster_sequence),
            );
            resolved.draw.later_rules = self.list_rules(&resolved, target_policy, sequences)?;
        }
        Ok(Assessment {
            statuses,
            draw: Some(resolved.draw),
            records,
        })
    }

    /// `target_policy` applies only if the client's policy has no draw rule. A seed that states no
    /// divisor keeps the whole risk, so that no earlier acceptance is withdrawn.
    fn get_rule(
        &mut self,
        seed: Seed,
        roster_sequence: u32,
        recipe: &Recipe,
        target_policy: DrawPolicy,
    ) -> Result<Arc<DrawRule>, EvidenceError> {
        let policy = self.policy.draw.unwrap_or(target_policy);
        let divisor = match seed.get_risk_divisor() {
            None => RiskDivisor::ONE,
            // A fixed threshold accepts every seed alike, so its reported risk counts all of them.
            Some(divisor) if policy.threshold.is_some() => {
                divisor.max(self.view.risk_divisors.majority)
            }
            Some(divisor) => divisor,
        };
        let key = (
            roster_sequence,
            recipe.platform.clone(),
            recipe.get_format(),
            encode(&policy),
            divisor,
        );
        if let Some(rule) = self.rules.get(&key) {
            return Ok(rule.clone());
        }
        let rule = Arc::new(
            DrawRule::with_risk_divisor(
                self.view
                    .rosters
                    .get_weights(roster_sequence, &recipe.platform)?,
                &policy,
                recipe.get_format(),
                divisor,
            )
            .with_any_version(),
        );
        self.rules.insert(key, rule.clone());
        Ok(rule)
    }

    /// Returns the rules by which the log judges an unbound output: for the draw's roster, and for the latest.
    fn get_current_rules(
        &mut self,
        resolved: &ResolvedAction<'_>,
    ) -> Result<[Arc<DrawRule>; 2], EvidenceError> {
        let policy = self.view.charter.services.target_policy;
        Ok([
            self.get_rule(
                resolved.draw.seed,
                resolved.draw.roster_sequence,
                resolved.recipe,
                policy,
            )?,
            self.get_rule(
                resolved.draw.seed,
                self.view.get_roster().sequence,
                resolved.recipe,
                policy,
            )?,
        ])
    }

    /// Resolves each key to its operator and queues each signature. A binding's witnesses come first.
    fn resolve_records(
        &mut self,
        entries: &ActionEntries,
        format: Format,
    ) -> Result<Vec<RecordReport>, EvidenceError> {
        let view = self.view;
        let create_report = |key_index: KeyIndex, signature, record: &Record, vote_status| {
            view.get_key(key_index).map(|builder| RecordReport {
                operator: builder.operator,
                key: builder.key,
                key_index,
                signature,
                root_key: builder.root_key,
                level: record.level,
                outcome: record.outcome.clone(),
                vote_status,
                is_revoked: view.revoked_keys.contains(&builder.key),
            })
        };
        let mut reports = Vec::new();
        if let Some(binding) = entries
            .bindings
            .iter()
            .find(|each| !each.witnesses.is_empty())
        {
            let record = binding.to_record(format);
            for witness in &binding.witnesses {
                reports.push(create_report(
                    witness.key_index,
                    witness.signature,
                    &record,
                    VoteStatus::Vouches,
                )?);
            }
            self.signatures.push(
                record.to_message(&view.network),
                reports.iter().map(|report| (report.key, report.signature)),
            );
        }
        let witness_count = reports.len();
        for logged in &entries.records {
            let report = create_report(
                logged.key_index,
                logged.signature,
                &logged.record,
                logged.vote_status,
            )?;
            if !reports[..witness_count].contains(&report) {
                self.signatures.push(
                    logged.record.to_message(&view.network),
                    [(report.key, logged.signature)],
                );
                reports.push(report);
            }
        }
        Ok(reports)
    }

    /// Only a bound output is usable, whatever else the votes would pass.
    fn assess_outputs(
        &mut self,
        resolved: &ResolvedAction<'_>,
    ) -> Result<Vec<Status>, EvidenceError> {
        let mut statuses = Vec::new();
        for name in resolved.recipe.list_output_names() {
            let mut status = None;
            for (binding, policy) in resolved
                .entries
                .bindings
                .iter()
                .zip(&resolved.entries.binding_policies)
            {
                if binding.outputs.contains_key(name)
                    && !status.as_ref().is_some_and(Status::is_usable)
                {
                    let result = self.assess_binding(resolved, binding, *policy, name)?;
                    status = status.filter(|_| !result.is_usable()).or(Some(result));
                }
            }
            statuses.push(status);
        }
        if statuses.iter().all(Option::is_some) {
            return Ok(statuses.into_iter().flatten().collect());
        }
        let bindings = resolved.entries.bindings.iter();
        let bound_outputs: BTreeMap<_, _> =
            bindings.flat_map(|each| each.outputs.clone()).collect();
        let names = resolved.recipe.list_output_names();
        let unbound_outputs = names
            .clone()
            .filter(|name| !bound_outputs.contains_key(*name));
        let [rule, latest_rule] = self.get_current_rules(resolved)?;
        let judge = resolved
            .create_judge(&rule)
            .with_later_rule(&latest_rule)
            .with_repeats(&resolved.repeats);
        let decision = judge.decide_action(&ActionVotes {
            action: resolved.action,
            votes: &resolved.votes,
            bound_outputs: &bound_outputs,
            unbound_outputs: &Vec::from_iter(unbound_outputs.cloned()),
            skips_serial: resolved.recipe.skips_serial,
            skips_repeats: true,
        });
        let assess_unbound = |name| match decision {
            Decision::Failed => Status::Failed,
            Decision::Inconclusive => Status::Inconclusive,
            _ if judge.is_disputed(&resolved.votes, Level::Base, name) => Status::Disputed,
            _ => Status::Pending,
        };
        Ok(statuses
            .into_iter()
            .zip(names)
            .map(|(status, name)| status.unwrap_or_else(|| assess_unbound(name)))
            .collect())
    }

    /// `target_policy` is that at the index of `binding`, so that no amendment withdraws an acceptance.
    fn assess_binding(
        &mut self,
        resolved: &ResolvedAction<'_>,
        binding: &Binding,
        target_policy: DrawPolicy,
        name: &OutputName,
    ) -> Result<Status, EvidenceError> {
        let content = binding.outputs[name];
        let is_disputed = |judge: Judge<'_>| {
            judge
                .with_repeats(&resolved.repeats)
                .is_disputed(&resolved.votes, Level::Base, name)
        };
        if (content.is_local() || binding.level == Level::Serial)
            && !self.check_draw_rule(resolved, target_policy, is_disputed)?
        {
            let rule = format!(
                "{}, as a proof of the dispute",
                resolved.describe_draw_rule()
            );
            return Ok(Status::BelowPolicy { rule });
        }
        match content {
            Content::Local(action) if action == resolved.action => Ok(Status::BuiltLocally),
            Content::Local(action) => Err(EvidenceError::Malformed(format!(
                "a binding of action {} names the local output of action {action}",
                resolved.action
            ))),
            _ => Ok(
                match self.find_unmet_rule(resolved, binding.level, &binding.outputs)? {
                    Some(rule) => Status::BelowPolicy { rule },
                    None => Status::Accepted {
                        output: content.get_blob(),
                    },
                },
            ),
        }
    }

    /// Version 1 accepts any output whose vouchers pass, the one that the log fixed first.
    fn assess_v1_output(&mut self, resolved: &ResolvedAction<'_>) -> Result<Status, EvidenceError> {
        let name = OutputName::get_default();
        let runs = resolved
            .records
            .iter()
            .filter_map(RecordReport::get_vouched_outputs);
        let blobs = resolved
            .entries
            .get_v1_output()
            .into_iter()
            .chain(runs.filter_map(|run| run.get_default()));
        let mut seen_blobs = BTreeSet::new();
        let mut first_unmet_rule = None;
        for blob in blobs.filter(|blob| seen_blobs.insert(*blob)) {
            let outputs = [(name.clone(), Content::Blob(blob))].into();
            match self.find_unmet_rule(resolved, Level::Base, &outputs)? {
                None => return Ok(Status::Accepted { output: Some(blob) }),
                Some(rule) => first_unmet_rule.get_or_insert(rule),
            };
        }
        let [rule, latest_rule] = self.get_current_rules(resolved)?;
        let judge = resolved.create_judge(&rule).with_later_rule(&latest_rule);
        Ok(
            match (
                judge.judge_output(&resolved.votes, Level::Base, name),
                first_unmet_rule,
            ) {
                (Verdict::Disputed, _) => Status::Disputed,
                (Verdict::Accepted { .. }, Some(rule)) => Status::BelowPolicy { rule },
                (_, Some(rule)) if !resolved.entries.bindings.is_empty() => {
                    Status::BelowPolicy { rule }
                }
                (Verdict::Failed, _) => Status::Failed,
                (Verdict::Inconclusive, _) => Status::Inconclusive,
                _ => Status::Pending,
            },
        )
    }

    /// Describes the first rule of the policy that the vouchers of all `outputs` do not satisfy.
    fn find_unmet_rule(
        &mut self,
        resolved: &ResolvedAction<'_>,
        level: Level,
        outputs: &BTreeMap<OutputName, Content>,
    ) -> Result<Option<String>, EvidenceError> {
        let passes = |judge: Judge<'_>| {
            judge
                .check_outputs(&resolved.votes, level, outputs)
                .is_some()
        };
        if self.policy.draw.is_some()
            && !self.check_draw_rule(resolved, resolved.target_policy, passes)?
        {
            return Ok(Some(resolved.describe_draw_rule()));
        }
        Ok(self.policy.rules.iter().find_map(|rule| {
            let pinned = resolved.records.iter().filter(|record| {
                rule.root_keys.contains(&record.root_key) && record.vouches_for(level, outputs)
            });
            let count = BTreeSet::from_iter(pinned.map(|record| record.operator)).len();
            (count < rule.threshold as usize).then(|| {
                format!(
                    "rule {:?} ({count} of {} required operators vouch)",
                    rule.name, rule.threshold
                )
            })
        }))
    }

    /// Also tries the count clause of later rosters. Their set only grows with the log, so a change of
    /// the roster never withdraws an acceptance or a dispute proof.
    fn check_draw_rule(
        &mut self,
        resolved: &ResolvedAction<'_>,
        target_policy: DrawPolicy,
        passes: impl Fn(Judge<'_>) -> bool,
    ) -> Result<bool, EvidenceError> {
        let draw = &resolved.draw;
        let rule = self.get_rule(
            draw.seed,
            draw.roster_sequence,
            resolved.recipe,
            target_policy,
        )?;
        let judge = resolved.create_judge(&rule);
        if passes(judge) {
            return Ok(true);
        }
        if resolved.votes.len() <= rule.colluder_count() {
            return Ok(false);
        }
        let (sequences, is_complete) = self
            .view
            .rosters
            .list_later_sequences(draw.roster_sequence, &resolved.entries.leaf_indexes);
        let later_rules = self.list_rules(resolved, target_policy, sequences)?;
        let has_passed = later_rules
            .iter()
            .any(|later_rule| passes(judge.with_later_rule(later_rule)));
        // The log confirms a refusal by the action's votes, and not by its rosters.
        if !has_passed && !is_complete {
            return Err(EvidenceError::Malformed(format!(
                "it lacks a later roster by which action {} may pass",
                resolved.action
            )));
        }
        Ok(has_passed)
    }

    /// Returns the rules of the rosters `sequences`, newest first.
    fn list_rules(
        &mut self,
        resolved: &ResolvedAction<'_>,
        target_policy: DrawPolicy,
        sequences: BTreeSet<u32>,
    ) -> Result<Vec<Arc<DrawRule>>, EvidenceError> {
        let get_rule =
            |sequence| self.get_rule(resolved.draw.seed, sequence, resolved.recipe, target_policy);
        sequences.into_iter().rev().map(get_rule).collect()
    }
}

impl ResolvedAction<'_> {
    fn create_judge<'a>(&self, rule: &'a DrawRule) -> Judge<'a> {
        rule.create_judge(self.draw.seed, self.action)
    }

    fn describe_draw_rule(&self) -> String {
        format!("the draw rule with {}", self.draw.rule)
    }
}
