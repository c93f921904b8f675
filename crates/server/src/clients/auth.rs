//! What both ports need in order to authenticate a connection.

use std::sync::{Arc, OnceLock};

use access::{Keyring, Membership, ServerConfigs};
use node::Node;
use wire::{ClusterId, Origin, Scope, Token, TokensVersion};

use crate::net::fd_budget::FdBudget;

#[derive(Clone)]
pub struct Auth {
    pub fds: FdBudget,
    pub keyring: Arc<Keyring>,
    pub tls: Option<ServerConfigs>,
    /// Set once the node has joined.
    pub cluster: Arc<OnceLock<ClusterId>>,
    /// What the keyring was last told, and whether that was current.
    told: Option<(TokensVersion, bool)>,
}

impl Auth {
    pub fn new(membership: &Membership) -> Auth {
        let keyring = Arc::new(Keyring::new(membership));
        Auth { fds: FdBudget::new(), keyring, tls: membership.servers.clone(), cluster: Arc::default(), told: None }
    }

    /// Brings the keyring up to date. It must run before a turn's responses leave, so that whoever hears that a token
    /// is revoked can rely on it.
    pub fn follow(&mut self, node: &Node) {
        if let Some(cluster) = node.cluster() {
            self.cluster.get_or_init(|| cluster);
        }
        self.keyring.set_time(node.time_for_tokens().0);
        let (tokens, are_current) = (node.tokens(), node.is_enrolled());
        let latest = Some((tokens.version(), are_current));
        if self.told != latest {
            self.told = latest;
            let is_rehearsal = is_rehearsal(node);
            let tokens =
                Vec::from_iter(tokens.all().map(|it| if is_rehearsal { in_rehearsal(it) } else { it.clone() }));
            self.keyring.learn(tokens.iter().map(Arc::as_ref), are_current);
        }
    }
}

pub fn is_rehearsal(node: &Node) -> bool {
    node.cluster_config().is_some_and(|it| matches!(it.origin, Origin::Rehearsal(_)))
}

/// An application that reaches a rehearsal by mistake must not be told that it has paid. So only an admin changes anything there,
/// and its backup's admins are revoked as it is founded.
fn in_rehearsal(token: &Arc<Token>) -> Arc<Token> {
    let mut token = token.clone();
    if !token.grant.has(Scope::Admin) {
        Arc::make_mut(&mut token).grant.scopes.retain(|it| matches!(it, Scope::Read | Scope::Feed | Scope::Balance));
    }
    token
}
