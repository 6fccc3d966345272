//! A transport's storage: the blocks of the window in memory, and the host's archive behind them.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use rhizome_mesh::{Block, BlockName};
use tokio::sync::broadcast;

use super::{Archive, Event};
use crate::runtime::{Engine, Message, Queue, Storage};
use crate::sans_io::{Note, Request, Write};

/// The most blocks that are kept beside their heights' own. More are handed to the caller alone.
const MAX_RIVALS: usize = 16;

pub struct Memory {
    engine: Engine<Memory>,
    /// Each with whether it is a rival.
    blocks: Mutex<BTreeMap<BlockName, (Block, bool)>>,
    /// For the archive. The mesh bounds its loads.
    loads: Queue<BlockName>,
    events: broadcast::Sender<Event>,
}

impl Memory {
    pub fn new(engine: Engine<Memory>, events: broadcast::Sender<Event>) -> Self {
        Self { engine, blocks: Mutex::default(), loads: Queue::default(), events }
    }

    pub fn get(&self, name: BlockName) -> Option<Block> {
        self.blocks.lock().get(&name).map(|(block, _)| block.clone())
    }

    /// The thread that waits for the archive, so that the packet thread need not.
    pub fn serve_loads(&self, archive: Option<&dyn Archive>) {
        while let Ok(Some(name)) = self.loads.pop(None) {
            let block = archive.and_then(|archive| archive.load(name));
            self.answer(name, block);
        }
    }

    fn answer(&self, name: BlockName, block: Option<Block>) {
        // It may have been delivered while the archive was searched.
        let block = self.get(name).or(block);
        self.engine.packets.send(Message::Loaded { name, block });
    }

    fn deliver(&self, block: Block, is_rival: bool) {
        let mut blocks = self.blocks.lock();
        let is_full = || blocks.values().filter(|(_, is_rival)| *is_rival).count() >= MAX_RIVALS;
        if is_rival && (blocks.contains_key(&block.name()) || is_full()) {
            return;
        }
        if blocks.insert(block.name(), (block.clone(), is_rival)).is_none() {
            self.emit(Event::Delivered(block));
        }
    }

    fn emit(&self, event: Event) {
        // A host need not listen.
        let _ = self.events.send(event);
    }
}

impl Storage for Memory {
    const IS_DURABLE: bool = false;

    fn engine(&self) -> &Engine<Self> {
        &self.engine
    }

    fn submit(&self, request: Request) {
        let packets = &self.engine.packets;
        let write = match request {
            Request::Load { name } if self.blocks.lock().contains_key(&name) => {
                return self.answer(name, None);
            }
            Request::Load { name } => return self.loads.push(name),
            Request::Write(_, write) => write,
        };
        match write {
            Write::Sign { header, .. } => {
                packets.send(Message::Saved { height: header.height(), result: Ok(()) })
            }
            Write::Deliver(block) => {
                packets.send(Message::Stored { height: block.header.height(), stored: true });
                self.deliver(block, false);
            }
            Write::Rival(block) => self.deliver(block, true),
            Write::Note(Note::Prune { height, .. }) => {
                self.blocks.lock().retain(|it, _| it.height > height)
            }
            Write::Note(Note::Disputed { height, hashes }) => {
                self.emit(Event::Disputed { height, hashes })
            }
            Write::Note(Note::Evidence(it)) => {
                self.emit(Event::Evidence { producer: it.producer, signed: [it.first, it.second] });
            }
            Write::Note(Note::CutOff(cut_off)) => self.emit(Event::CutOff(cut_off.key)),
            // There is no disk to prepare.
            Write::GivenPosition
            | Write::Ahead(_)
            | Write::Discard { .. }
            | Write::Neighbours(_)
            | Write::Rates(_) => {}
        }
    }

    fn close_queues(&self) {
        self.loads.close(|_| false);
    }
}
