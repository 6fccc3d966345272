//! The roster that a client gives, on a disk that fails.

use super::fake_disk::{Failure, FakeDisk, Survivors};
use crate::{Disk, Edition, GivenRoster, SaveError};

fn roster(network: &str) -> GivenRoster {
    let text = format!("network = \"{network}\"\n").repeat(20);
    GivenRoster { replaces: Edition::of(b"network = 'file'"), text }
}

#[test]
fn after_a_failure_at_any_step_a_start_finds_the_roster_that_the_answer_implies() {
    let (old, new, mut answers) = (roster("old"), roster("new"), [0; 3]);
    for (step, seed) in (0..16).flat_map(|step| (0..10).map(move |seed| (step, seed))) {
        for failure in [Failure::Once, Failure::Forever] {
            let disk = FakeDisk::default();
            assert!(old.save(&disk).is_ok());
            disk.fail_after(step, failure);
            let (answer, allowed) = match new.save(&disk) {
                Ok(()) => (0, vec![&new]),
                Err(SaveError::NotSaved(_)) => (1, vec![&old]),
                Err(SaveError::InDoubt(_)) => (2, vec![&old, &new]),
            };
            answers[answer] += 1;
            disk.lose_power(if seed == 0 { Survivors::None } else { Survivors::Drawn(seed) });
            let found = GivenRoster::read(&disk).unwrap().unwrap();
            assert!(allowed.contains(&&found), "step {step}, seed {seed}, {failure:?}");
            disk.spoil_sectors(GivenRoster::FILE, 0..1);
            assert!(GivenRoster::read(&disk).ok().is_none_or(|mirrored| mirrored == Some(found)));
        }
    }
    assert!(!answers.contains(&0), "{answers:?}");
}

#[test]
fn every_changed_byte_and_every_shortening_is_an_error() {
    let file = roster("one").to_bytes();
    for place in 0..file.len() {
        let mut changed = file.clone();
        changed[place] ^= 1;
        assert_eq!(
            [GivenRoster::parse(&changed), GivenRoster::parse(&file[..place])],
            [None, None]
        );
    }
}

#[test]
fn only_another_value_makes_another_edition() {
    let edition = |text: &str| Edition::of(text.as_bytes());
    assert_eq!(edition("a = 1\nb = 'x'"), edition("\u{feff}# today\r\nb=\"x\"\r\n\r\na = 1\r\n"));
    assert_ne!(edition("a = 1"), edition("a = 2"));
    assert_ne!(edition("a = "), edition("b = "));
}

#[test]
fn a_comment_makes_no_other_edition_of_a_file_with_the_highest_number() {
    let edition = |text: String| Edition::of(text.as_bytes());
    let file = format!("[[member]]\nlast_height = {}\n", u64::MAX);
    assert_eq!(edition(format!("{file}# today")), edition(file.clone()));
    assert_ne!(edition(file.replace("615", "614")), edition(file));
}

#[test]
fn the_editions_that_the_last_release_saved_still_match_their_files() {
    let large = format!("a = {}", u64::MAX);
    for (file, hashed) in
        [("b = 'x'\n[[a]]\nc = 1", r#"{"a":[{"c":1}],"b":"x"}"#), (&large, &large)]
    {
        let rest = format!("# replaces {}\n", blake3::hash(hashed.as_bytes()));
        let saved = format!("# checksum {}\n{rest}", blake3::hash(rest.as_bytes()));
        assert!(GivenRoster::parse(saved.as_bytes()).unwrap().replaces.is_of(file.as_bytes()));
    }
}

#[test]
fn either_copy_stands_in_for_the_other_and_a_deleted_roster_stays_gone() {
    let (disk, given) = (FakeDisk::default(), roster("given"));
    assert!(given.save(&disk).is_ok());
    for name in ["roster", "roster.mirror", "roster"] {
        let faults: [&dyn Fn(); 2] =
            [&|| disk.tamper(name, Vec::clear), &|| disk.spoil_sectors(name, 0..1)];
        for fault in faults {
            fault();
            assert_eq!(GivenRoster::read(&disk).unwrap().as_ref(), Some(&given));
            GivenRoster::mend(&disk).unwrap();
        }
    }
    disk.remove("roster").unwrap();
    assert_eq!(GivenRoster::read(&disk).unwrap(), None);
    disk.fail_any_after(0, Failure::Once, rustix::io::Errno::IO.raw_os_error());
    GivenRoster::read(&disk).unwrap_err();
}

/// Open: see `journal/bugs/missing-roster-ignores-its-mirror.md`.
#[test]
#[should_panic(expected = "the roster is dropped in silence")]
fn a_roster_whose_file_is_lost_is_not_dropped_while_its_mirror_is_sound() {
    let disk = FakeDisk::default();
    assert!(roster("given").save(&disk).is_ok());
    disk.remove("roster").unwrap();
    assert!(!matches!(GivenRoster::read(&disk), Ok(None)), "the roster is dropped in silence");
}
