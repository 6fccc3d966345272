//! Relays that share small machines or have slower kernels, and the report's figures on the ways that generations take.

use rhizome_lab::check;
use rhizome_lab::map::Map;
use rhizome_lab::record::Record;
use rhizome_lab::report::{self, Report};
use rhizome_lab::sim::{self, Arithmetic, Settings};
use rhizome_mesh::{Format, KernelCeiling};

use crate::{assert_held, play, scenario};

const SMALL: &str = "nodes = 13\nblocks = 2\nwarmup_s = 6\nblock_sizes = [2000000]\ntold = 'caps'";

fn median_ms(machines: &str) -> f64 {
    let scenario = scenario(&format!("{SMALL}\n{machines}"));
    let report = assert_held(&scenario, &play(&scenario, Arithmetic::Hollow, 1), &["on-time"]);
    report.latency_ms.overall.expect("deliveries").p50
}

#[test]
fn a_block_waits_for_a_machines_other_nodes_its_network_and_its_slowness() {
    let alone = median_ms("machines = { nodes = 1, cores = 1, datagram_us = 20 }");
    let shared = median_ms("machines = { nodes = 4, cores = 1, datagram_us = 20 }");
    assert!(shared > 1.3 * alone, "{shared} and {alone}");
    for relief in
        ["cores = 4, datagram_us = 20", "cores = 1", "cores = 1, datagram_us = 20, speeds = [4, 4]"]
    {
        let relieved = median_ms(&format!("machines = {{ nodes = 4, {relief} }}"));
        assert!(shared > 1.2 * relieved, "{relief}: {shared} and {relieved}");
    }
}

#[test]
fn a_run_on_shared_machines_is_the_same_on_any_number_of_threads() {
    let scenario = scenario(&format!(
        "{SMALL}
         machines = {{ nodes = 3, datagram_us = 18, speeds = [0.58, 0.9] }}
         bottleneck = [{{ name = 'ocean', route = ['continent:europe', 'all'], mbit = 1000 }}]
         fault = [{{ do = 'kill', nodes = 'node:5', at_s = 0.2, for_s = 1 }}]"
    ));
    let run = play(&scenario, Arithmetic::Hollow, 1);
    assert_held(&scenario, &run, &["once", "catch-up"]);
    for threads in [2, 5] {
        assert_eq!(play(&scenario, Arithmetic::Hollow, threads).hash, run.hash);
    }
}

#[test]
fn a_slower_kernel_is_charged_more_and_sparse_pieces_less_with_payloads_or_without() {
    let small = scenario("nodes = 6\nblocks = 1\nwarmup_s = 6\nblock_sizes = [2000000]");
    let plan = small.resolve(Map::built_in()).unwrap();
    let cpu_ms = |kernel, format, arithmetic| {
        let mut settings = Settings { kernel, ..Settings::default() };
        settings.tuning.format = format;
        let run = sim::simulate(&plan, arithmetic, &settings).unwrap();
        check::judge(run.records).cpu_ms_per_block.unwrap().p50
    };
    let kernels = [KernelCeiling::Ifma, KernelCeiling::Avx2, KernelCeiling::Portable];
    let [dense, compact] = [Format::Dense, Format::Compact]
        .map(|format| kernels.map(|kernel| cpu_ms(kernel, format, Arithmetic::Hollow)));
    assert!(dense[0] < dense[1] && dense[1] < dense[2], "{dense:?}");
    assert!(compact[0] < compact[1] && compact[1] < compact[2], "{compact:?}");
    assert!(compact[2] < 0.9 * dense[2], "{compact:?} and {dense:?}");
    assert_eq!(cpu_ms(KernelCeiling::Avx2, Format::Compact, Arithmetic::Full), compact[1]);
}

fn with_routes(text: &str) -> Report {
    let mut run = play(&scenario(text), Arithmetic::Hollow, 1);
    run.records.push(Record { at_us: 0, fact: report::routes::travelled(&run.traces) });
    check::judge(run.records)
}

#[test]
fn along_a_chain_of_three_relays_two_send_a_generation_on_and_it_makes_two_hops_on_average() {
    let report = with_routes(
        "nodes = 4\nblocks = 2\nwarmup_s = 10\nblock_sizes = [1000000]\nlinks.loss = 0
         group = [
            { name = 'far', count = 1, standing = 'follower', pins = 1, pins_among = 'node:1' },
            { count = 1, standing = 'follower', pins = 1, pins_among = 'far' },
         ]",
    );
    let (share, hops) = (report.relayed_share.unwrap(), report.hops.unwrap());
    assert!((share - 2.0 / 3.0).abs() < 0.05 && (hops - 2.0).abs() < 0.1, "{report}");
    assert_eq!(report.to_json()["hops"], hops);
    assert!(report.to_string().contains("% of a node's generations"), "{report}");
}
