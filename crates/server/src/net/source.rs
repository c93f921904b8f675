//! Which socket a poll event is about.

use mio::Token;

#[derive(Clone, Copy)]
pub enum Source {
    /// Another thread has put something in the inbox.
    Inbox,
    Listener,
    Connection(usize),
    PeerLink(usize),
}

impl From<Source> for Token {
    fn from(source: Source) -> Token {
        Token(match source {
            Source::Inbox => 0,
            Source::Listener => 1,
            Source::Connection(slot) => slot << 2 | 2,
            Source::PeerLink(slot) => slot << 2 | 3,
        })
    }
}

impl From<Token> for Source {
    fn from(Token(token): Token) -> Source {
        match token & 3 {
            0 => Source::Inbox,
            1 => Source::Listener,
            2 => Source::Connection(token >> 2),
            _ => Source::PeerLink(token >> 2),
        }
    }
}
