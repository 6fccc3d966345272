//! The window among thousands of producers with long turns, 2 % of whom sign ahead.

use std::sync::LazyLock;

use super::*;

const PRODUCERS: u64 = 3000;
static CROWD: LazyLock<Arc<Roster>> = LazyLock::new(|| roster_of(1..=PRODUCERS as u16, 1));

/// A node, and the honest heights that have been published so far.
struct Run {
    node: Node,
    turn: u64,
    /// The places in a round of the 60 hostile producers.
    hostile: Vec<u64>,
    honest: Vec<u64>,
}

impl Run {
    fn new(turn: u64, first_hostile: u64, apart: u64) -> Run {
        let members = CROWD.ids().map(|id| CROWD.member(id).clone()).collect();
        let roster = Roster::new("test", 1500, 1000, Schedule::Turns { length: turn }, members);
        let hostile = (0..60).map(|nth| first_hostile + nth * apart).collect();
        Run { node: Node::with(roster.unwrap().into(), 128), turn, hostile, honest: vec![] }
    }

    /// The next honest block, two seconds after the last. It must be kept.
    fn publish(&mut self) {
        let mut heights = self.honest.last().map_or(1, |last| last + 1)..;
        let is_honest = |height: &u64| !self.hostile.contains(&((height - 1) / self.turn));
        let height = heights.find(is_honest).unwrap();
        self.node.now += Duration::from_secs(2);
        self.node.hear_at_once(height, State::Held);
        assert!(self.node.window.get(height).is_some(), "{height} has no place");
        self.honest.push(height);
    }

    /// Every hostile producer has whole blocks delivered for its turn in a round.
    fn run_ahead(&mut self, round: u64) {
        for seat in &self.hostile {
            let before = (round * PRODUCERS + seat) * self.turn;
            (1..=self.turn).for_each(|nth| self.node.hear_at_once(before + nth, State::Held));
        }
    }

    /// How many of the newest honest blocks are kept with none missing.
    fn kept(&self) -> usize {
        let newest_first = self.honest.iter().rev();
        newest_first.take_while(|&&height| self.node.window.get(height).is_some()).count()
    }
}

/// A node that comes back is owed 64 blocks, and 30 more are published in the minute that it has.
#[test]
fn sixty_runaways_leave_the_others_94_blocks_however_long_their_turns() {
    for (turn, first_hostile, apart) in [(2, 2000, 1), (3, 2000, 1), (4, 100, 2), (32, 9, 50)] {
        let mut run = Run::new(turn, first_hostile, apart);
        (0..200).for_each(|_| run.publish());
        for round in 0..4 {
            run.run_ahead(round * round * round);
            let told = run.node.window.heights();
            assert!(
                run.honest.iter().rev().take(94).all(|&it| told.contains(&(it, true))),
                "{turn} {round}"
            );
            for _ in 0..10 {
                assert!(run.kept() >= 94, "{} with turns of {turn}", run.kept());
                assert!(run.node.window.newest_first().count() <= 224);
                run.publish();
            }
        }
    }
}

#[test]
fn runaways_that_fill_the_window_during_a_pause_give_way_to_the_next_honest_block() {
    let mut run = Run::new(4, 2000, 1);
    run.publish();
    run.node.now += Duration::from_secs(60);
    for round in 1..=10 {
        run.run_ahead(round);
        (0..10).for_each(|_| run.publish());
    }
    assert!(run.kept() >= 94, "{}", run.kept());
}

#[test]
fn producers_that_sign_their_old_turns_do_not_help_runaways_to_stop_delivery() {
    let mut run = Run::new(4, 0, 2);
    (0..400).for_each(|_| run.publish());
    run.run_ahead(1);
    run.hostile.truncate(30);
    for seat in run.hostile.clone() {
        run.node.hear_at_once(seat * 4 + 1, State::Held);
        (0..7).for_each(|_| run.publish());
        assert!(run.kept() >= 16);
    }
}

#[test]
fn an_empty_node_asks_again_for_honest_headers_that_runaways_had_crowded_out() {
    let mut run = Run::new(4, 2000, 1);
    for height in (8001..=8240).chain(101..=200) {
        let header = run.node.header(height);
        run.node.window.insert(run.node.now, header);
        run.node.trim();
    }
    assert!(!run.node.window.lacks(199) && run.node.window.get(199).is_none());
    run.honest.push(200);
    run.publish();
    assert!((110..=200).all(|height| run.node.window.lacks(height)));
}
