//! What a member signs about itself, for the view of the network.
//!
//! Invariant: a report keeps the bytes that were signed. So a later release may append fields, and this one still
//! verifies such a report and passes it on.

use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::{Buf, BufMut};
use rhizome_link::Addresses;
use rhizome_overlay::{Identity, PublicKey, Signatures};

use super::{Malformed, take};
use crate::names::Height;

/// A report's fields.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MemberReport {
    /// The member, which signs.
    pub key: PublicKey,
    /// Of two reports of one member, the higher number is the later.
    pub serial: u64,
    /// Bit `n` is set if the member reads blocks of format `n`.
    pub formats: u32,
    /// The versions that its links speak.
    pub protocols: RangeInclusive<u8>,
    /// The start of its roster's digest.
    pub roster: [u8; 8],
    /// Its roster's number.
    pub roster_number: u64,
    /// The highest block that it holds, or 0.
    pub height: Height,
    /// How long its newest blocks took.
    pub deliveries: DeliveryTimes,
    /// Up to [`MemberReport::MAX_RELEASE`] letters, digits and `.+-_`.
    pub release: String,
    /// Where it says that it listens, in place of the roster's addresses.
    pub advertised: Addresses,
}

/// How long a member's newest blocks took from their producers to its disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DeliveryTimes {
    /// How many blocks the other fields describe.
    pub blocks: u8,
    /// How many of them were late.
    pub late: u8,
    /// The median, in ms.
    pub p50_ms: u32,
    /// The longest, in ms.
    pub max_ms: u32,
}

/// A [`MemberReport`] as it travels. Its signature may be false.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedReport(Arc<[u8]>);

const SIGNATURE_LEN: usize = 64;

impl MemberReport {
    /// The most bytes in the name of a release.
    pub const MAX_RELEASE: usize = 48;

    /// Signs the report for one network. It fails if `release` breaks its rules.
    pub fn sign<S: Signatures>(
        &self,
        identity: &Identity,
        network: &[u8; 32],
    ) -> Result<SignedReport, Malformed> {
        let mut bytes = Vec::new();
        self.write(&mut bytes);
        let signature = S::sign(identity.signing_key(), &digest(network, &bytes));
        bytes.put_slice(&signature);
        SignedReport::parse(&bytes)
    }

    /// Whether the member reads blocks of the format with this number.
    pub fn reads(&self, format: u8) -> bool {
        self.formats.checked_shr(format.into()).is_some_and(|bits| bits & 1 == 1)
    }

    fn parse(mut rest: &[u8]) -> Result<MemberReport, Malformed> {
        let rest = &mut rest;
        Ok(MemberReport {
            key: PublicKey(take(rest)?),
            serial: rest.try_get_u64()?,
            formats: rest.try_get_u32()?,
            protocols: rest.try_get_u8()?..=rest.try_get_u8()?,
            roster: take(rest)?,
            roster_number: rest.try_get_u64()?,
            height: Height(rest.try_get_u64()?),
            deliveries: DeliveryTimes {
                blocks: rest.try_get_u8()?,
                late: rest.try_get_u8()?,
                p50_ms: rest.try_get_u32()?,
                max_ms: rest.try_get_u32()?,
            },
            release: parse_release(rest)?,
            advertised: parse_addresses(rest)?,
        })
    }

    fn write(&self, out: &mut Vec<u8>) {
        out.put_slice(&self.key.0);
        out.put_u64(self.serial);
        out.put_u32(self.formats);
        out.put_slice(&[*self.protocols.start(), *self.protocols.end()]);
        out.put_slice(&self.roster);
        out.put_u64(self.roster_number);
        out.put_u64(self.height.0);
        out.put_slice(&[self.deliveries.blocks, self.deliveries.late]);
        out.put_u32(self.deliveries.p50_ms);
        out.put_u32(self.deliveries.max_ms);
        out.put_u8(self.release.len().try_into().unwrap_or(u8::MAX));
        out.put_slice(self.release.as_bytes());
        out.put_u8(self.advertised.iter().count() as u8);
        for address in self.advertised.iter() {
            match address.ip() {
                IpAddr::V4(ip) => out.put_slice(&[&[4][..], &ip.octets()].concat()),
                IpAddr::V6(ip) => out.put_slice(&[&[6][..], &ip.octets()].concat()),
            }
            out.put_u16(address.port());
        }
    }
}

impl SignedReport {
    /// The most bytes in a report of any release. This one's take 154 without addresses.
    pub const MAX_LEN: usize = 384;

    /// Checks the form, and not the signature.
    pub fn parse(bytes: &[u8]) -> Result<SignedReport, Malformed> {
        let (fields, _) = bytes.split_last_chunk::<SIGNATURE_LEN>().ok_or(Malformed)?;
        if bytes.len() > Self::MAX_LEN {
            return Err(Malformed);
        }
        MemberReport::parse(fields).map(|_| SignedReport(bytes.into()))
    }

    /// The fields that this release knows.
    pub fn fields(&self) -> MemberReport {
        MemberReport::parse(self.split().0).expect("the bytes were parsed when they were taken")
    }

    /// The field [`roster`](MemberReport::roster) alone, which is quick to read.
    pub fn roster(&self) -> [u8; 8] {
        const AT: usize = 32 + 8 + 4 + 2;
        std::array::from_fn(|at| self.0[AT + at])
    }

    /// Whether the member that it names did sign it, for this network.
    pub fn is_signed<S: Signatures>(&self, network: &[u8; 32]) -> bool {
        let (fields, signature) = self.split();
        S::is_signed(&self.fields().key, &digest(network, fields), signature)
    }

    /// The fields and the signature.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    fn split(&self) -> (&[u8], &[u8; SIGNATURE_LEN]) {
        self.0.split_last_chunk().expect("the length was checked when the bytes were taken")
    }
}

fn digest(network: &[u8; 32], fields: &[u8]) -> [u8; 32] {
    blake3::derive_key("rhizome 1 report", &[network, fields].concat())
}

/// Operators read the name in terminals and pages, so it has no character that means something there.
fn parse_release(rest: &mut &[u8]) -> Result<String, Malformed> {
    let len = usize::from(rest.try_get_u8()?);
    let name = rest.split_off(..len).ok_or(Malformed)?;
    let is_plain = |byte: &u8| byte.is_ascii_alphanumeric() || b".+-_".contains(byte);
    if !(1..=MemberReport::MAX_RELEASE).contains(&len) || !name.iter().all(is_plain) {
        return Err(Malformed);
    }
    Ok(name.iter().copied().map(char::from).collect())
}

fn parse_addresses(rest: &mut &[u8]) -> Result<Addresses, Malformed> {
    let count = usize::from(rest.try_get_u8()?);
    if count > Addresses::MAX {
        return Err(Malformed);
    }
    let parse = |_| {
        let ip = match rest.try_get_u8()? {
            4 => IpAddr::from(take::<4>(rest)?),
            6 => IpAddr::from(take::<16>(rest)?).to_canonical(),
            _ => return Err(Malformed),
        };
        Ok(SocketAddr::new(ip, rest.try_get_u16()?))
    };
    (0..count).map(parse).collect()
}
