//! Requests as `docs/reference/http.md` describes them. Nothing is shared with the server's side.

use std::{
    fmt::{self, Display},
    io::Write,
};

use client::{Ask, Wait};
use ledger::{Hold, Query, SetFrozen, Terms, Transfer};
use wire::{Addr, Secret};

/// What a common library would send besides. The first type has a batch's outcomes sent as they become ready.
const USUAL_HEADERS: &str = "User-Agent: pennyrail-drill\r\nAccept: application/x-ndjson, application/json\r\n";

pub struct Writer {
    token: Secret,
    /// The headers that ask for directions and pulses, or nothing.
    preference: &'static str,
    /// A body is written here first, since its length goes before it.
    body: Vec<u8>,
}

impl Writer {
    pub fn new(token: Secret, is_routed: bool) -> Writer {
        Writer {
            token,
            preference: if is_routed { "Prefer: routing\r\nConnection: keep-alive, pennyrail-pulse\r\n" } else { "" },
            body: Vec::new(),
        }
    }

    pub fn greeting(&mut self, node: &Addr, bytes: &mut Vec<u8>) {
        self.write(&"POST /v1/batch", None, Some(&r#"{"requests":[]}"#), node, bytes);
    }

    pub fn single(&mut self, ask: &Ask, node: &Addr, bytes: &mut Vec<u8>) {
        if let Some((transfer, terms, wait)) = ask.payment() {
            if terms.rules().closes {
                let body = format_args!(r#"{{"sweep_to":"{}"}}"#, transfer.to);
                return self.write(
                    &format_args!("POST /v1/accounts/{}/close", transfer.from),
                    Some(&transfer.id),
                    Some(&body),
                    node,
                    bytes,
                );
            }
            let body = format_args!(r#"{{{},"wait":"{}"}}"#, Fields(transfer, terms), name(wait));
            return self.write(&"POST /v1/transfers", Some(&transfer.id), Some(&body), node, bytes);
        }
        match ask {
            Ask::Read(account) => self.write(&format_args!("GET /v1/accounts/{account}"), None, None, node, bytes),
            Ask::Hold(Hold { id, account, amount, expires_in }) => {
                let (amount, seconds) = (amount.get(), expires_in.seconds());
                let body = format_args!(r#"{{"account":"{account}","amount":{amount},"expires_in_s":{seconds}}}"#);
                self.write(&"POST /v1/holds", Some(id), Some(&body), node, bytes);
            }
            Ask::Search(Query::Outcome { payer, id }) => {
                self.write(&format_args!("GET /v1/accounts/{payer}/transfers/{id}"), None, None, node, bytes);
            }
            Ask::ReleaseHold(account, id) => {
                self.write(&format_args!("DELETE /v1/accounts/{account}/holds/{id}"), None, None, node, bytes);
            }
            Ask::SetFrozen(SetFrozen { account, frozen, version, nonce }) => {
                let body = format_args!(r#"{{"frozen":{frozen},"version":{version}}}"#);
                self.write(&format_args!("PATCH /v1/accounts/{account}"), Some(nonce), Some(&body), node, bytes);
            }
            other => unreachable!("a scenario has no such call as {other:?}"),
        }
    }

    /// The calls are all transfers with this `wait`.
    pub fn batch<'a>(
        &mut self,
        asks: impl Iterator<Item = &'a Ask> + Clone,
        wait: Wait,
        node: &Addr,
        bytes: &mut Vec<u8>,
    ) {
        let transfers = fmt::from_fn(|f| {
            asks.clone().filter_map(Ask::payment).enumerate().try_for_each(|(place, (transfer, terms, _))| {
                let comma = if place == 0 { "" } else { "," };
                write!(f, r#"{comma}{{"id":"{}",{}}}"#, transfer.id, Fields(transfer, terms))
            })
        });
        let body = format_args!(r#"{{"transfers":[{transfers}],"wait":"{}"}}"#, name(wait));
        self.write(&"POST /v1/transfers/batch", None, Some(&body), node, bytes);
    }

    fn write(
        &mut self,
        target: &dyn Display,
        key: Option<&dyn Display>,
        body: Option<&dyn Display>,
        node: &Addr,
        bytes: &mut Vec<u8>,
    ) {
        let token = self.token.reveal();
        add(bytes, &format_args!("{target} HTTP/1.1\r\nHost: {node}\r\n{USUAL_HEADERS}{}", self.preference));
        add(bytes, &format_args!("Authorization: Bearer {token}\r\n"));
        key.into_iter().for_each(|key| add(bytes, &format_args!("Idempotency-Key: {key}\r\n")));
        if let Some(body) = body {
            add(&mut self.body, body);
            add(bytes, &format_args!("Content-Type: application/json\r\nContent-Length: {}\r\n", self.body.len()));
        }
        bytes.extend_from_slice(b"\r\n");
        bytes.append(&mut self.body);
    }
}

fn add(bytes: &mut Vec<u8>, text: &dyn Display) {
    write!(bytes, "{text}").expect("writing to memory failed");
}

fn name(wait: Wait) -> &'static str {
    if wait == Wait::Settled { "settled" } else { "committed" }
}

/// A transfer's contents, as the fields of a JSON object.
struct Fields<'a>(Transfer, &'a Terms);

impl Display for Fields<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Fields(Transfer { from, to, amount, .. }, terms) = self;
        write!(f, r#""from":"{from}","to":"{to}","amount":{}"#, amount.get())?;
        if let Some(reference) = &terms.reference {
            write!(f, r#","reference":{}"#, serde_json::json!(reference.as_str()))?;
        }
        if !terms.fees.is_empty() {
            let fees = terms.fees.iter().map(|fee| format!(r#"{{"to":"{}","amount":{}}}"#, fee.to, fee.amount.get()));
            write!(f, r#","fees":[{}]"#, Vec::from_iter(fees).join(","))?;
        }
        if let Some(rules) = &terms.rules {
            write!(f, r#","up_to":{},"partial":{}"#, rules.up_to, rules.partial)?;
            rules.if_sequence.iter().try_for_each(|sequence| write!(f, r#","if_sequence":{sequence}"#))?;
            rules.cap.iter().try_for_each(|cap| write!(f, r#","cap":{}"#, serde_json::json!(cap)))?;
        }
        terms.refund_of.iter().try_for_each(|payment| write!(f, r#","refund_of":"{payment}""#))?;
        terms.captures_hold().iter().try_for_each(|hold| write!(f, r#","hold":"{hold}""#))
    }
}
