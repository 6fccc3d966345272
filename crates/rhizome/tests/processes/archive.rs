//! Blocks that every node has pruned, from the archive of a host that speaks only HTTP.

use rhizome_mesh::{Manifest, Ristretto};
use rhizome_node::{Block, BlockHash, Header, Identity};
use serde_json::json;

use crate::network::{Answer, Network, Node, block, edit, eventually};
use crate::python::{Follower, client_at, lacks_python};

pub fn with_a_short_window(nodes: usize) -> Network {
    let network = Network::laid_out(nodes, |layout| {
        layout.nodes.iter_mut().for_each(|node| node.settings.retain_blocks = Some(2));
    });
    network.start()
}

fn path(route: &str, height: u64) -> String {
    format!(
        "/v1/{}?hash={}",
        route.replace("{}", &height.to_string()),
        BlockHash::of(&block(height))
    )
}

pub fn fetch(node: &Node, height: u64) -> Answer {
    let answer =
        || Some(node.get(&path("blocks/{}", height))).filter(|answer| answer.status != 503);
    eventually("the search ends", answer)
}

pub fn await_pruned(nodes: &[Node], height: u64) {
    for node in nodes {
        eventually("the block is pruned", || (node.block(height).status == 410).then_some(()));
    }
}

#[test]
fn a_node_that_returns_after_the_window_syncs_from_the_python_archive_of_a_peer() {
    if lacks_python() {
        return;
    }
    let mut network = with_a_short_window(4);
    network.nodes.iter().for_each(|node| node.await_office(4));
    network.nodes[3].kill();
    let (kept, api) = (network.dir.path().join("archive"), network.nodes[1].files.api.to_string());
    let archive = Follower::start(client_at(&api).arg("archive").arg(&kept));
    for height in 1..=8 {
        network.spread([height]);
        assert_eq!(archive.lines(1), [format!("archived {height}")]);
    }
    await_pruned(&network.nodes[..3], 5);
    // No node has an old block in memory after this, and the archive must find its node again.
    for node in &mut network.nodes[..3] {
        node.kill();
        node.start();
    }
    network.spread([9]);
    assert_eq!(archive.lines(1), ["archived 9"]);
    edit(&kept.join(format!("1-{}", BlockHash::of(&block(1)))), |bytes| bytes[500] ^= 1);

    network.nodes[3].start();
    fetch(&network.nodes[3], 1).assert_error(404, "not_found");
    for height in 2..=5 {
        assert!(fetch(&network.nodes[3], height).body == block(height));
    }
    for node in &network.nodes {
        assert_eq!(node.get("/v1/peers").json()["cut_off"], json!([]));
    }
}

#[test]
fn the_node_takes_only_the_very_block_from_an_archive_and_does_without_a_silent_one() {
    let mut network = with_a_short_window(2);
    network.spread([1]);
    let proof = network.nodes[1].get(&path("blocks/{}/proof", 1)).body;
    assert_eq!(network.nodes[0].get(&path("blocks/{}/proof", 1)).body, proof);
    network.spread(2..=5);
    await_pruned(&network.nodes, 2);
    network.nodes.iter_mut().for_each(Node::kill);
    let network = network.start();
    let [seeker, holder] = &network.nodes[..] else { unreachable!() };

    let (whole, first) = ([proof.clone(), block(1)].concat(), path("archive/{}", 1));
    let put = |path: &str, body: &[u8]| holder.request("PUT", path, &[], body);
    for body in [&[], &proof[..], &block(1), &whole[1..], &[proof.clone(), block(2)].concat()] {
        put(&first, body).assert_error(422, "bad_block");
    }
    put(&path("archive/{}", 2), &whole).assert_error(422, "bad_block");
    put(&path("archive/{}", 0), &whole).assert_error(400, "bad_height");
    put("/v1/archive/1", &whole).assert_error(400, "bad_query");
    put(&first, &vec![0; 40 << 20]).assert_error(413, "too_large");
    holder.get("/v1/blocks/1/proof?hash=12").assert_error(400, "bad_query");
    for method in ["PUT", "DELETE"] {
        holder.request_as_stranger(method, &first, &[], &whole).assert_error(401, "unauthorized");
    }

    let mut wanted = holder.events("/v1/archive", "wanted");
    assert!(fetch(seeker, 5).body == block(5));
    seeker.get(&path("blocks/{}", 2)).assert_error(503, "not_ready");
    assert_eq!(wanted.next(), Some(json!({"height": 2, "hash": BlockHash::of(&block(2))})));
    std::thread::scope(|scope| {
        let fetched = scope.spawn(|| fetch(seeker, 1));
        wanted.find(|wanted| wanted["height"] == 1).unwrap();
        assert_eq!(put(&first, &whole).status, 204);
        assert!(fetched.join().unwrap().body == block(1));
    });
    drop(wanted);
    fetch(seeker, 2).assert_error(404, "not_found");
    for node in &network.nodes {
        node.block(1).assert_error(410, "too_old");
        assert_eq!(node.get("/v1/status").json()["seq"], 5, "nothing is delivered twice");
    }
}

#[test]
fn the_node_takes_no_proof_under_which_its_pieces_or_signatures_would_be_false() {
    let network = with_a_short_window(2);
    network.spread([1, 2]);
    let node = &network.nodes[1];
    let [first, second] = [1, 2].map(|height| {
        let proof = node.get(&path("blocks/{}/proof", height)).body;
        Block::from_parts(&proof, block(height).into()).unwrap()
    });

    // A stranger signs the first block's name, and the second's commitments.
    let (stranger, fields) = (Identity::from_secret([9; 32]), first.header.fields());
    let header = Header { producer: stranger.key(), ..fields.clone() }.sign::<Ristretto>(&stranger);
    let sign_again = |(generation, bytes)| {
        let manifest = Manifest::parse(&second.header, generation, bytes).unwrap();
        let commitments = manifest.commitments().to_vec();
        Manifest::sign::<Ristretto>(&stranger, &header, generation, commitments).bytes().clone()
    };
    let manifests = second.manifests.iter().cloned().enumerate().map(sign_again).collect();
    let of_other_bytes = Block { header, manifests, ..first.clone() };

    let put = |given: &Block| {
        node.request("PUT", &path("archive/{}", 1), &[], &[given.proof(), block(1)].concat())
    };
    for forged in [
        Block { generators: Default::default(), ..of_other_bytes.clone() },
        of_other_bytes,
        Block { header: fields.clone().sign::<Ristretto>(&stranger), ..first.clone() },
        Block { manifests: second.manifests, ..first.clone() },
        Block { manifests: first.manifests.iter().rev().cloned().collect(), ..first.clone() },
        Block { manifests: vec![Default::default(); first.manifests.len()], ..first.clone() },
        Block { generators: vec![0; 9000].into(), ..first.clone() },
    ] {
        put(&forged).assert_error(422, "bad_block");
    }
    assert_eq!(put(&first).status, 204);
    let of_an_early_release = Block { generators: Default::default(), ..first };
    assert_eq!(put(&of_an_early_release).status, 204);
}

#[test]
fn a_node_with_a_new_disk_asks_its_archive_for_blocks_from_before_its_time() {
    let mut network = with_a_short_window(4);
    network.nodes.iter().for_each(|node| node.await_office(4));
    network.nodes[3].kill();
    let kept = [1, 2].map(|height| {
        network.spread([height]);
        [network.nodes[0].get(&path("blocks/{}/proof", height)).body, block(height)].concat()
    });
    network.spread(3..=8);
    await_pruned(&network.nodes[..3], 2);
    network.nodes[..3].iter_mut().for_each(Node::kill);
    edit(&network.nodes[3].files.config, |bytes| {
        let text = String::from_utf8_lossy(bytes);
        *bytes = text.replace("retain_blocks = 2", "retain_blocks = 128").into();
    });
    let network = network.start();
    let holder = &network.nodes[3];
    holder.await_blocks([8]);

    let mut wanted = holder.events("/v1/archive", "wanted");
    for (height, seeker, whole) in [(1, &network.nodes[1], &kept[0]), (2, holder, &kept[1])] {
        std::thread::scope(|scope| {
            let fetched = scope.spawn(|| fetch(seeker, height));
            wanted.find(|wanted| wanted["height"] == height).unwrap();
            assert_eq!(holder.request("PUT", &path("archive/{}", height), &[], whole).status, 204);
            assert!(fetched.join().unwrap().body == block(height));
        });
    }
    assert!(holder.block(2).body == block(2), "what its own client has fetched is delivered");
}

/// The last node has a longer window than the others, which have pruned block 1. Gives that block behind its proof.
fn with_one_long_window() -> (Network, Vec<u8>) {
    let network = Network::laid_out(4, |layout| {
        layout.nodes[..3].iter_mut().for_each(|node| node.settings.retain_blocks = Some(2));
    });
    let mut network = network.start();
    network.spread([1]);
    let whole = [network.nodes[0].get(&path("blocks/{}/proof", 1)).body, block(1)].concat();
    network.spread(2..=8);
    await_pruned(&network.nodes[..3], 1);
    network.nodes.iter_mut().for_each(Node::kill);
    (network.start(), whole)
}

#[test]
fn a_node_that_has_lost_a_file_asks_its_archive_and_mends_the_file() {
    let (network, whole) = with_one_long_window();
    let holder = &network.nodes[3];
    for file in std::fs::read_dir(holder.path("blocks")).unwrap() {
        std::fs::remove_file(file.unwrap().path()).unwrap();
    }
    let mut wanted = holder.events("/v1/archive", "wanted");
    std::thread::scope(|scope| {
        let fetched = scope.spawn(|| fetch(&network.nodes[0], 1));
        wanted.find(|wanted| wanted["height"] == 1).unwrap();
        assert_eq!(holder.request("PUT", &path("archive/{}", 1), &[], &whole).status, 204);
        assert!(fetched.join().unwrap().body == block(1));
    });
    holder.await_blocks([1]);
}

#[test]
fn the_python_follower_reports_a_lost_block_that_nobody_has_and_goes_on() {
    if lacks_python() {
        return;
    }
    let (network, _) = with_one_long_window();
    let holder = &network.nodes[3];
    edit(&holder.path("blocks/1"), |bytes| bytes[100_000] ^= 1);
    let mut command = client_at(&holder.files.api.to_string());
    let follower = Follower::start(command.arg("follow").arg(network.dir.path().join("saved")));
    let saved = (2..=8).map(|height| format!("saved {height}"));
    assert_eq!(follower.lines(8), Vec::from_iter(["missed 1-1".into()].into_iter().chain(saved)));
}

#[test]
fn a_block_is_not_denied_while_its_only_holder_fails_to_read_it() {
    let (network, _) = with_one_long_window();
    let [seeker, .., holder] = &network.nodes[..] else { unreachable!() };
    let (blocks, aside) = (holder.path("blocks"), holder.path("aside"));
    // A link to itself fails each read, and does not show that a file is missing.
    std::fs::rename(&blocks, &aside).unwrap();
    std::os::unix::fs::symlink("blocks", &blocks).unwrap();
    for _ in 0..3 {
        assert_eq!(seeker.get(&path("blocks/{}", 1)).status, 503);
        // All forget the offer that the holder made before it had tried to read.
        std::thread::sleep(std::time::Duration::from_secs(3));
    }
    std::fs::remove_file(&blocks).unwrap();
    std::fs::rename(&aside, &blocks).unwrap();
    assert!(fetch(seeker, 1).body == block(1));
}
