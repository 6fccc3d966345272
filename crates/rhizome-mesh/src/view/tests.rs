use rhizome_multicast::backend::Ristretto;
use rhizome_overlay::MemberAddress;
use rhizome_wire::names::Height;
use rhizome_wire::wire::{DeliveryTimes, Lane};

use super::*;
use crate::fixtures::{ME, at, config_among, identity};

const MEMBERS: u8 = 250;
const NEIGHBOUR: PeerId = PeerId(200);

fn report(member: PeerId, serial: u64) -> MemberReport {
    MemberReport {
        key: identity(member).key(),
        serial,
        formats: 0b110,
        protocols: 14..=14,
        roster: [0; 8],
        roster_number: 0,
        height: Height(1),
        deliveries: DeliveryTimes::default(),
        release: "0.6.0".into(),
        advertised: Addresses::default(),
    }
}

/// A node, and its only neighbour, which has a report of every other member.
struct Pair {
    roster: std::sync::Arc<Roster>,
    node: View,
    neighbour: View,
    now_ms: u64,
}

impl Pair {
    fn new() -> Pair {
        let (node, neighbour) = (View::new(ME, &[1; 32]), View::new(NEIGHBOUR, &[2; 32]));
        let mut pair =
            Pair { roster: config_among(ME, MEMBERS).roster, node, neighbour, now_ms: 0 };
        pair.node.join(0, NEIGHBOUR, true);
        pair.neighbour.join(0, ME, false);
        for member in (0..MEMBERS.into()).map(PeerId).filter(|&member| member != ME) {
            pair.give(member, report(member, 1));
        }
        pair
    }

    /// Puts a report into the neighbour's log, whatever the rules.
    fn give(&mut self, member: PeerId, report: MemberReport) {
        let report = report.sign::<Ristretto>(&identity(member), &self.roster.network_id());
        let aged = AgedReport { age_ms: 0, report: report.unwrap() };
        self.neighbour.log.insert(at(self.now_ms), member, aged, Duration::ZERO);
    }

    /// Returns how many signatures the node verifies in so many seconds.
    fn run(&mut self, seconds: u64, is_passing: bool) -> u64 {
        let (roster, before) = (&self.roster, self.node.checked);
        for _ in 0..seconds * 10 {
            self.now_ms += 100;
            let now = at(self.now_ms);
            let asked = self.node.poll_frames(now, is_passing, roster);
            for (_, frame) in [asked, self.neighbour.poll_frames(now, false, roster)].concat() {
                if let Frame::ReportRequest(request) = frame {
                    let reports = self.neighbour.handle_request(now, 0, &request, roster);
                    assert!(self.node.handle_reports::<Ristretto>(now, 0, reports, roster).is_ok());
                } else if let Frame::ReportList(list) = frame {
                    self.node.handle_list(now, 0, &list, roster);
                }
            }
        }
        self.node.checked - before
    }
}

#[test]
fn a_node_that_starts_verifies_each_report_once_and_at_its_own_pace() {
    let mut pair = Pair::new();
    let first = pair.run(3, false);
    assert!((90..=130).contains(&first), "{first}");
    assert_eq!(first + pair.run(20, false), u64::from(MEMBERS) - 1);
}

#[test]
fn a_neighbour_is_not_told_of_what_it_has_listed_but_the_next_in_its_slot_is() {
    let mut pair = Pair::new();
    pair.run(10, false);
    let mut listed = |node: &mut View| {
        pair.now_ms += 1000;
        let request = ReportRequest { after: [None, Some(1)], wanted: Vec::new() };
        node.handle_request(at(pair.now_ms), 0, &request, &pair.roster);
        node.exchange.poll_pages(&node.log, &pair.roster).remove(0).1.entries.len()
    };
    assert_eq!(listed(&mut pair.node), 0);
    pair.node.leave(0);
    pair.node.join(0, PeerId(9), true);
    assert_eq!(listed(&mut pair.node), ReportList::MAX_ENTRIES);
}

#[test]
fn only_an_address_passes_a_live_block_and_a_backlog_but_the_rest_keeps_some_time() {
    let (mut pair, mover) = (Pair::new(), PeerId(249));
    let advertised = SocketAddr::from(([192, 0, 2, 99], 1)).into();
    pair.give(mover, MemberReport { advertised, ..report(mover, 2) });
    assert_eq!((pair.run(2, true), pair.node.log.get(mover).map(|held| held.serial)), (1, Some(2)));
    let meanwhile = pair.run(10, true);
    assert!((60..=180).contains(&meanwhile), "{meanwhile}");
}

#[test]
fn a_flood_of_one_members_reports_is_rationed_and_its_last_still_arrives() {
    let (mut pair, flooder) = (Pair::new(), PeerId(7));
    pair.run(10, false);
    let flood = (2..52).map(|serial| {
        pair.give(flooder, report(flooder, serial));
        pair.run(1, false)
    });
    // The burst, and four in a period of 50 s.
    assert_eq!(flood.sum::<u64>(), 7 + 4);
    pair.run(13, false);
    assert_eq!(pair.node.log.get(flooder).unwrap().serial, 51);
    pair.give(flooder, MemberReport { height: Height(2), ..report(flooder, 51) });
    assert_eq!(pair.run(30, false), 0, "a second report of one number");
}

#[test]
fn a_relay_cannot_make_a_member_that_keeps_reporting_look_silent() {
    let (mut log, member) = (Log::default(), PeerId(7));
    for (serial, ms) in [(1, 0), (2, 5000)] {
        let report = report(member, serial).sign::<Ristretto>(&identity(member), &[0; 32]).unwrap();
        log.insert(at(ms), member, AgedReport { age_ms: u32::MAX, report }, SHORTEST_PERIOD);
    }
    assert_eq!(log.get(member).unwrap().age(at(6000)), Duration::from_secs(6));
    assert_eq!(log.after(Lane::Ordinary, 0).count(), 1);
}

#[test]
fn lateness_is_news_and_a_member_that_flaps_signs_only_twice_in_a_period() {
    let (mut own, period, mut held) = (Own::new([1; 32]), Duration::from_secs(600), None);
    let mut signs = |own: &mut Own, ms, late: usize| {
        own.set_delivery_times((0..32).map(|block| Duration::from_secs((block < late).into()) * 2));
        let next = MemberReport { deliveries: own.deliveries, ..report(ME, 0) };
        let signed = own.poll_report(at(ms), next, held, period);
        signed.inspect(|report| held = Some(report.serial)).is_some()
    };
    assert_eq!(
        [(0, 0), (1, 7), (2, 8), (3, 32)].map(|(ms, late)| signs(&mut own, ms, late)),
        [true, false, true, false]
    );
    let flaps =
        (1..=1300).filter(|second| signs(&mut own, second * 1000, *second as usize % 2 * 32));
    assert_eq!(flaps.count(), 2 + 4);
}

#[test]
fn no_member_may_advertise_what_is_nearer_to_others_than_its_entry() {
    let may = |listed: &str, address: &str| {
        may_advertise(&listed.parse::<MemberAddress>().unwrap(), address.parse().unwrap())
    };
    for near in ["127.0.0.1:1", "[::1]:1", "10.0.0.1:1", "100.64.0.1:1", "[fd00::1]:1"] {
        assert!(!may("192.0.2.1:1", near) && !may("a.example:1", near) && may("127.0.0.2:1", near));
    }
    for odd in [
        "0.0.0.0:1",
        "169.254.1.1:1",
        "224.0.0.1:1",
        "255.255.255.255:1",
        "[fe80::1]:1",
        "192.0.2.2:0",
    ] {
        assert!(!may("127.0.0.2:1", odd), "{odd}");
    }
    assert!(may("10.0.0.1:1", "192.168.0.1:1") && may("10.0.0.1:1", "[2001:db8::1]:1"));
    assert!(!may("10.0.0.1:1", "127.0.0.1:1"));
}

#[test]
fn a_release_is_plain_text_and_later_fields_are_kept_up_to_the_limit() {
    let sign = |release: &str| {
        MemberReport { release: release.into(), ..report(ME, 1) }
            .sign::<Ristretto>(&identity(ME), &[0; 32])
    };
    for bad in ["", "a b", "\x1b[2J", "<b>", "\"", "a\n", "é", &"1".repeat(49), &"1".repeat(300)] {
        assert!(sign(bad).is_err(), "{bad}");
    }
    let signed = sign("1.0.0-rc.1+a_b").unwrap();
    let (fields, signature) = signed.as_bytes().split_at(signed.as_bytes().len() - 64);
    let longer = |len: usize| {
        SignedReport::parse(&[fields, &vec![7; len - fields.len() - 64], signature].concat())
    };
    let longest = longer(SignedReport::MAX_LEN).unwrap();
    assert!(longest.fields() == signed.fields() && longer(SignedReport::MAX_LEN + 1).is_err());
    assert!(signed.is_signed::<Ristretto>(&[0; 32]) && !signed.is_signed::<Ristretto>(&[1; 32]));
    assert!(!longest.is_signed::<Ristretto>(&[0; 32]), "the signature covers the later fields");
}

/// Open, like the next two: see `journal/bugs/up11-reports-are-late-among-thousands.md`.
#[test]
#[should_panic = "a change of roster goes unreported"]
fn among_3000_a_member_that_has_restarted_reports_three_rosters_within_30_s_each() {
    let (mut own, period) = (Own::new([1; 32]), Duration::from_secs(3000) / REPORTS_PER_S);
    own.poll_report(at(0), report(ME, 0), None, period).unwrap();
    // It learns of its last life's report, and outbids that.
    let mut held = own.poll_report(at(1000), report(ME, 0), Some(1 << 40), period).unwrap().serial;
    for change in 1..=3 {
        let next = MemberReport { roster: [change; 8], ..report(ME, 0) };
        let signed = own.poll_report(at(u64::from(change) * 30_000), next, Some(held), period);
        held = signed.expect("a change of roster goes unreported").serial;
    }
}

#[test]
#[should_panic = "the move is not heard"]
fn among_3000_a_move_is_heard_within_30_s_after_nine_restarts() {
    let (mut log, member) = (Log::default(), PeerId(7));
    for serial in 1..=9 {
        let report = report(member, serial).sign::<Ristretto>(&identity(member), &[0; 32]).unwrap();
        if log.takes(at(serial * 1000), member, serial) {
            let period = Duration::from_secs(3000) / REPORTS_PER_S;
            log.insert(at(serial * 1000), member, AgedReport { age_ms: 0, report }, period);
        }
    }
    assert!(log.takes(at(40_000), member, 10), "the move is not heard");
}

#[test]
#[should_panic = "the reports take longer"]
fn a_node_verifies_reports_at_a_pace_that_brings_3000_in_30_s() {
    assert!(Pair::new().run(2, false) >= 3000 * 2 / 30, "the reports take longer");
}
