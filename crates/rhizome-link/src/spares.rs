//! Spare fragments, for a packet that is cut into many on a lossy path.
//!
//! Without them a jumbo frame on an ordinary path is lost nine times in ten at 30 % loss. The packet is cut into `n`
//! equal *shards*, and spares follow: a Reed-Solomon code with a Cauchy matrix over GF(2^8). Any `n` give the packet.

/// The most spares of one packet.
const MAX_SPARES: usize = 8;

/// `PRODUCTS[a][b]` is `a × b`, modulo x^8 + x^4 + x^3 + x^2 + 1.
static PRODUCTS: [[u8; 256]; 256] = {
    let mut products = [[0_u8; 256]; 256];
    let mut at = 256;
    while at < 256 * 256 {
        let (a, b) = (at / 256, at % 256);
        let half = products[a / 2][b];
        products[a][b] = (half << 1) ^ ((half >> 7) * 0x1d) ^ (a % 2 * b) as u8;
        at += 1;
    }
    products
};

fn inverse(a: u8) -> Option<u8> {
    (0..=u8::MAX).find(|&b| PRODUCTS[usize::from(a)][usize::from(b)] == 1)
}

fn add_multiple(sum: &mut [u8], factor: u8, term: &[u8]) {
    let times = &PRODUCTS[usize::from(factor)];
    sum.iter_mut().zip(term).for_each(|(sum, &term)| *sum ^= times[usize::from(term)]);
}

/// What the fragment with this index holds of each of `count` shards.
fn factors(index: usize, count: usize) -> impl Iterator<Item = u8> {
    (0..count).map(move |shard| {
        if index < count {
            u8::from(shard == index)
        } else {
            inverse((index ^ shard) as u8).unwrap_or(0)
        }
    })
}

/// How many spares give the most packets for a byte, if there are `count` shards.
///
/// A link reports the loss of whole packets, which spares bring below that of fragments. So the number settles a
/// little under the best, where the cost is nearly flat, and the layer above covers what is left.
pub(crate) fn how_many(count: usize, loss: f32) -> usize {
    let loss = loss.min(0.5);
    // The chances that the last fragment needed is this very spare, and that it is this one or an earlier.
    let mut exactly = (1.0 - loss).powi(count as i32);
    let (mut arrives, mut best) = (exactly, (exactly / count as f32, 0));
    for spares in 1..=MAX_SPARES {
        exactly *= loss * (count + spares - 1) as f32 / spares as f32;
        arrives += exactly;
        let gain = arrives / (count + spares) as f32;
        if gain > best.0 {
            best = (gain, spares);
        }
    }
    best.1
}

/// The `count` shards of a packet, and then its spares. The first byte says how many zeros fill the last shard.
pub(crate) fn encode(plain: &[u8], count: usize, spares: usize) -> Vec<Vec<u8>> {
    let len = (plain.len() + 1).div_ceil(count);
    let mut padded = [&[(len * count - plain.len() - 1) as u8], plain].concat();
    padded.resize(len * count, 0);
    let spare = |index| {
        let mut sum = vec![0; len];
        let terms = factors(index, count).zip(padded.chunks(len));
        terms.for_each(|(factor, shard)| add_multiple(&mut sum, factor, shard));
        sum
    };
    padded.chunks(len).map(<[u8]>::to_vec).chain((count..count + spares).map(spare)).collect()
}

/// The packet, from as many fragments as it has shards, each with its index. `None` if they are no such set.
pub(crate) fn decode(fragments: &[(usize, &[u8])]) -> Option<Vec<u8>> {
    let (count, len) = (fragments.len(), fragments.first()?.1.len());
    let row = |&(index, bytes): &(usize, &[u8])| {
        (bytes.len() == len).then(|| [&Vec::from_iter(factors(index, count)), bytes].concat())
    };
    let mut rows: Vec<Vec<u8>> = fragments.iter().map(row).collect::<Option<_>>()?;
    for shard in 0..count {
        let found = (shard..count).find(|&at| rows[at][shard] != 0)?;
        rows.swap(shard, found);
        let mut pivot = vec![0; count + len];
        add_multiple(&mut pivot, inverse(rows[shard][shard])?, &rows[shard]);
        for row in rows.iter_mut().filter(|row| row[shard] != 0) {
            let factor = row[shard];
            add_multiple(row, factor, &pivot);
        }
        rows[shard] = pivot;
    }
    let padded = Vec::from_iter(rows.iter().map(|row| &row[count..])).concat();
    let (&zeros, rest) = padded.split_first()?;
    Some(rest[..rest.len().checked_sub(zeros.into())?].to_vec())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_fragments_as_many_as_the_shards_give_the_packet() {
        for count in 1..=8 {
            let plain = Vec::from_iter((0..40 + count).map(|at| (at * 89 + 3) as u8));
            let all = encode(&plain, count, MAX_SPARES);
            for kept in (0..1_u32 << all.len()).filter(|kept| kept.count_ones() as usize == count) {
                let some = all.iter().map(Vec::as_slice).enumerate().rev();
                let some = Vec::from_iter(some.filter(|(index, _)| kept >> index & 1 == 1));
                assert_eq!(decode(&some).as_ref(), Some(&plain), "{kept:b} of {count}");
            }
        }
    }

    #[test]
    fn fragments_of_unequal_length_or_with_too_much_padding_give_nothing() {
        assert_eq!(decode(&[(0, &[0, 1]), (2, &[1])]), None);
        assert_eq!(decode(&[(0, &[9, 1]), (1, &[1, 1])]), None);
        assert_eq!(decode(&[(0, &[]), (1, &[])]), None);
    }

    #[test]
    fn spares_follow_the_loss() {
        assert_eq!([0.0, 0.05, 0.3, 1.0].map(|loss| how_many(7, loss)), [0, 1, 5, 8]);
    }
}
