//! The scenario's `build_s`, and the report's `after_last_byte_ms`.

use rhizome_lab::map::Map;
use rhizome_lab::record::Fact;
use rhizome_lab::scenario::Scenario;

use crate::history::Run;

#[test]
fn the_time_after_the_last_byte_stands_beside_the_latency_and_only_for_streams() {
    let run = || Run::new(6, 3).delay(0.9, |node, height| (node, height) == (5, 3));
    let whole = run().report().to_json();
    assert!(whole.get("after_last_byte_ms").is_none());

    let report = run().add(0.0, Fact::Streamed { build_ms: 300.0 }).report();
    let streamed = report.to_json();
    assert_eq!(streamed["latency_ms"], whole["latency_ms"]);
    assert_eq!(streamed["after_last_byte_ms"]["p50"], 200.0);
    assert_eq!(streamed["after_last_byte_ms"]["p99"], 600.0);
    assert!(report.to_string().contains("after the last byte"));
}

#[test]
fn a_build_time_that_no_client_could_keep_is_refused() {
    let resolve = |text: &str| Scenario::parse(text).unwrap().resolve(Map::built_in());
    for value in ["0", "-1", "nan", "inf", "2.5"] {
        let error = resolve(&format!("build_s = {value}")).unwrap_err().to_string();
        assert!(error.starts_with("build_s is"), "{error}");
    }
    assert!(resolve("build_s = 2.5\nproducers = 2").is_ok());
}
