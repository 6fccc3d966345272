//! Files beside the log that are damaged or cannot be written.

use super::fake_disk::{Failure, Survivors};
use super::{delivered, try_open};
use crate::{Disk, Store};

fn write(store: &Store, name: &str) -> std::io::Result<()> {
    match name {
        "skips" => store.remember_skips(b"proven"),
        "entered" => store.remember_entered(&[1.into()..=9.into()]),
        "bulletins" => store.remember_bulletins(b"signed"),
        "neighbours" => store.remember_neighbours(&[[7; 32].into()]),
        "confirmed" => store.remember_released(7),
        "rates" => store.remember_rates(Default::default()),
        _ => store.remember_given_position(),
    }
}

#[track_caller]
fn assert_shows(store: &Store, name: &str) {
    let errors = store.file_errors();
    assert!(errors.len() == 1 && errors[0].contains(&format!("`{name}`")), "{name}: {errors:?}");
}

#[test]
fn a_file_that_cannot_be_written_is_shown_until_it_is() {
    for name in
        ["skips", "entered", "bulletins", "neighbours", "rates", "confirmed", "given-position"]
    {
        let (disk, store) = delivered([]);
        disk.fail_after(0, Failure::Forever);
        write(&store, name).unwrap_err();
        assert_shows(&store, name);
        disk.heal();
        write(&store, name).unwrap();
        assert_eq!(store.file_errors(), [""; 0]);
    }
}

#[test]
fn a_file_that_is_cut_short_is_shown_and_not_used() {
    for name in ["skips", "entered", "bulletins"] {
        let (disk, store) = delivered([]);
        write(&store, name).unwrap();
        disk.tamper(name, |bytes| _ = bytes.pop());
        let (store, found) = try_open(&disk).unwrap();
        assert_shows(&store, name);
        assert_eq!((found.skips.len(), found.entered.len(), found.bulletins.len()), (0, 0, 0));
    }
}

#[test]
fn an_unreadable_file_is_shown_and_not_used_and_stops_no_start() {
    for name in ["skips", "entered", "bulletins", "confirmed", "neighbours", "rates"] {
        let (disk, store) = delivered([]);
        write(&store, name).unwrap();
        disk.spoil_sectors(name, 0..1);
        let (store, found) = try_open(&disk).unwrap();
        assert_shows(&store, name);
        assert_eq!((found.skips.len(), found.entered.len(), found.bulletins.len()), (0, 0, 0));
    }
}

#[test]
fn skips_outlive_a_power_loss_and_no_changed_bit_goes_unnoticed() {
    let (disk, store) = delivered([]);
    write(&store, "skips").unwrap();
    disk.lose_power(Survivors::None);
    let (store, found) = try_open(&disk).unwrap();
    assert_eq!((&found.skips[..], store.file_errors().len()), (&b"proven"[..], 0));
    for at in 0..disk.read("skips", 100).unwrap().len() {
        let disk = disk.backup();
        disk.tamper("skips", |bytes| bytes[at] ^= 1);
        let (store, found) = try_open(&disk).unwrap();
        assert_shows(&store, "skips");
        assert!(found.skips.is_empty() && disk.read("skips", 100).is_err());
    }
}

#[test]
fn skips_that_a_start_could_not_read_never_count_again_and_later_ones_do() {
    let (disk, mut store) = delivered([]);
    for _ in 0..2 {
        write(&store, "skips").unwrap();
        assert_eq!(try_open(&disk).unwrap().1.skips, "proven");
        let file = disk.read("skips", 100).unwrap();
        disk.spoil_sectors("skips", 0..1);
        assert_eq!(try_open(&disk).unwrap().1.skips, "");
        disk.lose_power(Survivors::None);
        // As if its removal had failed too.
        disk.replace("skips", &file).unwrap();
        let found;
        (store, found) = try_open(&disk).unwrap();
        assert_eq!(found.skips, "");
    }
}
