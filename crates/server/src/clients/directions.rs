//! Tells an HTTP caller that has asked which node it has reached, and which leads the account of its request.
//!
//! Nodes are named by opaque ids, and no address is given. A caller learns which of its own URLs has which id, so it is never
//! sent to a node that it cannot reach, and a load balancer does no harm. A wrong direction costs only a relayed call.

use std::sync::RwLock;

use client::Routes;
use http::framing::ResponseWriter;
use ledger::Key;
use wire::Addr;

pub struct Directions {
    own: Addr,
    /// This node's id and its zone.
    introduction: String,
    /// A copy of the relay's.
    routes: RwLock<Routes>,
}

/// A node's id, and then a word about it, which may be empty.
fn about(node: &Addr, word: impl std::fmt::Display) -> String {
    format!("{:08x};{word}", client::types::digest(node) as u32)
}

impl Directions {
    pub fn new(own: Addr, zone: Option<&str>) -> Directions {
        let zone = zone.unwrap_or_default().replace(char::is_control, "");
        Directions { introduction: about(&own, zone), own, routes: RwLock::default() }
    }

    pub fn follow(&self, routes: &Routes) {
        self.routes.write().expect("a thread panicked while it held this lock").clone_from(routes);
    }

    pub fn write(&self, subject: Option<Key>, response: &mut ResponseWriter) {
        response.header("pennyrail-node", &self.introduction);
        let routes = self.routes.read().expect("a thread panicked while it held this lock");
        if let Some(key) = subject
            && let Some(leader) = routes.get(key).and_then(|route| route.leader())
            && leader.addr != self.own
        {
            response.header("pennyrail-leader", about(&leader.addr, routes.span_of(key)));
        }
    }
}
