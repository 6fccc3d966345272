//! Blocks of an earlier roster that are larger than the present one allows.

use rhizome_mesh::{BlockName, NoBlock, Roster, Schedule};

use crate::chain;
use crate::net::{Net, bytes, members};

const HOLDER: usize = 1;
const SEEKER: usize = 3;

fn limited(max_block_size: usize) -> Roster {
    Roster::new("control", 1500, max_block_size, Schedule::Any, members(4, 1)).expect("a roster")
}

/// How a search ends for a block of this size, which only an archive has, once the limit has fallen to 64 KiB.
fn fetch_after_the_change(size: usize) -> Result<(), NoBlock> {
    let mut net = Net::new(4, limited(64 << 20));
    net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = 4);
    net.nodes[HOLDER].has_archive = true;
    net.start_all();
    assert_eq!(net.publish(0, 1, bytes(1, size, 0)), Ok(()));
    assert!(net.run_until(20_000, |net| (0..4).all(|node| net.undelivered(node, [1]) == 0)));
    let name: BlockName = net.signed[0].name();
    chain(&mut net, 2..=10, 700, &[]);
    net.reload(&limited(64 << 10));
    net.start_all();
    let now = net.now;
    net.mesh(SEEKER).fetch(now, name);
    net.run(6000);
    net.nodes[SEEKER].fetched[0].1
}

#[test]
fn an_archived_block_still_comes_by_hash() {
    assert_eq!(fetch_after_the_change(1 << 20), Ok(()));
}

#[test]
fn one_that_is_too_large_even_for_that_is_not_denied() {
    assert_ne!(fetch_after_the_change(33 << 20), Err(NoBlock::NotFound));
}

/// Open: see `journal/bugs/lowered-limit-denies-archived-blocks.md`.
#[test]
#[should_panic(expected = "the block does not come")]
fn and_comes_too() {
    assert_eq!(fetch_after_the_change(33 << 20), Ok(()), "the block does not come");
}
