//! One workload, broken at every single disk operation in turn, and judged by what a client saw.

use std::collections::BTreeSet;
use std::io;

use rhizome_mesh::CutOff;

use super::fake_disk::{Failure, FakeDisk, Survivors};
use super::{TestBlock, delivered, entries, open, story, try_open};
use crate::Store;
use crate::entry::{Cursor, Entry};
use crate::log::LOG;
use crate::record::SLOT;

#[derive(Clone, Copy)]
enum Step {
    WriteAhead(u64),
    /// Chunks of another block for the same height.
    WriteWrong(u64),
    Sign(u64),
    Deliver(u64),
    Prune(u64),
    CutOff(u8),
}

const LAST_HEIGHT: u64 = 15;
const WORKLOAD: &[Step] = {
    use Step::*;
    #[rustfmt::skip]
    let steps = &[
        WriteAhead(1), Deliver(1), CutOff(1), WriteAhead(3), WriteWrong(2), Deliver(3), Deliver(2),
        Sign(15), Sign(4), WriteWrong(4), Deliver(4), WriteWrong(4), Prune(6), Deliver(7), Deliver(3),
        Deliver(9), CutOff(2), Deliver(10), WriteAhead(11), Deliver(11), Deliver(12), Deliver(8),
        Deliver(13), Deliver(14), Deliver(15),
    ];
    steps
};

/// Everything that the store has told anyone.
#[derive(Default)]
struct Witness {
    cursor: Option<Cursor>,
    delivered: BTreeSet<u64>,
    missed: BTreeSet<u64>,
    signed: BTreeSet<u64>,
    cut_off: BTreeSet<u8>,
}

impl Witness {
    /// Runs the workload from its start, as the mesh offers everything again after a restart.
    /// A step that fails is tried once more, and the run stops if that fails too.
    fn run(&mut self, store: &Store) {
        self.look(store);
        for &step in WORKLOAD {
            if self.take(step, store).or_else(|_| self.take(step, store)).is_err() {
                return;
            }
        }
    }

    fn take(&mut self, step: Step, store: &Store) -> io::Result<()> {
        let ahead = |block: TestBlock| {
            store.write_ahead(block.header.height, &[block.chunk(2), block.chunk(0)]);
            Ok(())
        };
        let result = match step {
            Step::WriteAhead(height) => ahead(TestBlock::at(height)),
            Step::WriteWrong(height) => ahead(TestBlock::version(height, 1)),
            Step::Sign(height) if height <= store.ledger().floor() => Ok(()),
            Step::Sign(height) => {
                let block = TestBlock::at(height);
                store.sign(&block.header, &block.bytes).inspect(|()| self.signed.extend([height]))
            }
            Step::Deliver(height) => TestBlock::at(height).deliver(store),
            Step::Prune(height) => store.prune(height),
            Step::CutOff(peer) => store
                .record_cut_off(&CutOff {
                    key: [peer; 32].into(),
                    reason: "bad piece".into(),
                    bad_pieces: 1,
                })
                .inspect(|()| self.cut_off.extend([peer])),
        };
        self.look(store);
        result
    }

    /// Reads on from its cursor, and checks all that it was ever told.
    fn look(&mut self, store: &Store) {
        for entry in entries(store, self.cursor).expect("a cursor that was handed out stays good") {
            self.cursor = Some(entry.cursor());
            match entry {
                Entry::Delivered(delivery) => {
                    assert!(
                        self.delivered.insert(delivery.height),
                        "{} was delivered twice",
                        delivery.height
                    );
                    assert!(!self.missed.contains(&delivery.height), "a gap is final");
                    assert_eq!(delivery.seq, self.delivered.len() as u64);
                }
                Entry::Gap(gap) => {
                    assert!((gap.from..=gap.to).all(|height| !self.knows(height)), "{gap:?}");
                    self.missed.extend(gap.from..=gap.to);
                }
                other => panic!("no step records {other:?}"),
            }
        }
        let floor = store.ledger().floor();
        self.delivered
            .range(floor + 1..)
            .for_each(|&height| TestBlock::at(height).assert_held(store));
        assert!(
            (1..=floor).all(|height| self.knows(height)),
            "the floor passed a height in silence"
        );
        for &height in self.signed.difference(&self.delivered) {
            assert_eq!(store.ledger().signed(height), Some(&TestBlock::at(height).header));
        }
        for &peer in &self.cut_off {
            assert!(store.ledger().cut_offs().any(|cut_off| cut_off.key == [peer; 32].into()));
        }
    }

    fn knows(&self, height: u64) -> bool {
        self.delivered.contains(&height) || self.missed.contains(&height)
    }

    /// Starts a node on a disk that works, and lets it finish the workload.
    fn finish(mut self, disk: &FakeDisk) {
        disk.heal();
        let (store, found) = try_open(disk).unwrap();
        assert_eq!(found.lost, []);
        self.look(&store);
        for &height in self.signed.difference(&self.delivered) {
            let block = TestBlock::at(height);
            assert!(found.unfinished.contains(&(block.header, block.bytes)));
        }
        self.run(&store);
        assert!((1..=LAST_HEIGHT).all(|height| self.knows(height)));
        assert_eq!(store.ledger().heights().collect::<Vec<_>>(), [13, 14, 15]);
    }

    fn run_until(&mut self, disk: &FakeDisk, operations: u64, failure: Failure) {
        disk.fail_after(operations, failure);
        if let Ok((store, _)) = try_open(disk) {
            self.run(&store);
        }
    }
}

fn every_operation() -> std::ops::RangeInclusive<u64> {
    let disk = FakeDisk::default();
    Witness::default().run(&open(&disk));
    assert!(disk.operations() > 200);
    0..=disk.operations()
}

#[test]
fn power_loss_at_any_point_neither_repeats_nor_loses_a_delivery() {
    for at in every_operation() {
        for survivors in (0..6).map(Survivors::Drawn).chain([Survivors::None]) {
            let (disk, mut witness) = (FakeDisk::default(), Witness::default());
            witness.run_until(&disk, at, Failure::Forever);
            disk.lose_power(survivors);
            witness.finish(&disk);
        }
    }
}

/// What the killed process wrote is visible to the next, which must not show it before it is durable.
#[test]
fn a_kill_at_any_point_and_then_power_loss_during_recovery_loses_nothing() {
    for at in every_operation() {
        for later in 0..20 {
            let (disk, mut witness) = (FakeDisk::default(), Witness::default());
            witness.run_until(&disk, at, Failure::Forever);
            witness.run_until(&disk, later, Failure::Forever);
            disk.lose_power(if later % 2 == at % 2 {
                Survivors::None
            } else {
                Survivors::Drawn(at)
            });
            witness.finish(&disk);
        }
    }
}

#[test]
fn an_error_at_any_point_and_then_power_loss_gives_no_false_delivery() {
    for at in every_operation() {
        for steps in (1..=WORKLOAD.len()).step_by(2) {
            let (disk, mut witness) = (FakeDisk::default(), Witness::default());
            disk.fail_after(at, Failure::Once);
            if let Ok((store, _)) = try_open(&disk) {
                for &step in &WORKLOAD[..steps] {
                    witness.take(step, &store).or_else(|_| witness.take(step, &store)).unwrap();
                }
            }
            disk.lose_power(Survivors::None);
            witness.finish(&disk);
        }
    }
}

/// A record whose sync failed may still be found after a restart, and then it must have its block.
#[test]
fn a_block_whose_record_is_in_doubt_is_not_discarded() {
    for at in 0..12 {
        let disk = FakeDisk::default();
        let store = open(&disk);
        disk.fail_after(at, Failure::Once);
        let _ = TestBlock::at(1).deliver(&store);
        store.discard(1);
        disk.heal();
        Witness::default().look(&open(&disk));
    }
}

/// A second try puts the chunks in order, and must not do so under the first try's record.
#[test]
fn a_block_whose_record_is_in_doubt_is_not_rearranged() {
    for (at, later) in (0..12).flat_map(|at| (0..24).map(move |later| (at, later))) {
        let (disk, block) = (FakeDisk::default(), TestBlock::at(1));
        let store = open(&disk);
        store.write_ahead(1, &[block.chunk(2), block.chunk(0)]);
        for (operations, failure) in [(at, Failure::Once), (later, Failure::Forever)] {
            disk.fail_after(operations, failure);
            let _ = block.deliver(&store);
        }
        disk.heal();
        Witness::default().look(&open(&disk));
    }
}

#[test]
fn signing_leaves_a_block_readable_whatever_order_its_chunks_came_in() {
    for was_delivered in [false, true] {
        let (disk, block) = (FakeDisk::default(), TestBlock::at(1));
        let store = open(&disk);
        store.write_ahead(1, &[3, 1, 2, 0].map(|index| block.chunk(index)));
        if was_delivered {
            block.deliver(&store).unwrap();
        }
        store.sign(&block.header, &block.bytes).unwrap();
        disk.lose_power(Survivors::None);
        let (store, found) = try_open(&disk).unwrap();
        match was_delivered {
            true => block.assert_held(&store),
            false => assert_eq!(found.unfinished, [(block.header, block.bytes)]),
        }
    }
}

/// A loss of power can keep a batch's later records and not its earlier ones. That must not look
/// like damage, which would void the cursors that clients hold.
#[test]
fn power_loss_while_records_share_a_sync_leaves_their_beginning_and_every_cursor() {
    let mut lengths = BTreeSet::new();
    for seed in 0..3000 {
        let (disk, store) = delivered([1]);
        let cursor = entries(&store, None).unwrap()[0].cursor();
        // The write succeeds, and the sync never returns.
        disk.fail_after(1, Failure::Forever);
        store
            .record(|changes| [3, 5, 7].into_iter().for_each(|at| changes.prune(at, at)))
            .unwrap_err();
        disk.lose_power(Survivors::Drawn(seed));
        disk.heal();

        let store = open(&disk);
        lengths.insert(entries(&store, Some(cursor)).expect("the cursor stays good").len());
        assert!("1 gap(2-3) gap(4-5) gap(6-7)".starts_with(&story(&store)));
    }
    assert!(lengths.len() > 2, "{lengths:?}");
}

/// The threads' order is left to chance, so each failure meets other batches in each run.
#[test]
fn power_loss_while_threads_deliver_side_by_side_neither_repeats_nor_loses_a_delivery() {
    for (at, failure) in (0..90).flat_map(|at| [(at, Failure::Once), (at, Failure::Forever)]) {
        let (disk, store) = delivered([]);
        disk.fail_after(at, failure);
        let confirmed: Vec<_> = std::thread::scope(|scope| {
            let deliver = |height| {
                let (block, store) = (TestBlock::at(height), &store);
                store.write_ahead(height, &[block.chunk(2)]);
                let chunks = [0, 1, 2, 3].map(|index| block.chunk(index).1);
                scope.spawn(move || {
                    store.deliver(&block.header, &chunks, &block.manifests).map(|()| height)
                })
            };
            let threads = [1, 2, 3, 4, 7, 9].map(deliver);
            threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
        });
        let mut witness = Witness::default();
        witness.look(&store);
        assert!(confirmed.iter().all(|height| witness.delivered.contains(height)));
        disk.lose_power(Survivors::Drawn(at));
        disk.heal();
        witness.look(&open(&disk));
    }
}

#[test]
fn a_mirror_whose_sync_failed_is_written_again() {
    let (disk, store) = delivered([]);
    disk.fail_after(3, Failure::Once);
    store.prune(1).unwrap_err();
    store.prune(1).unwrap();
    disk.lose_power(Survivors::None);
    disk.tamper(LOG, Vec::clear);
    assert_eq!(story(&open(&disk)), "gap(1-1)");
}

/// What a failed sync left behind can be read, and the next sync succeeds without writing it.
#[test]
fn a_record_whose_sync_failed_is_not_shown_after_a_restart_on_a_full_disk() {
    for at in 0..12 {
        let ((disk, store), mut witness) = (delivered([1]), Witness::default());
        disk.fail_after(at, Failure::Once);
        let _ = TestBlock::at(2).deliver(&store);
        disk.heal();
        disk.set_full(true);
        witness.look(&open(&disk));
        disk.lose_power(Survivors::None);
        disk.set_full(false);
        witness.look(&open(&disk));
    }
}

#[test]
fn a_record_whose_syncs_both_failed_is_durable_once_a_restart_shows_it() {
    use crate::Disk;

    let ((disk, store), mut witness) = (delivered([1]), Witness::default());
    let before = disk.backup();
    store.prune(5).unwrap();
    for name in [LOG, crate::log::MIRROR] {
        let file = before.open(name).unwrap();
        file.write_at(0, &disk.read(name, usize::MAX).unwrap()).unwrap();
        before.fail_after(0, Failure::Once);
        file.sync().unwrap_err();
    }
    before.set_full(true);
    assert_eq!(story(&open(&before)), "1 gap(2-5)");
    witness.look(&open(&before));
    before.lose_power(Survivors::None);
    witness.look(&open(&before));
}

#[test]
fn a_full_disk_records_a_cut_off_although_the_power_went_before_the_mirror_was_synced() {
    let (disk, store) = delivered([1]);
    disk.fail_after(3, Failure::Once);
    store.prune(1).unwrap_err();
    disk.lose_power(Survivors::None);
    disk.set_full(true);
    let cut_off = CutOff { key: [9; 32].into(), reason: "bad piece".into(), bad_pieces: 1 };
    open(&disk).record_cut_off(&cut_off).unwrap();
}

/// The start mends a mirror that is behind, and must not give it the records after the hole.
#[test]
fn a_torn_batch_voids_no_cursor_although_the_disk_is_too_full_to_rewrite_the_log() {
    let (disk, store) = delivered([1]);
    let cursor = entries(&store, None).unwrap()[0].cursor();
    disk.fail_after(1, Failure::Forever);
    store.record(|changes| [3, 5].into_iter().for_each(|at| changes.prune(at, at))).unwrap_err();
    disk.heal();
    disk.tamper(LOG, |file| file[2 * SLOT..3 * SLOT].fill(0));
    disk.set_full(true);
    for _ in 0..2 {
        assert_eq!(entries(&open(&disk), Some(cursor)), Ok(vec![]));
    }
}

#[test]
fn a_signing_that_fails_for_certain_is_never_found_after_a_restart() {
    let mut outcomes = BTreeSet::new();
    for (at, failure) in (0..12).flat_map(|at| [(at, Failure::Once), (at, Failure::Forever)]) {
        let ((disk, store), block) = (delivered([]), TestBlock::at(1));
        disk.fail_after(at, failure);
        let is_signed = store.sign(&block.header, &block.bytes).is_ok();
        disk.heal();
        let is_found = open(&disk).ledger().signed(1).is_some();
        assert!(store.may_have_signed(1) || !is_found, "{at} {failure:?}");
        assert!(store.may_have_signed(1) == is_signed || failure == Failure::Forever);
        outcomes.insert((is_signed, is_found));
    }
    assert_eq!(Vec::from_iter(outcomes), [(false, false), (false, true), (true, true)]);
}

#[test]
fn another_records_failure_puts_no_signature_in_doubt() {
    let ((disk, store), block) = (delivered([]), TestBlock::at(2));
    disk.fail_after(1, Failure::Forever);
    store.prune(1).unwrap_err();
    store.sign(&block.header, &block.bytes).unwrap_err();
    assert!(!store.may_have_signed(2));
}
