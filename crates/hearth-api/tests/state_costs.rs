//! Counts the rows that reports and records read and write.

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use hearth_api::status::ReleaseQuery;
use hearth_api::{list_regressions, report_release};
use hearth_core::*;
use hearth_state::fixture::{UnsignedLog, wrap_unsigned};
use hearth_state::{MemoryStore, State, Store, StoreError};

const PACKAGE_COUNT: usize = 400;
const YANK_COUNT: usize = 10;

#[derive(Default)]
struct CountingStore {
    rows: MemoryStore,
    read_count: Cell<usize>,
    written_bytes: usize,
}

impl Store for CountingStore {
    fn read_row<T>(
        &self,
        key: &[u8; 33],
        decode: impl FnOnce(&[u8]) -> T,
    ) -> Result<Option<T>, StoreError> {
        self.read_count.set(self.read_count.get() + 1);
        self.rows.read_row(key, decode)
    }

    fn write_row(&mut self, key: [u8; 33], value: Option<Vec<u8>>) {
        self.written_bytes += value.as_ref().map_or(0, Vec::len);
        self.rows.write_row(key, value);
    }

    fn list_keys(&self, table: u8) -> Result<Vec<[u8; 33]>, StoreError> {
        self.rows.list_keys(table)
    }
}

fn replay_log(log: &UnsignedLog) -> State<CountingStore> {
    let mut state = State::open(&log.genesis, CountingStore::default()).unwrap();
    for entry in &log.entries {
        state.apply_entry(entry).unwrap();
    }
    state
}

type Guard<'a> = std::cell::RefMut<'a, State<CountingStore>>;

/// Returns the result of `report` on cold caches, and the rows that it read. It panics if `report`
/// takes two locks at once, or reads more than the list of yanks under one.
fn count_reads<T>(
    log: &UnsignedLog,
    report: impl for<'a> FnOnce(&dyn Fn() -> Guard<'a>) -> T,
) -> (T, usize) {
    let store = std::mem::take(replay_log(log).save());
    let state = RefCell::new(State::open(&log.genesis, store).unwrap());
    state.borrow().get_store().read_count.take();
    let total_count = Cell::new(0);
    let lock_state = || {
        let state = state.borrow_mut();
        let read_count = state.get_store().read_count.take();
        assert!(
            read_count <= 2 * YANK_COUNT,
            "{read_count} rows under one lock"
        );
        total_count.set(total_count.get() + read_count);
        state
    };
    let result = report(&lock_state);
    drop(lock_state());
    (result, total_count.get())
}

fn get_name(index: usize) -> PackageName {
    format!("package-{index}").parse().unwrap()
}

fn create_log() -> UnsignedLog {
    UnsignedLog::new(&[1; 5], (0..5).map(OperatorId), DrawPolicy::DEFAULT).unwrap()
}

/// Each package needs the previous one at run time, and the first has `version`.
fn publish_chain(log: &mut UnsignedLog, channel: &str, version: &str) {
    let create_package = |index: usize| {
        let previous = index.checked_sub(1).map(get_name);
        let job = Job::Synthetic(SyntheticJob::default());
        let recipe = Recipe {
            dependencies: previous
                .iter()
                .map(|name| (name.as_str().parse().unwrap(), DependencyKind::Runtime))
                .collect(),
            ..Recipe::new(get_name(index), if index == 0 { version } else { "1" }, job)
        };
        Arc::new(recipe.into())
    };
    let packages = Vec::from_iter((0..PACKAGE_COUNT).map(create_package));
    log.append_release(&channel.parse().unwrap(), &packages, true)
        .unwrap();
}

fn create_blob(index: usize) -> BlobRef {
    BlobRef::from_nar(&index.to_le_bytes())
}

/// Has three operators vouch for `create_blob(index)` on the channel `stable`.
fn build_package(log: &mut UnsignedLog, index: usize) -> ActionId {
    let channel = "stable".parse().unwrap();
    let platform = Platform::get_host();
    let member = log.state.find_member(&channel, &get_name(index), &platform);
    let id = member.unwrap().unwrap().1;
    let action = log.state.find_candidate(&id).unwrap().unwrap().action;
    let schedule_index = log.state.get_size();
    let schedule = Schedule {
        actions: vec![(id, action)],
        ..Schedule::default()
    };
    log.append_schedule(schedule).unwrap();
    log.append_seed(schedule_index, Seed([0; 32])).unwrap();
    for key in 0..3 {
        append_record(log, key, action, index);
    }
    action
}

fn append_record(log: &mut UnsignedLog, key: u32, action: ActionId, variant: usize) {
    let outputs = create_blob(variant).into();
    let record = Record::new(action, Level::Base, Outcome::Success { outputs });
    log.append_record(KeyIndex(key), record).unwrap();
}

fn create_built_log() -> UnsignedLog {
    let mut log = create_log();
    publish_chain(&mut log, "stable", "1");
    for index in 0..PACKAGE_COUNT {
        build_package(&mut log, index);
    }
    log
}

fn append_yank(log: &mut UnsignedLog, channel: &str, index: usize, version: &str) {
    let advisory = Advisory {
        channel: channel.parse().unwrap(),
        package: get_name(index),
        version: version.to_owned(),
        is_yanked: true,
        issued_at_ms: 0,
        message: String::new(),
    };
    log.append(Entry::Advisory(wrap_unsigned(advisory)))
        .unwrap();
}

#[test]
fn status_reads_a_build_graph_once_at_most_and_never_under_one_lock() {
    let mut log = create_built_log();
    for index in PACKAGE_COUNT - YANK_COUNT..PACKAGE_COUNT {
        // Every second yank names a file that the package does not have.
        let digits = create_blob(index + index % 2).id.to_string();
        append_yank(&mut log, "stable", index, &format!("1+build.{digits:.16}"));
    }
    let check_status = |log: &UnsignedLog, package, max_read_count| {
        let query = ReleaseQuery {
            sequence: Some(1),
            package,
            ..ReleaseQuery::default()
        };
        let channel = "stable".parse().unwrap();
        let platform = Platform::get_host();
        let (status, read_count) = count_reads(log, |lock_state| {
            report_release(lock_state, &channel, &query, &platform)
        });
        assert_eq!(status.unwrap().unwrap().yanks.len(), YANK_COUNT / 2);
        assert!(read_count <= max_read_count, "{read_count} rows");
    };
    check_status(&log, None, 20 * YANK_COUNT);
    check_status(&log, Some(get_name(PACKAGE_COUNT - 1)), 6 * PACKAGE_COUNT);
    publish_chain(&mut log, "stable", "2");
    check_status(&log, None, 6 * PACKAGE_COUNT);
}

#[test]
fn regressions_cost_no_more_than_the_yanked_and_unfinished_packages() {
    let check_regressions = |log: &UnsignedLog, expected_count, max_read_count| {
        let [source, target] = ["staging", "stable"].map(|name| name.parse().unwrap());
        let (regressions, read_count) = count_reads(log, |lock_state| {
            list_regressions(lock_state, (&source, 1), &target)
        });
        assert_eq!(regressions.unwrap().count, expected_count);
        assert!(read_count <= max_read_count, "{read_count} rows");
    };
    let mut log = create_built_log();
    publish_chain(&mut log, "staging", "2");
    check_regressions(&log, PACKAGE_COUNT, 3 * PACKAGE_COUNT);

    let mut log = create_built_log();
    publish_chain(&mut log, "staging", "1");
    append_yank(&mut log, "stable", PACKAGE_COUNT - 1, "0.9");
    check_regressions(&log, 0, 3 * PACKAGE_COUNT);
    append_yank(&mut log, "staging", PACKAGE_COUNT - 5, "1");
    check_regressions(&log, 5, 3 * PACKAGE_COUNT);
    // The index no longer has release 1.
    publish_chain(&mut log, "staging", "2");
    check_regressions(&log, 5, 6 * PACKAGE_COUNT);
}

#[test]
fn a_record_does_not_rewrite_a_large_row() {
    let mut log = create_log();
    publish_chain(&mut log, "stable", "1");
    let action = build_package(&mut log, 0);
    for variant in 0..2_000 {
        append_record(&mut log, 0, action, variant);
    }
    let mut state = replay_log(&log);
    state.get_store_mut().written_bytes = 0;
    append_record(&mut log, 0, action, 2_000);
    state.apply_entry(log.entries.last().unwrap()).unwrap();
    assert_eq!(state.get_store().written_bytes, 0);
    let state = State::open(&log.genesis, std::mem::take(state.save())).unwrap();
    assert_eq!(
        state.get_action(&action).unwrap(),
        log.state.get_action(&action).unwrap()
    );
}
