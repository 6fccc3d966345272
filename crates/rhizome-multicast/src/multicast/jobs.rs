//! Work that goes to other threads, and its results.

use rhizome_link::{PeerId, Time};
use rhizome_wire::header::SignedHeader;

use super::Multicast;
use crate::backend::{Backend, Verdict};
use crate::job::{Done, Job, Opened, Outcome, Signing, Task};
use crate::output::Report;

impl<B: Backend> Multicast<B> {
    /// Checks a header's signature. [`Report::HeaderChecked`] follows, with the same fields.
    pub fn check_header(&mut self, from: PeerId, header: SignedHeader, born: Option<Time>) {
        self.out.tasks.push_back(Task::Header { from, header, born });
    }

    /// Signs a block before all other work.
    pub fn sign_first(&mut self, signing: Signing) {
        self.out.tasks.push_front(signing.into_task());
    }

    /// The next piece of work for a worker thread. Those given first matter most.
    pub fn poll_job(&mut self, now: Time) -> Option<Job<B>> {
        self.poll_task(now).map(|task| Job(task, now))
    }

    fn poll_task(&mut self, now: Time) -> Option<Task<B>> {
        // A sender's batches cannot run side by side, so under heavy load they bound the rate.
        let first = if self.intake.has_heavy_load() { None } else { self.out.tasks.pop_front() };
        (first.or_else(|| self.poll_batch(now)))
            .or_else(|| self.out.tasks.pop_front())
            .or_else(|| self.intake.poll_unlisted())
    }

    fn poll_batch(&mut self, now: Time) -> Option<Task<B>> {
        let task = self.intake.poll_batch(now, &self.transfers, &self.around)?;
        if let Task::Verify { batches, .. } = &task {
            self.out.counters.checks += batches.len() as u64;
        }
        Some(task)
    }

    /// Takes in the result of a job.
    pub fn handle_done(&mut self, now: Time, done: Done<B>) {
        self.sampler.record_job(now - done.1);
        let Multicast { transfers, intake, around, out, materials, .. } = self;
        match done.0 {
            Outcome::Signed { header, bytes } => {
                out.reports.push_back(Report::Signed { header, bytes })
            }
            Outcome::Contradicted { segment } => {
                out.reports.push_back(Report::Contradicted(segment))
            }
            Outcome::Segment { header, hasher } => {
                out.reports.push_back(Report::SegmentSigned { header, hasher })
            }
            Outcome::Committed { block, first, manifests } => {
                for (manifest, generation) in manifests.into_iter().zip(first..) {
                    let Some(chunk) = materials.chunk(block, generation) else { break };
                    let Some(transfer) = transfers.find_mut(block) else { break };
                    let opened = Opened { manifest, commitments: None };
                    transfer.add_manifest(now, generation, opened, around, &mut out.uplink);
                    transfer.add_chunk(now, generation, chunk, around, &mut out.uplink);
                    out.tasks.extend(transfer.block().parity_task());
                    intake.finish(transfer, out);
                }
            }
            Outcome::Parity { block, parity } => {
                materials.handle_parity(block, parity);
                out.reports.push_back(Report::MayCommit);
            }
            Outcome::Header { from, header, born, signed } => {
                out.reports.push_back(Report::HeaderChecked { from, header, born, signed })
            }
            Outcome::Manifest { from, block, generation, found } => intake.handle_manifest(
                now,
                (from, block, generation),
                found,
                transfers,
                around,
                out,
            ),
            Outcome::Verified { senders, verdicts } => {
                // Cut-offs come first, so that nothing else in the batch is used of such a sender.
                for (origin, _) in
                    verdicts.iter().filter(|(_, verdict)| matches!(verdict, Verdict::Invalid))
                {
                    self.out.counters.bad_pieces += 1;
                    self.cut_off(now, origin.sender, self.intake.cut_off(origin));
                }
                let Multicast { transfers, intake, around, out, .. } = self;
                intake.handle_batch(now, &senders, verdicts, transfers, around, out);
            }
            Outcome::Decoded { block, generation, chunk } => {
                intake.handle_decoded(now, (block, generation), chunk, transfers, around, out)
            }
            Outcome::Restored { block, found } => {
                intake.handle_restored(now, block, found, transfers, around, out)
            }
            Outcome::Hashed { block, matches } => {
                out.reports.push_back(Report::Hashed { block, matches })
            }
            Outcome::Unfinished => {}
        }
    }
}
