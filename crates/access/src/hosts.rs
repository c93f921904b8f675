//! Reads the names and addresses in a certificate, as sections 4.1 and 4.2.1.6 of RFC 5280 lay them out.

use std::net::IpAddr;

use anyhow::{Context, Result};
use yasna::{ASN1Result, Tag, models::TaggedDerValue, parse_der};

use crate::text::certificates;

/// The object identifier 2.5.29.17, encoded.
const SUBJECT_ALT_NAME: [u8; 3] = [85, 29, 17];
/// The numbers of context tags.
const EXTENSIONS: u64 = 3;
const DNS_NAME: u64 = 2;
const IP_ADDRESS: u64 = 7;

/// Those of the first certificate in the text.
pub(crate) fn hosts(pem: &str) -> Result<Vec<String>> {
    let names = alternative_names(&certificates(pem)?[0]).context("cannot read the hosts in the nodes' certificate")?;
    Ok(names.iter().filter_map(host).collect())
}

fn alternative_names(certificate: &[u8]) -> Option<Vec<TaggedDerValue>> {
    let fields = |value: &TaggedDerValue| sequence(&yasna::construct_der(|writer| writer.write_tagged_der(value))).ok();
    let signed = fields(sequence(certificate).ok()?.first()?)?;
    let extensions = sequence(signed.iter().find(|field| field.tag() == Tag::context(EXTENSIONS))?.value()).ok()?;
    let is_wanted =
        |extension: &Vec<TaggedDerValue>| extension.first().is_some_and(|id| id.value() == SUBJECT_ALT_NAME);
    sequence(extensions.iter().filter_map(fields).find(is_wanted)?.last()?.value()).ok()
}

fn sequence(der: &[u8]) -> ASN1Result<Vec<TaggedDerValue>> {
    parse_der(der, |reader| reader.collect_sequence_of(|item| item.read_tagged_der()))
}

fn host(name: &TaggedDerValue) -> Option<String> {
    match (name.tag().tag_number, name.value()) {
        (DNS_NAME, text) => String::from_utf8(text.into()).ok(),
        (IP_ADDRESS, &[a, b, c, d]) => Some(IpAddr::from([a, b, c, d]).to_string()),
        (IP_ADDRESS, bytes) => Some(IpAddr::from(<[u8; 16]>::try_from(bytes).ok()?).to_string()),
        _ => None,
    }
}
