//! A publish, a handover and a pruning in which each operation of the disk fails in turn, reads included.

use std::io;
use std::sync::LazyLock;

use rhizome_mesh::{Conflict, Roster};
use rustix::io::Errno;

use super::fake_disk::{Failure, FakeDisk, Survivors};
use super::rosters::{outline, roster};
use super::{TestBlock, delivered, story, try_open};
use crate::{Disk, Segment, Store};

static ROSTER: LazyLock<Roster> = LazyLock::new(|| roster(3));
static CASE: LazyLock<Conflict> = LazyLock::new(|| rhizome_mesh::fixtures::conflict(1, 3, 0));

/// A call that the node repeats until it succeeds.
type Step = fn(&Store) -> io::Result<()>;

fn with_block(
    (height, version): (u64, u8),
    write: impl FnOnce(&crate::Header, &[bytes::Bytes], &[bytes::Bytes]) -> io::Result<()>,
) -> io::Result<()> {
    let TestBlock { header, bytes, manifests } = TestBlock::version(height, version);
    write(&header, &[bytes], &manifests)
}

/// All that a node would conclude from this disk, a line for each thing. It also gives the names of the block files.
fn conclusions(disk: &FakeDisk) -> (Vec<String>, Vec<String>) {
    let disk = disk.backup();
    let (store, found) = try_open(&disk).unwrap();
    let names = (1..=5).flat_map(|at| [0, 1].map(|version| TestBlock::version(at, version)));
    let blocks = names.map(|block| block.header.name()).flat_map(|name| {
        let is_confirmed = store.ledger().is_confirmed(name);
        [
            format!("{:?}", (store.read_named(name), store.read_signed(name))),
            is_confirmed.to_string(),
        ]
    });
    let numbers = {
        let ledger = store.ledger();
        (ledger.seq(), ledger.floor())
    };
    let others = [
        format!("{numbers:?} {:?} {:?}", found.lost, found.lost_inherited),
        format!("{:?}", found.segments),
        format!("{:?}", found.epoch),
        format!("{:?}", outline(&store)),
        format!("{:?}", store.evidence().unwrap()),
    ];
    let files = disk.list("blocks").unwrap().into_iter().map(|(name, _)| name);
    (blocks.chain(others).collect(), files.collect())
}

fn sweep(steps: &[Step]) {
    // The log is rewritten at another step for each number of earlier records.
    for records in 0..6 {
        let run = |steps: &[Step]| {
            let (disk, store) = delivered(1..=3);
            (0..records).for_each(|key| store.lift_cut_off([key; 32].into()).unwrap());
            steps.iter().for_each(|step| step(&store).unwrap());
            (disk, store)
        };
        let states = Vec::from_iter((0..=steps.len()).map(|at| conclusions(&run(&steps[..at]).0)));
        let told = story(&run(steps).1);
        let errors = [Errno::IO, Errno::ACCESS, Errno::MFILE, Errno::NOSPC];
        let faults = errors.map(|errno| [Failure::Once, Failure::Forever].map(|how| (errno, how)));
        for (at, &(errno, failure)) in (0..steps.len())
            .flat_map(|at| faults.as_flattened().iter().map(move |fault| (at, fault)))
        {
            for operation in 0.. {
                let case =
                    format!("{errno}, {failure:?}: {records}, step {at}, operation {operation}");
                let fail = || {
                    let (disk, store) = run(&steps[..at]);
                    let first = disk.operations();
                    disk.fail_any_after(operation, failure, errno.raw_os_error());
                    let is_done = steps[at](&store).is_ok();
                    disk.heal();
                    (disk.operations() > first + operation).then_some((disk, store, is_done))
                };
                let Some(((crashed, _, is_done), (disk, store, _))) = fail().zip(fail()) else {
                    assert!(operation > 2);
                    break;
                };
                crashed.lose_power(Survivors::Drawn(operation));
                for (line, found) in conclusions(&crashed).0.iter().enumerate() {
                    let allowed = &states[at + usize::from(is_done)..=at + 1];
                    assert!(allowed.iter().any(|state| state.0[line] == *found), "{case}: {found}");
                }
                for step in &steps[at + usize::from(is_done)..] {
                    step(&store).expect(&case);
                }
                assert_eq!(story(&store), told, "{case}");
                disk.lose_power(Survivors::None);
                assert_eq!(conclusions(&disk), states[steps.len()], "{case}");
            }
        }
    }
}

#[test]
fn no_error_changes_the_outcome_of_a_publish() {
    sweep(&[
        |store| store.sign_segment(&Segment { height: 4, len: 9, signed: "begun".into() }),
        |store| with_block((4, 0), |header, chunks, _| store.sign(header, &chunks[0])),
        |store| with_block((4, 0), |header, chunks, rest| store.deliver(header, chunks, rest)),
        |store| store.record(|changes| changes.confirmed(TestBlock::at(4).header.name())),
    ]);
}

#[test]
fn no_error_changes_the_outcome_of_a_handover() {
    sweep(&[
        |store| store.remember_roster(&ROSTER),
        |store| store.save_epoch(b"out of office"),
        |store| with_block((3, 1), |header, chunks, rest| store.inherit(header, chunks, rest, 0)),
        |store| store.record(|changes| changes.conflict(&CASE)),
        |store| {
            with_block((3, 1), |header, chunks, rest| store.deliver_rival(header, chunks, rest))
        },
        |store| with_block((5, 0), |header, chunks, rest| store.inherit(header, chunks, rest, 0)),
        |store| with_block((5, 0), |header, chunks, rest| store.deliver(header, chunks, rest)),
        |store| store.save_epoch(b"in office"),
    ]);
}

#[test]
fn no_error_changes_the_outcome_of_a_pruning() {
    sweep(&[
        |store| store.keep_abandoned(TestBlock::at(1).header.name(), true, usize::MAX),
        |store| store.keep_abandoned(TestBlock::at(2).header.name(), false, usize::MAX),
        |store| store.prune(3),
    ]);
}
