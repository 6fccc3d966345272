//! What `rhizome status` says of the epoch and its witnesses.

use std::io::{self, Write};

use rhizome_node::{EpochStatus, Finality, PublicKey, Status};

use super::status::named;

/// As long as a `PUT` waits for its receipts.
const STALLED_AFTER_S: u64 = 10;
const CHANGING: &str = "its roster asks for other witnesses or stakes; over two thirds of the old stake and of the new must run with that roster";

/// What stops blocks from being confirmed, or may soon.
pub fn problems(status: &Status) -> Vec<String> {
    let mut problems = Vec::new();
    if status.unconfirmed_s >= STALLED_AFTER_S {
        problems
            .push(format!("none of its blocks has been confirmed for {} s", status.unconfirmed_s));
    }
    if status.older_blocks_lacked > 0 {
        problems.push(format!("it has yet to copy {} older blocks", status.older_blocks_lacked));
    }
    problems.extend(status.awaits_handover.then(|| CHANGING.into()));
    let Some(epoch) = &status.epoch else { return problems };
    if epoch.weight_up < epoch.weight_needed {
        problems.push("the witnesses that are up are no quorum, so no block gets a 201".into());
    }
    if epoch.is_witness && !epoch.is_in_office {
        let until = match epoch.blocks_to_copy {
            0 => "it has copied from enough others; give it the roster in force, and if a quorum have lost their disks, run `rhizome roster refound`".into(),
            count => format!("it has copied {count} more of the others' blocks"),
        };
        problems.push(format!(
            "it is a witness of epoch {}, and cannot take office until {until}",
            epoch.number
        ));
    } else if epoch.blocks_to_copy > 0 {
        problems.push(format!(
            "{} of the others' blocks may have been confirmed before its start, and it has yet to copy them or rule that out",
            epoch.blocks_to_copy
        ));
    }
    let others = epoch.absent.iter().filter(|key| **key != status.key);
    problems.extend(others.map(|key| format!("absent witness {}", name(status, key))));
    if epoch.is_changing {
        let waits_for = epoch.change_waits_for.iter().filter(|key| **key != status.key);
        let lines = waits_for.map(|key| format!("the change waits for {}", name(status, key)));
        problems.push(CHANGING.into());
        problems.extend(lines);
    }
    problems
}

/// Whether a witness has yet to copy blocks that it may have vouched for. It can be ready all the same.
pub fn may_lack_confirmed_blocks(status: &Status) -> bool {
    status.epoch.as_ref().is_some_and(|epoch| epoch.blocks_to_copy > 0)
}

pub fn print(out: &mut impl Write, status: &Status) -> io::Result<()> {
    if status.finality == Finality::Host {
        return writeln!(out, "finality the host's");
    }
    let Some(epoch) = &status.epoch else { return writeln!(out, "epoch    none") };
    let EpochStatus { number, hash, witnesses, witnesses_up, witnesses_needed, .. } = epoch;
    let part = match (epoch.is_witness, epoch.is_in_office) {
        (true, true) => "a witness in office",
        (true, false) => "a witness, not yet in office",
        (false, _) => "no witness",
    };
    writeln!(out, "epoch    {number} ({hash:.8}); this node is {part}")?;
    write!(out, "quorum   {witnesses_up} of {witnesses} witnesses up, {witnesses_needed} needed")?;
    let EpochStatus { weight, weight_up, weight_needed, .. } = epoch;
    if *weight != *witnesses as u128 {
        write!(out, "; by weight {weight_up} of {weight} up, {weight_needed} needed")?;
    }
    writeln!(out, "\ngenesis = {}", epoch.genesis)
}

fn name(status: &Status, key: &PublicKey) -> String {
    match status.witness_addresses.iter().find(|known| known.key == *key) {
        Some(known) => format!("{key} at {}", named(&known.address, known.name.as_ref())),
        None => format!("{key}, which has no address in the roster"),
    }
}
