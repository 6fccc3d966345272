//! How many datagrams a measured loss calls for.

use crate::MAX_LOSS;

/// How many datagrams to send so that `needed` arrive, but for a chance of `residual`. That is a quantile of the
/// negative binomial distribution. A loss above [`MAX_LOSS`] is not believed.
pub fn datagrams_for(needed: usize, loss: f32, residual: f64) -> usize {
    let loss = f64::from(loss.clamp(0.0, MAX_LOSS));
    let mut exactly: f64 = std::iter::repeat_n(1.0 - loss, needed).product();
    let (mut sent, mut enough) = (needed, exactly);
    while enough < 1.0 - residual && exactly > 0.0 {
        exactly *= loss * sent as f64 / (sent + 1 - needed) as f64;
        (sent, enough) = (sent + 1, enough + exactly);
    }
    sent
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_and_parity_follow_the_loss() {
        let copies = |loss| datagrams_for(1, loss, 1e-3);
        assert_eq!([0.0, 0.05, 0.3, 0.5, 0.6, 1.0].map(copies), [1, 3, 6, 10, 14, 14]);
        // Of 7 and of 8 tosses of a coin, under two are heads with a chance of 8/128 and 9/256.
        assert_eq!(datagrams_for(2, 0.5, 0.05), 8);
    }
}
