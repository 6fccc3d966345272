//! Where a node's memory comes from.

use std::fs;
use std::path::Path;

use crate::network::Network;

#[test]
fn a_node_asks_for_huge_pages_and_leaves_them_allowed() {
    let network = Network::ready(2);
    let pid = network.nodes[0].pid().to_string();
    let read = |pid: &str, file| fs::read_to_string(format!("/proc/{pid}/{file}")).unwrap();
    let are_allowed = |pid| read(pid, "status").contains("THP_enabled:\t1");
    assert_eq!(are_allowed(&pid), are_allowed("self"));

    // The kernel marks a mapping with `hg` once it has taken the advice.
    let mappings = read(&pid, "smaps");
    let mut flags = mappings
        .split("[heap]")
        .skip(1)
        .filter_map(|mapping| mapping.lines().find(|line| line.starts_with("VmFlags:")));
    let has_them = Path::new("/sys/kernel/mm/transparent_hugepage").exists();
    assert_eq!(flags.any(|flags| flags.contains(" hg")), has_them);
}
