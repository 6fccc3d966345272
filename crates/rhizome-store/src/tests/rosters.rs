//! What a store knows of the last roster in force.

use rhizome_mesh::fixtures::{conflict, identity};
use rhizome_mesh::{Member, PeerId, Roster, Schedule};

use super::fake_disk::{Failure, Survivors};
use super::{TestBlock, delivered, open};
use crate::log::{LOG, MIRROR};
use crate::{Disk, Outline, Store};

/// A roster whose first member produces. That of 100 members takes three records.
pub(super) fn roster(members: u32) -> Roster {
    let member = |id| {
        let (identity, address) = (identity(PeerId(id)), ([127, 0, 0, 1], 1 + id as u16));
        let address = std::net::SocketAddr::from(address);
        if id == 0 {
            Member::producer(&identity, address, 1280).unwrap()
        } else {
            Member::relay(&identity, address)
        }
    };
    Roster::new("test", 1280, 1000, Schedule::Any, (0..members).map(member).collect()).unwrap()
}

pub(super) fn outline(store: &Store) -> Option<Outline> {
    store.ledger().outline(store.disk()).unwrap()
}

#[test]
fn the_outline_outlasts_the_logs_history_and_damage_to_any_one_file() {
    for members in [1, 100] {
        let ((disk, store), roster) = (delivered([]), roster(members));
        store.remember_roster(&roster).unwrap();
        (1..30).for_each(|height| TestBlock::at(height).deliver(&store).unwrap());
        let records = store.ledger().last_index();
        store.remember_roster(&roster).unwrap();
        assert_eq!(store.ledger().last_index(), records);
        let files = Vec::from_iter(disk.list("").unwrap().into_iter().map(|(name, _)| name));
        assert!([LOG, MIRROR].iter().all(|log| files.iter().any(|name| name == log)));
        for name in files {
            let disk = disk.backup();
            disk.tamper(&name, |bytes| bytes.truncate(7));
            assert_eq!(outline(&open(&disk)), Some(Outline::of(&roster)), "{name}");
        }
    }
}

#[test]
fn a_power_loss_leaves_the_old_outline_or_the_new() {
    let rosters = [roster(100), roster(250)];
    for (steps, seed) in (0..50).flat_map(|steps| (0..4).map(move |seed| (steps, seed))) {
        let (disk, store) = delivered([]);
        store.remember_roster(&rosters[0]).unwrap();
        disk.fail_after(steps, Failure::Forever);
        let is_saved = store.remember_roster(&rosters[1]).is_ok();
        assert!(is_saved || steps < 49);
        disk.lose_power(Survivors::Drawn(seed));
        disk.heal();
        let found = outline(&open(&disk)).unwrap();
        assert!(rosters[is_saved.into()..].iter().any(|roster| Outline::of(roster) == found));
    }
}

#[test]
fn the_files_of_format_9_count_until_the_log_has_the_roster_and_a_failed_read_decides_nothing() {
    let ((disk, store), roster) = (delivered([]), roster(2));
    let strangers = crate::Header::from(&conflict(9, 1, 0).headers()[0]);
    store.deliver(&strangers, &[vec![0; 1000].into()], &[]).unwrap();
    let newly_disowned = || store.ledger().newly_disowned(&roster, &disk);
    assert_eq!(newly_disowned().unwrap(), [1]);

    let [one, other] = [0, 1].map(|id| identity(PeerId(id)).key());
    let members = format!("founded = 0\nfirst_height = 1\nmembers = [\"{one}\", \"{other}\"]\n");
    disk.replace("members", members.as_bytes()).unwrap();
    disk.replace("disowned", format!("digest\n1 {}\n", strangers.hash).as_bytes()).unwrap();
    assert_eq!((outline(&store), newly_disowned().unwrap()), (Some(Outline::of(&roster)), vec![]));
    disk.spoil_sectors("disowned", 0..1);
    newly_disowned().unwrap_err();
    disk.spoil_sectors("members", 0..1);
    store.ledger().outline(&disk).unwrap_err();

    store.remember_roster(&roster).unwrap();
    assert_eq!((outline(&store), newly_disowned().unwrap()), (Some(Outline::of(&roster)), vec![]));
}
