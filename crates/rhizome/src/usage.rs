//! What the whole process uses, under the names that Prometheus' clients give it.

use rhizome_node::prometheus_client::metrics::counter::ConstCounter;
use rhizome_node::prometheus_client::metrics::gauge::ConstGauge;
use rhizome_node::prometheus_client::registry::Registry;
use rustix::time::{ClockId, clock_gettime};

/// Adds the figures of this moment to one scrape's registry. Without `/proc` the memory is left out.
pub fn register_metrics(registry: &mut Registry) {
    let cpu = clock_gettime(ClockId::ProcessCPUTime);
    let seconds = ConstCounter::new(cpu.tv_sec as f64 + cpu.tv_nsec as f64 / 1e9);
    registry.register("process_cpu_seconds", "CPU time of all threads, in the kernel too", seconds);
    if let Some(pages) = resident_pages() {
        let bytes = ConstGauge::new(pages * rustix::param::page_size() as i64);
        registry.register("process_resident_memory_bytes", "Memory that the process holds", bytes);
    }
}

fn resident_pages() -> Option<i64> {
    std::fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()
}
