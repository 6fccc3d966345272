//! The flight recorder of a real node, and `rhizome explain`.

use std::time::Duration;
use std::{fs, thread};

use rhizome_node::Trace;
use rustix::process::Signal;
use serde_json::Value;

use crate::bad_input::assert_refused;
use crate::commands::{client, text};
use crate::network::{Network, block, edit, eventually, rhizome};

#[test]
fn a_late_block_leaves_a_trace_that_explains_it_after_a_restart() {
    let mut network = Network::ready(4);
    network.spread([1]);
    let (producer, paused) = (&network.nodes[0], &network.nodes[3]);
    paused.signal(Signal::STOP);
    assert_eq!(producer.publish(2, &block(2)).status, 201);
    thread::sleep(Duration::from_secs(2));
    paused.signal(Signal::CONT);
    paused.await_blocks([2]);
    eventually("the status names the pause", || {
        let status = client(paused, &["status"]).output().unwrap().stdout;
        String::from_utf8(status).unwrap().contains("paused or frozen").then_some(())
    });
    let traces = paused.path("traces");
    let file = eventually("a trace is saved", || {
        let mut files = fs::read_dir(&traces).ok()?.map(|entry| entry.unwrap().path());
        files.find(|path| path.extension().is_some())
    });

    let restarted = &mut network.nodes[3];
    restarted.kill();
    restarted.start();
    assert!(text(&mut client(restarted, &["explain", "2"])).contains("paused or frozen"));
    restarted.get("/v1/trace/3").assert_error(404, "no_trace");
    restarted.get("/v1/trace/three").assert_error(400, "bad_height");

    // With the producer's trace beside it, the time counts from the publish.
    fs::write(traces.join("producer.trace"), network.nodes[0].get("/v1/trace").body).unwrap();
    let from = |height| rhizome(["explain", height, "--json", "--from", traces.to_str().unwrap()]);
    let explanation: Value = serde_json::from_str(&text(&mut from("2"))).unwrap();
    assert_eq!([&explanation["node"], &explanation["causes"][0]["node"]], [3, 3]);
    assert!(explanation["took_ms"].as_f64().unwrap() > 2000.0, "{explanation:#}");

    // A stranger's trace must not steer the terminal.
    for path in [&file, &traces.join("producer.trace")] {
        let mut trace = Trace::from_bytes(&fs::read(path).unwrap()).unwrap();
        trace.members.iter_mut().for_each(|member| member.address = "\u{1b}[2K".into());
        fs::write(path, trace.to_bytes()).unwrap();
    }
    let said = text(rhizome(["explain", "2", "--from"]).arg(&traces));
    assert!(said.contains("[2K") && !said.contains('\u{1b}'), "{said:?}");

    assert_refused(&mut from("9"), "no trace has block 9");
    edit(&file, |bytes| bytes.truncate(bytes.len() / 2));
    assert_refused(&mut from("2"), "damaged or cut short");
}
