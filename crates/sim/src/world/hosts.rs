//! The hosts, in a tournament tree by when each next has work, so that a step of a thousand nodes costs little more than one of ten.

use std::{
    ops::{Deref, Index, IndexMut},
    time::Duration,
};

use super::{host::Host, process::Thread};

pub struct Hosts {
    hosts: Vec<Host>,
    /// The second half has a leaf for each host, and entry n is the lesser of entries 2n and 2n + 1.
    earliest: Vec<(Duration, usize)>,
    /// Those that have been borrowed for a change since the tree was brought up to date.
    changed: Vec<usize>,
}

impl Hosts {
    pub fn new(count: usize) -> Hosts {
        let hosts = (0..count).map(|_| Host::new()).collect();
        Hosts { hosts, earliest: vec![(Duration::MAX, 0); 2 * count], changed: (0..count).collect() }
    }

    /// When a thread next has work, on which node, and which thread. The lowest node wins a tie.
    pub fn next(&mut self, now: Duration) -> (Duration, usize, Thread) {
        for node in self.changed.drain(..) {
            let mut place = self.hosts.len() + node;
            self.earliest[place] = (self.hosts[node].next(now).0, node);
            while place > 1 {
                place /= 2;
                self.earliest[place] = self.earliest[2 * place].min(self.earliest[2 * place + 1]);
            }
        }
        let (_, node) = self.earliest[1];
        let (due, thread) = self.hosts[node].next(now);
        (due, node, thread)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Host> {
        self.changed.extend(0..self.hosts.len());
        self.hosts.iter_mut()
    }
}

impl Deref for Hosts {
    type Target = [Host];

    fn deref(&self) -> &[Host] {
        &self.hosts
    }
}

impl Index<usize> for Hosts {
    type Output = Host;

    fn index(&self, node: usize) -> &Host {
        &self.hosts[node]
    }
}

impl IndexMut<usize> for Hosts {
    fn index_mut(&mut self, node: usize) -> &mut Host {
        if self.changed.last() != Some(&node) {
            self.changed.push(node);
        }
        &mut self.hosts[node]
    }
}
