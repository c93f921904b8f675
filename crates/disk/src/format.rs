//! The bytes on disk. Every file is a label and then records, all little-endian and under CRC-32.

use std::io;

use node::SnapshotId;

use crate::{Error, Fault, File, Folder};

/// Of this layout. What the node writes inside it has a [`Format`](wire::Format), which the log names.
pub const VERSION: u32 = 14;

const MAGIC: &[u8; 8] = b"pennyrl\0";

/// The checksum, the version, the magic and four words. Every version keeps this length and checksum, so that a file
/// of another version can be told from a damaged one.
pub const LABEL_BYTES: usize = 48;

pub fn label(words: [u64; 4]) -> Vec<u8> {
    let body = [&VERSION.to_le_bytes()[..], MAGIC, words.map(u64::to_le_bytes).as_flattened()].concat();
    [&crc32fast::hash(&body).to_le_bytes(), &body[..]].concat()
}

pub fn read_label(file: &impl File, name: &str) -> Result<[u64; 4], Fault> {
    let bytes = file.read_up_to(0, LABEL_BYTES as u64)?;
    let parse = || {
        let (checksum, body) = bytes.split_first_chunk()?;
        let (version, rest) = body.split_first_chunk()?;
        let words = words(rest.strip_prefix(MAGIC)?)?;
        (u32::from_le_bytes(*checksum) == crc32fast::hash(body)).then_some((u32::from_le_bytes(*version), words))
    };
    match parse() {
        Some((VERSION, words)) => Ok(words),
        Some((version, _)) => Err(Fault::Stop(Error::Version(version))),
        None => Err(Fault::Rejected(format!("the start of `{name}` is damaged"))),
    }
}

/// The first `N` words of `bytes`.
pub fn words<const N: usize>(bytes: &[u8]) -> Option<[u64; N]> {
    Some(bytes.as_chunks().0.first_chunk()?.map(u64::from_le_bytes))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// A write to the log, or a slice of a snapshot.
    Contents,
    /// The disk's own word: in the log, which run is writing; in a snapshot, the end.
    Mark,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record<'a> {
    pub kind: Kind,
    /// One more than the record before.
    pub number: u64,
    /// The last record that had been synced when this one was written.
    pub synced: u64,
    pub body: &'a [u8],
}

impl<'a> Record<'a> {
    /// The salt, the number, `synced`, the body's length with the kind, and the checksum.
    pub const OVERHEAD: usize = 36;

    /// A record starts with its file's `salt`, which in the log is random. That finds records beyond a damaged one, and
    /// keeps what an earlier use left in the file, or what a client put in a body, from passing for a record.
    pub fn encode(&self, salt: u64, out: &mut Vec<u8>) {
        let start = out.len();
        let shape = (self.body.len() as u64) << 1 | self.kind as u64;
        out.extend_from_slice([salt, self.number, self.synced, shape].map(u64::to_le_bytes).as_flattened());
        out.extend_from_slice(self.body);
        let checksum = crc32fast::hash(&out[start..]);
        out.extend_from_slice(&checksum.to_le_bytes());
    }

    /// How long the record that starts here claims to be.
    pub fn claimed_size(bytes: &[u8]) -> Option<u64> {
        words(bytes).map(|[_, _, _, shape]| (shape >> 1) + Record::OVERHEAD as u64)
    }

    /// The record at the start of `bytes`, if it is whole.
    pub fn decode(salt: u64, bytes: &'a [u8]) -> Option<Record<'a>> {
        let [found, number, synced, shape] = words(bytes)?;
        let (covered, checksum) = bytes.get(..Record::claimed_size(bytes)?.try_into().ok()?)?.split_last_chunk()?;
        let kind = if shape & 1 == 0 { Kind::Contents } else { Kind::Mark };
        let whole = found == salt && u32::from_le_bytes(*checksum) == crc32fast::hash(covered);
        whole.then(|| Record { kind, number, synced, body: &covered[32..] })
    }

    pub fn size(&self) -> usize {
        Record::OVERHEAD + self.body.len()
    }

    /// Every whole record in `bytes` with its offset, whatever lies between them.
    pub fn scan(salt: u64, bytes: &'a [u8]) -> impl Iterator<Item = (usize, Record<'a>)> {
        let finder = memchr::memmem::Finder::new(&salt.to_le_bytes()).into_owned();
        let mut from = 0;
        std::iter::from_fn(move || {
            loop {
                let offset = from + finder.find(&bytes[from..])?;
                let record = Record::decode(salt, &bytes[offset..]);
                from = offset + record.map_or(1, |record| record.size());
                if let Some(record) = record {
                    return Some((offset, record));
                }
            }
        })
    }
}

/// The files that are ours. Any other in the folder is left alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Name {
    Head,
    /// The next head, until it is synced.
    NewHead,
    Segment(u64),
    Snapshot(SnapshotId),
}

impl Name {
    pub fn parse(text: &str) -> Option<Name> {
        let name = match text.split_once('-') {
            Some(("log", number)) => Name::Segment(number.parse().ok()?),
            Some(("snapshot", id)) => Name::Snapshot(SnapshotId(u64::from_str_radix(id, 16).ok()?)),
            Some(_) => Name::NewHead,
            None => Name::Head,
        };
        (name.text() == text).then_some(name)
    }

    pub fn text(self) -> String {
        match self {
            Name::Head => "head".into(),
            Name::NewHead => "head-new".into(),
            Name::Segment(number) => format!("log-{number:08}"),
            Name::Snapshot(id) => format!("snapshot-{:016x}", id.0),
        }
    }

    pub fn list(folder: &impl Folder) -> io::Result<Vec<Name>> {
        Ok(folder.list()?.iter().filter_map(|text| Name::parse(text)).collect())
    }

    /// Opens a file that must exist, and reads its label.
    pub fn open<F: Folder>(self, folder: &F) -> Result<(F::File, [u64; 4]), Fault> {
        let text = self.text();
        let file = folder.open(&text).map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => Fault::Rejected(format!("`{text}` is missing")),
            _ => error.into(),
        })?;
        let words = read_label(&file, &text)?;
        Ok((file, words))
    }
}
