//! The report's `datagrams_per_block`.

use rhizome_lab::record::Fact;
use serde_json::json;

use crate::history::Run;

#[test]
fn the_median_relays_records_add_up_and_the_producers_are_left_out() {
    let counts = [(0, 90_000, 3), (1, 30, 3000), (2, 100, 450), (2, 200, 150), (3, 9000, 60)];
    let run = counts.into_iter().fold(Run::new(4, 3), |run, (node, sent, received)| {
        run.add(90.0, Fact::Datagrams { node, received, sent })
    });
    let report = run.report();
    assert_eq!(report.to_json()["datagrams_per_block"], json!({ "sent": 100, "received": 200 }));
    assert!(report.to_string().contains(" 100 a block, by the median relay"), "{report}");
}

#[test]
fn records_that_count_only_bytes_give_no_figure() {
    let old = r#"{"is": "traffic", "node": 1, "received_bytes": 640, "sent_bytes": 800}"#;
    let report = Run::new(4, 3).add(90.0, serde_json::from_str(old).unwrap()).report();
    assert_eq!(report.to_json()["datagrams_per_block"], json!({ "sent": null, "received": null }));
    assert!(!report.to_string().contains("datagrams"), "{report}");
}
