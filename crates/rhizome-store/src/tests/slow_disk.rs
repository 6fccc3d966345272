//! Which syncs overlap and which are shared, on a disk whose syncs end only when the test says so.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use parking_lot::{Condvar, Mutex};

use super::fake_disk::Failure;
use super::{FakeDisk, TestBlock, story};
use crate::log::{LOG, MIRROR};
use crate::{Disk, Label, RECORDS_KEPT, Store, Writable};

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
