//! What a node says of a block without a transfer's help, from the table alone.
//!
//! Invariant: each answer is charged to the neighbour that asked, so that questions cannot fill the uplink.

use std::cmp::Reverse;

use rhizome_link::Time;
use rhizome_multicast::backend::Backend;
use rhizome_multicast::neighbourhood::Neighbourhood;
use rhizome_multicast::slot::{Sender, Slot};
use rhizome_multicast::transfer::{queue_feedback, ranks_at_rest};
use rhizome_multicast::transfers::Transfers;
use rhizome_multicast::uplink::Uplink;
use rhizome_wire::header::SignedHeader;
use rhizome_wire::names::{BlockHash, BlockName, Height};
use rhizome_wire::spans::Spans;
use rhizome_wire::wire::{Feedback, Frame, Name, Names, NamesRequest, Post};

use crate::table::{Entry, Role, Table};

/// Sends a neighbour the headers that are listed for these heights.
pub fn headers<B: Backend>(
    now: Time,
    to: Sender,
    heights: &[Height],
    (table, transfers): (&Table, &Transfers<B>),
    uplink: &mut Uplink,
) {
    for entry in heights.iter().filter_map(|&height| table.listed(height)) {
        if uplink.allow_reply(now, to.slot) {
            let age = entry.block(transfers).and_then(|block| block.announced_age(now));
            uplink.queue_control(to.id, &Frame::Header { age, header: entry.header.as_bytes() });
        }
    }
}

/// Names the blocks that this node has delivered, and those whose names it has `inherited`, highest first.
/// A node that goes by its pins can ask nobody else, so it also hears of a rival that is all that this node has at a height.
/// That is not named as held, which would be a vote: any client can have a loser fetched.
pub fn names(
    request: &NamesRequest,
    (post, closed): (Post, &Spans),
    inherited: &[BlockName],
    table: &Table,
) -> Option<Names> {
    let holds = table.lists_as_held();
    let name = |entry: &Entry| Name {
        height: entry.height(),
        hash: entry.header.hash(),
        // Only a delivered block binds this node to give no receipts below it.
        previous: if !entry.is_delivered {
            entry.height().below()
        } else if request.is_second_hand {
            table.proven_previous(entry)
        } else {
            table.promised_previous(entry)
        },
        is_held: holds(entry),
    };
    let rival = |height| {
        let hash = table.stored_rival(height).filter(|_| request.is_second_hand)?.hash;
        Some(Name { height, hash, previous: height.below(), is_held: false })
    };
    let names = table.newest_first().filter_map(|entry| {
        // Polls list a node's own block before it is stored, and a node that inquires about that height needs its name.
        let is_named =
            entry.is_delivered || holds(entry) && entry.height() == *request.heights.end();
        is_named.then(|| name(entry)).or_else(|| rival(entry.height()))
    });
    let mut names = names.peekable();
    let is_among_them =
        |name: &Name| inherited.last().is_some_and(|last| name.height >= last.height);
    let mut newest = Vec::from_iter(std::iter::from_fn(|| names.next_if(is_among_them)));
    for &BlockName { height, hash } in inherited {
        let name = Name { height, hash, previous: height.below(), is_held: true };
        match newest.binary_search_by_key(&Reverse(height), |name| Reverse(name.height)) {
            Ok(index) => newest[index] = Name { previous: newest[index].previous, ..name },
            Err(index) => newest.insert(index, name),
        }
    }
    let (names, closed) = (newest.into_iter().chain(names), closed.highest_first());
    let mut page = request.answer((post, table.floor()), closed, names)?;
    request.add_proven(&mut page, table.proven());
    Some(page)
}

/// Gives the block for which this node's answers to polls list a height as held.
pub fn held_at(inherited: &[BlockName], table: &Table) -> impl Fn(Height) -> Option<BlockHash> {
    let holds = table.lists_as_held();
    move |height| {
        let own =
            table.listed(height).filter(|entry| holds(entry)).map(|entry| entry.header.hash());
        inherited.iter().find(|name| name.height == height).map(|name| name.hash).or(own)
    }
}

/// Answers feedback on a block that has no transfer. Returns the block's header if the neighbour
/// requests any of it and the disk has it.
pub fn feedback<'a, B: Backend>(
    now: Time,
    from: Sender,
    feedback: &Feedback,
    (table, transfers): (&'a Table, &Transfers<B>),
    around: &Neighbourhood,
    uplink: &mut Uplink,
) -> Option<&'a SignedHeader> {
    let entry = table.listed(feedback.height)?;
    let (header, geometry) = (&entry.header, entry.header.fields().geometry);
    if header.tag() != feedback.tag {
        // The neighbour has another header for this height. Send it this node's, so that it has
        // evidence of the conflict.
        headers(now, from, &[feedback.height], (table, transfers), uplink);
    } else if entry.role == Role::Cancelled
        && feedback.reports.iter().any(|report| report.is_requested())
    {
        cancellation(now, from.slot, header, around, uplink);
    } else if entry.is_held() && feedback.generations().end <= geometry.generations() {
        let reports = feedback.generations().zip(&feedback.reports);
        let mut sources = reports.filter(|&(generation, _)| generation < geometry.sources());
        if sources
            .clone()
            .any(|(generation, report)| !report.is_complete(geometry.pieces(generation)))
        {
            ranks(now, from.slot, header, true, around, uplink);
        }
        return sources.any(|(_, report)| report.is_requested()).then_some(header);
    }
    None
}

/// Tells a neighbour that this node wants nothing of a block. Zero ranks would not do, since a neighbour
/// pushes a climbing generation for as long as it hears rank 0.
pub fn cancellation(
    now: Time,
    slot: Slot,
    header: &SignedHeader,
    around: &Neighbourhood,
    uplink: &mut Uplink,
) {
    if let Some(to) = around.neighbours.get(slot)
        && uplink.allow_reply(now, slot)
    {
        let (height, tag) = (header.height(), header.tag());
        let feedback = Feedback::cancellation(height, tag, to.accounted_through(now) as u32);
        uplink.queue_control(to.id, &Frame::Feedback(feedback));
    }
}

/// Sends a neighbour full ranks if the block `is_held`, and otherwise zero ranks with no request,
/// which stops the neighbour from pushing.
pub fn ranks(
    now: Time,
    slot: Slot,
    header: &SignedHeader,
    is_held: bool,
    around: &Neighbourhood,
    uplink: &mut Uplink,
) {
    if let Some(to) = around.neighbours.get(slot)
        && uplink.allow_reply(now, slot)
    {
        let backlog =
            uplink.backlog(header.fields().geometry.width(), around.congestion.uplink_rate());
        queue_feedback(now, uplink, to, header, backlog, false, &ranks_at_rest(header, is_held));
    }
}
