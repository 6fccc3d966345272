//! Wide histories: the same stories, with nodes that keep blocks and check rosters as real ones do, with chains that
//! outgrow the window, and with further [`Trouble`]s. They are also held to the [`promises`] about each block.
//!
//! `MIX_WITH=Judges,Reads` gives every history just those troubles.

mod bursts;
mod endings;
mod files;
mod judges;
mod positions;
mod promises;
mod rosters;
mod tests;
mod young;

use std::collections::BTreeSet;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use self::judges::Judge;
use self::positions::Host;
use self::promises::Owed;
use self::young::Ages;
use super::Dice;
use super::kind::Kind;
use super::runs::Plot;
use super::story::{Action, Story};
use crate::store::Store;

/// The two values that `retain_blocks` takes in a history.
pub const WINDOWS: [[usize; 2]; 8] =
    [[8, 8], [6, 16], [32, 32], [16, 80], [80, 80], [64, 128], [128, 128], [128, 200]];

#[rustfmt::skip]
const KINDS: [Kind; 13] = [
    Kind::Crashes, Kind::Liars, Kind::Disks, Kind::Third, Kind::Swap, Kind::Small, Kind::Terms,
    Kind::Hasty, Kind::Sole, Kind::Refound, Kind::Emptied, Kind::Replaced, Kind::Returning,
];

/// Each history has only some of these, so that one does not hide what another would show.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Trouble {
    /// Some nodes have judges, which are slow, fall silent, or refuse blocks.
    Judges,
    /// For a while, nodes can read no block.
    Reads,
    /// The nodes that may lose their disks also lose single files.
    Files,
    /// A start may change `retain_blocks`.
    Windows,
    /// Positions lag, stand still and fall, and rosters change who gives them.
    Positions,
    /// The chain has [rushes](young), and nodes keep young blocks whatever their windows. Only [`Plot::fast`] has this.
    Rushes,
}

/// What a wide history adds to a [`Story`].
#[derive(Default)]
pub struct Wide {
    troubles: Option<BTreeSet<Trouble>>,
    windows: [usize; 2],
    judges: Vec<Option<Judge>>,
    hosts: Vec<Host>,
    owed: Owed,
    ages: Ages,
    /// The highest height at the time when the troubles ended.
    calm_above: Option<u64>,
}

impl Plot {
    fn wide(seed: u64) -> Plot {
        use Trouble::*;
        let (mut dice, named) = (Dice::seed_from_u64(!seed), std::env::var("MIX_WITH"));
        let troubles = [Judges, Reads, Files, Windows, Positions].into_iter();
        let troubles = troubles.filter(|trouble| match &named {
            Ok(named) => named.contains(&format!("{trouble:?}")),
            Err(_) => dice.random_bool(0.35),
        });
        Plot {
            seed,
            kind: KINDS[seed as usize % KINDS.len()],
            troubles: Some(troubles.collect()),
            has_tail: false,
        }
    }

    /// A wide history with rushes, of a kind in which no witness is faulty or gone for good.
    fn fast(seed: u64) -> Plot {
        const SOUND: [Kind; 4] = [Kind::Crashes, Kind::Terms, Kind::Hasty, Kind::Small];
        let mut plot =
            Plot { kind: SOUND[seed as usize % SOUND.len()], has_tail: true, ..Plot::wide(seed) };
        plot.troubles.get_or_insert_default().insert(Trouble::Rushes);
        plot
    }
}

impl Story {
    /// Makes this history a wide one, before any node starts.
    pub fn widen(&mut self, troubles: &BTreeSet<Trouble>, windows: [usize; 2]) {
        self.log(format_args!("the troubles are {troubles:?}, and the windows {windows:?}"));
        (self.wide.troubles, self.wide.windows) = (Some(troubles.clone()), windows);
        self.wide.owed = Owed::new(self.files.len());
        for node in self.cast.honest() {
            self.net.nodes[node].store = Some(Store::default());
        }
        if self.has(Trouble::Windows) {
            let outsiders = &mut self.net.nodes[self.cast.public..];
            outsiders.iter_mut().for_each(|node| node.config.retain_blocks = windows[0]);
        }
        if self.has(Trouble::Rushes) {
            let configs = self.net.nodes.iter_mut().map(|node| &mut node.config);
            configs.for_each(|config| config.retain_seconds = Some(young::RETAIN_SECONDS));
        }
        self.appoint_judges();
        self.draw_hosts();
    }

    pub fn is_wide(&self) -> bool {
        self.wide.troubles.is_some()
    }

    /// What may happen beside the usual, and how often.
    pub fn wide_actions(&self) -> Vec<(f64, Action)> {
        let all: [(Option<Trouble>, f64, Action); 12] = [
            (None, 0.5, Story::burst),
            (None, 0.7, Story::leave_some_behind),
            (None, 0.2, Story::pile_up_unconfirmed),
            (None, 4.0, |story| story.once(Story::put_a_confirmed_block)),
            (Some(Trouble::Judges), 1.5, |story| story.once(Story::silence_judges)),
            (Some(Trouble::Judges), 0.5, |story| story.at_running(Story::cancel_unseen)),
            (Some(Trouble::Reads), 1.5, |story| story.at_running(Story::fail_reads)),
            (Some(Trouble::Reads), 0.5, Story::blind_the_holders),
            (Some(Trouble::Files), 3.0, |story| story.once(Story::lose_files)),
            (Some(Trouble::Windows), 1.0, |story| story.at_running(Story::restart)),
            (Some(Trouble::Positions), 2.0, |story| story.at_running(Story::upset_position)),
            (Some(Trouble::Rushes), 1.0, Story::rush),
        ];
        let applies = |trouble: Option<_>| trouble.map_or(self.is_wide(), |one| self.has(one));
        let actions = all.into_iter().filter(|&(trouble, ..)| applies(trouble));
        actions.map(|(_, weight, action)| (weight, action)).collect()
    }

    /// Gives a node that is about to start another window, now and then.
    pub fn change_window(&mut self, node: usize) {
        if self.has(Trouble::Windows) && node < self.cast.public && self.dice.random() {
            let window = *self.wide.windows.choose(&mut self.dice).expect("a window");
            self.log(format_args!("{node} gets a window of {window}"));
            self.net.nodes[node].config.retain_blocks = window;
        }
    }

    /// From now on judges admit each new block, reads succeed, and hosts keep up.
    pub fn end_troubles(&mut self) {
        self.wide.calm_above = Some(self.top());
        for store in self.net.nodes.iter_mut().filter_map(|node| node.store.as_mut()) {
            store.fails_reads_until = self.net.now;
        }
    }

    fn has(&self, trouble: Trouble) -> bool {
        self.wide.troubles.as_ref().is_some_and(|troubles| troubles.contains(&trouble))
    }

    fn store(&mut self, node: usize) -> &mut Store {
        self.net.nodes[node].store.as_mut().expect("an honest node of a wide history")
    }

    fn restart(&mut self, node: usize) {
        self.stop(node);
        self.start(node);
    }
}
