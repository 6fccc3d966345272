//! The end of a run, from its records to its verdict.

use std::io;
use std::process::ExitCode;

use rhizome_explain::Traces;
use rhizome_trace::Trace;

use crate::check;
use crate::record::Record;
use crate::report::routes;
use crate::scenario::Options;

/// Ends a run as its options ask: keeps the records and traces, judges them and prints the report.
pub fn conclude(
    mut records: Vec<Record>,
    traces: Vec<Trace>,
    options: &Options,
) -> io::Result<ExitCode> {
    let at_us = records.iter().map(|record| record.at_us).max().unwrap_or(0);
    records.push(Record { at_us, fact: routes::travelled(&traces) });
    if let Some(directory) = &options.out {
        std::fs::create_dir_all(directory)?;
        check::save(&directory.join("records.jsonl"), &records)?;
    }
    let mut report = check::judge(records);
    // The traces of a large run take seconds to read.
    if report.was_late() || options.out.is_some() || options.html.is_some() {
        let traces = Traces::new(traces);
        report.explain(traces.as_ref());
        if let Some(directory) = &options.out {
            traces.map_err(io::Error::other)?.save(&directory.join("traces"))?;
        }
    }
    if let Some(directory) = &options.out {
        std::fs::write(directory.join("report.json"), format!("{:#}\n", report.to_json()))?;
    }
    // The verdict comes first, so that a mistyped path does not cost the run.
    let verdict = report.print(options.json)?;
    let kept = options.out.as_ref().map(|directory| directory.join("report.html"));
    kept.iter().chain(&options.html).try_for_each(|path| report.write_page(path))?;
    Ok(verdict)
}
