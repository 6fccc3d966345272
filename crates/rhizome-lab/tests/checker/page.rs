//! What the page draws is what the history says.

use rhizome_lab::plan::{Disk, NodeId};
use rhizome_lab::record::Fact;
use rhizome_lab::report::detail::{Bytes, Fate, FaultKind};

use crate::history::{Run, SIZE};

fn placed(run: Run, place: impl Fn(NodeId) -> (&'static str, &'static str)) -> Run {
    run.edit(|record| {
        if let Fact::Node { node, city, continent, .. } = &mut record.fact {
            (*city, *continent) = (place(*node).0.into(), place(*node).1.into());
        }
    })
}

#[test]
fn the_histogram_counts_every_owed_delivery_where_it_belongs() {
    let run = Run::new(101, 3).delay(1.51, |node, _| node == 5);
    let run = run.delay(9.0, |node, height| (node, height) == (6, 1));
    let histogram = run.omit(|node, height| (node, height) == (7, 2)).report().detail.histogram;
    let at = |ms: f64| histogram.counts[(ms / histogram.bin_ms) as usize];
    assert_eq!((at(500.0), at(1510.0), histogram.later, histogram.never), (295, 3, 1, 1));
}

#[test]
fn the_replays_show_a_typical_block_and_the_slowest_at_every_node() {
    let run = Run::new(6, 3).hostile(2).kill(3, 1.0).omit(|node, height| (node, height) == (4, 2));
    let run = run.delay(0.7, |node, height| (node, height) == (5, 1));
    let replays = placed(run, |_| ("Paris", "Europe")).report().detail.replays;
    assert_eq!(replays.iter().map(|replay| replay.height).collect::<Vec<_>>(), [1, 2]);
    assert_eq!(replays[0].fates[0][5], Fate::Took(700));
    let took = Fate::Took(500);
    let fates = [Fate::Producer, took, Fate::Hostile, Fate::NotOwed, Fate::Never, took];
    assert_eq!(replays[1].fates, [fates]);
}

#[test]
fn a_city_that_is_not_on_the_map_is_drawn_with_its_continent() {
    let cities = [("new-york", "NorthAmerica"), ("Graz", "Europe"), ("Bern", "Europe"), ("", "Mu")];
    let detail = placed(Run::new(4, 1), |node| cities[node as usize]).report().detail;
    let places: Vec<_> = (detail.places.iter().zip(&detail.replays[0].fates))
        .map(|(place, nodes)| (place.name.as_str(), place.position.is_some(), nodes.len()))
        .collect();
    assert_eq!(places, [("Europe", true, 2), ("Mu", false, 1), ("new-york", true, 1)]);
    assert_eq!(detail.places[2].position, Some((40.7, -74.0)));
}

#[test]
fn faults_are_timed_from_the_first_publish_and_merged_where_they_overlap() {
    let run = Run::new(6, 10)
        .restart(1, 22.0, 25.0, Disk::Intact)
        .restart(2, 24.0, 27.0, Disk::Intact)
        .add(26.0, Fact::Partitioned { sides: vec![vec![0, 1, 2, 3], vec![4, 5]], one_way: false })
        .add(28.0, Fact::Healed)
        .add(29.0, Fact::Links { loss: 0.5, burst_ms: 0.0 })
        .add(31.0, Fact::Links { loss: 0.3, burst_ms: 0.0 })
        .add(33.0, Fact::Paused { node: 3 })
        .end(60.0);
    let faults = run.report().detail.faults;
    let faults: Vec<_> =
        faults.iter().map(|fault| (fault.kind, fault.from_s, fault.to_s, fault.nodes)).collect();
    let expected = [
        (FaultKind::Down, 2.0, 7.0, 2),
        (FaultKind::Partition, 6.0, 8.0, 2),
        (FaultKind::Links, 9.0, 11.0, 0),
        (FaultKind::Paused, 13.0, 40.0, 1),
    ];
    assert_eq!(faults, expected);
}

#[test]
fn only_blocks_that_honest_nodes_got_from_others_count_as_delivered_bytes() {
    assert_eq!(Run::new(4, 2).report().detail.bytes, None);
    let run = Run::new(4, 2).hostile(3).omit(|node, height| (node, height) == (2, 1));
    let run = (0..4).fold(run, |run, node| {
        run.add(50.0, Fact::Traffic { node, received_bytes: 3 * SIZE, sent_bytes: 4 * SIZE })
    });
    let [sent, received, received_by_honest, delivered] = [16, 12, 9, 3].map(|times| times * SIZE);
    let expected = Bytes { sent, received, received_by_honest, delivered };
    assert_eq!(run.report().detail.bytes, Some(expected));
}

#[test]
fn a_record_cannot_put_markup_on_the_page() {
    let text = "</script><img onerror=alert(1)>";
    let run =
        placed(Run::new(2, 1), |_| (text, text)).add(1.0, Fact::Warning { text: text.into() });
    let html = run.report().to_html();
    assert!(html.contains("onerror") && !html.contains("<img"));
    assert_eq!(html.matches("</script>").count(), 2);
}

#[test]
fn the_headline_is_green_only_if_blocks_were_judged_for_time() {
    let is_green = |run: Run| run.report().to_html().contains(r#""verdict":"held""#);
    assert!(is_green(Run::new(4, 2)));
    assert!(!is_green(Run::new(4, 2).add(1.0, Fact::Links { loss: 0.5, burst_ms: 0.0 })));
}

#[test]
fn the_page_is_small_even_for_three_thousand_nodes() {
    let bytes = Run::new(3_000, 30).report().to_html().len();
    assert!(bytes < 100_000, "{bytes}");
}
