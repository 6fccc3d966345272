//! Directories that this release and earlier ones wrote. `tests/formats/make.sh` says how.
#![cfg(test)]

use std::collections::BTreeSet;
use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use rhizome_mesh::{BlockHash, BlockName, Height, Identity, Origin};
use rhizome_node::{BlockError, Config, Entry, Layout, Node, Opening, Roster, Schedule};
use rhizome_store::{Directory, Edition, GivenRoster, Label, RECORDS_KEPT, Store};

const BLOCKS: &str = "blocks";

/// The producer and the relay of a fixture, with their directories.
fn lay_out(fixture: &str, dir: &Path) -> [Config; 2] {
    let old = |node: usize| {
        Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/formats/{fixture}/{node}"))
    };
    let subnet = rand::random();
    let addresses = (1..=2).map(|host| {
        SocketAddr::from(([127, 122, subnet, host], rand::random_range(20_000..30_000)))
    });
    let mut layout = Layout { network: "old".into(), ..Layout::new(addresses, 1) };
    for (node, plan) in layout.nodes.iter_mut().enumerate() {
        let key = fs::read_to_string(old(node).join("node.key")).unwrap();
        plan.identity = Identity::parse(&key).unwrap();
    }
    let files = layout.write(dir).unwrap();
    [0, 1].map(|node| {
        let data = &files[node].data_dir;
        fs::create_dir_all(data.join(BLOCKS)).unwrap();
        for name in ["deliveries.log", "deliveries.mirror"] {
            fs::copy(old(node).join("deliveries"), data.join(name)).unwrap();
        }
        for file in fs::read_dir(old(node).join(BLOCKS)).unwrap().map(Result::unwrap) {
            fs::copy(file.path(), data.join(BLOCKS).join(file.file_name())).unwrap();
        }
        Config::load(&files[node].config).unwrap()
    })
}

async fn opens_whole(fixture: &str, from: u32, origin: Origin) {
    let dir = tempfile::tempdir().unwrap();
    let configs = lay_out(fixture, dir.path());
    let opening = if from < Label::FORMAT { Opening::Migrate { from } } else { Opening::Use };
    assert_eq!(configs[0].opening().unwrap(), opening);
    let block = |height: u64| format!("block {height}");
    for newest in 7..=8 {
        let nodes = configs.clone().map(|config| Node::start(config).unwrap());
        let story = async {
            nodes[0].ready().await.unwrap();
            while nodes[0].publish(newest, block(newest)).await.is_err() {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
            for node in &nodes {
                // A confirmation may come before the producer has delivered the block to itself.
                node.delivered(newest).await.unwrap();
                assert!(matches!(node.block(2).await, Err(BlockError::TooOld { .. })));
                for height in 3..=newest {
                    assert_eq!(node.block(height).await.unwrap(), block(height));
                    let hash = BlockHash::of(block(height).as_bytes());
                    let name = BlockName { height: Height(height), hash };
                    assert_eq!(node.fetch(name).await.unwrap(), block(height));
                }
                let mut entries = node.deliveries(None).unwrap();
                for _ in 1..=newest {
                    let Ok(Some(Entry::Delivered(block))) = entries.next().await else { panic!() };
                    assert_eq!(
                        (block.producer, block.note),
                        (Some(configs[0].identity.key()), vec![])
                    );
                }
                let next = tokio::time::timeout(Duration::from_millis(20), entries.next()).await;
                assert!(next.is_err(), "the log goes on with {next:?}");
            }
            assert!(nodes[0].publish(6, "another").await.is_err());
        };
        tokio::time::timeout(Duration::from_secs(60), story).await.unwrap();
        tokio::join!(nodes[0].stop(), nodes[1].stop());
    }
    for config in configs {
        assert_eq!(config.opening().unwrap(), Opening::Use);
        assert_eq!(origin_of(&config), Origin::Own, "the node has had an epoch");
    }
    let unused = tempfile::tempdir().unwrap();
    for config in lay_out(fixture, unused.path()) {
        assert_eq!([origin_of(&config), origin_of(&config)], [origin; 2]);
    }
}

/// The relay has lost its disk, and gets the fixture's blocks from the producer.
async fn is_served(fixture: &str) {
    let dir = tempfile::tempdir().unwrap();
    let configs = lay_out(fixture, dir.path());
    fs::remove_dir_all(&configs[1].data_dir).unwrap();
    let nodes = configs.map(|config| Node::start(config).unwrap());
    let story = async {
        for height in 3..=6 {
            nodes[1].delivered(height).await.unwrap();
            assert_eq!(nodes[1].block(height).await.unwrap(), format!("block {height}"));
        }
    };
    tokio::time::timeout(Duration::from_secs(60), story).await.unwrap();
    tokio::join!(nodes[0].stop(), nodes[1].stop());
}

fn origin_of(config: &Config) -> Origin {
    with_store(config, |_, origin| origin)
}

fn with_store<T>(config: &Config, visit: impl FnOnce(&Store, Origin) -> T) -> T {
    let label = Label::new(config.roster.network_id(), config.identity.key());
    let (directory, _lock) = Directory::lock(&config.data_dir).unwrap();
    let (store, found) = Store::open(directory, label, RECORDS_KEPT, [0; 32]).unwrap();
    visit(&store, found.origin)
}

#[tokio::test]
async fn format_1_opens_whole() {
    opens_whole("1", 1, Origin::BeforeEpochs).await;
}

#[tokio::test]
async fn format_3_opens_whole() {
    opens_whole("3", 3, Origin::BeforeEpochs).await;
}

#[tokio::test]
async fn format_4_opens_whole() {
    opens_whole("4", 4, Origin::BeforeEpochs).await;
}

#[tokio::test]
async fn format_5_opens_whole() {
    opens_whole("5", 5, Origin::BeforeEpochs).await;
}

#[tokio::test]
async fn format_6_opens_whole() {
    opens_whole("6", 6, Origin::BeforeEpochs).await;
}

#[tokio::test]
async fn format_6_with_blocks_of_format_5_opens_whole() {
    opens_whole("5-6", 6, Origin::BeforeEpochs).await;
}

#[tokio::test]
async fn format_7_opens_whole() {
    opens_whole("7", 7, Origin::Own).await;
}

#[tokio::test]
async fn format_8_opens_whole() {
    opens_whole("8", 8, Origin::Own).await;
}

#[tokio::test]
async fn format_9_opens_whole() {
    opens_whole("9", 9, Origin::Own).await;
}

#[tokio::test]
async fn format_10_opens_whole() {
    opens_whole("10", 10, Origin::Own).await;
}

#[tokio::test]
async fn format_11_opens_whole() {
    opens_whole("11", 11, Origin::Own).await;
}

#[tokio::test]
async fn blocks_of_formats_5_to_11_are_served_to_a_node_with_an_empty_disk() {
    tokio::join!(is_served("5"), is_served("6"), is_served("7"));
    tokio::join!(is_served("8"), is_served("9"), is_served("10"), is_served("11"));
}

#[tokio::test]
async fn blocks_of_formats_1_to_4_are_served_by_hash_to_a_node_with_an_empty_disk() {
    let is_served = async |fixture| {
        let dir = tempfile::tempdir().unwrap();
        let configs = lay_out(fixture, dir.path());
        fs::remove_dir_all(&configs[1].data_dir).unwrap();
        let nodes = configs.map(|config| Node::start(config).unwrap());
        for height in 3..=6 {
            let bytes = format!("block {height}");
            let name = BlockName { height: Height(height), hash: BlockHash::of(bytes.as_bytes()) };
            while nodes[1].fetch(name).await.map(|block| assert_eq!(block, bytes)).is_err() {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        }
        tokio::join!(nodes[0].stop(), nodes[1].stop());
    };
    let all = async { tokio::join!(is_served("1"), is_served("3"), is_served("4")) };
    tokio::time::timeout(Duration::from_secs(60), all).await.unwrap();
}

/// The heights that are marked by a start that disowns all blocks of an old release, which had released those up to 4.
/// Its log has no confirmations, but for those of the blocks that were `put_again` since the upgrade.
async fn abandoned_by_a_disowning_start(put_again: &[u64]) -> BTreeSet<u64> {
    let dir = tempfile::tempdir().unwrap();
    let [mut config, _] = lay_out("7", dir.path());
    with_store(&config, |store, _| {
        store.remember_released(4).unwrap();
        for &height in put_again {
            let name = store.ledger().own(height).unwrap().name();
            store.record(|changes| changes.confirmed(name)).unwrap();
        }
    });
    let mut members = Vec::from_iter(config.roster.public_members().cloned());
    members.iter_mut().filter(|it| it.producer).for_each(|it| it.first_height = Some(100));
    config.roster = Roster::new("old", 1500, 16 << 20, Schedule::Any, members).unwrap().into();
    let blocks = config.data_dir.join(BLOCKS);
    Node::start(config).unwrap().stop().await;
    let names = fs::read_dir(blocks).unwrap().map(|file| file.unwrap().file_name());
    let marks = names.filter_map(|name| {
        name.to_str()?.strip_suffix(".abandoned")?.split_once('-')?.0.parse().ok()
    });
    marks.collect()
}

#[tokio::test]
async fn a_start_that_disowns_blocks_abandons_only_those_that_the_old_release_had_not_released() {
    assert_eq!(abandoned_by_a_disowning_start(&[]).await, [5, 6].into());
}

#[tokio::test]
async fn a_repeated_put_of_an_old_block_gets_no_released_block_abandoned() {
    let marks = abandoned_by_a_disowning_start(&[3]).await;
    assert!(!marks.contains(&4), "a released block is marked: {marks:?}");
}

/// 0.5.0 cut the generators of a roster that it saved, and read no more of them from a file.
#[tokio::test]
async fn nodes_that_had_one_roster_under_0_5_0_keep_it_until_the_file_is_edited() {
    let dir = tempfile::tempdir().unwrap();
    let files = lay_out("10", dir.path()).map(|config| config.pins_file.unwrap());
    let load = || files.each_ref().map(|file| Config::load(file).unwrap());
    let [_, relay] = load();
    let file = relay.roster_file.unwrap();
    let text = fs::read(&file).unwrap();
    let wide = Roster::from_bytes(&text).unwrap();
    let saved = wide.clone().narrowed();
    assert_ne!(saved.digest(), wide.digest());
    let given = GivenRoster { replaces: Edition::of(&text), text: saved.to_toml() };
    fs::write(relay.data_dir.join(GivenRoster::FILE), given.to_bytes()).unwrap();

    for _start in 0..2 {
        for node in load().map(|config| Node::start(config).unwrap()) {
            assert_eq!(node.roster().digest(), saved.digest());
            node.reload().await.unwrap();
            assert_eq!(node.roster().digest(), saved.digest());
            node.stop().await;
        }
    }
    let [producer, _] = load();
    let producer = Node::start(producer).unwrap();
    let edited = wide.with_horizon(17.try_into().unwrap());
    fs::write(&file, edited.to_toml()).unwrap();
    producer.reload().await.unwrap();
    assert_eq!(producer.roster().digest(), edited.digest());
}
