//! Ways in which a block relay can halt a chain. Four validator processes bear one fault, and Rhizome
//! is their only network.

#[path = "../src/bin/chain/network.rs"]
mod network;

use anyhow::{Result, ensure};

use self::network::{Log, Network, free_address};

/// Starts four validators, of which the first few get options of their own.
fn start(options: &str, own: &[&[&str]]) -> Result<Network> {
    let options = ["--block-size", "262144"].into_iter().chain(options.split_whitespace());
    let mut network =
        Network::new(env!("CARGO_BIN_EXE_chain").into(), 4, options.map(Into::into).collect())?;
    (0..4).try_for_each(|index| network.start(index, own.get(index).unwrap_or(&&[][..])))?;
    Ok(network)
}

/// Waits until these validators have executed so many blocks more than any has now.
fn advance(network: &Network, validators: &[usize], blocks: usize) -> Result<()> {
    let now = network.logs().iter().map(|log| log.executed.len()).max().unwrap_or(0);
    network.wait("progress", |logs| {
        validators.iter().all(|&it| logs[it].executed.len() >= now + blocks)
    })?;
    network.check_agreement()
}

/// The blocks that a validator has executed after taking another for their views.
fn misled_about(log: &Log) -> impl Iterator<Item = &String> {
    let disputes =
        log.others.iter().filter_map(|line| line.strip_prefix("disputed ")?.split_once(": took "));
    disputes.filter_map(|(view, taken)| {
        let view = format!("view {view},");
        log.executed.iter().find(|block| block.contains(&view) && !block.ends_with(taken))
    })
}

/// With one validator gone, every vote of the other three is needed.
fn go_on_without(mut network: Network, gone: usize) -> Result<()> {
    network.kill(gone);
    advance(&network, &Vec::from_iter((0..4).filter(|&it| it != gone)), 20)
}

#[test]
fn a_leader_that_shows_one_validator_another_block_and_falls_silent_halts_nothing() -> Result<()> {
    let twin = free_address().to_string();
    let network = start("", &[&["--attack", "twin", "--twin", &twin], &["--twin", &twin]])?;
    network.wait("the victim alone to be misled", |logs| {
        let is_alone = |block: &&String| {
            logs[2..]
                .iter()
                .all(|log| log.executed.contains(block) && misled_about(log).all(|it| it != *block))
        };
        misled_about(&logs[1]).filter(is_alone).count() >= 3
    })?;
    go_on_without(network, 0)
}

#[test]
fn a_leaders_second_block_for_a_view_is_finalised_if_that_is_the_one_it_votes_for() -> Result<()> {
    let network = start("", &[&["--attack", "decoy"]])?;
    network.wait("all to be misled", |logs| {
        logs[1..].iter().all(|log| misled_about(log).count() >= 3)
    })?;
    go_on_without(network, 0)
}

#[test]
fn a_validator_that_signs_all_coming_heights_takes_none_from_a_random_leader() -> Result<()> {
    let network = start("--random-leaders", &[&["--attack", "squat"]])?;
    network.wait("the attack", |logs| {
        logs[0].others.iter().filter(|it| it.starts_with("squatted")).count() >= 50
    })?;
    advance(&network, &[1, 2, 3], 40)?;
    // Had they taken its blocks, the chain would have gone on by hash, at a round trip more.
    for log in &network.logs()[1..] {
        ensure!(
            misled_about(log).all(|block| block.contains("validator 0")),
            "it took an honest leader's height"
        );
    }
    Ok(())
}

/// Validator 2 misses so many blocks. Then the chain depends on its votes.
fn return_after(options: &str, blocks: usize) -> Result<()> {
    let mut network = start(options, &[])?;
    advance(&network, &[0, 1, 2, 3], 10)?;
    network.kill(2);
    advance(&network, &[0, 1, 3], blocks)?;
    let missed = network.logs()[0].executed.len();
    network.start(2, &[])?;
    network.wait("a block of its own", |logs| {
        logs[2].executed.iter().skip(missed).any(|it| it.contains("validator 2"))
    })?;
    go_on_without(network, 3)
}

#[test]
fn a_validator_that_cannot_know_who_led_while_it_was_away_catches_up_and_leads_again() -> Result<()>
{
    return_after("--random-leaders", 20)
}

#[test]
fn a_validator_that_was_away_for_many_windows_catches_up_from_the_others_stores() -> Result<()> {
    return_after("--retain-blocks 8", 150)
}

/// Nodes 0 to 3 found the chain. Node 4 joins, and node 0 leaves. Node 5 knows only the founders' roster.
#[test]
fn a_new_node_syncs_from_genesis_after_one_validator_has_joined_and_another_has_left() -> Result<()>
{
    let options = "--block-size 262144 --retain-blocks 8 --founders 4".split(' ').map(Into::into);
    let mut network = Network::new(env!("CARGO_BIN_EXE_chain").into(), 6, options.collect())?;
    (0..5).try_for_each(|index| network.start(index, &["--changes", "4,0"]))?;
    let led = |log: &Log, epoch: u64, leader: usize| {
        let marks = [format!("epoch {epoch},"), format!("validator {leader},")];
        log.executed.iter().filter(|block| marks.iter().all(|mark| block.contains(mark))).count()
    };
    network
        .wait("the one that left to follow the one that joined", |logs| led(&logs[0], 2, 4) >= 5)?;
    {
        let leaver = &network.logs()[0];
        ensure!(led(leaver, 0, 0) > 0 && led(leaver, 0, 4) == 0 && led(leaver, 2, 0) == 0);
        ensure!(leaver.others.contains(&"epoch 2 begins, and this node is Follower".into()));
    }

    // The leaver's blocks can now come only from the others' stores, and the joiner's votes are needed.
    network.kill(0);
    network.kill(1);
    network.start(5, &[])?;
    advance(&network, &[2, 3, 4, 5], 20)?;

    // A founder returns from its disk to the last epoch's roster.
    network.start(1, &[])?;
    advance(&network, &[1, 2, 3, 4, 5], 20)
}

fn start_all(count: usize, options: &str) -> Result<Network> {
    let options = ["--block-size", "2000"].into_iter().chain(options.split(' ')).map(Into::into);
    let mut network = Network::new(env!("CARGO_BIN_EXE_chain").into(), count, options.collect())?;
    (0..count).try_for_each(|index| network.start(index, &[]))?;
    Ok(network)
}

fn await_epoch(network: &Network, epoch: u64) -> Result<()> {
    let mark = format!("epoch {epoch},");
    network.wait("the last change", |logs| {
        logs.iter().all(|log| log.executed.last().is_some_and(|block| block.contains(&mark)))
    })
}

#[test]
fn a_former_founder_that_returns_alone_with_an_empty_disk_founds_no_second_chain() -> Result<()> {
    let mut network = start_all(3, "--founders 1 --changes 1,2,0")?;
    await_epoch(&network, 3)?;
    (0..3).for_each(|index| network.kill(index));
    std::fs::remove_dir_all(network.home(0))?;
    network.start(0, &[])?;
    std::thread::sleep(std::time::Duration::from_secs(8));
    (1..3).try_for_each(|index| network.start(index, &[]))?;
    advance(&network, &[0, 1, 2], 20)
}

#[test]
fn a_former_founder_that_returns_alone_with_an_old_disk_founds_no_second_chain() -> Result<()> {
    let mut network = start_all(3, "--founders 1 --changes 1,2,0 --epoch-views 40")?;
    advance(&network, &[0], 2)?;
    network.kill(0);
    let backup = network.home(0).with_extension("backup");
    std::process::Command::new("cp").arg("-a").arg(network.home(0)).arg(&backup).status()?;
    network.start(0, &[])?;
    await_epoch(&network, 3)?;
    (0..3).for_each(|index| network.kill(index));
    std::fs::remove_dir_all(network.home(0))?;
    std::fs::rename(backup, network.home(0))?;
    network.start(0, &[])?;
    std::thread::sleep(std::time::Duration::from_secs(8));
    (1..3).try_for_each(|index| network.start(index, &[]))?;
    advance(&network, &[0, 1, 2], 20)
}

/// Whether a process has this node's directory among its arguments.
fn is_running(network: &Network, index: usize) -> bool {
    let home = format!("{}\0", network.home(index).display());
    let processes = std::fs::read_dir("/proc").into_iter().flatten().flatten();
    let arguments =
        processes.map(|process| std::fs::read_to_string(process.path().join("cmdline")));
    arguments.flatten().any(|arguments| arguments.contains(&home))
}

/// They stall if a final block was on their disks alone: see `journal/bugs/kb1-simplex-validator-with-an-old-disk-forks.md`.
#[test]
fn validators_that_have_all_lost_their_disks_found_no_second_chain() -> Result<()> {
    let mut network = start_all(5, "--founders 2")?;
    advance(&network, &[0, 1, 2, 3, 4], 10)?;
    (0..2).for_each(|index| network.kill(index));
    // The validators alone may have known of their last final block.
    let agreed = network.logs().iter().map(|log| log.executed.len()).min().unwrap_or(0);
    (0..2).try_for_each(|index| std::fs::remove_dir_all(network.home(index)))?;
    (0..2).try_for_each(|index| network.start(index, &[]))?;
    std::thread::sleep(std::time::Duration::from_secs(15));
    let number = |line: &String| line.split(',').next().map(str::to_owned);
    for (index, log) in network.logs().iter().enumerate() {
        let (old, new) = log.executed.split_at(agreed);
        let rival = new.iter().find(|line| old.iter().any(|it| number(it) == number(line)));
        ensure!(rival.is_none(), "node {index} executed another {rival:?}");
        // A node ends if it is shown a final block of another chain.
        ensure!(is_running(&network, index), "node {index} has ended");
    }
    Ok(())
}

/// A member takes a block from a follower only after 2 s, so the chain is stopped while it is short.
#[test]
fn validators_that_have_all_lost_their_disks_go_on_from_their_followers_blocks() -> Result<()> {
    let mut network = start_all(5, "--founders 2")?;
    network.wait("a few blocks", |logs| logs[1].executed.len() >= 3)?;
    network.kill(0);
    // Validator 1 has stored every block that can be final, and the followers may yet hear of another.
    let counts = |logs: &[Log]| Vec::from_iter(logs[1..].iter().map(|log| log.executed.len()));
    let kept = loop {
        network.wait("the followers", |logs| counts(logs).windows(2).all(|it| it[0] == it[1]))?;
        let before = counts(&network.logs());
        std::thread::sleep(std::time::Duration::from_secs(3));
        if counts(&network.logs()) == before {
            break before[0];
        }
    };
    network.kill(1);
    // Validator 0 alone may have known of one more final block.
    network.logs()[0].executed.truncate(kept);
    (0..2).try_for_each(|index| std::fs::remove_dir_all(network.home(index)))?;
    (0..2).try_for_each(|index| network.start(index, &[]))?;
    advance(&network, &[0, 1, 2, 3, 4], 10)
}

#[test]
fn a_validator_that_leaves_fourteen_goes_on_following() -> Result<()> {
    let network = start_all(14, "--changes 0 --epoch-views 5")?;
    await_epoch(&network, 1)?;
    advance(&network, &[0], 10)
}

#[test]
fn a_chain_runs_with_a_timeout_of_under_a_third_of_a_second() -> Result<()> {
    advance(&start_all(4, "--timeout-ms 300")?, &[0, 1, 2, 3], 10)
}
