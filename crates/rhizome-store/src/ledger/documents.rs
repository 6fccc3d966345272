//! Facts that are longer than a record, and that each replace the one before.
//!
//! Invariant: a document counts only once all its pages are in the log, so a crash leaves the old one or the new.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use bytes::Bytes;

use super::Ledger;
use crate::record::{Fact, Record, TAIL, Topic};

/// The indexes of the records of each topic's document.
#[derive(Clone, Default)]
pub(super) struct Documents(BTreeMap<Topic, RangeInclusive<u64>>);

impl Documents {
    /// Takes in a page, given the records before it.
    pub fn handle_page(
        &mut self,
        topic: Topic,
        (number, pages): (u32, u32),
        index: u64,
        earlier: &BTreeMap<u64, Record>,
    ) {
        let first = index.saturating_sub(number.into());
        let is_page = |(_, record): &(_, &Record)| matches!(record.fact, Fact::Page { .. });
        if number.checked_add(1) == Some(pages)
            && earlier.range(first..index).filter(is_page).count() == number as usize
        {
            self.0.insert(topic, first..=index);
        }
    }

    pub fn relies_on(&self, topic: &Topic, index: &u64) -> bool {
        self.0.get(topic).is_some_and(|indexes| indexes.contains(index))
    }

    pub fn records(&self) -> usize {
        self.0.values().map(|indexes| indexes.clone().count()).sum()
    }
}

impl Ledger {
    pub(crate) fn document(&self, topic: Topic) -> Option<Vec<u8>> {
        let records = self.records.range(self.documents.0.get(&topic)?.clone());
        let pages = records.filter_map(|(_, record)| match &record.fact {
            Fact::Page { bytes, .. } => Some(&bytes[..]),
            _ => None,
        });
        Some(Vec::from_iter(pages).concat())
    }

    /// The facts that make these bytes, which are not none, the document of a topic.
    pub(crate) fn pages(&self, topic: Topic, document: &[u8]) -> Vec<Fact> {
        if self.document(topic).is_some_and(|known| known == document) {
            return Vec::new();
        }
        let pages = document.len().div_ceil(TAIL) as u32;
        let page = |(bytes, number)| Fact::Page { topic, number, pages, bytes };
        document.chunks(TAIL).map(Bytes::copy_from_slice).zip(0..).map(page).collect()
    }
}
