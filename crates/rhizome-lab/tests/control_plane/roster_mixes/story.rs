//! One history: its nodes, the passing of its time, and the order of what happens.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Arguments;
use std::rc::Rc;

use bytes::Bytes;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rhizome_mesh::{BlockName, Pin, Time, WithoutPosition};

use super::clients::{Client, Confirmed};
use super::drafts::{Draft, Edition, Press};
use super::kind::{Cast, Kind, Nodes, one};
use super::offices::Office;
use super::runs::Plot;
use super::wide::{self, Wide};
use super::wire::Wire;
use super::{Breach, Dice, Judged, Seen, Tally};
use crate::net::{Disk, Net, pin};

/// Clients look at every node this often.
const LOOK_EVERY_MS: u64 = 20;
/// How many things happen in a history, and the times between them.
const STEPS: usize = 160;
const GAPS_MS: [u64; 5] = [0, 20, 100, 300, 800];

pub type Action = fn(&mut Story) -> Judged;

pub struct Story {
    pub cast: Cast,
    pub dice: Dice,
    pub net: Net,
    pub wire: Rc<RefCell<Wire>>,
    pub tally: Tally,
    /// The first breach of each kind.
    pub breaches: BTreeMap<Breach, String>,
    pub wide: Wide,
    is_told: bool,

    pub press: Press,
    /// Every roster that the operator has written, and the one that each node has.
    pub editions: Vec<Edition>,
    pub files: Vec<usize>,
    /// The nodes that any roster lets produce.
    pub producers: Nodes,
    /// The nodes that are stopped for good.
    pub gone: Nodes,
    pub backups: Vec<Disk>,
    /// The epochs in which an honest witness has taken office, by number.
    pub offices: BTreeMap<u64, Office>,
    /// A node has just moved on or taken office.
    pub stirred: Option<usize>,

    pub clients: Vec<Client>,
    pub confirmed: BTreeMap<u64, Confirmed>,
    /// The bytes that clients have put, each with the node that took them.
    pub offered: BTreeMap<BlockName, (usize, Bytes)>,
    /// The blocks that any client has cancelled.
    pub cancelled: BTreeSet<BlockName>,
    pub highest_floor: u64,
    pub refounded_above: u64,
}

impl Story {
    /// With `is_told` it prints what happens.
    pub fn new(&Plot { seed, kind, ref troubles, has_tail }: &Plot, is_told: bool) -> Story {
        let mut dice = Dice::seed_from_u64(seed);
        let cast = Cast::draw(kind, &mut dice);
        let (press, count) = (Press::new(&cast), cast.keys.len());
        let first = press.print(&cast, Draft::first(&cast, &mut dice));
        let mut net = Net::new(count, (*first.roster).clone()).with_seed(seed).with_tail(has_tail);
        let wire = Wire::new(&cast, first.roster.network_id(), Dice::from_rng(&mut dice));
        let wire = Rc::new(RefCell::new(wire));
        net.meddler = Some(wire.clone());

        // A skip is put to the test only once the watermark passes it.
        let windows = &[[4, 4], [8, 8], [6, 16], [128, 128], [128, 128], [128, 128]];
        let windows = match troubles {
            Some(_) => &wide::WINDOWS,
            None => &windows[..if kind.is_sole() { 4 } else { 6 }],
        };
        let windows = *windows.choose(&mut dice).expect("windows");
        let outsiders = Vec::from_iter(cast.hidden_producer.into_iter().chain(cast.follower));
        for (index, node) in net.nodes.iter_mut().enumerate() {
            node.is_liar = cast.liars.contains(&index);
            node.has_archive = true;
            node.delay_ms = *[1, 5, 20, 70].choose(&mut dice).expect("a delay");
            node.sync_ms = *[1, 1, 10, 150].choose(&mut dice).expect("a time");
            node.config.retain_blocks = *windows.choose(&mut dice).expect("a window");
            node.config.publish_copies = dice.random_range(1..=2);
            let unlisted = |&node: &usize| Pin { address: Default::default(), ..pin(node) };
            if outsiders.contains(&index) {
                node.config.pins = cast.sentries.iter().copied().map(pin).collect();
            } else if cast.sentries.contains(&index) {
                node.config.pins = outsiders.iter().map(unlisted).collect();
            }
        }
        let mut story = Story {
            dice,
            net,
            wire,
            tally: Tally::default(),
            breaches: BTreeMap::new(),
            wide: Wide::default(),
            is_told,
            press,
            editions: Vec::new(),
            files: vec![0; count],
            producers: Nodes::new(),
            gone: Nodes::new(),
            backups: vec![Disk::default(); count],
            offices: BTreeMap::new(),
            stirred: None,
            clients: (0..count).map(|_| Client::default()).collect(),
            confirmed: BTreeMap::new(),
            offered: BTreeMap::new(),
            cancelled: BTreeSet::new(),
            highest_floor: 0,
            refounded_above: 0,
            cast,
        };
        let Cast { kind, faulty, liars, sentries, .. } = &story.cast;
        story.log(format_args!(
            "{kind:?}: {faulty:?} are faulty, {liars:?} lie, and {outsiders:?} pin {sentries:?}"
        ));
        story.found(&first.draft);
        if let Some(troubles) = troubles {
            story.widen(troubles, windows);
        }
        story
    }

    pub fn play(&mut self) -> Judged {
        if self.cast.kind.is_upgrade() {
            self.inherit_disks();
        }
        for node in 0..self.cast.keys.len() {
            if self.cast.liars.contains(&node) || self.dice.random_bool(0.8) {
                self.start(node);
            }
        }
        if self.cast.kind.is_upgrade() {
            // The first partition lasts until the nodes could have founded an epoch.
            for _ in 0..4 {
                self.start_some();
                self.run(1000)?;
                self.running().into_iter().for_each(|node| self.get_any(node));
            }
        }
        let usual: [(f64, Action); 14] = [
            (10.0, |story| story.once(Story::put_any)),
            (10.0, |story| story.at_running(Story::get_any)),
            (8.0, |story| story.at_running(Story::reload)),
            (8.0, |story| story.once(Story::start_some)),
            (4.0, Story::operate),
            (1.2, |story| story.once(Story::cut)),
            (0.8, |story| story.at_running(Story::crash)),
            (0.8, |story| story.once(Story::crash_the_faulty)),
            (1.0, |story| story.at_running(Story::back_up)),
            (0.5, |story| story.at_running(Story::pause)),
            (0.3, |story| story.once(Story::cancel)),
            (0.5, |story| story.once(Story::change_weather)),
            (0.7, Story::turn_the_tables),
            (0.7, Story::forget_a_header),
        ];
        let actions =
            Vec::from_iter(usual.into_iter().chain(self.wide_actions()).map(|(weight, action)| {
                (weight * [0.4, 1.0, 2.0].choose(&mut self.dice).expect("a factor"), action)
            }));
        for _ in 0..if self.cast.kind == Kind::Large { STEPS / 2 } else { STEPS } {
            let (_, action) =
                actions.choose_weighted(&mut self.dice, |&(weight, _)| weight).expect("an action");
            action(self)?;
            let gap = *GAPS_MS.choose(&mut self.dice).expect("a gap");
            self.run_until(gap, |story| story.stirred.is_some())?;
            if let Some(node) = self.stirred.take() {
                self.upset_handover(node);
            }
        }
        self.finish()
    }

    pub fn once(&mut self, action: fn(&mut Story)) -> Judged {
        action(self);
        Ok(())
    }

    /// Does something at one running node or, among many, at about a seventh of them.
    pub fn at_running(&mut self, action: fn(&mut Story, usize)) -> Judged {
        for _ in 0..self.cast.public.div_ceil(8) {
            let running = self.running();
            if let Some(node) = one(&mut self.dice, running) {
                action(self, node);
            }
        }
        Ok(())
    }

    pub fn run(&mut self, ms: u64) -> Judged {
        self.run_until(ms, |_| false).map(drop)
    }

    /// Lets at most `ms` pass, and returns whether `done` came true in that time.
    pub fn run_until(&mut self, ms: u64, done: impl Fn(&Story) -> bool) -> Judged<bool> {
        for _ in 0..ms.div_ceil(LOOK_EVERY_MS) {
            self.end_pauses();
            self.net.run(LOOK_EVERY_MS);
            if self.is_wide() {
                self.follow_windows();
            }
            for node in self.running() {
                self.give_position(node);
                self.give_verdicts(node);
                self.serve(node);
                self.read_status(node)?;
            }
            if self.is_wide() {
                self.check_disks();
            }
            let newest = self.net.signed.iter().rev().take(4).rev().map(|header| header.name());
            self.wire.borrow_mut().lies.newest = newest.collect();
            if done(self) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Where the roster needs a position, each host follows its own node's deliveries.
    fn give_position(&mut self, node: usize) {
        let this = &self.net.nodes[node];
        let newest = this.disk.delivered.keys().next_back().copied().unwrap_or(0);
        let position = if self.is_wide() {
            self.wide_position(node, newest)
        } else {
            let need = this.config.roster.without_position();
            (need == Some(WithoutPosition::WaitsByDefault)).then_some(newest)
        };
        if let Some(position) = position
            && self.clients[node].position.replace(position) != Some(position)
        {
            self.net.report(node, position);
        }
    }

    /// The honest nodes that answer their clients.
    pub fn running(&self) -> Nodes {
        let runs =
            |&node: &usize| self.net.nodes[node].mesh.is_some() && !self.net.nodes[node].is_paused;
        self.cast.honest().filter(runs).collect()
    }

    /// The nodes that are not stopped for good.
    pub fn live(&self) -> Nodes {
        (0..self.cast.keys.len()).filter(|node| !self.gone.contains(node)).collect()
    }

    pub fn last(&self) -> &Edition {
        self.editions.last().expect("the first roster")
    }

    pub fn file(&self, node: usize) -> &Edition {
        &self.editions[self.files[node]]
    }

    pub fn log(&self, event: Arguments<'_>) {
        if self.is_told {
            println!("{:8.3} {event}", (self.net.now - Time::ZERO).as_secs_f64());
        }
    }

    /// Keeps a breach, if it is the first of its kind.
    pub fn note(&mut self, judged: Judged) {
        if let Err((breach, details)) = judged
            && !self.breaches.contains_key(&breach)
        {
            self.log(format_args!("BREACH {breach:?} {details}"));
            self.breaches.insert(breach, details);
        }
    }

    pub fn count(&mut self, seen: Seen) {
        self.tally.add(seen, true);
    }
}
