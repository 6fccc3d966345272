//! A point of the curve −x² + y² = 1 + d x² y² in each lane, standing for a ristretto255 element.
//!
//! The formulas are those of Hisil, Wong, Carter and Dawson, "Twisted Edwards Curves Revisited". They
//! are complete on this curve: no pair of points is a special case.

use super::coordinate::{Coordinate, Factor, Single, Triple, Wide};
use super::lanes::{Lanes, MAX_LANES, Mask};
use crate::POINT_BYTES;

/// −121665 / 121666.
const D: [u64; 5] = [
    0x3_4dca_1359_78a3,
    0x1_a828_3b15_6ebd,
    0x5_e7a2_6001_c029,
    0x7_39c6_63a0_3cbb,
    0x5_2036_cee2_b6ff,
];
const TWICE_D: [u64; 5] = [
    0x6_9b94_26b2_f159,
    0x3_5050_762a_dd7a,
    0x3_cf44_c003_8052,
    0x6_738c_c740_7977,
    0x2_406d_9dc5_6dff,
];
const INVERSE_OF_D: [u64; 5] = [
    0xf276_cdc9_f843,
    0x3_084f_2a85_c4bc,
    0x6_e73d_982d_775a,
    0x7_2195_8b10_8a66,
    0x4_0907_ed21_4d5c,
];
pub(super) const ROOT_OF_MINUS_ONE: [u64; 5] = [
    0x6_1b27_4a0e_a0b0,
    0xd5a5_fc8f_189d,
    0x7_ef5e_9cbd_0c60,
    0x7_8595_a680_4c9e,
    0x2_b832_4804_fc1d,
];

/// 1 / √(−1 − d), as RFC 9496 gives it.
const INVERSE_ROOT_OF_A_MINUS_D: [u64; 5] =
    [0xfdaa_805d_40ea, 0x2_eb48_2e57_d339, 0x761_0274_bc58, 0x6_510b_613d_c8ff, 0x7_86c8_905c_faff];

/// One point at rest: x, y and x y.
#[derive(Clone, Copy)]
pub(super) struct Affine(pub(super) Triple);

impl Affine {
    pub(super) const IDENTITY: Self = Self(Triple::small(0, 1, 0));

    /// RFC 9496, section 4.3.1. Nothing unless all encodings are valid.
    pub(super) fn decode<V: Lanes>(encoded: &[[u8; POINT_BYTES]]) -> Option<Vec<Self>> {
        let mut points = Vec::with_capacity(encoded.len().next_multiple_of(V::COUNT));
        for encoded in encoded.chunks(ROOTS_AT_ONCE * V::COUNT) {
            let mut vectors = encoded.chunks(V::COUNT);
            let begun =
                [(); ROOTS_AT_ONCE].map(|()| Decoding::<V>::new(vectors.next().unwrap_or(&[])));
            let powers = Coordinate::root_powers(begun.each_ref().map(|decoding| decoding.w));
            for (decoding, power) in begun.iter().zip(powers).take(encoded.len().div_ceil(V::COUNT))
            {
                points.extend(&decoding.finish(power)?[..V::COUNT]);
            }
        }
        points.truncate(encoded.len());
        Some(points)
    }
}

/// How many vectors of encodings take their square roots in turns.
const ROOTS_AT_ONCE: usize = 4;

/// An encoding in each lane, decoded up to the inverse square root of `w`.
struct Decoding<V> {
    s: Coordinate<V>,
    is_canonical: Mask,
    u1: Coordinate<V>,
    u2: Coordinate<V>,
    v: Coordinate<V>,
    w: Coordinate<V>,
}

impl<V: Lanes> Decoding<V> {
    /// Missing encodings count as zeros, which mean the identity.
    fn new(encoded: &[[u8; POINT_BYTES]]) -> Self {
        compiled_for!(V, {
            let (zero, one) = (Coordinate::<V>::zero(), Coordinate::one());
            let (s, is_canonical) = Coordinate::from_bytes(encoded);
            let s_squared = s.square();
            let (u1, u2) = (one.sub(s_squared), one.add(s_squared));
            let u2_squared = u2.square();
            let v = zero.sub(Coordinate::constant(D).mul(u1.square())).sub(u2_squared);
            Self { s, is_canonical, u1, u2, v, w: v.mul(u2_squared) }
        })
    }

    /// Takes the root power `r` of `w`.
    fn finish(&self, r: Coordinate<V>) -> Option<[Affine; MAX_LANES]> {
        compiled_for!(V, {
            let (zero, one) = (Coordinate::<V>::zero(), Coordinate::one());
            let &Self { s, is_canonical, u1, u2, v, w } = self;
            // If w is a square other than zero, w r² is ±1. The sign of r cancels below.
            let unit = w.mul(r.square());
            let (is_root, is_turned) = (unit.equals(one), unit.equals(zero.sub(one)));
            let inverse_root = r.replace(is_turned, r.mul(Coordinate::constant(ROOT_OF_MINUS_ONE)));

            let x_denominator = inverse_root.mul(u2);
            let x = s.add(s).mul(x_denominator);
            let x = x.replace(x.is_negative(), zero.sub(x));
            let y = u1.mul(inverse_root.mul(x_denominator).mul(v));
            let t = x.mul(y);
            let refused = s.is_negative() | t.is_negative() | y.equals(zero);
            let valid = is_canonical & (is_root | is_turned) & !refused;
            (valid == V::ALL).then_some(Triple::split([x, y, t]).map(Affine))
        })
    }
}

/// The point (x / z, y / z), with t = x y / z. An addition multiplies only y + x and y − x, so x
/// and y are not carried.
#[derive(Clone, Copy)]
pub(super) struct Point<V> {
    x: Wide<V>,
    y: Wide<V>,
    z: Coordinate<V>,
    t: Coordinate<V>,
}

/// A point made ready to be added: y + x, y − x and 2 d t. Its z is kept apart, as it is often one.
pub(super) type Addend<V> = [Coordinate<V>; 3];

/// The identity as an [`Addend`].
pub(super) static NO_ADDEND: Triple = Triple::small(1, 1, 0);

impl<V: Lanes> Point<V> {
    #[inline(always)]
    fn new([x, y, z, t]: [Coordinate<V>; 4]) -> Self {
        Self { x: x.wide(), y: y.wide(), z, t }
    }

    /// x, y, z and t.
    #[inline(always)]
    pub(super) fn coordinates(&self) -> [Coordinate<V>; 4] {
        [self.x.carry(), self.y.carry(), self.z, self.t]
    }

    /// The point in each lane as an addend, and its z.
    pub(super) fn scatter_addends(&self) -> ([Triple; MAX_LANES], [Single; MAX_LANES]) {
        compiled_for!(V, (Triple::split(self.addend()), Single::split(self.z)))
    }

    /// The points that these addends, whose z is one, were made from.
    pub(super) fn from_addends<'a>(lane: impl Fn(usize) -> &'a Triple) -> Self {
        compiled_for!(V, {
            // All four coordinates come out doubled.
            let [sum, difference, t] = Triple::join(&lane);
            let (z, t) =
                (Coordinate::constant([2, 0, 0, 0, 0]), t.mul(Coordinate::constant(INVERSE_OF_D)));
            Self::new([sum.sub(difference), sum.add(difference), z, t])
        })
    }

    pub(super) fn identity() -> Self {
        Self::gather(|_| None)
    }

    /// The identity fills the lanes that are given no point.
    pub(super) fn gather<'a>(lane: impl Fn(usize) -> Option<&'a Affine>) -> Self {
        compiled_for!(V, {
            let [x, y, t] = Triple::join(|n| &lane(n).unwrap_or(&Affine::IDENTITY).0);
            Self::new([x, y, Coordinate::one(), t])
        })
    }

    pub(super) fn addend(&self) -> Addend<V> {
        compiled_for!(V, {
            [self.y.add(self.x), self.y.sub(self.x), self.t.mul(Coordinate::constant(TWICE_D))]
        })
    }

    /// Adds a point at rest to each lane, or subtracts it in the `minus` lanes. No `zs` means ones.
    pub(super) fn add_each(
        &mut self,
        addends: &[&Triple; MAX_LANES],
        zs: Option<&[&Single; MAX_LANES]>,
        minus: Mask,
    ) {
        compiled_for!(V, {
            if let Some(zs) = zs {
                self.z = self.z.mul(Single::join(zs));
            }
            self.add_in_place(&Triple::join(|lane| addends[lane]), minus);
        })
    }

    pub(super) fn add(&self, other: &Self) -> Self {
        compiled_for!(V, self.add_signed(&other.addend(), Some(&other.z), 0))
    }

    pub(super) fn sub(&self, other: &Self) -> Self {
        compiled_for!(V, self.add_signed(&other.addend(), Some(&other.z), V::ALL))
    }

    /// Subtracts in the `minus` lanes and adds in the rest. No `z` means one.
    #[inline(always)]
    pub(super) fn add_signed(
        &self,
        addend: &Addend<V>,
        z: Option<&Coordinate<V>>,
        minus: Mask,
    ) -> Self {
        let mut sum = *self;
        if let Some(&z) = z {
            sum.z = sum.z.mul(z);
        }
        sum.add_in_place(addend, minus);
        sum
    }

    /// The caller must have multiplied `z` by the addend's.
    #[inline(always)]
    fn add_in_place(&mut self, addend: &Addend<V>, minus: Mask) {
        // Negating a point exchanges y + x with y − x, and through t it exchanges f with g.
        let &[sum, difference, t] = addend;
        let (first, second) =
            (difference.replace(minus, sum).factor(), sum.replace(minus, difference).factor());
        let c = self.t.wide_mul(t);
        let (y_minus_x, y_plus_x) = (self.y.sub(self.x).factor(), self.y.add(self.x).factor());
        let (a, b) = (y_minus_x.times(&first), y_plus_x.times(&second));
        let d = self.z.twice();
        let (f, g) = (d.sub(c), d.add(c));
        let (f, g) = (f.replace(minus, g).factor(), g.replace(minus, f).factor());
        self.set_products([&b.sub(a).factor(), &f, &g, &b.add(a).factor()]);
    }

    /// The last step of an addition and of a doubling.
    #[inline(always)]
    fn set_products(&mut self, [e, f, g, h]: [&Factor<V>; 4]) {
        let (z, t) = (f.times(g), e.times(h));
        self.x = e.times(f);
        self.y = g.times(h);
        (self.z, self.t) = (z.carry(), t.carry());
    }

    pub(super) fn doubled(mut self) -> Self {
        self.double();
        self
    }

    pub(super) fn double(&mut self) {
        compiled_for!(V, {
            let (a, b) = (self.x.carry().wide_square(), self.y.carry().wide_square());
            let (g, h) = (a.sub(b), a.add(b));
            let e = h.wide().sub(self.x.add(self.y).wide_square());
            let f = self.z.square().twice().add(g.wide());
            self.set_products([&e.factor(), &f.factor(), &g.factor(), &h.factor()]);
        })
    }

    /// Whether the lanes add up to the identity of ristretto255, which is any of the four points with
    /// x or y zero.
    pub(super) fn lanes_cancel(mut self) -> bool {
        for distance in (0..V::COUNT.ilog2()).map(|bit| 1 << bit) {
            self = self.add(&Self::new(
                compiled_for!(V, self.coordinates()).map(|c| c.swap_lanes(distance)),
            ));
        }
        let [x, y, z, _] = compiled_for!(V, self.coordinates());
        let is_zero = |coordinate: Coordinate<V>| coordinate.equals(Coordinate::zero());
        // No point has z = 0, or x = y = 0. But zeros are what a fault would decay to.
        (is_zero(x) ^ is_zero(y)) & !is_zero(z) == V::ALL
    }
}

/// Divides each point by its z.
pub(super) fn normalise<V: Lanes>(points: &mut [Point<V>]) {
    let scales = invert_each(points.iter().map(|point| point.z).collect());
    compiled_for!(V, {
        for (point, scale) in points.iter_mut().zip(scales) {
            let [x, y, _, t] = point.coordinates();
            *point = Point::new([x.mul(scale), y.mul(scale), Coordinate::one(), t.mul(scale)]);
        }
    })
}

/// The ristretto255 encoding of twice each point, lane after lane, in constant time.
///
/// Encoding needs a square root, but that of a double is a rational function of its half (Hamburg,
/// "Decaf"), so one inversion serves all the points. With the double written as (e / f, g / h), the
/// steps are those of RFC 9496, section 4.3.2.
pub(super) fn double_and_encode<V: Lanes>(points: &[Point<V>]) -> Vec<[u8; POINT_BYTES]> {
    compiled_for!(V, {
        let (zero, i) = (Coordinate::zero(), Coordinate::constant(ROOT_OF_MINUS_ONE));
        let (mut doubles, mut denominators) = (Vec::new(), Vec::new());
        for point in points {
            let [x, y, z, t] = point.coordinates();
            let (zz, dtt) = (z.square(), t.square().mul(Coordinate::constant(D)));
            let (e, f, g, h) =
                (x.mul(y.add(y)), zz.add(dtt), y.square().add(x.square()), zz.sub(dtt));
            let (t, z) = (e.mul(g), f.mul(h));
            // Only the identity has t = 0, which would spoil the inversion for the others.
            let is_identity = t.equals(zero);
            denominators.push(t.mul(z).replace(is_identity, Coordinate::one()));
            doubles.push(([e, f, g, h, t, z], is_identity));
        }

        let mut encoded = Vec::with_capacity(points.len() * V::COUNT);
        for (double, inverse) in doubles.into_iter().zip(invert_each(denominators)) {
            let ([e, f, g, h, t, z], is_identity) = double;
            let (z_inverse, t_inverse) = (t.mul(inverse), z.mul(inverse));
            let rotate = t.mul(z_inverse).is_negative();
            let (e, g) = (e.replace(rotate, g), g.replace(rotate, zero.sub(e)));
            let h = h.replace(rotate, f.mul(i));
            let scale = Coordinate::constant(INVERSE_ROOT_OF_A_MINUS_D).replace(rotate, i);
            let g = g.replace(h.mul(e).mul(z_inverse).is_negative(), zero.sub(g));
            let s = h.sub(g).mul(scale).mul(g.mul(t_inverse));
            let s = s.replace(s.is_negative(), zero.sub(s)).replace(is_identity, zero);
            encoded.extend(&s.to_bytes()[..V::COUNT]);
        }
        encoded
    })
}

/// Montgomery's trick: one inversion for all. No lane of any may be zero.
fn invert_each<V: Lanes>(mut numbers: Vec<Coordinate<V>>) -> Vec<Coordinate<V>> {
    compiled_for!(V, {
        let (mut before, mut product) = (Vec::with_capacity(numbers.len()), Coordinate::one());
        for &number in &numbers {
            before.push(product);
            product = product.mul(number);
        }
        let mut inverse = product.invert();
        for (number, before) in numbers.iter_mut().zip(before).rev() {
            (*number, inverse) = (inverse.mul(before), inverse.mul(*number));
        }
        numbers
    })
}
