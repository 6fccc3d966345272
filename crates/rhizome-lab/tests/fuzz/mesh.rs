//! The mesh behind valid links. The input is a script for the [`World`]: what hostile neighbours
//! and producers send, and in what order jobs finish, disks answer, time passes and nodes restart.

use std::time::Duration;

use bytes::Buf;
use rhizome_codec::Format;
use rhizome_lab::hostile::LabBackend;
use rhizome_mesh::Size;
use rhizome_mesh::wire::{
    Advert, Advertised, AgedReport, Bundle, Canvass, Feedback, Frame, Inventory, Lane, PieceHead,
    RankReport, ReportList, ReportRequest, Tallies, Tally,
};
use rhizome_mesh::{
    BlockHash, DeliveryTimes, Header, Height, Manifest, MemberAddress, MemberReport, PeerId, Pin,
};

use crate::frames::{self, Part};
use crate::world::{HONEST, IDENTITIES, ROSTER, World, draft, roster_of};

/// So few that a script soon moves the floor.
const RETAIN_BLOCKS: usize = 8;
const MAX_STEPS: usize = 96;
/// Four generations, which is the least that may have a spare.
const LEAST_WITH_SPARES: usize = 4 * 35_264;

/// Whatever the script does, the world's assertions hold, and once the hostile nodes are gone each
/// honest node gets the blocks that the other has.
pub fn check<B: LabBackend>(input: &[u8]) {
    let mut script = Script {
        world: World::<B>::new(RETAIN_BLOCKS),
        input,
        which: 0,
        node: 0,
        format: Format::Dense,
    };
    for _ in 0..MAX_STEPS {
        if !script.input.is_empty() {
            script.step();
        }
    }

    let mut world = script.world;
    for node in &mut world.nodes {
        (node.jobs_wait, node.disk_waits, node.deaf) = (false, false, false);
    }
    for overlay in &mut world.hostile {
        (0..HONEST as u32).for_each(|node| overlay.ban(world.now, PeerId(node)));
    }
    assert!(world.run_until(100_000, has_spread), "a block is never fetched");
}

fn has_spread<B: LabBackend>(world: &World<B>) -> bool {
    [(0, 1), (1, 0)].into_iter().all(|(from, to)| {
        let (from, to) = (&world.nodes[from], &world.nodes[to]);
        from.delivered.iter().all(|(&height, block)| {
            let honest =
                IDENTITIES[..HONEST].iter().any(|it| it.key() == block.header.fields().producer);
            let offered = from.mesh.header(Height(height)).is_some()
                && !from.mesh.is_fetching(Height(height));
            let settled = match to.mesh.header(Height(height)) {
                Some(header) => *header != block.header || !to.mesh.is_fetching(Height(height)),
                None => to.mesh.is_closed(Height(height)),
            };
            !honest || !offered || settled
        })
    })
}

struct Script<'a, B: LabBackend> {
    world: World<B>,
    input: &'a [u8],
    /// The hostile node and the honest one that the present step concerns.
    which: usize,
    node: usize,
    /// The format of hostile producers' blocks. With the compact one, all pieces get short heads.
    format: Format,
}

impl<B: LabBackend> Script<'_, B> {
    fn step(&mut self) {
        let code = self.byte();
        (self.which, self.node) = (usize::from(code >> 7), usize::from(code >> 6 & 1));
        let (node, flag, argument) = (self.node, code & 0x20 != 0, self.byte());
        let index = usize::from(argument);
        match code & 0x0f {
            0 => self.world.run(u64::from(argument) * if flag { 20 } else { 1 }),
            1 => {
                let this = &mut self.world.nodes[node];
                [this.jobs_wait, this.disk_waits, this.deaf] =
                    [1, 2, 4].map(|bit| argument & bit != 0);
            }
            2 => drop(self.world.run_job(node, index % self.world.nodes[node].jobs.len().max(1))),
            3 => drop(self.world.answer(node, index % 4, !flag)),
            4 => {
                let size = self.size();
                self.world.publish(node, 1 + u64::from(argument % 32), size);
            }
            5 if argument >= 0xfc => self.format = Format::ALL[index % Format::ALL.len()],
            5 => match argument % 4 {
                0 => self.world.restart(node, flag),
                1 => self.world.hostile[self.which] = self.world.start_hostile(self.which),
                _ => {
                    self.world.nodes[node].mesh.lift_cut_off(IDENTITIES[HONEST + self.which].key())
                }
            },
            6 => self.sign_header(argument, flag),
            7 => {
                let large = self.advert(index);
                let producer = Size::Small.tag(&IDENTITIES[index % 4].key());
                let frame = Frame::Adverts(vec![Advert { producer, ..large.clone() }, large]);
                self.send(frame.to_vec(), flag);
            }
            8 => {
                let frame = match argument {
                    0xe0.. => self.tallies(),
                    0xc0.. => self.canvass(argument & 1 == 0),
                    0xb0.. => self.reports(),
                    0xa8.. => self.report_list(),
                    0xa0.. => self.report_request(),
                    _ if argument & 1 == 0 => self.inventory(),
                    _ => Frame::HeaderRequest(self.heights()),
                };
                self.send(frame.to_vec(), flag);
            }
            9 => {
                let bytes = Vec::from_iter((0..argument).map(|_| self.byte()));
                self.send(bytes.clone(), true);
                if flag {
                    let mut bundle = Bundle::default();
                    for part in bytes.split(|&byte| byte == 0xff) {
                        bundle.push(part);
                    }
                    self.send(bundle.into_payload(), false);
                }
            }
            kind => self.send_of_block(kind, index, flag),
        }
        if code & 0x10 == 0 {
            self.world.settle();
        }
    }

    /// Signs any header at all, and perhaps a hash that no bytes have.
    fn sign_header(&mut self, bits: u8, with_parity: bool) {
        let (producer, height) = (HONEST + self.which, self.height());
        let size = self.size() + if with_parity { LEAST_WITH_SPARES } else { 0 };
        let (honest, bytes) = draft::<B>(producer, height, size);
        let spares = if with_parity { honest.geometry.max_parity() } else { 0 };
        let geometry = honest.geometry.with_parity(spares).expect("no more than the most");
        let header = Header {
            geometry: geometry.in_format(self.format),
            previous: Height(self.height().min(honest.previous.0)),
            pace: Duration::from_micros(u64::from(u32::MAX) >> (bits & 0x3f)),
            hash: if bits & 0x80 == 0 { honest.hash } else { [0; 32].into() },
            ..honest
        };
        let header = header.sign::<B>(&IDENTITIES[producer]);
        if bits & 0x40 == 0 {
            self.send(frames::live_header(&header), false);
        }
        self.world.blocks.push((header, bytes));
    }

    fn send_of_block(&mut self, kind: u8, index: usize, spoil: bool) {
        let blocks = &self.world.blocks;
        let Some((header, bytes)) = blocks.get(index % blocks.len().max(1)).cloned() else {
            return;
        };
        if kind == 10 {
            let age = Some(Duration::from_millis(self.word().into()));
            return self.send(Frame::Header { age, header: header.as_bytes() }.to_vec(), spoil);
        } else if kind == 11 {
            let status = self.status(frames::status(&header, RankReport::default()));
            return self.send(Frame::Feedback(status).to_vec(), spoil);
        }

        let (generation, count, tricks) = (self.byte(), self.byte() % 48, self.byte());
        let generation = usize::from(generation) % header.fields().geometry.generations();
        let producer = frames::producer_of(&header);
        let own = IDENTITIES[HONEST..].iter().any(|hostile| hostile.key() == producer.key());
        let tricks = if own { tricks } else { tricks & 0xf1 };
        let other = || draft::<B>(HONEST, header.height().0 / 2 + 99, header.block_len()).1;
        let mut part = match generation.checked_sub(header.fields().geometry.sources()) {
            _ if tricks & 2 == 0 => Part::new::<B>(&header, &bytes, generation),
            Some(spare) if tricks & 0x10 != 0 => {
                let chunk = frames::spares::<B>(&header, &other(), &bytes).swap_remove(spare);
                Part::of_chunk::<B>(&header, chunk, generation)
            }
            _ => Part::new::<B>(&header, &other(), generation),
        };
        if tricks & 4 != 0 {
            part.manifest =
                Manifest::sign::<B>(producer, &header, generation, vec![tricks; count.into()]);
            self.world.guilty[self.which] = true;
        }
        if kind != 12 {
            self.send(part.manifest_frame(), spoil && kind == 13);
        }
        let link_key = self.world.hostile[self.which].binding_key(PeerId(self.node as u32));
        let pieces = part.piece_frames::<B>(&link_key.unwrap_or_default(), count, tricks.into());
        let width = header.fields().geometry.width();
        for (left, mut frame) in pieces.into_iter().enumerate().rev() {
            if let (Format::Compact, Ok(Frame::Piece(head, body))) =
                (self.format, Frame::parse(&frame))
            {
                frame = Frame::Piece(PieceHead { is_short: true, ..head }, body).to_vec();
            }
            if tricks & 8 != 0 {
                B::forge(&mut frame, &producer.trapdoor_seed(), width);
            }
            if tricks & 1 != 0 && left <= usize::from(tricks >> 4) {
                B::shift(&mut frame, width, if left % 2 == 0 { 1 } else { -1 });
                self.world.guilty[self.which] = true;
            }
            self.send(frame, spoil && left == 0);
        }
    }

    /// Sends a frame, spoilt at one place if so told.
    fn send(&mut self, mut frame: Vec<u8>, spoil: bool) {
        if spoil && !frame.is_empty() {
            let at = usize::from(self.byte()) % frame.len();
            match self.byte() {
                0 => frame.truncate(at),
                change => frame[at] ^= change,
            }
            self.world.guilty[self.which] = true;
        }
        self.world.send(self.which, self.node, &frame);
    }

    fn status(&mut self, mut status: Feedback) -> Feedback {
        let reports = [(); 3].map(|()| self.byte());
        let reports =
            reports.map(|it| RankReport::new((it & 0x3f).into(), it & 0x40 != 0, it & 0x80 != 0));
        status
            .reports
            .iter_mut()
            .zip(reports.iter().cycle())
            .for_each(|(report, new)| *report = *new);
        status.through = u32::from(self.word()).wrapping_sub(256);
        status.backlog = Duration::from_millis(u64::from(self.byte()) * 4);
        status
    }

    fn advert(&mut self, producer: usize) -> Advert {
        let entries = [(); 3].map(|()| match (self.word(), self.byte()) {
            (tail @ 0x8000.., size) => Advertised::Subscription { delay: tail & 0x7fff, size },
            (distance, hops) => Advertised::Offer { distance, hops },
        });
        Advert {
            producer: Size::Large.tag(&IDENTITIES[producer % 4].key()),
            load: self.byte(),
            large_subtrees: self.byte(),
            stripe_time: u32::MAX.unbounded_shr(self.byte().into()),
            tree_delay: 240,
            socket_lag: self.byte(),
            stripes: std::array::from_fn(|stripe| entries[stripe % 3]),
        }
    }

    fn inventory(&mut self) -> Frame<'static> {
        let (heights, held) = (self.heights(), self.byte());
        let heights =
            heights.into_iter().zip(1..).map(|(height, bit)| (height, held >> bit & 1 == 0));
        Frame::Inventory(Inventory {
            synced: held & 1 == 0,
            is_filling: held & 4 == 0,
            position: (held & 2 == 0).then_some(Height(u64::from(held) >> 2)),
            heights: heights.collect(),
        })
    }

    /// A report of any member, which holds only if that is the hostile one or the one that never runs.
    fn reports(&mut self) -> Frame<'static> {
        let member = usize::from(self.byte()) % IDENTITIES.len();
        let signer = &IDENTITIES[if member < HONEST { HONEST + self.which } else { member }];
        let port = |byte| ([127, 0, 0, 1], 1 + u16::from(byte % 8)).into();
        let report = MemberReport {
            key: IDENTITIES[member].key(),
            serial: self.height(),
            formats: self.word().into(),
            protocols: self.byte()..=self.byte(),
            roster: [self.byte(); 8],
            roster_number: self.height(),
            height: Height(self.height()),
            deliveries: DeliveryTimes {
                blocks: self.byte(),
                late: self.byte(),
                p50_ms: self.number(),
                max_ms: self.number(),
            },
            release: "0.6.0".into(),
            advertised: (0..self.byte() % 3).map(|_| port(self.byte())).collect(),
        };
        let report = report.sign::<B>(signer, &ROSTER.network_id()).expect("a plain release");
        Frame::Reports(vec![AgedReport { age_ms: self.number(), report }])
    }

    fn report_list(&mut self) -> Frame<'static> {
        let (lane, after) = (Lane::ALL[usize::from(self.byte() & 1)], self.number());
        let entries = (0..self.byte() % 8).map(|_| (self.key_prefix(), self.height())).collect();
        Frame::ReportList(ReportList { lane, after, through: self.number(), entries })
    }

    fn report_request(&mut self) -> Frame<'static> {
        let wanted = (0..self.byte() % 5).map(|_| self.key_prefix()).collect();
        Frame::ReportRequest(ReportRequest { after: [(); 2].map(|()| Some(self.number())), wanted })
    }

    /// That of a member, or one that no member has.
    fn key_prefix(&mut self) -> [u8; 8] {
        let member = IDENTITIES.get(usize::from(self.byte() % 8));
        member.and_then(|member| member.key().0.first_chunk().copied()).unwrap_or_default()
    }

    /// Mostly a small one, and sometimes one of the largest.
    fn number(&mut self) -> u32 {
        i32::from(self.byte().cast_signed()).cast_unsigned()
    }

    /// Makes the honest node the hostile one's sentry, since it passes on no canvass of a public member.
    fn hide(&mut self) {
        let (hostile, nowhere) = (HONEST + self.which, MemberAddress::default());
        let mut members =
            Vec::from_iter((0..ROSTER.len() as u32).map(|id| ROSTER.member(PeerId(id)).clone()));
        members[hostile].address = nowhere.clone();
        let pins = vec![Pin::of(&IDENTITIES[hostile], nowhere)];
        let mesh = &mut self.world.nodes[self.node].mesh;
        mesh.set_peers(self.world.now, &roster_of(members), pins).expect("a sound change");
        self.world.overheard.get_or_insert_default();
    }

    fn canvass(&mut self, is_hidden: bool) -> Frame<'static> {
        if is_hidden {
            self.hide();
        }
        let (stamp, hops, max_age) = (0, self.byte(), self.age());
        Frame::Canvass(Canvass {
            stamp,
            hops,
            max_age,
            heights: self.heights(),
            is_for_denial: hops >= 128,
        })
    }

    /// Has the stamp of the last canvass that was overheard, since a made-up one is ignored.
    fn tallies(&mut self) -> Frame<'static> {
        let mut heard = self.world.overheard.iter().flatten().rev();
        let stamp = heard.find_map(|(from, frame)| match Frame::parse(frame) {
            Ok(Frame::Canvass(canvass)) if *from == self.node => {
                Some((canvass.stamp, canvass.is_for_denial))
            }
            _ => None,
        });
        let (post, is_settled) = (self.world.nodes[self.node].mesh.post(), self.byte() & 1 == 0);
        let tallies = self.heights().into_iter().map(|height| self.tally(height)).collect();
        let (stamp, is_for_denial) = stamp.unwrap_or_default();
        Frame::Tallies(Tallies { stamp, post, is_settled, is_for_denial, tallies })
    }

    fn tally(&mut self, height: Height) -> Tally {
        let (bits, age) = (self.byte(), self.age());
        let candidates = Vec::from_iter((0..bits & 3).map(|_| self.hash()));
        let (is_final, held) = (bits & 7 == 5, (bits & 8 != 0).then(|| self.hash()));
        Tally { height, candidates, age, is_final, held }
    }

    /// That of a block, or one that no block has.
    fn hash(&mut self) -> BlockHash {
        let byte = self.byte() % 8;
        let block = self.world.blocks.get(usize::from(byte));
        block.map_or([byte; 32].into(), |(header, _)| header.fields().hash)
    }

    fn age(&mut self) -> Duration {
        Duration::from_micros(u64::from(u32::MAX) >> (self.byte() % 40))
    }

    /// Up to seven, newest first.
    fn heights(&mut self) -> Vec<Height> {
        let heights: std::collections::BTreeSet<_> =
            (0..self.byte() % 8).map(|_| self.height()).collect();
        heights.into_iter().rev().map(Height).collect()
    }

    /// Mostly one of the heights that honest nodes use, and sometimes one in the far future.
    fn height(&mut self) -> u64 {
        match u64::from(self.byte()) {
            byte @ ..0xe0 => 1 + byte % 32,
            byte @ ..0xf0 => byte << 33,
            byte => u64::MAX - (byte & 0xf),
        }
    }

    /// Up to three generations of real bytes, and up to 8 MiB of hollow ones.
    fn size(&mut self) -> usize {
        let byte = usize::from(self.byte());
        1 + if B::PAYLOADS {
            byte * byte * 3 / 2
        } else {
            (byte * byte * byte).min(8 << 20) >> (byte & 3)
        }
    }

    fn byte(&mut self) -> u8 {
        self.input.try_get_u8().unwrap_or(0)
    }

    fn word(&mut self) -> u16 {
        self.input.try_get_u16().unwrap_or(0)
    }
}
