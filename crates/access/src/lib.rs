//! Who may come in. `docs/guides/secure.md` has the threat model.
//!
//! | module | |
//! | --- | --- |
//! | `authority` | makes a cluster's secrets and certificates |
//! | `rotation` | replaces them, in steps |
//! | `files` | writes them whole, and durably |
//! | `hosts` | reads the hosts that a certificate names |
//! | `membership`, `credentials` | what a node shows, and what a client shows |
//! | `keyring` | checks a token, and holds its caller to its grant |
//! | `pin` | lets a token name its nodes' certificate |
//! | `rate` | a rate limit |
//! | `secret` | makes one secret, and its fingerprint |
//! | `text` | reads files as editors save them |
//! | `tls` | encryption, for any kind of socket |

mod authority;
mod credentials;
mod files;
mod hosts;
mod keyring;
mod membership;
mod pin;
mod rate;
mod rotation;
mod secret;
mod text;
mod tls;

pub use authority::Authority;
pub use credentials::{Credentials, Stream};
pub use keyring::{ConnectionPermit, Keyring, Refusal, TokenState};
pub use membership::{Membership, ServerConfigs};
pub use rotation::{Rotation, RotationProbes, RotationStep};
pub use secret::{are_equal_in_constant_time, fingerprint, new_secret};
pub use text::read_text;
pub use tls::{Tls, node_name};
