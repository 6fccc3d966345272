//! Traces in Chrome's JSON trace format, which Perfetto opens.
//!
//! Each node is a process. Its long-lived state becomes counters, its decisions instants, and each
//! block a row of stages. The generations of one block are included too.

use std::collections::BTreeMap;
use std::io::{self, Write};

use rhizome_trace::{Event, Quantity, Stage};
use serde::Serialize;
use serde_json::{Map, Value, json};

use crate::explanation::Explanation;
use crate::traces::Traces;

/// A viewer can show this many traces. Of more, only those with a part in the delivery are written.
const MAX_TRACES: usize = 64;

/// Writes the traces as one file for Perfetto, with the generations of the block that is explained.
pub fn write_perfetto(
    traces: &Traces,
    explanation: &Explanation,
    mut out: impl Write,
) -> io::Result<()> {
    let mut separator = "\n";
    write!(out, r#"{{"displayTimeUnit": "ms", "traceEvents": ["#)?;
    let (involved, takes_all) = (explanation.involved(), traces.lives.len() <= MAX_TRACES);
    for life in traces.lives.iter().filter(|life| takes_all || involved.contains(&life.node)) {
        let mut process = Process::default();
        let name = traces.name(life.node);
        process.push(0, json!({ "ph": "M", "name": "process_name", "args": { "name": name } }));
        for record in life.trace.records() {
            let record = record.map_err(io::Error::other)?;
            process.add(
                (life.time(record.at_us) * 1e3).round() as i64,
                record.event,
                explanation.height,
            );
        }
        for mut event in process.events {
            // Perfetto takes process 0 for the kernel.
            (event["pid"], event["tid"]) = (json!(life.node + 1), json!(life.node + 1));
            write!(out, "{}{event}", std::mem::replace(&mut separator, ",\n"))?;
        }
    }
    writeln!(out, "\n]}}")?;
    out.flush()
}

/// The events of one node.
#[derive(Default)]
struct Process {
    events: Vec<Value>,
    /// The last sample of the node and of each link.
    state: BTreeMap<Option<u32>, BTreeMap<Quantity, u32>>,
    /// The stage that each unfinished block is in.
    stages: BTreeMap<u64, String>,
}

impl Process {
    fn add(&mut self, at_us: i64, event: Event, wanted: u64) {
        match event {
            Event::State { peer, values } => self.sample(at_us, peer, values.into_iter().collect()),
            Event::Decided { quantity, peer, decision } => {
                let inputs = decision.inputs.iter().map(|(name, value)| (name.as_ref(), *value));
                let args = [("from", decision.from), ("to", decision.to)].into_iter().chain(inputs);
                let args: Map<_, _> =
                    args.map(|(name, value)| (name.into(), json!(value))).collect();
                let name = format!("{}: {}", track(quantity, peer), decision.reason);
                self.instant(at_us, "decisions", &name, args.into());
            }
            Event::Block { height, stage } => self.enter(at_us, height, &stage),
            Event::Sent { height, generation, to } if height == wanted => {
                let args = json!({ "generation": generation, "to": to });
                self.instant(at_us, "generations sent", &format!("to node {to}"), args);
            }
            Event::Moved { height, generation, from, to, way } if height == wanted => {
                let args = json!({ "generation": generation, "from": from, "to": to });
                self.instant(at_us, "requests moved", &name_of(&way), args);
            }
            Event::Completed { height, generation, from, way, took_ms } if height == wanted => {
                let (name, id) = (format!("from node {from}"), format!("{height}.{generation}"));
                let args = json!({ "generation": generation, "way": way });
                self.span("b", at_us - i64::from(took_ms) * 1_000, &id, &name, args);
                self.span("e", at_us, &id, &name, json!({}));
            }
            Event::Sent { .. } | Event::Moved { .. } | Event::Completed { .. } => {}
        }
    }

    /// Writes the counters that changed. A quantity that a sample leaves out shows as zero.
    fn sample(&mut self, at_us: i64, peer: Option<u32>, values: BTreeMap<Quantity, u32>) {
        let before = self.state.insert(peer, values.clone()).unwrap_or_default();
        let gone = before.keys().filter(|quantity| !values.contains_key(quantity));
        let changed =
            values.iter().filter(|&(quantity, value)| before.get(quantity) != Some(value));
        for (&quantity, value) in changed.chain(gone.map(|quantity| (quantity, &0))) {
            let name = track(quantity, peer);
            self.push(at_us, json!({ "ph": "C", "name": name, "args": { "value": value } }));
        }
    }

    /// Ends the stage that a block was in, and begins the next.
    fn enter(&mut self, at_us: i64, height: u64, stage: &Stage) {
        let (name, id) = (format!("block {height} {}", name_of(stage)), height.to_string());
        let args = json!({ "stage": stage });
        if let Stage::Refused(_) | Stage::Released(_) = stage {
            return self.instant(at_us, "publishing", &name, args);
        }
        if let Some(ended) = self.stages.remove(&height) {
            self.span("e", at_us, &id, &ended, json!({}));
        }
        if let Stage::Stored | Stage::NotStored | Stage::Discarded = stage {
            return self.instant(at_us, "deliveries", &name, args);
        }
        self.span("b", at_us, &id, &name, args);
        self.stages.insert(height, name);
    }

    fn instant(&mut self, at_us: i64, category: &str, name: &str, args: Value) {
        self.push(
            at_us,
            json!({ "ph": "i", "s": "t", "cat": category, "name": name, "args": args }),
        );
    }

    /// One end of a span that may overlap others.
    fn span(&mut self, phase: &str, at_us: i64, id: &str, name: &str, args: Value) {
        let id = json!({ "local": id });
        self.push(
            at_us,
            json!({ "ph": phase, "cat": "blocks", "id2": id, "name": name, "args": args }),
        );
    }

    fn push(&mut self, at_us: i64, mut event: Value) {
        event["ts"] = at_us.into();
        self.events.push(event);
    }
}

fn track(quantity: Quantity, peer: Option<u32>) -> String {
    let name = name_of(&quantity);
    peer.map_or(name.clone(), |peer| format!("{name} of node {peer}"))
}

/// The name of an enum's variant, as JSON spells it.
fn name_of(variant: &impl Serialize) -> String {
    match json!(variant) {
        Value::Object(fields) => fields.keys().cloned().collect(),
        name => name.as_str().unwrap_or_default().into(),
    }
}
