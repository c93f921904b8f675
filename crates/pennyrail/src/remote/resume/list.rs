//! Reads the list of `resume --only`, as a person types it or a spreadsheet saves it.
//!
//! **Invariant:** a column is known by its name, or else every line is a payer and then a key. No line that has a key is passed over,
//! unless its `request` is one that no pause holds back.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use csv::{ReaderBuilder, StringRecord, Trim};
use ledger::{Admission, HoldEnd, Shares, Told, ToldEffects, TransferId};

/// The rows of `backups lost` that open no hold and make no payment.
const NEVER_PAUSED: [&str; 7] = ["currency", "open", "pocket", "freeze", "thaw", "label", "release-hold"];
const DELIMITERS: [u8; 5] = *b",;\t| ";

#[derive(Clone, Debug, PartialEq)]
pub struct List {
    pub requests: Vec<Admission>,
    pub unused_columns: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Column {
    Payer,
    Key,
    Paid,
    Ended,
    ExpiresAt,
    Request,
    Drawn,
    Credited,
    Owed,
    StillHeld,
    Excess,
}

/// The cells of one line that has any, with its number.
type Line = (usize, StringRecord);

impl Column {
    fn named(name: &str) -> Option<Column> {
        match &*name.to_lowercase().replace(|it: char| !it.is_alphanumeric(), "") {
            "payer" | "from" | "account" => Some(Column::Payer),
            "key" | "idempotencykey" => Some(Column::Key),
            "paid" => Some(Column::Paid),
            "ended" => Some(Column::Ended),
            "expiresat" => Some(Column::ExpiresAt),
            "request" => Some(Column::Request),
            "drawn" => Some(Column::Drawn),
            "credited" => Some(Column::Credited),
            "owed" => Some(Column::Owed),
            "stillheld" => Some(Column::StillHeld),
            "excess" => Some(Column::Excess),
            _ => None,
        }
    }
}

impl List {
    pub fn parse(text: &str) -> Result<List> {
        let text = text.replace("\r\n", "\n").replace('\r', "\n").replace('\u{feff}', "");
        let mut tables = DELIMITERS.into_iter().map(|delimiter| lines(&text, delimiter));
        let Some((header, lines)) = tables.find_map(split_at_header) else {
            // Nothing in such a list needs quotes, so each line may have a delimiter of its own.
            let words = text.replace(|it: char| it.is_ascii() && (DELIMITERS.contains(&(it as u8)) || it == '"'), " ");
            return List::of(&StringRecord::from(vec!["payer", "key"]), lines(&words, b' ')).context(
                "the list has no header that names the columns payer and key, so each line must have just those two",
            );
        };
        List::of(&header, lines)
    }

    fn of(header: &StringRecord, lines: Vec<Line>) -> Result<List> {
        let (mut places, mut unused_columns) = (BTreeMap::new(), Vec::new());
        for (place, name) in header.iter().enumerate().filter(|(_, name)| !name.is_empty()) {
            let Some(column) = Column::named(name) else {
                unused_columns.push(name.to_owned());
                continue;
            };
            if let Some(other) = places.insert(column, place) {
                bail!("the columns {:?} and {name:?} mean the same; keep one", &header[other]);
            }
        }
        let mut requests = BTreeMap::new();
        for (number, cells) in lines.iter().filter(|(_, cells)| cells != header) {
            let cell = |column| places.get(&column).and_then(|&place| cells.get(place)).unwrap_or_default();
            if NEVER_PAUSED.contains(&cell(Column::Request)) {
                continue;
            }
            let read = || {
                ensure!(cells.iter().skip(header.len()).all(str::is_empty), "it has more cells than there are columns");
                request(cell)
            };
            let (payer, id, told, effects) = read().with_context(|| format!("line {number}"))?;
            let (first, earlier) = requests.entry((payer, id)).or_insert_with(|| (number, (told, effects.clone())));
            ensure!(*earlier == (told, effects), "lines {first} and {number} give different answers for one request");
        }
        let requests =
            requests.into_iter().map(|((payer, id), (_, (told, effects)))| (payer, id, told, effects)).collect();
        Ok(List { requests, unused_columns })
    }
}

fn lines(text: &str, delimiter: u8) -> Vec<Line> {
    let mut reader = ReaderBuilder::new();
    reader.has_headers(false).flexible(true).trim(Trim::All).delimiter(delimiter);
    let numbered = |cells: StringRecord| {
        // A record begins with the empty lines before it.
        let (line, byte) = cells.position().map_or((0, 0), |it| (it.line() as usize, it.byte() as usize));
        let number = line + text[byte..].bytes().take_while(|&it| it == b'\n').count();
        (number, cells.iter().filter(|cell| delimiter != b' ' || !cell.is_empty()).collect::<StringRecord>())
    };
    let records =
        reader.from_reader(text.as_bytes()).into_records().map(|it| it.expect("text in memory could not be read"));
    records.map(numbered).filter(|(_, cells)| !cells.as_slice().is_empty()).collect()
}

/// The header, and the lines below it. Those above it are titles, so none may have a key.
fn split_at_header(mut lines: Vec<Line>) -> Option<(StringRecord, Vec<Line>)> {
    let names = |cells: &StringRecord, column| cells.iter().any(|name| Column::named(name) == Some(column));
    let mut titles = lines.iter().take_while(|(_, cells)| cells.iter().all(|it| it.parse::<TransferId>().is_err()));
    let place = titles.position(|(_, cells)| names(cells, Column::Payer) && names(cells, Column::Key))?;
    let below = lines.split_off(place + 1);
    Some((lines.pop()?.1, below))
}

fn request<'a>(cell: impl Fn(Column) -> &'a str) -> Result<Admission> {
    let [payer, key, paid, ended] = [Column::Payer, Column::Key, Column::Paid, Column::Ended].map(&cell);
    let (payer, key) = (
        payer.parse().with_context(|| format!("the payer is {payer:?}"))?,
        key.parse().with_context(|| format!("the key is {key:?}"))?,
    );
    let number = |name, text: &str| {
        Some(text).filter(|it| !it.is_empty()).map(str::parse::<u64>).transpose().ok().with_context(|| {
            format!(
                "{name} is {text:?}; give a whole number of the currency's smallest unit, with no separator or sign"
            )
        })
    };
    let shares = |name, text: &str| text.parse::<Shares>().with_context(|| format!("{name} is {text:?}"));
    let paid = number("paid", paid)?;
    let effects = ToldEffects {
        drawn: shares("drawn", cell(Column::Drawn))?,
        credited: shares("credited", cell(Column::Credited))?,
        owed: number("owed", cell(Column::Owed))?.unwrap_or(0),
        still_held: number("still_held", cell(Column::StillHeld))?,
        excess: shares("excess", cell(Column::Excess))?,
    };
    let ended = match &*ended.to_lowercase() {
        "" => None,
        "captured" => Some(HoldEnd::Captured),
        "released" => Some(HoldEnd::Released),
        "expired" => Some(HoldEnd::Expired),
        "replaced" => Some(HoldEnd::Replaced),
        _ => bail!("ended is {ended:?}; give captured, released, replaced or expired, or leave it empty"),
    };
    let expires = Some(cell(Column::ExpiresAt)).filter(|it| !it.is_empty()).map(|text| {
        let time = http::parse::time("expires_at", text).ok();
        time.with_context(|| {
            format!("expires_at is {text:?}; give it as in the hold's answer, like 2027-01-08T14:02:11.204Z")
        })
    });
    Ok((payer, key, Told { paid, ended, expires: expires.transpose()? }, effects))
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: &str = "01a3185e-49e9-7647-92b2-a7440350d777";
    /// It could be a key too.
    const PAYER: &str = "01a3185e-49e9-7647-92b2-000000000001";

    fn parse(text: &str) -> Result<List> {
        List::parse(&text.replace("KEY", KEY).replace("PAYER", PAYER))
    }

    fn only(told: Told) -> [Admission; 1] {
        [(PAYER.parse().unwrap(), KEY.parse().unwrap(), told, ToldEffects::NONE)]
    }

    #[test]
    fn a_list_without_a_header_is_read_as_people_type_it() {
        let list = parse("\u{feff}PAYER KEY\r\n\r\n\"PAYER\",\"KEY\"\r PAYER\tKEY\nPAYER; KEY;").unwrap();
        assert_eq!(list.requests, only(Told::default()));
    }

    #[test]
    fn columns_are_known_by_their_names_in_any_order() {
        for text in [
            "key,payer,paid,ended\nKEY,PAYER,20,released",
            "sep=;\r\nConfirmed, 2027;;;\r\n;;;\r\n Paid ;Idempotency Key;Ended;From;\r\n20;KEY;Released;PAYER;\r\n;;;;\r\n",
            "\"account\"\t\"key\"\t\"ended\"\t\"paid\"\rPAYER\tKEY\treleased\t20\r",
            "key  payer  paid  ended\nKEY  PAYER  20    released\nkey payer paid ended\nKEY PAYER 20 released",
        ] {
            let list = List {
                requests: only(Told { paid: Some(20), ended: Some(HoldEnd::Released), expires: None }).into(),
                unused_columns: vec![],
            };
            assert_eq!(parse(text).unwrap(), list, "{text}");
        }
        let list = parse("key,note,payer,amount\nKEY,\"a, \"\"b\"\"\nc\",PAYER,50").unwrap();
        assert_eq!(
            (&list.requests[..], list.unused_columns.join(" ")),
            (&only(Told::default())[..], "note amount".into())
        );
    }

    #[test]
    fn a_still_held_of_0_is_told_and_an_empty_one_is_not() {
        let still_held =
            |cell| parse(&format!("payer,key,still_held\nPAYER,KEY,{cell}")).unwrap().requests[0].3.still_held;
        assert_eq!(["", "0", "7"].map(still_held), [None, Some(0), Some(7)]);
    }

    #[test]
    fn what_could_be_misread_is_refused_with_its_line() {
        for (text, cause) in [
            ("uuid,card\nKEY,PAYER", "no header that names"),
            ("PAYER KEY\n\nPAYER KEY 20", "line 3: it has more cells"),
            ("PAYER,KEY\nkey,payer\nKEY,PAYER", "line 2"),
            ("payer,key,paid\n7,KEY,1,000", "line 2: it has more cells"),
            ("payer;key;paid\r\r7;KEY;1.000", "line 3: paid is \"1.000\""),
            ("payer,key\n1.23E+15,KEY", "the payer is \"1.23E+15\""),
            ("payer,key\n7", "the key is \"\""),
            ("payer,key,ended\n7,KEY,no", "ended is \"no\""),
            ("payer,key,expires_at\n7,KEY,08/01/2027 14:02", "expires_at is \"08/01/2027 14:02\""),
            ("payer,key,drawn\n7,KEY,promo 5", "drawn is \"promo 5\""),
            ("payer,from,key", "mean the same"),
            ("payer,key,paid\n7,KEY,1\n7,KEY,2", "lines 2 and 3"),
        ] {
            let error = format!("{:#}", parse(text).unwrap_err());
            assert!(error.contains(cause), "{text}: {error}");
        }
    }
}
