//! Tokens and their grants. Nodes keep only a token's fingerprint, so no disk, packet or list gives one away.

use std::{collections::BTreeSet, fmt, sync::Arc};

use serde::{Deserialize, Serialize};
use types::{AccountId, Amount, Timestamp};

use crate::Addr;

/// What a caller shows to get in. It cannot be printed by accident.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret(Arc<str>);

impl Secret {
    pub fn reveal(&self) -> &str {
        &self.0
    }
}

/// The text may be a whole file's, with a byte order mark and a line break.
impl From<&str> for Secret {
    fn from(text: &str) -> Secret {
        Secret(text.trim_start_matches('\u{feff}').trim().into())
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad("(secret)")
    }
}

/// The SHA-256 of a secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Fingerprint(pub [u8; 32]);

impl Fingerprint {
    /// Its first 64 bits, by which people name the token.
    pub fn id(&self) -> u64 {
        u64::from_be_bytes(*self.0.first_chunk().expect("a fingerprint is shorter than 8 bytes"))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    pub fingerprint: Fingerprint,
    pub grant: Grant,
    /// The only thing about a token that ever changes, and it never changes back.
    pub revoked: bool,
}

impl Token {
    /// Whether it may be forgotten once this time has passed. A revocation never is.
    pub fn lapses_by(&self, time: Timestamp) -> bool {
        !self.revoked && self.grant.expires.is_some_and(|expiry| expiry <= time)
    }

    /// With only its name and scopes, which is all that matters of a revoked one.
    pub fn bare(&self) -> Token {
        let grant = Grant { scopes: self.grant.scopes.clone(), ..Grant::unlimited(&self.grant.name) };
        Token { grant, ..*self }
    }
}

/// What a token's holder may do, and how much of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredGrant", into = "StoredGrant")]
pub struct Grant {
    /// For people.
    pub name: String,
    pub scopes: BTreeSet<Scope>,
    /// The only accounts that it may pay from, open, freeze or read. With none, any.
    pub payers: Option<BTreeSet<AccountId>>,
    /// The only accounts that it may pay, with a transfer or with a fee. With none, any.
    pub payees: Option<BTreeSet<AccountId>>,
    /// The most that it may debit or hold under one key, fees included. With none, any amount.
    pub max_amount: Option<Amount>,
    /// Open at once, at each node.
    pub connections: u32,
    /// Requests a second, at each node. With none, any number.
    pub rate: Option<u32>,
    /// From this time on, by the cluster's clocks, it is refused. With none, it lasts until it is revoked. Since format 6.
    pub expires: Option<Timestamp>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::Display, strum::EnumString)]
#[strum(serialize_all = "lowercase")]
pub enum Scope {
    /// Any balance or statement, the audit, and how the cluster stands.
    Read,
    /// Paying from wallets.
    Pay,
    /// Paying from a reserve or from the accounts that [serve it](AccountId::serves_reserve), and opening those.
    Reserve,
    /// Every other scope, and running the cluster. Whoever can make tokens could have the rest anyway.
    Admin,
    /// Freezing and thawing accounts, which also shows their balances. It is apart from `Pay`, so that a gate cannot thaw
    /// a lost card. An account that serves a reserve needs `Reserve` too.
    Freeze,
    /// Opening wallets. It is apart from `Pay`, because an account is never deleted and takes memory for ever.
    Open,
    /// The change feed, of all accounts. Since format 4.
    Feed,
    /// Seeing the payer's balance in the outcome of a payment that it may make. `Read` and `Freeze` include it.
    Balance,
}

/// A struct cannot gain a field, so what format 6 has added is written among the scopes.
#[derive(Serialize, Deserialize)]
#[serde(rename = "Grant")]
struct StoredGrant {
    name: String,
    scopes: BTreeSet<StoredScope>,
    payers: Option<BTreeSet<AccountId>>,
    payees: Option<BTreeSet<AccountId>>,
    max_amount: Option<Amount>,
    connections: u32,
    rate: Option<u32>,
}

/// It is public only so that a test can list its variants.
#[doc(hidden)]
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename = "Scope")]
pub enum StoredScope {
    Read,
    Pay,
    Reserve,
    Admin,
    Freeze,
    Open,
    Feed,
    /// Until format 6 every token that paid saw the payer's balance, and those tokens still do. So what is stored is the lack of
    /// [`Scope::Balance`], and a token that has it is written as it always was.
    WithoutBalance,
    Until(Timestamp),
}

const STORED_SCOPES: [(Scope, StoredScope); 8] = [
    (Scope::Read, StoredScope::Read),
    (Scope::Pay, StoredScope::Pay),
    (Scope::Reserve, StoredScope::Reserve),
    (Scope::Admin, StoredScope::Admin),
    (Scope::Freeze, StoredScope::Freeze),
    (Scope::Open, StoredScope::Open),
    (Scope::Feed, StoredScope::Feed),
    (Scope::Balance, StoredScope::WithoutBalance),
];

/// Swaps the scope `Balance` and its lack. It is its own inverse.
fn inverted(mut scopes: BTreeSet<Scope>) -> BTreeSet<Scope> {
    let has_any = |any: &[Scope]| any.iter().any(|scope| scopes.contains(scope));
    let matters = has_any(&[Scope::Pay, Scope::Reserve]) && !has_any(&[Scope::Read, Scope::Freeze, Scope::Admin]);
    if !scopes.remove(&Scope::Balance) && matters {
        scopes.insert(Scope::Balance);
    }
    scopes
}

impl From<Grant> for StoredGrant {
    fn from(Grant { name, scopes, payers, payees, max_amount, connections, rate, expires }: Grant) -> StoredGrant {
        let scopes = inverted(scopes);
        let stored = STORED_SCOPES.into_iter().filter_map(|(scope, stored)| scopes.contains(&scope).then_some(stored));
        let scopes = stored.chain(expires.map(StoredScope::Until)).collect();
        StoredGrant { name, scopes, payers, payees, max_amount, connections, rate }
    }
}

impl From<StoredGrant> for Grant {
    fn from(StoredGrant { name, scopes, payers, payees, max_amount, connections, rate }: StoredGrant) -> Grant {
        let expires = scopes.iter().find_map(|it| if let StoredScope::Until(time) = it { Some(*time) } else { None });
        let listed = STORED_SCOPES.into_iter().filter_map(|(scope, stored)| scopes.contains(&stored).then_some(scope));
        Grant { name, scopes: inverted(listed.collect()), payers, payees, max_amount, connections, rate, expires }
    }
}

/// Why a request was not looked at.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Denial {
    #[error("no token was given (it goes in PENNYRAIL_TOKEN, or for HTTP in `Authorization: Bearer`)")]
    NoToken,
    #[error("the token is not one of this cluster's")]
    UnknownToken,
    #[error("the token has been revoked")]
    Revoked,
    #[error("the token's scopes, payers, payees or largest amount do not allow that")]
    Forbidden,
    #[error("the token has as many connections to this node as it may")]
    TooManyConnections,
    #[error("the token has made as many requests this second as it may")]
    TooFast,
    #[error("the caller is not a node of this cluster")]
    NotAMember,
    #[error("the node belongs to another cluster than the one that this client has used, as after a restore")]
    OtherCluster,
    /// Since format 6.
    #[error("the token has expired")]
    Expired,
}

impl Grant {
    const MAX_NAME_BYTES: usize = 64;
    /// Its payers and payees together. Every node holds every token.
    pub const MAX_ACCOUNTS: usize = 100;

    /// Everything, without limit.
    pub fn unlimited(name: &str) -> Grant {
        Grant {
            name: name.into(),
            scopes: [Scope::Admin].into(),
            payers: None,
            payees: None,
            max_amount: None,
            connections: u32::MAX,
            rate: None,
            expires: None,
        }
    }

    pub fn validate(&self) -> Result<(), &'static str> {
        let lists = || [&self.payers, &self.payees].into_iter().flatten().map(BTreeSet::len);
        let is_plain = |character: char| character.is_ascii_alphanumeric() || "._-".contains(character);
        if !(1..=Grant::MAX_NAME_BYTES).contains(&self.name.len()) || !self.name.chars().all(is_plain) {
            Err("a token's name is 1 to 64 letters, digits, dots, dashes and underscores")
        } else if self.scopes.is_empty() {
            Err("a token needs at least one scope: read, open, pay, reserve, balance, freeze, feed or admin")
        } else if (lists().next().is_some() || self.max_amount.is_some()) && self.scopes.contains(&Scope::Admin) {
            Err("an admin token cannot be limited to accounts or to an amount, since it could make itself another")
        } else if self.expires.is_some() && self.scopes.contains(&Scope::Admin) {
            Err("an admin token cannot expire, since it could make itself another; revoke it instead")
        } else if lists().next().is_some() && self.scopes.contains(&Scope::Feed) {
            Err("a token with the scope feed cannot be limited to accounts, since the feed shows them all")
        } else if lists().any(|count| count == 0) || lists().sum::<usize>() > Grant::MAX_ACCOUNTS {
            Err("a token's payers and payees are 100 at most in all, and a list of them must not be empty")
        } else if self.connections == 0 || self.rate == Some(0) {
            Err("a token's connections and rate must be at least 1")
        } else {
            Ok(())
        }
    }

    /// [`validate`](Self::validate), for a token that is yet to be made. It also refuses a limit that would limit nothing.
    pub fn validate_new(&self) -> Result<(), &'static str> {
        self.validate()?;
        if (self.payees.is_some() || self.max_amount.is_some()) && !self.pays() {
            return Err(
                "payees and a largest amount limit only payments, so they need the scope pay or reserve; to limit \
                        what a token reads, opens or freezes, list its payers",
            );
        }
        if self.scopes.contains(&Scope::Balance) && !self.pays() {
            return Err(
                "the scope balance shows balances only in the outcomes of payments, so it needs pay or reserve",
            );
        }
        Ok(())
    }

    fn pays(&self) -> bool {
        self.has(Scope::Pay) || self.has(Scope::Reserve)
    }

    /// Whether it may pay, but must not be told the payer's balance.
    pub fn conceals_balances(&self) -> bool {
        self.pays() && ![Scope::Balance, Scope::Read, Scope::Freeze].into_iter().any(|scope| self.has(scope))
    }

    pub fn has(&self, scope: Scope) -> bool {
        self.scopes.contains(&Scope::Admin) || self.scopes.contains(&scope)
    }
}

/// Stands for all the tokens that a node knows. Learning anything makes it greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TokensVersion {
    /// Tokens made, plus tokens revoked.
    pub changes: u32,
    pub digest: u64,
}

/// Stands for a set of nodes. It detects accidents only, since nobody but a member of the cluster can add a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodesDigest(u64);

impl NodesDigest {
    pub fn of(nodes: &BTreeSet<Addr>) -> NodesDigest {
        NodesDigest(types::digest(nodes))
    }
}
