//! Mixes of the seventh edition, whose rosters leave finality to the host.

use rhizome_lab::check;
use rhizome_lab::map::Map;
use rhizome_lab::scenario::Scenario;
use rhizome_lab::sim::{Arithmetic, Edition, fault_mix};
use rhizome_mesh::Finality;

use crate::{assert_none_breaks, play};

#[test]
fn the_first_mixes_under_the_hosts_finality_break_no_promise() {
    assert_none_breaks(1..=20, |&seed| {
        check::judge(play(&fault_mix(Edition::Seventh, seed), Arithmetic::Full, 1).records)
            .breaches()
    });
}

#[test]
fn the_seventh_edition_leaves_finality_to_the_host_and_never_changes() {
    let mut hasher = blake3::Hasher::new();
    for seed in 1..=200 {
        let plan = fault_mix(Edition::Seventh, seed).resolve(Map::built_in()).unwrap();
        assert_eq!(plan.finality, Finality::Host);
        let roles = Vec::from_iter(plan.nodes.iter().map(|node| &node.role));
        let drawn = (roles, plan.position, &plan.blocks, &plan.steps, &plan.partitions);
        hasher.update(format!("{drawn:?}").as_bytes());
    }
    assert_eq!(&hasher.finalize().to_hex()[..8], "48283f0d");
}

#[test]
fn a_scenario_in_which_a_node_gets_no_position_is_refused() {
    let hosted = Scenario { finality: Finality::Host, ..Scenario::default() };
    hosted.resolve(Map::built_in()).unwrap();
    let untold = Scenario { position_told: "node:0".into(), ..hosted };
    assert!(untold.resolve(Map::built_in()).unwrap_err().to_string().contains("position"));
}
