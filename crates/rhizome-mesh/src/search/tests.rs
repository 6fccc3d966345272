//! What queries can make a node do.

use rhizome_link::PeerId;
use rhizome_multicast::backend::{Ristretto, Signatures};
use rhizome_wire::wire::{Flood, Frame};

use super::floods::FLOOD_BURST;
use super::*;
use crate::event::Recovered;
use crate::fixtures::{ME, at, config, header, identity, multicast, peer, sent};

/// A node that holds no block, usually with three neighbours.
struct Node {
    searches: Searches,
    table: Table,
    multicast: Multicast<Ristretto>,
}

impl Node {
    fn new() -> Node {
        Node::with_neighbours(3)
    }

    fn with_neighbours(count: usize) -> Node {
        let config = config(ME);
        let table = Table::new(at(0), &Recovered::default(), &config);
        let (mut searches, multicast) = (Searches::default(), multicast(config, &vec![20; count]));
        for slot in 0..count {
            searches.join(slot);
        }
        Node { searches, table, multicast }
    }

    fn flooded(&self, asker: PeerId, name: BlockName) -> Query {
        self.flooded_at(asker, name, 0)
    }

    fn flooded_at(&self, asker: PeerId, name: BlockName, asked_ms: u64) -> Query {
        let digest = Query::digest(&self.multicast.settings().roster.network_id(), name, asked_ms);
        let asker = identity(asker);
        let signature = Ristretto::sign(asker.signing_key(), &digest);
        Query { name, flood: Some(Flood { asker: asker.key(), asked_ms, signature }) }
    }

    fn hear(&mut self, ms: u64, query: Query) -> bool {
        self.searches
            .handle_query::<Ristretto>(
                at(ms),
                self.multicast.settings(),
                Sender { slot: 0, id: peer(0) },
                query,
                false,
            )
            .is_ok()
    }

    /// Gives the heights in the queries that it sends, and whom it pulls from.
    fn run(&mut self, ms: u64) -> (Vec<u64>, Vec<Slot>) {
        let (queries, pulls) = self.advance(ms);
        (queries.iter().map(|query| query.name.height.0).collect(), pulls)
    }

    fn advance(&mut self, ms: u64) -> (Vec<Query>, Vec<Slot>) {
        let Node { searches, table, multicast } = self;
        let (transfers, mut links) = multicast.transfers_and_links();
        let names = searches
            .handle_upkeep(at(ms), transfers, &mut links, |_, _| NoBlock::Unknown)
            .into_iter();
        let pulls = names
            .flat_map(|name| {
                searches.poll_pulls(at(ms), name, table, multicast, &mut Default::default())
            })
            .flat_map(|it| it.from.iter())
            .collect();
        let sent = sent(multicast).into_iter();
        let asked = sent.filter_map(|it| match Frame::parse(&it) {
            Ok(Frame::Query(query)) => Some(query),
            _ => None,
        });
        (asked.collect(), pulls)
    }
}

fn name(height: u64) -> BlockName {
    BlockName { height: Height(height), hash: BlockHash::default() }
}

#[test]
fn a_member_can_flood_only_its_share_and_leaves_the_others_theirs() {
    let mut node = Node::new();
    for height in 1..=200 {
        node.hear(0, node.flooded(peer(5), name(height)));
    }
    node.hear(0, node.flooded(peer(6), name(1000)));
    let mut asked = node.run(0).0;
    asked.dedup();
    assert_eq!(asked, Vec::from_iter((1..=FLOOD_BURST.into()).chain([1000])));
}

#[test]
fn a_query_is_passed_on_three_times_however_often_it_comes_and_never_unsigned() {
    let mut node = Node::new();
    let query = node.flooded(peer(5), name(1));
    assert!(!node.hear(0, Query { name: name(2), ..query }));
    let mut sent = Vec::new();
    for ms in (0..1400).step_by(50) {
        assert!(node.hear(ms, query) && node.hear(ms, Query { name: name(3), flood: None }));
        sent.extend(node.run(ms).0);
    }
    assert_eq!(sent, [1; 3 * 3]);
}

#[test]
fn a_node_pulls_for_a_neighbour_only_while_it_is_pulled_from_and_only_a_few_blocks() {
    let mut node = Node::new();
    let headers = [1, 2, 3].map(|height| header(height, 1000));
    for header in &headers {
        node.hear(0, node.flooded(peer(5), header.name()));
        let taken = node.searches.handle_offer::<Ristretto>(
            at(0),
            &node.table,
            (2, true),
            0,
            (header.name(), header.clone()),
        );
        assert!(matches!(taken, Ok(Some(_))));
    }
    assert_eq!(node.run(0).1, [0; 0]);
    for header in &headers {
        node.searches.handle_feedback(at(10), 0, header.height(), header.tag());
    }
    assert_eq!(node.run(10).1, [2; MAX_RELAYED_FOR_ONE]);
    assert_eq!(node.run(700).1, [0; 0]);
}

/// The neighbours in slots 0 to 3 offer and request blocks that never come. Those in slots 4 and 5 each
/// request two that the one in slot 6 holds.
#[test]
fn neighbours_that_take_all_places_for_relays_leave_each_other_one_a_block() {
    let mut node = Node::with_neighbours(7);
    for (height, slot) in (1..).zip((0..6).flat_map(|slot| [slot; MAX_RELAYED_FOR_ONE])) {
        let (header, id) = (header(height, 1000), peer(slot));
        let (query, holder) = (node.flooded(id, header.name()), if slot < 4 { slot } else { 6 });
        let Node { searches, table, multicast } = &mut node;
        let config = multicast.settings();
        assert!(
            searches
                .handle_query::<Ristretto>(at(0), config, Sender { slot, id }, query, false)
                .is_ok()
        );
        assert!(
            searches
                .handle_offer::<Ristretto>(
                    at(0),
                    table,
                    (holder, true),
                    0,
                    (header.name(), header.clone())
                )
                .is_ok()
        );
        searches.handle_feedback(at(0), slot, header.height(), header.tag());
    }
    assert_eq!(node.run(10).1, [0, 0, 1, 1, 2, 2, 3, 3, 4, 6, 5, 6]);
}

/// The neighbour in slot 2 holds the block. The one in slot 0 sends a query, and then an offer.
#[test]
fn a_node_pulls_from_a_neighbour_that_seeks_the_block_too_but_not_from_one_that_passes_a_query_on()
{
    let pulled = [None, Some(peer(0)), Some(peer(5))].map(|signer| {
        let (mut node, header) = (Node::new(), header(1, 1000));
        node.searches.begin(at(0), (header.name(), Purpose::Order), node.multicast.transfers());
        let flood = signer.and_then(|signer| node.flooded(signer, header.name()).flood);
        assert!(node.hear(0, Query { name: header.name(), flood }));
        for (slot, hops) in [(2, 0), (0, 1)] {
            let (table, header) = (&node.table, header.clone());
            assert!(
                node.searches
                    .handle_offer::<Ristretto>(
                        at(0),
                        table,
                        (slot, true),
                        hops,
                        (header.name(), header)
                    )
                    .is_ok()
            );
        }
        node.run(10).1
    });
    assert_eq!(pulled, [vec![0, 2], vec![0, 2], vec![2]]);
}

#[test]
fn each_call_is_answered_once_in_its_own_time_even_if_nobody_has_the_block() {
    let mut node = Node::new();
    [0, 1000].into_iter().for_each(|ms| {
        node.searches.begin(at(ms), (name(1), Purpose::Order), node.multicast.transfers())
    });
    for ms in [0, 1000] {
        node.run(ms + 4950);
        assert!(node.searches.poll_fetched().is_none());
        node.run(ms + 5000);
        let fetched = node.searches.poll_fetched().unwrap();
        assert!(fetched.block.is_err() && fetched.calls_until == at(ms));
    }
    node.run(8000);
    assert!(node.searches.poll_fetched().is_none() && !node.searches.contains(name(1)));
}

/// The node has just started, so the recorded queries are new to it.
#[test]
fn replayed_queries_do_not_use_up_their_signers_share() {
    let mut node = Node::new();
    let recorded = (1..=40).map(|height| node.flooded_at(peer(5), name(height), height * 250));
    let recorded: Vec<_> = recorded.collect();
    let fresh = node.flooded_at(peer(5), name(1000), 600_000);
    let mut asked = Vec::new();
    for ms in (0..2600).step_by(100) {
        recorded.iter().for_each(|&query| _ = node.hear(ms, query));
        if ms >= 2200 {
            node.searches
                .handle_query::<Ristretto>(
                    at(ms),
                    node.multicast.settings(),
                    Sender { slot: 1, id: peer(1) },
                    fresh,
                    false,
                )
                .ok()
                .unwrap();
        }
        asked.extend(node.run(ms).0);
    }
    assert!(asked.contains(&1000));
}

#[test]
fn a_member_whose_clock_was_set_back_is_heard_again_within_a_minute() {
    let mut node = Node::new();
    node.hear(0, node.flooded_at(peer(5), name(1), 1 << 50));
    let is_passed_on = [30_000, 60_000].map(|ms| {
        node.hear(ms, node.flooded_at(peer(5), name(2), ms));
        node.run(ms).0.contains(&2)
    });
    assert_eq!(is_passed_on, [false, true]);
}

#[test]
fn an_offered_header_with_a_false_signature_is_a_forgery() {
    let (mut node, header) = (Node::new(), header(1, 1000));
    node.searches.begin(at(0), (header.name(), Purpose::Order), node.multicast.transfers());
    let mut bytes = header.as_bytes().to_vec();
    *bytes.last_mut().unwrap() ^= 1;
    let forged = SignedHeader::parse(&bytes).unwrap();
    assert!(
        node.searches
            .handle_offer::<Ristretto>(at(0), &node.table, (2, true), 0, (forged.name(), forged))
            .is_err()
    );
}

/// A forgery shows whether a signature was checked.
#[test]
fn a_link_has_only_so_many_signatures_checked_that_no_member_pays_for() {
    let mut node = Node::new();
    let forged = Query { name: name(1000), ..node.flooded(peer(5), name(1)) };
    (1..=200).for_each(|height| assert!(node.hear(0, node.flooded(peer(5), name(height)))));
    assert!(node.hear(0, forged));
    assert!(!node.hear(100, forged));
}

/// The other's query may be one that no further node takes.
#[test]
fn a_node_floods_its_own_query_although_another_asks_for_the_same_block() {
    let mut node = Node::new();
    node.searches.begin(at(0), (name(1), Purpose::Order), node.multicast.transfers());
    node.hear(10, node.flooded(peer(5), name(1)));
    let askers: Vec<_> = node.advance(200).0.iter().map(|it| it.flood.unwrap().asker).collect();
    assert_eq!(askers, [identity(ME).key(); 3]);
}

#[test]
fn a_fresh_query_that_is_replayed_at_once_costs_its_signer_one_flood() {
    let mut node = Node::new();
    let replayed = node.flooded(peer(5), name(1));
    (0..100).for_each(|_| assert!(node.hear(0, replayed)));
    node.hear(0, node.flooded(peer(5), name(2)));
    assert!(node.run(0).0.contains(&2));
}

#[test]
fn a_followers_offer_is_read_only_for_a_block_that_members_have_kept_the_host_waiting_for() {
    let (mut node, [sought, relayed]) = (Node::new(), [1, 2].map(|height| header(height, 1000)));
    node.searches.begin(at(0), (sought.name(), Purpose::Order), node.multicast.transfers());
    node.hear(0, Query { name: relayed.name(), flood: None });
    let is_read = |ms, header: &SignedHeader, neighbours| {
        let offer = Frame::Offer { hops: 0, header: header.as_bytes() };
        node.searches.heeds_follower(at(ms), (3, &offer), node.multicast.transfers(), neighbours)
    };
    let (members, none) = (&node.multicast.neighbours(), &Neighbours::default());
    assert_eq!([1999, 2000].map(|ms| is_read(ms, &sought, members)), [false, true]);
    assert!(is_read(0, &sought, none) && !is_read(2000, &relayed, none));
}

#[test]
fn a_followers_offer_is_read_at_once_only_for_another_nodes_flood() {
    let (mut node, headers) = (Node::new(), [1, 2, 3, 4].map(|height| header(height, 1000)));
    let [sought, unsigned, _unasked, flooded] = headers.each_ref().map(SignedHeader::name);
    node.searches.begin(at(0), (sought, Purpose::Order), node.multicast.transfers());
    node.hear(0, Query { name: unsigned, flood: None });
    for name in [sought, flooded] {
        node.hear(0, node.flooded(peer(5), name));
    }
    let (transfers, neighbours) = (node.multicast.transfers(), node.multicast.neighbours());
    let read = headers.map(|header| {
        let offer = (3, &Frame::Offer { hops: 0, header: header.as_bytes() });
        node.searches.heeds_follower(at(0), offer, transfers, neighbours)
    });
    assert_eq!(read, [false, false, false, true]);
}

#[test]
fn a_search_that_the_host_abandons_asks_no_more_and_frees_its_place() {
    let mut node = Node::new();
    for height in 1..=2 * MAX_FOR_HOST as u64 {
        node.searches.begin(at(0), (name(height), Purpose::Order), node.multicast.transfers());
        node.searches.abandon(at(0), name(height));
    }
    assert_eq!(node.run(200).0, [0; 0]);
    assert!(node.searches.poll_fetched().is_none() && node.searches.by_name.is_empty());
}

#[test]
fn a_node_without_room_says_so_and_still_answers_for_a_block_that_it_holds() {
    let mut node = Node::new();
    let others = (1..=MAX_SEARCHES as u64).map(|height| (name(height), Search::new(at(0))));
    node.searches.by_name.extend(others);
    for holds in [false, true] {
        let (from, query) = (Sender { slot: 0, id: peer(0) }, node.flooded(peer(5), name(9999)));
        let config = node.multicast.settings();
        let dropped = node.searches.handle_query::<Ristretto>(at(0), config, from, query, holds);
        assert_eq!(matches!(dropped, Ok(Some(_))), !holds);
        assert_eq!(node.searches.contains(query.name), holds);
    }
}
