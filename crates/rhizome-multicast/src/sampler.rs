//! Samples the node's long-lived state for the trace. No decision depends on anything here.

use std::time::Duration;

use rhizome_link::Time;
use rhizome_trace::Quantity::*;

use crate::backend::Backend;
use crate::neighbourhood::Neighbourhood;
use crate::report::in_mbit;
use crate::time::{TIMER_SLACK, in_ms};
use crate::transfers::Transfers;

/// The time between samples while a block is in memory. An idle node takes a quarter as many.
const PERIOD: Duration = Duration::from_millis(240);

#[derive(Default)]
pub struct Sampler {
    sampled_at: Time,
    stalled: Duration,
    longest_job: Duration,
    control_bytes: u64,
}

impl Sampler {
    pub fn record_late_timer(&mut self, late: Duration) {
        self.stalled += late.saturating_sub(TIMER_SLACK);
    }

    pub fn record_job(&mut self, took: Duration) {
        self.longest_job = self.longest_job.max(took);
    }

    pub fn handle_upkeep<B: Backend>(
        &mut self,
        now: Time,
        around: &Neighbourhood,
        transfers: &Transfers<B>,
        backlog: Duration,
        control_bytes: u64,
    ) {
        if now - self.sampled_at < PERIOD * if transfers.is_empty() { 4 } else { 1 } {
            return;
        }
        let next = Sampler { sampled_at: now, control_bytes, ..Sampler::default() };
        let past = std::mem::replace(self, next);
        let Neighbourhood { congestion, scores, trees, trace, .. } = around;
        let gathering = transfers.blocks().filter(|block| !block.is_own() && block.lacking() > 0);
        let in_flight = transfers.spreading(now, around).filter(|block| block.lacking > 0);
        let node = [
            (UplinkLimit, Some(in_mbit(congestion.uplink_rate()))),
            (DownlinkLimit, congestion.downlink_limit().map(in_mbit)),
            (Backlog, Some(in_ms(backlog))),
            (Gathering, Some(gathering.count() as f32)),
            (InFlight, Some(in_flight.count() as f32)),
            (Stalled, Some(in_ms(past.stalled))),
            (JobTime, Some(in_ms(past.longest_job))),
            (Control, Some((control_bytes - past.control_bytes) as f32 / 1e3)),
        ];
        trace.state(now, None, &node);
        // After a pause of this node's, what its neighbours have sent may still be in the socket.
        let read_through = around.socket.read_through(now);
        for (slot, neighbour) in around.neighbours.iter() {
            let (link, stripes) = (&neighbour.link, trees.subscriptions(slot));
            let (grant, idle_loss) =
                (link.grant.filter(|grant| grant.is_narrow), congestion.random_loss(slot));
            let values = [
                (Distance, Some(in_ms(link.min_rtt))),
                (Queueing, Some(in_ms(link.rtt.saturating_sub(link.min_rtt)))),
                (LossIn, Some(link.loss_in * 100.0)),
                (LossOut, Some(link.loss_out * 100.0)),
                (IdleLossIn, Some(idle_loss.0 * 100.0)),
                (IdleLossOut, Some(idle_loss.1 * 100.0)),
                (Silence, Some(in_ms(read_through - link.last_heard))),
                (PathLimit, neighbour.rates.path_limit.map(in_mbit)),
                (Grant, grant.map(|grant| in_mbit(grant.bits_per_s))),
                (PeerBacklog, Some(in_ms(neighbour.backlog))),
                (Penalty, Some(scores.earned_penalty(neighbour.id))),
                (StripesIn, Some(stripes.0 as f32)),
                (StripesOut, Some(stripes.1 as f32)),
            ];
            trace.state(now, Some(neighbour.id), &values);
        }
    }
}

#[cfg(test)]
mod tests {
    use rhizome_trace::Event;

    use super::*;
    use crate::backend::Ristretto;
    use crate::fixtures::{ME, at, neighbourhood};

    #[test]
    fn a_neighbour_is_not_silent_for_the_time_that_this_node_has_left_its_socket_unread() {
        let transfers = Transfers::<Ristretto>::default();
        let mut around = neighbourhood(ME, &[20]);
        around.socket.set_read_through(at(30));
        Sampler::default().handle_upkeep(at(1000), &around, &transfers, Duration::ZERO, 0);
        let last = around.trace.snapshot(0).records().last().unwrap().unwrap();
        let Event::State { values, .. } = last.event else { panic!("no sample") };
        assert!(values.contains(&(Silence, 30)), "{values:?}");
    }
}
