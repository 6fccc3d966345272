//! Which syncs overlap and which are shared, on a disk whose syncs end only when the test says so.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use parking_lot::{Condvar, Mutex};

use super::fake_disk::Failure;
use super::{FakeDisk, TestBlock, story};
use crate::log::{LOG, MIRROR};
use crate::{Disk, Fact, Label, RECORDS_KEPT, Store, Turns, Writable};

/// The names whose syncs are waiting, or `None` while syncs pass.
#[derive(Default)]
struct Gate(Mutex<Option<Vec<String>>>, Condvar);

struct Gated<T>(T, String, Arc<Gate>);

impl Gate {
    fn pass(&self, name: &str) {
        let mut waiting = self.0.lock();
        waiting.iter_mut().for_each(|names| names.push(name.trim_end_matches(".new").into()));
        let name = name.trim_end_matches(".new");
        self.1.wait_while(&mut waiting, |names| names.iter().flatten().any(|it| it == name));
    }

    /// Waits until just these syncs are waiting.
    #[track_caller]
    fn expect(&self, names: &[&str]) {
        self.until(|| {
            let mut waiting = self.0.lock().clone().unwrap_or_default();
            waiting.sort();
            waiting == names
        });
    }

    #[track_caller]
    fn until(&self, is_so: impl Fn() -> bool) {
        let began = Instant::now();
        while !is_so() {
            if began.elapsed() > Duration::from_secs(20) {
                panic!("these syncs are waiting: {:?}", self.open());
            }
            thread::sleep(Duration::from_millis(1));
        }
    }

    fn release(&self, prefix: &str) {
        self.0.lock().iter_mut().for_each(|names| names.retain(|name| !name.starts_with(prefix)));
        self.1.notify_all();
    }

    fn open(&self) -> Option<Vec<String>> {
        let waiting = self.0.lock().take();
        self.1.notify_all();
        waiting
    }
}

impl Disk for Gated<FakeDisk> {
    fn open(&self, name: &str) -> io::Result<Box<dyn Writable>> {
        Ok(Box::new(Gated(self.0.open(name)?, name.into(), self.2.clone())))
    }

    fn read_parts(&self, name: &str, parts: &[Range<usize>]) -> io::Result<Vec<u8>> {
        self.0.read_parts(name, parts)
    }

    fn list(&self, dir: &str) -> io::Result<Vec<(String, u64)>> {
        self.0.list(dir)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn sync_dir(&self, dir: &str) -> io::Result<()> {
        self.2.pass(dir);
        self.0.sync_dir(dir)
    }
}

impl Writable for Gated<Box<dyn Writable>> {
    fn write_at(&self, offset: usize, bytes: &[u8]) -> io::Result<()> {
        self.0.write_at(offset, bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.2.pass(&self.1);
        self.0.sync()
    }
}

fn gated_store() -> (FakeDisk, Arc<Gate>, Store) {
    let (disk, gate) = (FakeDisk::default(), Arc::<Gate>::default());
    let gated = Gated(disk.clone(), String::new(), gate.clone());
    let (store, _) =
        Store::open(gated, Label::new([1; 32], [2; 32].into()), RECORDS_KEPT, [0; 32]).unwrap();
    *gate.0.lock() = Some(Vec::new());
    (disk, gate, store)
}

fn deliver(store: &Store, height: u64) -> io::Result<()> {
    let block = TestBlock::at(height);
    store.deliver(&block.header, &[0, 1, 2, 3].map(|index| block.chunk(index).1), &block.manifests)
}

#[test]
fn a_delivery_waits_for_two_syncs_in_a_row_since_the_mirrors_overlaps() {
    let (_, gate, store) = gated_store();
    thread::scope(|scope| {
        let delivery = scope.spawn(|| {
            (0..3).for_each(|index| store.write_ahead(2, &[TestBlock::at(2).chunk(index)]));
            deliver(&store, 2)
        });
        gate.expect(&["blocks", "blocks/2", "blocks/2"]);
        gate.release("blocks");
        gate.expect(&[LOG, MIRROR]);
        gate.release(LOG);
        gate.expect(&[MIRROR]);
        assert_eq!(story(&store), "");
        gate.release(MIRROR);
        gate.until(|| delivery.is_finished());
        gate.open();
    });
    assert_eq!(story(&store), "2");
}

#[test]
fn blocks_that_are_ready_during_a_sync_of_the_log_share_the_next_and_fail_with_it() {
    for fails in [false, true] {
        let (disk, gate, store) = gated_store();
        let results = thread::scope(|scope| {
            let store = &store;
            let threads = [1, 2, 3, 4].map(|height| {
                let thread = scope.spawn(move || deliver(store, height));
                let file = format!("blocks/{height}");
                gate.expect(&["blocks", &file, LOG, MIRROR][..if height == 1 { 2 } else { 4 }]);
                gate.release("blocks");
                gate.expect(&[LOG, MIRROR]);
                gate.until(|| store.commits.waiting_records() as u64 == height - 1);
                thread
            });
            if fails {
                disk.fail_after(0, Failure::Once);
                gate.open();
            } else {
                gate.release("deliveries");
                gate.until(|| threads[0].is_finished());
                gate.expect(&[LOG, MIRROR]);
                assert_eq!(story(store), "1");
                gate.release("deliveries");
                gate.until(|| threads.iter().all(|thread| thread.is_finished()));
                gate.open();
            }
            threads.map(|thread| thread.join().unwrap().is_ok())
        });
        assert_eq!(results, [!fails; 4]);
        assert_eq!(story(&store), if fails { "" } else { "1 2 3 4" });
        [4, 3].into_iter().for_each(|height| deliver(&store, height).unwrap());
        assert_eq!(story(&super::open(&disk)), if fails { "4 3" } else { "1 2 3 4" });
    }
}

#[test]
fn files_that_are_made_during_two_syncs_of_the_directory_share_the_next_and_fail_with_it() {
    for fails in [false, true] {
        let (disk, gate, store) = gated_store();
        let mut namings = [1, 2, 2, 2].map(|syncs| {
            let naming = store.namings.start(&store.disk);
            gate.expect(&vec!["blocks"; syncs]);
            naming
        });
        gate.release("blocks");
        assert!(namings[..2].iter_mut().all(|naming| naming.finish().is_ok()));
        gate.expect(&["blocks"]);
        assert!(namings[2..].iter().all(|naming| naming.is_running()));
        if fails {
            disk.fail_after(0, Failure::Once);
        }
        gate.release("blocks");
        assert!(namings[2..].iter_mut().all(|naming| naming.finish().is_err() == fails));
    }
}

#[test]
fn signings_overlap_and_their_records_keep_the_order_of_their_turns() {
    let (_, gate, store) = gated_store();
    let (store, mut turns) = (&store, Turns::default());
    let signed = || Vec::from_iter(store.ledger().unfinished().map(|header| header.height));
    thread::scope(|scope| {
        let threads = [1, 2, 3].map(|height| {
            let (block, turn) = (TestBlock::at(height), turns.take());
            scope.spawn(move || store.sign_in_turn(&block.header, &block.bytes, turn).unwrap())
        });
        let only_files_wait = |files: &[&str]| {
            gate.until(|| {
                gate.0.lock().iter_mut().for_each(|names| names.retain(|name| name != "blocks"));
                gate.1.notify_all();
                let mut waiting = gate.0.lock().clone().unwrap_or_default();
                waiting.sort();
                waiting == files
            });
        };
        only_files_wait(&["blocks/1", "blocks/2", "blocks/3"]);
        ["blocks/3", "blocks/2"].into_iter().for_each(|file| gate.release(file));
        thread::sleep(Duration::from_millis(100));
        only_files_wait(&["blocks/1"]);
        assert_eq!(store.commits.waiting_records(), 0);
        gate.release("blocks/1");
        only_files_wait(&[LOG, MIRROR]);
        assert!(signed().is_empty() && !threads.iter().any(|thread| thread.is_finished()));
        gate.open();
    });
    let records = store.ledger().records();
    let heights = records.iter().filter_map(|record| match &record.fact {
        Fact::Signed(header) => Some(header.height),
        _ => None,
    });
    assert_eq!(Vec::from_iter(heights), [1, 2, 3]);
}

#[test]
fn a_change_that_a_staged_record_makes_needless_is_not_done_until_that_is_durable() {
    let (disk, gate, store) = gated_store();
    thread::scope(|scope| {
        let first = scope.spawn(|| store.prune(1));
        gate.expect(&[LOG, MIRROR]);
        let second = store.record(|changes| {
            changes.prune(1, 1);
            disk.fail_after(0, Failure::Once);
            gate.open();
        });
        assert!(first.join().unwrap().is_err() && second.is_err());
    });
}
