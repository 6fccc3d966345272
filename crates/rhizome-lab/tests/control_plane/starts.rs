//! Drawn histories of one key's starts, with a client that offers new bytes at every height that may be open.

use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rhizome_mesh::wire::Frame;
use rhizome_mesh::{BlockHash, Height, Roster, Schedule};
use rhizome_node::sans_io::{Fact, Ledger, Start};

use crate::epochs::{cut_off, put};
use crate::net::{Disk, Net, address, bytes, identity, members, roster};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    /// The producer keeps its disk. Witnesses lose theirs.
    None,
    /// Outdated disks start beside the producer, and get no word.
    Strays,
    Empty,
    /// A copy of a stopped node's disk.
    Backup,
    /// A copy of a running node's, from before a confirmed block.
    OldImage,
    /// A second process starts on an empty disk or a backup.
    Twins,
    /// It starts on any disk, and gets a word while the first runs.
    Failover,
}

/// Node 0 produces, and may have a twin at the address of the last node. Two teams of others take turns as witnesses.
#[derive(Clone, Copy)]
struct Shape {
    team: usize,
    is_inside: bool,
    has_liar: bool,
}

const THREE: Shape = Shape { team: 2, is_inside: true, has_liar: false };
const FOUR: Shape = Shape { team: 3, is_inside: true, has_liar: false };
const SHAPES: [Shape; 4] = [
    THREE,
    FOUR,
    Shape { team: 4, is_inside: false, has_liar: true },
    Shape { team: 6, is_inside: true, has_liar: true },
];

impl Shape {
    fn twin(self) -> usize {
        2 * self.team + 1
    }

    fn first_witness(self, handovers: usize) -> usize {
        1 + handovers % 2 * self.team
    }

    fn roster(self, handovers: usize) -> Roster {
        let (mut all, first) = (members(self.twin(), 1), self.first_witness(handovers));
        for (node, member) in all.iter_mut().enumerate() {
            member.stake = (first..first + self.team).contains(&node).into();
        }
        all[0].stake = self.is_inside.into();
        all[0].address =
            format!("{},{}", address(0), address(self.twin())).parse().expect("addresses");
        roster(all, Schedule::Any)
    }

    fn running(self, seed: u64) -> Net {
        let mut net = Net::new(self.twin() + 1, self.roster(0)).with_seed(seed);
        net.nodes[self.twin()].config.identity = identity(0);
        net.nodes.iter_mut().for_each(|node| node.gives_word = false);
        (0..self.twin()).for_each(|node| net.start(node));
        net.run(8000);
        net
    }
}

fn start_of(disk: &Disk) -> Start {
    disk.ledger.start(&identity(0).key())
}

struct History {
    name: String,
    fault: Fault,
    shape: Shape,
    rng: SmallRng,
    net: Net,
    copies: Vec<Disk>,
    kills: usize,
    handovers: usize,
    words: usize,
    /// The highest height that a process has taken, which is what a true word names.
    top: u64,
    /// The highest number with which a process has signed.
    signed_with: u64,
    confirmed: BTreeMap<Height, BlockHash>,
}

impl History {
    fn play(fault: Fault, seed: u64, steps: usize) -> History {
        let (shape, mut rng) =
            (SHAPES[seed as usize % SHAPES.len()], SmallRng::seed_from_u64(seed));
        let mut net = shape.running(seed);
        net.loss = *[0.0, 0.1, 0.3].choose(&mut rng).expect("a choice");
        // A stop loses the writes that are under way, as a loss of power does.
        net.nodes.iter_mut().for_each(|node| node.sync_ms = rng.random_range(0..30));
        (0..2).for_each(|team| net.nodes[shape.first_witness(team)].is_liar = shape.has_liar);
        let (copies, kills, handovers, words, top, signed_with, confirmed) = Default::default();
        let name = format!("{fault:?}, seed {seed}");
        let mut history = History {
            name,
            fault,
            shape,
            rng,
            net,
            copies,
            kills,
            handovers,
            words,
            top,
            signed_with,
            confirmed,
        };
        (0..steps).for_each(|_| history.step());
        history.end();
        history
    }

    fn processes(&self) -> Vec<usize> {
        Vec::from_iter(
            [0, self.shape.twin()].into_iter().filter(|&node| self.net.nodes[node].mesh.is_some()),
        )
    }

    fn step(&mut self) {
        let process = *self.processes().choose(&mut self.rng).expect("a process");
        let witness = self.shape.first_witness(self.handovers);
        match self.rng.random_range(0..20) {
            0..6 => self.kill(process),
            6 => cut_off(&mut self.net, [process, witness + self.rng.random_range(0..2)]),
            7..10 => cut_off(&mut self.net, []),
            10 => self.hand_over(),
            11 => self.net.start(self.rng.random_range(1..self.shape.twin())),
            12 if self.fault == Fault::None && self.shape.team > 2 => {
                self.net.wipe(witness);
                self.net.start(witness);
            }
            12 | 13 if matches!(self.fault, Fault::OldImage | Fault::Failover) => {
                self.copies.push(self.net.nodes[process].disk.clone())
            }
            14..17
                if matches!(self.fault, Fault::Strays | Fault::Twins | Fault::Failover)
                    && self.processes().len() == 1 =>
            {
                self.start_on_another_disk(self.shape.twin() - process)
            }
            17.. if !self.is_sound() => self.sign_unseen_and_die(process),
            _ => {}
        }
        for _ in 0..self.rng.random_range(1..3) {
            let most = *[100, 1000, 4000].choose(&mut self.rng).expect("a choice");
            self.net.run(self.rng.random_range(1..most));
            self.processes().into_iter().for_each(|process| self.offer(process));
            self.check();
        }
    }

    fn kill(&mut self, process: usize) {
        self.kills += 1;
        self.net.stop(process);
        if matches!(self.fault, Fault::Backup | Fault::Twins | Fault::Strays) {
            self.copies.push(self.net.nodes[process].disk.clone());
        }
        if self.is_sound() && process == 0 || self.processes().is_empty() && self.rng.random() {
            self.net.start(process);
        } else if self.processes().is_empty() {
            self.start_on_another_disk(process);
        }
    }

    /// The worst case: no witness hears of the last block.
    fn sign_unseen_and_die(&mut self, process: usize) {
        cut_off(&mut self.net, []);
        self.net.run_until(10_000, |net| net.is_ready(process));
        // Only a later block exposes an image. Other disks must be exposed without one.
        for _ in 0..3 * usize::from(self.fault == Fault::OldImage) {
            self.copies.push(self.net.nodes[process].disk.clone());
            self.offer(process);
            self.net.run(1000);
            self.check();
        }
        cut_off(&mut self.net, [process]);
        self.offer(process);
        self.net.run(100);
        self.kill(process);
        cut_off(&mut self.net, []);
    }

    fn start_on_another_disk(&mut self, process: usize) {
        let confirmed = self.confirmed.keys().next_back().map_or(0, |height| height.0);
        let fits = |disk: &&Disk| match self.fault {
            Fault::OldImage => start_of(disk).signed.max(start_of(disk).word) < confirmed,
            Fault::Strays => start_of(disk).number < self.signed_with,
            _ => true,
        };
        let copies = Vec::from_iter(self.copies.iter().rev().filter(fits).take(3));
        let copy = copies.choose(&mut self.rng).filter(|_| self.rng.random_bool(0.8));
        self.net.nodes[process].disk = copy.map(|&disk| disk.clone()).unwrap_or_default();
        self.net.start(process);
    }

    /// Replaces all the other witnesses. Where disks are lost, the newcomers first have time to hear the claims.
    fn hand_over(&mut self) {
        cut_off(&mut self.net, []);
        if self.fault != Fault::None {
            self.net.run(6000);
        }
        self.handovers += 1;
        self.net.reload(&self.shape.roster(self.handovers));
    }

    fn offer(&mut self, process: usize) {
        let may_vouch = self.processes().len() == 1 || self.fault == Fault::Failover;
        if self.net.is_outdated(process) && may_vouch && !self.is_sound() && self.rng.random() {
            self.words += 1;
            return self.net.vouch(process, self.top);
        }
        for height in self.top.saturating_sub(3).max(1)..=self.top + 1 {
            if self.net.publish(process, height, bytes(height, 1000, self.rng.random())).is_ok() {
                self.top = self.top.max(height);
                self.signed_with =
                    self.signed_with.max(start_of(&self.net.nodes[process].disk).number);
                self.net.run(40);
                if self.net.mesh(process).header(Height(height)).is_some() {
                    self.net.begin_confirming(process, height);
                }
                return;
            }
        }
    }

    fn is_sound(&self) -> bool {
        matches!(self.fault, Fault::None | Fault::Strays)
    }

    fn check(&mut self) {
        let name = &self.name;
        let is_outdated = self.net.is_outdated(0) || start_of(&self.net.nodes[0].disk).is_outdated;
        assert!(!(self.is_sound() && is_outdated), "{name}: a sound disk needs the word");
        let mut signed = BTreeMap::new();
        for header in self.net.signed.iter().filter(|_| self.fault != Fault::Failover) {
            let first = *signed.entry(header.height()).or_insert(header.hash());
            assert_eq!(first, header.hash(), "{name}: {} is signed twice", header.height());
        }
        let ended = self.net.nodes.iter_mut().flat_map(|node| node.confirmations.drain(..));
        for ended in ended.filter(|ended| ended.is_safe()) {
            let first = *self.confirmed.entry(ended.height).or_insert(ended.hash);
            assert_eq!(first, ended.hash, "{name}: {} has two 201s", ended.height);
        }
    }

    /// One process is left, and must sign again.
    fn end(&mut self) {
        let (process, top) = (self.processes()[0], self.top);
        self.net.stop(self.shape.twin() - process);
        cut_off(&mut self.net, []);
        for _ in 0..120 {
            self.net.run(1000);
            self.offer(process);
            self.check();
            if self.top > top {
                return;
            }
        }
        let answer = self.net.publish(process, top + 1, bytes(top + 1, 1000, 0));
        panic!("{}: the producer has stalled with {answer:?}", self.name);
    }
}

/// Returns how many words were given.
fn play_all(fault: Fault) -> usize {
    let seeds = std::env::var("HISTORIES").map_or(12, |count| count.parse().expect("a number"));
    (0..seeds).map(|seed| History::play(fault, seed, 40).words).sum()
}

#[test]
#[ignore = "takes minutes"]
fn a_thousand_kills_power_losses_and_handovers_never_make_a_sound_disk_outdated() {
    let (mut kills, mut handovers) = (0, 0);
    for seed in 0..40 {
        let history = History::play(Fault::None, seed, 100);
        (kills, handovers) = (kills + history.kills, handovers + history.handovers);
    }
    assert!(kills >= 1000 && handovers >= 100, "{kills} kills, {handovers} handovers");
}

#[test]
fn outdated_disks_that_start_beside_the_producer_sign_nothing_and_do_not_stop_it() {
    assert_eq!(play_all(Fault::Strays), 0);
}

#[test]
fn no_height_is_signed_twice_after_empty_disks() {
    assert!(play_all(Fault::Empty) > 0);
}

#[test]
fn no_height_is_signed_twice_after_backups_of_a_stopped_producer() {
    assert!(play_all(Fault::Backup) > 0);
}

#[test]
fn no_height_is_signed_twice_after_images_from_before_a_confirmed_block() {
    assert!(play_all(Fault::OldImage) > 0);
}

#[test]
fn no_height_is_signed_twice_by_twins_that_get_no_word() {
    assert!(play_all(Fault::Twins) > 0);
}

#[test]
fn no_height_is_confirmed_twice_by_twins_that_get_a_false_word() {
    assert!(play_all(Fault::Failover) > 0);
}

#[test]
fn of_three_equals_a_superseded_twin_gets_no_201_from_one_witness_that_tells_it_no_claim() {
    let (mut net, twin) = (THREE.running(1), THREE.twin());
    assert_eq!(put(&mut net, 0, 1), Ok(()));
    cut_off(&mut net, [0]);
    net.start(twin);
    assert!(net.run_until(30_000, |net| net.is_outdated(twin)));
    net.vouch(twin, 1);
    net.run(10_000);
    let is_no_page = |frame: &Frame<'_>| !matches!(frame, Frame::Message([5, ..]));
    net.nodes[1].filter = Some(Box::new(is_no_page));
    cut_off(&mut net, [0, 1]);
    net.run(20_000);
    assert_eq!(put(&mut net, twin, 2), Ok(()));
    net.nodes[3].filter = Some(Box::new(is_no_page));
    net.wipe(3);
    net.start(3);
    cut_off(&mut net, [0, 1, 3]);
    net.run(10_000);
    assert_eq!(put(&mut net, 0, 2).unwrap_err(), "Unconfirmed { copies: 1, needed: 2 }");
    net.nodes[1].filter = None;
    assert!(net.run_until(10_000, |net| net.is_outdated(0)));
}

#[test]
fn of_three_equals_a_copy_that_gets_the_word_beside_one_witness_gets_no_201() {
    let (mut net, twin) = (THREE.running(1), THREE.twin());
    assert_eq!(put(&mut net, 0, 1), Ok(()));
    net.run(1000);
    net.nodes[twin].disk = net.nodes[0].disk.clone();
    cut_off(&mut net, [0, 1, 3]);
    net.run(6000);
    net.start(twin);
    net.run(5000);
    net.vouch(twin, 1);
    net.run(5000);
    assert_eq!(put(&mut net, 0, 2), Ok(()));
    assert_eq!(put(&mut net, twin, 2).unwrap_err(), "Unconfirmed { copies: 1, needed: 2 }");
}

#[test]
fn witnesses_that_took_office_after_a_start_expose_a_backup_from_before_it() {
    let mut net = FOUR.running(1);
    let backup = net.nodes[0].disk.clone();
    net.start(0);
    net.run(10_000);
    net.stop(0);
    net.reload(&FOUR.roster(1));
    net.run(30_000);
    (1..=FOUR.team).for_each(|node| net.stop(node));
    net.nodes[0].disk = backup;
    net.start(0);
    assert!(net.run_until(30_000, |net| net.is_ready(0)));
    assert_eq!(put(&mut net, 0, 1), Err("Outdated".into()));
}

#[test]
fn a_log_without_starts_needs_no_word_for_the_blocks_that_it_has_signed() {
    let mut net = FOUR.running(1);
    (1..=3).for_each(|height| assert_eq!(put(&mut net, 0, height), Ok(())));
    for node in 0..FOUR.twin() {
        let (disk, mut old) = (&mut net.nodes[node].disk, Ledger::default());
        let facts = disk.ledger.records().into_iter().map(|record| record.fact);
        facts
            .filter(|fact| matches!(fact, Fact::Delivered(_)))
            .for_each(|fact| old.push(old.next(fact)));
        (disk.ledger, disk.claims) = (old, Default::default());
        net.start(node);
    }
    assert!(net.run_until(20_000, |net| net.is_ready(0)));
    assert_eq!(put(&mut net, 0, 4), Ok(()));
}

#[test]
fn an_outdated_disk_stays_so_when_every_claim_is_lost() {
    let mut net = FOUR.running(1);
    net.wipe(0);
    for _ in 0..2 {
        (0..FOUR.twin()).for_each(|node| net.start(node));
        assert!(net.run_until(20_000, |net| net.is_ready(0)));
        assert_eq!(put(&mut net, 0, 1).unwrap_err(), "Outdated");
        net.nodes.iter_mut().for_each(|node| node.disk.claims = Default::default());
    }
}

#[test]
fn the_word_outlasts_a_restart_and_another_undoes_a_slip() {
    let mut net = FOUR.running(1);
    net.wipe(0);
    net.start(0);
    assert!(net.run_until(20_000, |net| net.is_outdated(0)));
    net.vouch(0, 500);
    assert!(put(&mut net, 0, 501).unwrap_err().starts_with("NotReady"), "it has no claim yet");
    net.run(2000);
    net.start(0);
    assert!(net.run_until(20_000, |net| net.is_ready(0)));
    assert_eq!(put(&mut net, 0, 6).unwrap_err(), "TooOld");
    net.vouch(0, 5);
    assert_eq!(put(&mut net, 0, 5).unwrap_err(), "TooOld");
    assert_eq!(put(&mut net, 0, 6), Ok(()));
}

#[test]
fn a_slip_that_is_undone_leaves_no_skip_unproven_and_no_leap_unguarded() {
    let mut net = FOUR.running(1);
    assert_eq!(put(&mut net, 0, 1), Ok(()));
    net.vouch(0, 1 << 40);
    net.run(1000);
    net.vouch(0, 1);
    assert_eq!(net.mesh(0).step_from(Height(1 << 30)), Height(1));
    [2, 5].into_iter().for_each(|height| assert_eq!(put(&mut net, 0, height), Ok(())));
    assert_eq!(net.mesh(0).header(Height(5)).unwrap().fields().previous, Height(2));
}

#[test]
fn members_that_have_the_same_claims_send_no_pages() {
    let mut net = FOUR.running(1);
    for node in &mut net.nodes {
        node.filter = Some(Box::new(|frame| {
            assert!(!matches!(frame, Frame::Message(_)));
            true
        }));
    }
    net.run(20_000);
    assert!(
        net.nodes[..FOUR.twin()].iter().all(|node| node.disk.claims == net.nodes[1].disk.claims)
    );
    assert!(!net.nodes[1].disk.claims.is_empty());
}

/// Block 1 reaches only node 1, which then goes down. The producer gets an earlier disk, and the word that it has
/// signed nothing if it asks.
fn assert_height_1_is_not_signed_again(earlier: impl Fn(&Disk) -> Disk) {
    let mut net = crate::epochs::running(6, roster(members(6, 1), Schedule::Any));
    let disk = earlier(&net.nodes[0].disk);
    cut_off(&mut net, 0..2);
    assert!(put(&mut net, 0, 1).is_err());
    net.stop(1);
    cut_off(&mut net, []);
    net.nodes[0].disk = disk;
    net.start(0);
    net.run(15_000);
    assert!(net.publish(0, 1, bytes(1, 1000, 1)).is_err(), "it signs height 1 again");
}

/// Open: see `journal/bugs/image-of-a-running-producer-signs-again.md`.
#[test]
#[should_panic = "it signs height 1 again"]
fn an_image_of_a_running_producer_signs_no_unconfirmed_height_again() {
    assert_height_1_is_not_signed_again(Disk::clone);
}

/// Open: see `journal/bugs/b24-false-word-frees-a-height.md`.
#[test]
#[should_panic = "it signs height 1 again"]
fn a_word_that_is_too_low_frees_no_unconfirmed_height() {
    assert_height_1_is_not_signed_again(|_| Disk::default());
}

#[test]
fn a_word_that_no_quorum_has_heard_of_outlasts_a_restart() {
    let mut net = FOUR.running(1);
    assert_eq!(put(&mut net, 0, 1), Ok(()));
    net.nodes[0].disk = Disk::default();
    net.start(0);
    assert!(net.run_until(20_000, |net| net.is_outdated(0)));
    cut_off(&mut net, [0]);
    net.vouch(0, 1);
    net.run(3000);
    net.start(0);
    cut_off(&mut net, []);
    net.run(20_000);
    assert!(!net.is_outdated(0), "it needs the word again");
    assert_eq!(put(&mut net, 0, 2), Ok(()));
}

#[test]
fn a_copy_of_that_disk_is_outdated_once_the_original_has_taken_over() {
    let mut net = FOUR.running(1);
    assert_eq!(put(&mut net, 0, 1), Ok(()));
    net.nodes[0].disk = Disk::default();
    net.start(0);
    assert!(net.run_until(20_000, |net| net.is_outdated(0)));
    cut_off(&mut net, [0]);
    net.vouch(0, 1);
    net.run(3000);
    let backup = net.nodes[0].disk.clone();
    cut_off(&mut net, []);
    assert!(net.run_until(20_000, |net| net.is_ready(0)));
    net.nodes[0].disk = backup;
    net.start(0);
    assert!(net.run_until(20_000, |net| net.is_ready(0)));
    assert_eq!(put(&mut net, 0, 2).unwrap_err(), "Outdated");
}

#[test]
fn a_word_that_is_too_low_is_void_once_a_witness_shows_a_higher_block() {
    let mut net = FOUR.running(1);
    let image = net.nodes[0].disk.clone();
    assert_eq!(put(&mut net, 0, 5), Ok(()));
    net.nodes[0].disk = image;
    net.start(0);
    net.vouch(0, 2);
    assert!(net.run_until(20_000, |net| net.is_outdated(0)));
}
