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

/// A set of nodes and clients, with a bit for each. The last bit stands for all those from `MAX_NAMED` on.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Parties {
    nodes: u64,
    clients: u64,
}

/// So many nodes, and so many clients, can be named one by one.
const MAX_NAMED: usize = u64::BITS as usize - 1;

impl Parties {
    pub const NODES: Parties = Parties { nodes: u64::MAX, clients: 0 };
    pub const CLIENTS: Parties = Parties { nodes: 0, clients: u64::MAX };

    pub fn node(node: usize) -> Parties {
        Party::Node(node).into()
    }

    pub fn contains(self, party: Party) -> bool {
        let (bits, number) = match party {
            Party::Node(node) => (self.nodes, node),
            Party::Client(client) => (self.clients, client),
        };
        bits & (1 << number.min(MAX_NAMED)) != 0
    }

    pub fn without(self, other: Parties) -> Parties {
        Parties { nodes: self.nodes & !other.nodes, clients: self.clients & !other.clients }
    }
}

impl From<Party> for Parties {
    fn from(party: Party) -> Parties {
        match party {
            Party::Node(node @ ..MAX_NAMED) => Parties { nodes: 1 << node, clients: 0 },
            Party::Client(client @ ..MAX_NAMED) => Parties { nodes: 0, clients: 1 << client },
            _ => panic!("{party:?} is beyond the {MAX_NAMED} that a fault can name"),
        }
    }
}

impl BitOr for Parties {
    type Output = Parties;

    fn bitor(self, other: Parties) -> Parties {
        Parties { nodes: self.nodes | other.nodes, clients: self.clients | other.clients }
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
            let all = (0..MAX_NAMED).map(Party::Node).chain((0..MAX_NAMED).map(Party::Client));
            all.filter(|party| set.contains(*party)).collect::<Vec<_>>()
        };
        match *self {
            Parties::CLIENTS => f.write_str("clients"),
            set if set.contains(Party::Node(MAX_NAMED)) => {
                write!(f, "nodes but {:?}", list(Parties::NODES.without(set)))
            }
            set => write!(f, "{:?}", list(set)),
        }
    }
}
