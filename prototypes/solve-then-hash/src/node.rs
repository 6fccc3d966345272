//! A relay's data plane: one arena a block, one turn a tick, one send a run, feedback on the back of runs.

use crate::code::*;
use crate::net::{self, now, PACKET, SEGMENTS};
use crate::Options;
use aws_lc_rs::aead::{Aad, LessSafeKey, Nonce, UnboundKey, AES_256_GCM};
use ed25519_dalek::{Signature, Signer, SigningKey};
use std::collections::VecDeque;
use std::net::UdpSocket;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{mpsc, Arc, Mutex};

pub const BLOCK: usize = 8 << 20;
pub const SOURCES: usize = BLOCK.div_ceil(K * W);
pub const ALL: usize = SOURCES + 15;
const RING: usize = 3;
/// How many blocks the end of a chain has, for each shard. It stands in for the producer's window.
static AT_END: [AtomicU64; 8] = [const { AtomicU64::new(0) }; 8];
// A datagram: sender, receiving socket, number (6) | kind, left, generation, height (4), seed or row (2), mask (4), 3 spare | payload | tag.
const BODY: usize = 24;
const PLAIN: u8 = 0;
const MIX: u8 = 1;
const MANIFEST: u8 = 2;
const FEEDBACK: u8 = 3;
const KEEPALIVE: u8 = 4;
// A manifest: 32 hashes, a Merkle path of 8, the block's hash, and the block's one signature.
const PATH: usize = 1024;
const SIGNED: usize = PATH + 256;

#[derive(Default, Clone, Debug)]
pub struct Stats {
    pub cpu: u64,
    pub disk_cpu: u64,
    pub turns: u64,
    pub sends: u64,
    pub packets_out: u64,
    pub packets_in: u64,
    pub bytes_in: u64,
    pub bytes_out: u64,
    pub feedback: u64,
    pub mixes: u64,
    pub mixes_early: u64,
    pub dropped_unseen: u64,
    pub delivered: Vec<(u32, u64)>,
    /// The peer, how many of its pieces the failed check held, and the µs since its first piece.
    pub bans: Vec<(u8, usize, u64)>,
}

#[derive(Default, Clone, Copy)]
struct Sent {
    is_wanted: bool,
    is_queued: bool,
    has_manifest: bool,
    /// Rows that earlier bursts were meant to cover.
    covered: u32,
    /// From feedback: the rows that the peer lacks of those, and how many mixes it has parked.
    lacks: u32,
    parked: u8,
    at: u64,
}

#[derive(Default)]
struct State {
    code: Generation,
    has_manifest: bool,
    is_restored: bool,
    is_dirty: bool,
    run_ended: bool,
    parent: u8,
    first_at: u64,
    last_at: u64,
}

struct Block {
    height: u32,
    rows: &'static mut [Piece],
    manifests: Vec<Piece>,
    states: Vec<State>,
    sent: Vec<Sent>,
    signed: Option<(Hash, Hash)>,
    whole: usize,
    is_delivered: bool,
}

struct Peer {
    key: LessSafeKey,
    port: u16,
    number: u64,
    feedback_at: u64,
    has_news: bool,
    first_at: u64,
    is_banned: bool,
}

pub struct Node {
    id: usize,
    o: Options,
    socket: Arc<UdpSocket>,
    producer: SigningKey,
    peers: Vec<Peer>,
    /// Shared by a node's shards: whether each peer is cut off. Held during a check, so the limit of 20 is the node's.
    gates: Arc<Vec<Mutex<bool>>>,
    blocks: Vec<Block>,
    pool: Vec<Box<Piece>>,
    dirty: Vec<(usize, usize)>,
    queue: VecDeque<(usize, usize, usize)>,
    out: Vec<u8>,
    out_len: usize,
    out_peer: usize,
    cover: [[usize; K + 1]; 2],
    seed: u16,
    t: u64,
    budget: f64,
    disk: mpsc::Sender<(u32, usize)>,
    rng: net::Rng,
    stats: Stats,
}

/// Each relay is the root of one stripe, and feeds three relays that feed the rest.
fn parent(o: &Options, node: usize, generation: usize) -> usize {
    let relays = o.nodes - 1;
    if o.chain || node == 0 {
        return node.saturating_sub(1);
    }
    match (node - 1 + relays - generation % relays) % relays {
        0 => 0,
        place => 1 + ((place - 1) / 3 + generation) % relays,
    }
}

/// The fewest datagrams of which `need` arrive with probability `odds`.
fn cover(need: usize, loss: f64, odds: f64) -> usize {
    let mut arrived = vec![1.0];
    while arrived.iter().skip(need).sum::<f64>() < odds {
        arrived = (0..=arrived.len())
            .map(|k| {
                arrived.get(k).unwrap_or(&0.0) * loss
                    + if k > 0 { arrived[k - 1] * (1.0 - loss) } else { 0.0 }
            })
            .collect();
    }
    arrived.len() - 1
}

pub fn arena() -> &'static mut [Piece] {
    unsafe {
        let p = libc::mmap(
            std::ptr::null_mut(),
            12 << 20,
            3,
            libc::MAP_PRIVATE | libc::MAP_ANONYMOUS,
            -1,
            0,
        )
        .cast::<u8>();
        let p = p.add(p.align_offset(2 << 20));
        libc::madvise(p.cast(), 10 << 20, libc::MADV_HUGEPAGE);
        p.write_bytes(0, ALL * K * W);
        std::slice::from_raw_parts_mut(p.cast(), ALL * K)
    }
}

fn join(left: &[u8], right: &[u8]) -> Hash {
    *blake3::Hasher::new_keyed(&[1; 32]).update(left).update(right).finalize().as_bytes()
}

fn statement(height: u32, root: &Hash, hash: &[u8]) -> Vec<u8> {
    [&height.to_le_bytes()[..], root, hash].concat()
}

fn nonce(head: &[u8]) -> Nonce {
    Nonce::assume_unique_for_key(std::array::from_fn(|i| if i < 8 { head[i] } else { 0 }))
}

pub fn run(
    id: usize,
    shard: usize,
    o: Options,
    [socket, quiet]: [UdpSocket; 2],
    ports: Vec<u16>,
    gates: Arc<Vec<Mutex<bool>>>,
    start: u64,
) -> Stats {
    let (disk, writes) = mpsc::channel::<(u32, usize)>();
    let disk_cpu = Arc::new(AtomicU64::new(0));
    let (spent, born) = (disk_cpu.clone(), move |height: u32| {
        start + (u64::from(height) * o.shards as u64 + shard as u64) * o.interval
    });
    let writer = std::thread::Builder::new().name(format!("disk{id}")).spawn(move || {
        let mut delivered = Vec::new();
        for (height, address) in writes {
            if o.disk {
                let name = format!("block-{id}-{shard}-{}", height % 4);
                let _ = std::fs::remove_file(&name);
                let file = std::fs::File::options()
                    .write(true)
                    .create(true)
                    .custom_flags(libc::O_DIRECT)
                    .open(name)
                    .unwrap();
                file.write_all_at(
                    unsafe { std::slice::from_raw_parts(address as *const u8, BLOCK) },
                    0,
                )
                .unwrap();
                file.sync_data().unwrap();
            }
            delivered.push((height, now() - born(height)));
            AT_END[shard].fetch_add(u64::from(id == o.nodes - 1), Relaxed);
            spent.store(net::cpu(), Relaxed);
        }
        delivered
    });
    let peer = |(peer, &port): (usize, &u16)| {
        // Stands in for a handshake.
        let secret = blake3::hash(&[id.min(peer) as u8, id.max(peer) as u8, shard as u8]);
        let key = LessSafeKey::new(UnboundKey::new(&AES_256_GCM, secret.as_bytes()).unwrap());
        Peer {
            key,
            port,
            number: 0,
            feedback_at: 0,
            has_news: false,
            first_at: 0,
            is_banned: false,
        }
    };
    let block = |_| Block {
        height: 0,
        rows: arena(),
        manifests: vec![[1; W]; ALL],
        states: vec![],
        sent: vec![],
        signed: None,
        whole: 0,
        is_delivered: true,
    };
    let mut node = Node {
        id,
        o,
        gates,
        disk,
        socket: Arc::new(socket),
        producer: SigningKey::from_bytes(&[7; 32]),
        peers: ports.iter().step_by(2).enumerate().map(peer).collect(),
        blocks: (0..RING).map(block).collect(),
        pool: vec![],
        dirty: vec![],
        queue: VecDeque::new(),
        out: vec![0; 65536],
        out_len: 0,
        out_peer: 0,
        cover: [o.odds, 0.95].map(|odds| std::array::from_fn(|need| cover(need, o.loss, odds))),
        seed: id as u16 * 5000,
        t: 0,
        budget: 0.0,
        rng: net::Rng(id as u64),
        stats: Stats::default(),
    };
    for block in node.blocks.iter_mut().filter(|_| id == 0) {
        blake3::Hasher::new().finalize_xof().fill(&mut block.rows.as_flattened_mut()[..BLOCK]);
    }
    let (mut buffers, socket) = (net::buffers(), node.socket.clone());
    let (mut next, mut base, mut busy_at, mut beat_at) =
        (1, None, 0, if o.beat > 0 && !o.chain { 0 } else { u64::MAX });
    while now() < born(o.blocks + 1) {
        // The first two blocks warm up.
        if base.is_none() && now() >= born(3) {
            node.stats = Stats { bans: node.stats.bans, ..Stats::default() };
            base = Some((net::cpu(), disk_cpu.load(Relaxed)));
        }
        let has_room = !o.chain || u64::from(next) <= AT_END[shard].load(Relaxed) + 2;
        if id == 0 && next <= o.blocks && now() >= born(next) && has_room {
            node.publish(next);
            next += 1;
        }
        if now() >= beat_at {
            // Keepalives have a socket of their own, which wakes nobody. All are read and sent on one beat.
            beat_at = now() + o.beat;
            while net::receive(&quiet, &mut buffers, |packet| node.take(packet)) {}
            for peer in (0..o.nodes).filter(|&peer| peer != id) {
                node.out_peer = peer;
                node.seal(0, KEEPALIVE, 0, 0, 0, 0, 32);
                node.send();
            }
        }
        let (t, before) = (now(), node.stats.packets_in + node.stats.packets_out);
        // Uplink time that went unused is worth one tick at most.
        node.budget = (node.budget + (t - node.t) as f64 * o.mbit / 8.2)
            .min(o.tick.max(1000) as f64 * o.mbit / 8.0);
        node.t = t;
        node.stats.turns += 1;
        while net::receive(&socket, &mut buffers, |run| {
            run.chunks_mut(PACKET).for_each(|packet| node.take(packet))
        }) && node.dirty.len() < 16
        {}
        let is_behind = node.dirty.len() >= 16;
        node.check();
        node.transmit();
        if node.stats.packets_in + node.stats.packets_out != before
            || !node.dirty.is_empty()
            || !node.queue.is_empty()
        {
            busy_at = t;
        }
        // While a block flows, only the clock wakes the thread. Otherwise only a datagram or a due frame does.
        if is_behind {
        } else if busy_at == t && o.tick > 0 {
            std::thread::sleep(std::time::Duration::from_micros(
                (t + o.tick).saturating_sub(now()),
            ));
        } else {
            let is_waiting =
                node.blocks.iter().any(|block| !block.is_delivered) || t < busy_at + 5 * o.feedback;
            let limit = if !node.queue.is_empty() || !node.dirty.is_empty() {
                1000
            } else if is_waiting {
                o.feedback
            } else {
                200_000
            };
            let limit = limit.min(beat_at.saturating_sub(now()));
            net::wait(
                &socket,
                if id == 0 && next <= o.blocks {
                    born(next).saturating_sub(now()).max(200).min(limit)
                } else {
                    limit
                },
            );
        }
    }
    let (mut stats, base) = (std::mem::take(&mut node.stats), base.unwrap());
    stats.cpu = net::cpu() - base.0;
    drop(node);
    stats.delivered = writer.unwrap().join().unwrap();
    stats.disk_cpu = disk_cpu.load(Relaxed) - base.1;
    stats
}

impl Node {
    fn open(&mut self, height: u32) -> Option<usize> {
        let (slot, o) = (height as usize % RING, &self.o);
        let block = &mut self.blocks[slot];
        if height > block.height {
            self.pool.extend(
                block.states.drain(..).flat_map(|state| state.code.parked).map(|mix| mix.payload),
            );
            let source = |g| {
                Some(parent(o, self.id, g)).filter(|&p| !self.peers[p].is_banned).unwrap_or(0) as u8
            };
            block.states.extend((0..ALL).map(|g| State { parent: source(g), ..State::default() }));
            block.sent.clear();
            let is_child = |peer, g| peer != 0 && peer != self.id && parent(o, peer, g) == self.id;
            block.sent.extend((0..ALL * o.nodes).map(|i| Sent {
                is_wanted: is_child(i % o.nodes, i / o.nodes),
                ..Sent::default()
            }));
            (block.height, block.signed, block.whole, block.is_delivered) =
                (height, None, 0, false);
            self.dirty.retain(|entry| entry.0 != slot);
            self.queue.retain(|entry| entry.0 != slot);
        }
        (height == block.height && height > 0).then_some(slot)
    }

    fn publish(&mut self, height: u32) {
        let slot = self.open(height).unwrap();
        let block = &mut self.blocks[slot];
        block.rows[..BLOCK / W]
            .iter_mut()
            .for_each(|row| row[..4].copy_from_slice(&height.to_le_bytes()));
        let all: Vec<usize> = (0..ALL).collect();
        transform(block.rows, SOURCES, &all[..SOURCES], &all[SOURCES..]);
        let mut tree = vec![[0; 32]; 512];
        for (g, manifest) in block.manifests.iter_mut().enumerate() {
            let pieces: [&Piece; K] = std::array::from_fn(|row| &block.rows[g * K + row]);
            hash_pieces(&pieces, manifest[..PATH].as_chunks_mut().0);
            tree[256 + g] = *blake3::hash(&manifest[..PATH]).as_bytes();
        }
        (1..256).rev().for_each(|i| tree[i] = join(&tree[2 * i], &tree[2 * i + 1]));
        let hash = blake3::hash(&block.rows.as_flattened()[..BLOCK]);
        let signature =
            self.producer.sign(&statement(height, &tree[1], hash.as_bytes())).to_bytes();
        for (g, manifest) in block.manifests.iter_mut().enumerate() {
            (0..8).for_each(|level| {
                manifest[PATH + 32 * level..][..32].copy_from_slice(&tree[(256 + g) >> level ^ 1])
            });
            manifest[SIGNED..][..32].copy_from_slice(hash.as_bytes());
            manifest[SIGNED + 32..][..64].copy_from_slice(&signature);
            (block.states[g].has_manifest, block.states[g].code.have) = (true, !0);
        }
        block.is_delivered = true;
        self.disk.send((height, block.rows.as_ptr() as usize)).unwrap();
        (0..SOURCES + self.o.parity).for_each(|g| self.offer(slot, g));
    }

    fn take(&mut self, packet: &mut [u8]) {
        let from = packet[0] as usize;
        if self.o.chain && self.rng.unit() < self.o.loss {
            return;
        }
        self.stats.packets_in += 1;
        self.stats.bytes_in += packet.len() as u64 + 28;
        let Some(peer) =
            self.peers.get_mut(from).filter(|peer| !peer.is_banned && packet.len() >= BODY + 16)
        else {
            return;
        };
        let Ok(frame) = peer.key.open_in_place(nonce(packet), Aad::empty(), &mut packet[8..])
        else {
            return;
        };
        let word = |at: usize| u32::from_le_bytes(frame[at..at + 4].try_into().unwrap());
        let (kind, left, g, height, seed, mask) =
            (frame[0], frame[1], frame[2] as usize, word(3), word(7) as u16, word(9));
        if kind == KEEPALIVE {
            return;
        }
        if kind != FEEDBACK && peer.first_at == 0 {
            peer.first_at = self.t;
        }
        peer.has_news |= kind != FEEDBACK;
        let Some(slot) = self.open(height) else { return };
        if kind == FEEDBACK {
            return self.take_feedback(slot, from, &frame[16..]);
        }
        let (Ok(payload), true) = (<&Piece>::try_from(&frame[16..]), g < ALL) else { return };
        let block = &mut self.blocks[slot];
        let (state, row) = (&mut block.states[g], seed as usize % K);
        match kind {
            MANIFEST if !state.has_manifest => {
                let leaf = *blake3::hash(&payload[..PATH]).as_bytes();
                let step = |at: Hash, (level, other): (usize, &[u8])| {
                    if g >> level & 1 == 0 {
                        join(&at, other)
                    } else {
                        join(other, &at)
                    }
                };
                let claim = (
                    payload[PATH..SIGNED].chunks(32).enumerate().fold(leaf, step),
                    payload[SIGNED..][..32].try_into().unwrap(),
                );
                let signature = Signature::from_slice(&payload[SIGNED + 32..][..64]).unwrap();
                let is_signed = || {
                    self.producer
                        .verifying_key()
                        .verify_strict(
                            &statement(height, &claim.0, &payload[SIGNED..][..32]),
                            &signature,
                        )
                        .is_ok()
                };
                if !block.signed.map_or_else(is_signed, |signed| signed == claim) {
                    return;
                }
                (block.signed, block.manifests[g], state.has_manifest) =
                    (Some(claim), *payload, true);
            }
            PLAIN
                if !state.is_restored
                    && (state.code.have | state.code.unchecked) >> row & 1 == 0 =>
            {
                block.rows[g * K + row] = *payload;
                state.code.unchecked |= 1 << row;
                state.code.senders[row] = from as u8;
            }
            MIX if mask != 0 && state.code.parked.len() < 64 => {
                let mut copy = self.pool.pop().unwrap_or_else(|| Box::new([0; W]));
                *copy = *payload;
                state.code.parked.push(Mix { sender: from as u8, seed, mask, payload: copy });
            }
            _ => return,
        }
        (state.last_at, state.run_ended) = (self.t, left < 2);
        if state.first_at == 0 {
            state.first_at = self.t;
        }
        if !std::mem::replace(&mut state.is_dirty, true) {
            self.dirty.push((slot, g));
        }
    }

    fn check(&mut self) {
        let mut kept = 0;
        for i in 0..self.dirty.len() {
            let (slot, g) = self.dirty[i];
            let state = &mut self.blocks[slot].states[g];
            let rank = (state.code.have | state.code.unchecked).count_ones() as usize
                + state.code.parked.len();
            if !state.run_ended && state.last_at == self.t && rank < K {
                (self.dirty[kept], kept) = ((slot, g), kept + 1);
            } else {
                state.is_dirty = false;
                self.check_generation(slot, g);
            }
        }
        self.dirty.truncate(kept);
        for slot in 0..RING {
            if !self.blocks[slot].is_delivered && self.blocks[slot].whole >= SOURCES {
                self.deliver(slot);
            }
        }
    }

    fn check_generation(&mut self, slot: usize, g: usize) {
        let (before, parent) =
            (self.blocks[slot].states[g].code.have, self.blocks[slot].states[g].parent);
        while self.blocks[slot].states[g].has_manifest {
            let block = &mut self.blocks[slot];
            let (state, rows, hashes) = (
                &mut block.states[g],
                &mut block.rows[g * K..][..K],
                block.manifests[g][..PATH].as_chunks().0,
            );
            if state.is_restored {
                state.code.adopt(rows, hashes);
            }
            // With several suppliers for a generation, each one's gate would be taken for its own pieces.
            let mut gate = self.gates[parent as usize].lock().unwrap();
            let is_banned_elsewhere = *gate && !self.peers[parent as usize].is_banned;
            let result = if is_banned_elsewhere {
                Err(Verdict { sender: parent, examined: 0 })
            } else {
                state.code.check(rows, hashes, &mut self.pool)
            };
            *gate |= result.as_ref().is_err_and(|verdict| verdict.sender == parent);
            drop(gate);
            let Err(Verdict { sender, examined }) = result else { break };
            *self.gates[sender as usize].lock().unwrap() = true;
            self.peers[sender as usize].is_banned = true;
            self.stats.bans.push((sender, examined, self.t - self.peers[sender as usize].first_at));
            for state in self.blocks.iter_mut().flat_map(|block| &mut block.states) {
                state.code.forget(sender, &mut self.pool);
                state.parent = if state.parent == sender { 0 } else { state.parent };
            }
        }
        let block = &mut self.blocks[slot];
        if let Some(sender) = block.states[g].code.parked.last().map(|mix| mix.sender) {
            // A run fell short. Its mixes are kept only within the sender's allowance, and the sender hears at once.
            let settled = block.states.iter().filter(|state| !state.is_dirty);
            if settled
                .flat_map(|state| &state.code.parked)
                .filter(|mix| mix.sender == sender)
                .count()
                > self.o.cap
            {
                let before = self.pool.len();
                self.pool.extend(
                    block.states[g]
                        .code
                        .parked
                        .extract_if(.., |mix| mix.sender == sender)
                        .map(|mix| mix.payload),
                );
                self.stats.dropped_unseen += (self.pool.len() - before) as u64;
            }
            self.peers[sender as usize].feedback_at = 0;
        }
        if block.states[g].code.have != before {
            block.whole += usize::from(block.states[g].code.have == !0);
            self.offer(slot, g);
        }
    }

    fn deliver(&mut self, slot: usize) {
        let block = &mut self.blocks[slot];
        let given: Vec<usize> =
            (0..ALL).filter(|&g| block.states[g].code.have == !0).take(SOURCES).collect();
        let missing: Vec<usize> =
            (0..SOURCES).filter(|&g| block.states[g].code.have != !0).collect();
        if !missing.is_empty() {
            transform(block.rows, SOURCES, &given, &missing);
        }
        // False parity is the producer's fault. A node would fetch the sources; this stops.
        assert_eq!(
            blake3::hash(&block.rows.as_flattened()[..BLOCK]).as_bytes(),
            &block.signed.unwrap().1
        );
        block.is_delivered = true;
        self.disk.send((block.height, block.rows.as_ptr() as usize)).unwrap();
        for g in missing {
            let state = &mut self.blocks[slot].states[g];
            (state.is_restored, state.code.unchecked) = (true, 0);
            self.check_generation(slot, g);
        }
    }

    fn offer(&mut self, slot: usize, g: usize) {
        let block = &mut self.blocks[slot];
        let have = block.states[g].code.have;
        for (peer, sent) in block.sent[g * self.o.nodes..][..self.o.nodes].iter_mut().enumerate() {
            if sent.is_wanted
                && !sent.is_queued
                && have & !sent.covered != 0
                && (self.o.early || have == !0)
            {
                sent.is_queued = true;
                if sent.covered == 0 {
                    self.queue.push_back((slot, g, peer))
                } else {
                    self.queue.push_front((slot, g, peer))
                }
            }
        }
    }

    fn take_feedback(&mut self, slot: usize, from: usize, entries: &[u8]) {
        for entry in entries.chunks_exact(6).filter(|entry| (entry[0] as usize) < ALL) {
            let (g, theirs) =
                (entry[0] as usize, u32::from_le_bytes(entry[2..].try_into().unwrap()));
            let sent = &mut self.blocks[slot].sent[g * self.o.nodes + from];
            let was_wanted = sent.is_wanted;
            (sent.has_manifest, sent.is_wanted) = (entry[1] >= 128, theirs != !0 || entry[1] < 128);
            if !was_wanted {
                sent.covered = theirs;
                self.offer(slot, g);
            } else if sent.is_wanted
                && sent.at != 0
                && self.t > sent.at + self.o.rtt + self.o.tick / 2 + 1000
            {
                (sent.lacks, sent.parked) = (sent.covered & !theirs, entry[1] & 127);
                if (sent.lacks != 0 || !sent.has_manifest)
                    && !std::mem::replace(&mut sent.is_queued, true)
                {
                    self.queue.push_front((slot, g, from));
                }
            }
        }
    }

    fn transmit(&mut self) {
        let allowed = self.budget;
        while self.budget > 0.0 {
            let Some((slot, g, peer)) = self.queue.pop_front() else { break };
            let have = self.blocks[slot].states[g].code.have;
            let sent = &mut self.blocks[slot].sent[g * self.o.nodes + peer];
            sent.is_queued = false;
            if !sent.is_wanted || self.peers[peer].is_banned {
                continue;
            }
            // New rows go plain. Lost ones go plain again only if the peer has no mixes to solve them with.
            let (new, lacks, parked) =
                (have & !sent.covered, std::mem::take(&mut sent.lacks), sent.parked as usize);
            let is_afresh = parked == 0 || lacks.count_ones() as usize > LIMIT - 4;
            let mut plain = if is_afresh { new | lacks } else { new };
            let owed = if is_afresh || lacks == 0 {
                0
            } else {
                (lacks.count_ones() as usize).saturating_sub(parked).max(1)
            };
            let mut mixes = self.cover[usize::from(sent.at != 0)]
                [plain.count_ones() as usize + owed]
                - plain.count_ones() as usize;
            let copies = if sent.has_manifest { 0 } else { self.o.copies };
            let mask = if sent.at != 0 && new != 0 { have } else { new | lacks };
            sent.covered |= new;
            if self.id == self.o.evil && self.o.attack == 3 {
                (plain, mixes) = (0, 4 * usize::from(new.count_ones() > 8));
            }
            let mut left = copies + plain.count_ones() as usize + mixes;
            self.budget -= (left * (PACKET + 28)) as f64;
            sent.at = self.t + ((allowed - self.budget) * 8.0 / self.o.mbit) as u64;
            for row in std::iter::repeat_n(None, copies).chain(bits(plain).map(Some)) {
                let at = self.reserve(peer, 1).0;
                let block = &self.blocks[slot];
                self.out[at + BODY..][..W].copy_from_slice(
                    row.map_or(&block.manifests[g], |row| &block.rows[g * K + row]),
                );
                left -= 1;
                self.seal(
                    slot,
                    if row.is_some() { PLAIN } else { MANIFEST },
                    left,
                    g,
                    row.unwrap_or(0) as u16,
                    0,
                    W,
                );
            }
            while left > 0 {
                let (at, n) = self.reserve(peer, left);
                let base = self.out.as_mut_ptr();
                let outs: [*mut u8; SEGMENTS] =
                    std::array::from_fn(|i| base.wrapping_add(at + i * PACKET + BODY));
                mix(&self.blocks[slot].rows[g * K..][..K], mask, self.seed, &outs[..n]);
                for _ in 0..n {
                    left -= 1;
                    self.seal(slot, MIX, left, g, self.seed, mask, W);
                    self.seed = self.seed.wrapping_add(1);
                }
                self.stats.mixes += n as u64;
                self.stats.mixes_early += if have != !0 { n as u64 } else { 0 };
            }
        }
        self.flush();
        for peer in 0..self.o.nodes {
            if self.id != 0
                && peer != self.id
                && self.t >= self.peers[peer].feedback_at + self.o.feedback
            {
                self.out_peer = peer;
                self.write_feedback();
                self.flush();
            }
        }
    }

    /// Room in the current run: where it starts, and for how many of `wanted` datagrams.
    fn reserve(&mut self, peer: usize, wanted: usize) -> (usize, usize) {
        if peer != self.out_peer || self.out_len == SEGMENTS * PACKET {
            self.flush();
            self.out_peer = peer;
        }
        (self.out_len, wanted.min(SEGMENTS - self.out_len / PACKET))
    }

    #[expect(clippy::too_many_arguments, reason = "they are the fields of a frame")]
    fn seal(
        &mut self,
        slot: usize,
        kind: u8,
        left: usize,
        g: usize,
        seed: u16,
        mask: u32,
        len: usize,
    ) {
        let (peer, packet) =
            (&mut self.peers[self.out_peer], &mut self.out[self.out_len..][..BODY + len + 16]);
        peer.number += 1;
        let socket = 2 * self.out_peer + usize::from(kind == KEEPALIVE);
        packet[..8].copy_from_slice(
            &(self.id as u64 | (socket as u64) << 8 | peer.number << 16).to_le_bytes(),
        );
        packet[8..11].copy_from_slice(&[kind, left as u8, g as u8]);
        packet[11..15].copy_from_slice(&self.blocks[slot].height.to_le_bytes());
        packet[15..17].copy_from_slice(&seed.to_le_bytes());
        packet[17..21].copy_from_slice(&mask.to_le_bytes());
        if self.id == self.o.evil
            && (kind == MIX && self.o.attack > 0 || kind == PLAIN && self.o.attack == 1)
        {
            packet[BODY + peer.number as usize % W] ^= 1;
        }
        let tag = peer
            .key
            .seal_in_place_separate_tag(nonce(packet), Aad::empty(), &mut packet[8..BODY + len])
            .unwrap();
        packet[BODY + len..].copy_from_slice(tag.as_ref());
        self.out_len += packet.len();
        self.stats.packets_out += 1;
        self.stats.bytes_out += packet.len() as u64 + 28;
    }

    /// Appends feedback, if there is anything to say. It is the short last segment of the run.
    fn write_feedback(&mut self) {
        let peer = self.out_peer;
        self.peers[peer].feedback_at = self.t;
        let (has_news, newest) = (
            std::mem::take(&mut self.peers[peer].has_news),
            self.blocks.iter().map(|block| block.height).max().unwrap(),
        );
        for slot in 0..RING {
            let block = &mut self.blocks[slot];
            if block.is_delivered && block.height < newest
                || self.peers[peer].is_banned
                || !self.out_len.is_multiple_of(PACKET)
            {
                continue;
            }
            let (mut len, mut is_lacking) = (0, false);
            for (g, state) in block
                .states
                .iter_mut()
                .enumerate()
                .filter(|(_, state)| state.parent as usize == peer)
            {
                let is_relayed = || {
                    block.sent[g * self.o.nodes..][..self.o.nodes]
                        .iter()
                        .any(|sent| sent.is_wanted && sent.covered != !0)
                };
                let is_done = state.code.have == !0 || block.is_delivered && !is_relayed();
                if !is_done && state.first_at != 0 && self.t > state.first_at + 250_000 {
                    // Stands in for pulls: a stalled generation is requested from the producer.
                    state.parent = 0;
                }
                let is_pulled = peer != parent(&self.o, self.id, g);
                if state.is_dirty || state.first_at == 0 && !is_pulled && !is_done {
                    continue;
                }
                let parked =
                    state.code.parked.iter().filter(|mix| mix.sender as usize == peer).count()
                        as u8;
                let entry = &mut self.out[self.out_len + BODY + len..][..6];
                entry[..2].copy_from_slice(&[
                    g as u8,
                    parked | u8::from(state.has_manifest || is_done) << 7,
                ]);
                entry[2..].copy_from_slice(
                    &if is_done { !0 } else { state.code.have | state.code.unchecked }
                        .to_le_bytes(),
                );
                (len, is_lacking) = (len + 6, is_lacking || !is_done);
            }
            if len > 0 && (is_lacking || has_news) {
                self.seal(slot, FEEDBACK, 0, 0, 0, 0, len);
                self.stats.feedback += 1;
                self.send();
            }
        }
    }

    fn flush(&mut self) {
        let is_due = self.t >= self.peers[self.out_peer].feedback_at + self.o.feedback / 2;
        if is_due && self.id != 0 && (1..SEGMENTS * PACKET).contains(&self.out_len) {
            self.write_feedback();
        }
        self.send();
    }

    fn send(&mut self) {
        if self.out_len > 0 {
            net::send(&self.socket, self.peers[self.out_peer].port, &self.out[..self.out_len]);
            self.stats.sends += 1;
            self.out_len = 0;
        }
    }
}
