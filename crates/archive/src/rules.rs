//! The text of a `rules` row: a JSON object such as `{"up_to":true,"unpaid":50}`, which leaves out what has its default.
//!
//! A column would be plainer. But then an archive's files would have two schemas, which queries over all of them do not expect.

use ledger::{Cap, Rules, Ruling};
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Members {
    #[serde(skip_serializing_if = "is_default")]
    if_sequence: Option<u64>,
    #[serde(skip_serializing_if = "is_default")]
    up_to: bool,
    #[serde(skip_serializing_if = "is_default")]
    cap: Option<Cap>,
    #[serde(skip_serializing_if = "is_default")]
    partial: bool,
    #[serde(skip_serializing_if = "is_default")]
    closes: bool,
    #[serde(skip_serializing_if = "is_default")]
    unpaid: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    refundable: Option<u64>,
    #[serde(skip_serializing_if = "is_default")]
    refunds: u16,
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

pub fn encode(rules: &Rules) -> Vec<u8> {
    let Rules { if_sequence, up_to, cap, partial, closes, ruling: Ruling { unpaid, refundable, refunds } } =
        rules.clone();
    let refundable = (refunds > 0).then_some(refundable);
    let members = Members { if_sequence, up_to, cap, partial, closes, unpaid, refundable, refunds };
    serde_json::to_vec(&members).expect("rules could not be encoded")
}

pub fn decode(json: &str) -> Option<Rules> {
    let Members { if_sequence, up_to, cap, partial, closes, unpaid, refundable, refunds } =
        serde_json::from_str(json).ok()?;
    let ruling = Ruling { unpaid, refundable: refundable.unwrap_or(0), refunds };
    Some(Rules { if_sequence, up_to, cap, partial, closes, ruling })
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroU64;

    use ledger::*;

    use crate::{columns, file, index::Index};

    #[test]
    fn a_record_keeps_its_rules_or_its_breakdown_however_its_row_is_found() {
        let row = |sequence: u64| {
            let entry = Entry { currency: "PNY".parse().unwrap(), sequence, balance: 0 };
            let transfer =
                Transfer { id: u128::from(sequence).into(), from: 1.into(), to: 2.into(), amount: Amount::MIN };
            let unpaid = mix(sequence) % 3;
            let terms = Terms::default().with(Rules {
                up_to: unpaid > 0,
                ruling: Ruling { unpaid, ..Ruling::NONE },
                ..Rules::default()
            });
            let record = Record { at: Timestamp(1), transfer, fact: Fact::Debited(entry, None), terms: terms.boxed() };
            let own = Fee { to: 1.into(), amount: Amount::MIN };
            let breakdown = Some(
                Breakdown {
                    own,
                    fees: vec![own; 2],
                    refund_of: (unpaid > 0).then_some(transfer.id),
                    traces: ledger::Traces {
                        refunded_amount: unpaid.try_into().ok(),
                        hold: (unpaid != 1).then_some(transfer.id),
                        opening: (unpaid == 0).then_some((Amount::MAX, ledger::Lifetime::MAX)),
                    },
                }
                .into(),
            );
            let (transfer, terms) =
                (Transfer { from: 2.into(), to: own.to, ..transfer }, Terms { breakdown, ..Terms::default() });
            let credit = Record { transfer, fact: Fact::Credited(entry), terms: terms.boxed(), ..record };
            Row { record: if sequence >= 20_000 { credit } else { record }, previous: None }
        };
        let (name, rows) = (FileId(NonZeroU64::MIN), Vec::from_iter((0..30_000).map(row)));
        let file = file::encode(name, Contents { pieces: vec![rows.clone()], ..Contents::default() });
        let mut read = Vec::new();
        for group in Index::parse(name, &file).unwrap().groups {
            let bytes = file.slice(group.rows.span.start as usize..group.rows.span.end as usize);
            let group = columns::RowGroup::open(&bytes, &group.layout).unwrap();
            let all = columns::read_all(&group).unwrap();
            for row in all.iter().take(9).chain(all.iter().rev().take(9)) {
                let sequence = row.record.sequence().unwrap();
                for which in [Rows::Outcome(row.record.transfer.id), Rows::Entries(sequence, sequence)]
                    .into_iter()
                    .filter(|it| it.include(&row.record))
                {
                    assert_eq!(columns::read(&group, 1.into(), which).unwrap(), std::slice::from_ref(row));
                }
            }
            read.extend(all);
        }
        assert_eq!(read, rows);
    }
}
