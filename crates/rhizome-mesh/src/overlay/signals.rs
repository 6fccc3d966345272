//! The two bytes that overlays exchange: the greeting of a dial, and the note in reports and echoes.

/// Why a node is dialling.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Request {
    /// It would like a free slot, if there is one.
    Vacancy = 0,
    /// We are one of its random picks, which must get in or the graph could fall apart.
    Pick = 1,
    /// It has few neighbours, or none of any use.
    Needy = 2,
}

impl Request {
    pub(super) fn parse(greeting: u8) -> Request {
        match greeting {
            1 => Request::Pick,
            2 => Request::Needy,
            _ => Request::Vacancy,
        }
    }
}

/// What a node says about itself. Nothing vouches for it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Note {
    /// How many neighbours it has.
    pub degree: u8,
    /// Whether it would grant a [`Request::Vacancy`].
    pub open: bool,
    /// Whether it lacks a route to a producer.
    pub starved: bool,
    /// Whether it has just had a live block.
    pub served: bool,
}

const DEGREE: u8 = 0x0f;
const OPEN: u8 = 0x10;
const STARVED: u8 = 0x20;
const SERVED: u8 = 0x40;

impl From<u8> for Note {
    fn from(byte: u8) -> Note {
        Note {
            degree: byte & DEGREE,
            open: byte & OPEN != 0,
            starved: byte & STARVED != 0,
            served: byte & SERVED != 0,
        }
    }
}

impl From<Note> for u8 {
    fn from(note: Note) -> u8 {
        note.degree.min(DEGREE)
            | (u8::from(note.open) * OPEN)
            | (u8::from(note.starved) * STARVED)
            | (u8::from(note.served) * SERVED)
    }
}
