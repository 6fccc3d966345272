//! The times that hold for loads outside the envelope.

use rhizome_lab::plan::Caps;
use rhizome_lab::record::Fact;
use rhizome_lab::report::Verdict::NotExercised;

use crate::history::Run;

/// Blocks come twice as often as the envelope allows, over lines of this rate. They take 250 ms, but for one delivery.
fn hurried(mbit: u32, slowest_s: f64) -> Run {
    let caps = Caps { uplink_mbit: mbit, downlink_mbit: mbit };
    let run = Run::new(5, 30).delay(2.0 * slowest_s, |node, height| (node, height) == (3, 20));
    let run = run.edit(|record| record.at_us /= 2);
    (0..5).fold(run, |run, node| run.add(1.0, Fact::Capped { node, caps }))
}

#[test]
fn one_long_wait_breaks_the_deadline_unless_the_links_were_behind() {
    hurried(1000, 5.9).holds("deadline");
    hurried(1000, 19.0).breaks("deadline", "node 3 took 19000 ms for block 20");
    assert_eq!(hurried(60, 19.0).report().verdict("deadline"), Some(NotExercised));
}

#[test]
fn an_aim_bounds_the_p99_and_each_delivery_whatever_the_links() {
    let aimed = |p99_ms, slowest_s| hurried(60, slowest_s).add(0.0, Fact::Aimed { p99_ms });
    aimed(251.0, 1.0).holds("deadline");
    aimed(249.0, 1.0).breaks("deadline", "p99 is 250 ms");
    aimed(251.0, 19.0).breaks("deadline", "node 3 took");
}
