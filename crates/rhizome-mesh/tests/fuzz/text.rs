//! The parsers of the roster and of the key file.

use std::sync::LazyLock;

use rhizome_mesh::{Identity, Roster};

/// The roster that a sifted one follows. It is the corpus's, so that some inputs name its member.
static LAST: LazyLock<Roster> = LazyLock::new(|| {
    Roster::parse(include_str!("../../../../fuzz/corpus/text/roster")).expect("a sound roster")
});

/// Whatever parses means the same when it is written and read again, and has a producer for any height.
pub fn check(input: &[u8]) {
    let Ok(text) = str::from_utf8(input) else { return };
    if let Ok(identity) = Identity::parse(text) {
        assert_eq!(
            Identity::parse(&identity.to_toml()).map(|again| again.key()),
            Ok(identity.key())
        );
    }
    let sifted = LAST.sift_next(input, [0; 32]).map(|(roster, _)| roster);
    for roster in [Roster::parse(text), sifted].into_iter().flatten() {
        assert_eq!(Roster::parse(&roster.to_toml()).as_ref(), Ok(&roster));
        for height in [1, 2, u64::MAX] {
            assert!(roster.may_produce(roster.upcoming(height - 1, 1)[0], height));
        }
    }
}
