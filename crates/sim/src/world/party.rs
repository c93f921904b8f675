//! Names for the ends of the network.

use std::{fmt, ops::BitOr};

use wire::Addr;

/// A node or a client, each numbered from 0.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Party {
    Node(usize),
    Client(usize),
}

impl Party {
    pub fn addr(self) -> Addr {
        format!("{self:?}").as_str().into()
    }

    /// The number of the node that listens there.
    pub fn node_at(addr: &Addr) -> usize {
        addr.as_str()[1..].parse().expect("every address is one that the simulator gave out")
    }
}

impl fmt::Debug for Party {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Party::Node(node) => write!(f, "n{node}"),
            Party::Client(client) => write!(f, "c{client}"),
        }
    }
}

/// A set of up to 16 nodes and 16 clients.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Parties(u32);

impl Parties {
    pub const NODES: Parties = Parties(0xffff);
    pub const CLIENTS: Parties = Parties(0xffff << 16);

    pub fn node(node: usize) -> Parties {
        Party::Node(node).into()
    }

    pub fn contains(self, party: Party) -> bool {
        match party {
            // A crowd's further clients cannot be named one by one.
            Party::Client(16..) => self.0 & Parties::CLIENTS.0 == Parties::CLIENTS.0,
            _ => self.0 & Parties::from(party).0 != 0,
        }
    }

    pub fn without(self, other: Parties) -> Parties {
        Parties(self.0 & !other.0)
    }
}

impl From<Party> for Parties {
    fn from(party: Party) -> Parties {
        match party {
            Party::Node(node) => Parties(1 << node),
            Party::Client(client) => Parties(1 << 16 << client),
        }
    }
}

impl BitOr for Parties {
    type Output = Parties;

    fn bitor(self, other: Parties) -> Parties {
        Parties(self.0 | other.0)
    }
}

impl FromIterator<Party> for Parties {
    fn from_iter<I: IntoIterator<Item = Party>>(parties: I) -> Parties {
        parties.into_iter().map(Parties::from).fold(Parties::default(), BitOr::bitor)
    }
}

/// Lists the members, or the nodes that are left out if that is shorter.
impl fmt::Debug for Parties {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let list = |set: Parties| {
            let all = (0..16).map(Party::Node).chain((0..16).map(Party::Client));
            all.filter(|party| set.contains(*party)).collect::<Vec<_>>()
        };
        match *self {
            Parties::CLIENTS => f.write_str("clients"),
            set if set.contains(Party::Node(15)) => write!(f, "nodes but {:?}", list(Parties::NODES.without(set))),
            set => write!(f, "{:?}", list(set)),
        }
    }
}
