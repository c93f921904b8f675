//! The text of a `rules` row: a JSON object such as `{"up_to":true,"unpaid":50}`, which leaves out what has its default.
//!
//! A column would be plainer. But then an archive's files would have two schemas, which queries over all of them do not expect.

use ledger::{Cap, Effects, Extras, PocketName, Rules, Ruling, Shares};
use serde::{Deserialize, Serialize};

#[derive(Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Members {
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
    #[serde(skip_serializing_if = "is_default")]
    draw: Vec<PocketName>,
    #[serde(skip_serializing_if = "is_default")]
    into: Option<PocketName>,
    #[serde(skip_serializing_if = "is_default")]
    caps: Vec<Cap>,
    #[serde(skip_serializing_if = "is_default")]
    keep_rest: bool,
    #[serde(skip_serializing_if = "is_default")]
    replaces: Option<String>,
    #[serde(skip_serializing_if = "is_default")]
    expires: Option<ledger::Timestamp>,
    #[serde(skip_serializing_if = "is_default")]
    drawn: Shares,
    #[serde(skip_serializing_if = "is_default")]
    credited: Shares,
    #[serde(skip_serializing_if = "is_default")]
    owed: u64,
    #[serde(skip_serializing_if = "is_default")]
    still_held: u64,
    #[serde(skip_serializing_if = "is_default")]
    excess: Shares,
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

impl Members {
    pub fn of(rules: &Rules) -> Members {
        let Rules { if_sequence, up_to, cap, partial, closes, ruling, extras } = rules.clone();
        let Extras { draw, into, caps, keep_rest, replaces, effects, expires } = *extras.unwrap_or_default();
        let (Ruling { unpaid, refundable, refunds }, Effects { drawn, credited, owed, still_held, excess }) =
            (ruling, effects);
        let (refundable, replaces) = ((refunds > 0).then_some(refundable), replaces.map(|id| id.to_string()));
        Members {
            if_sequence,
            up_to,
            cap,
            partial,
            closes,
            unpaid,
            refundable,
            refunds,
            draw,
            into,
            caps,
            keep_rest,
            replaces,
            expires,
            drawn,
            credited,
            owed,
            still_held,
            excess,
        }
    }

    pub fn of_extras(extras: Extras) -> Members {
        Members::of(&Rules { extras: Some(extras.into()), ..Rules::default() })
    }

    pub fn rules(self) -> Option<Rules> {
        let Members { if_sequence, up_to, cap, partial, closes, unpaid, refundable, refunds, .. } = self;
        let Members { draw, into, caps, keep_rest, replaces, drawn, credited, owed, still_held, expires, .. } = self;
        let ruling = Ruling { unpaid, refundable: refundable.unwrap_or(0), refunds };
        let (replaces, effects) =
            (key(replaces).ok()?, Effects { drawn, credited, owed, still_held, excess: self.excess });
        let extras =
            Some(Extras { draw, into, caps, keep_rest, replaces, effects, expires }).filter(|it| !is_default(it));
        Some(Rules { if_sequence, up_to, cap, partial, closes, ruling, extras: extras.map(Box::new) })
    }

    pub fn extras(self) -> Option<Extras> {
        Some(*self.rules()?.extras.unwrap_or_default())
    }
}

pub fn encode(rules: &Rules) -> Vec<u8> {
    serde_json::to_vec(&Members::of(rules)).expect("rules could not be encoded")
}

pub fn decode(json: &str) -> Option<Rules> {
    serde_json::from_str::<Members>(json).ok()?.rules()
}

pub fn key(text: Option<String>) -> Result<Option<ledger::TransferId>, ledger::Invalid> {
    text.map(|id| id.parse().map(|ledger::UsedKey(id)| id)).transpose()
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
            let [drawn, credited, excess] = ["promo=2 main=1", "gift=1", "promo=1"].map(|it| it.parse().unwrap());
            let cap = Cap { name: "day".parse().unwrap(), period: 1, max: Amount::MAX };
            let extras = Extras {
                draw: vec![PocketName::MAIN],
                into: Some(PocketName::MAIN),
                caps: vec![cap; 2],
                keep_rest: true,
                replaces: Some(transfer.id),
                expires: Some(Timestamp(5)),
                effects: Effects { drawn, credited, owed: 3, still_held: 4, excess },
            };
            let sometimes = if sequence.is_multiple_of(5) { extras.clone() } else { Extras::default() };
            let terms = terms.with_extras(sometimes.clone());
            let record = Record {
                at: Timestamp(1),
                transfer,
                fact: Fact::Debited(entry, None),
                terms: terms.boxed(),
                token: TokenId(unpaid as u32 * 0x7000_0001),
            };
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
                        opening_expires: (unpaid == 0).then_some(Timestamp(6)),
                        opening_reference: (unpaid == 0).then(|| "trip".parse().unwrap()),
                        opening_extras: (unpaid == 0).then(|| extras.clone().into()),
                        effects: (unpaid != 1).then(|| extras.effects.clone().into()),
                        caps: extras.caps.clone().into(),
                        replaced: (unpaid == 0)
                            .then(|| ledger::Opening {
                                id: transfer.id,
                                amount: Amount::MIN,
                                lifetime: ledger::Lifetime::MAX,
                                reference: None,
                                extras: extras.clone(),
                            })
                            .into_iter()
                            .collect(),
                    },
                }
                .into(),
            );
            let (transfer, terms) = (
                Transfer { from: 2.into(), to: own.to, ..transfer },
                Terms { breakdown, ..Terms::default() }.with_extras(sometimes),
            );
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
