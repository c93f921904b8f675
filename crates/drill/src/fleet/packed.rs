//! Batches at rest. Half an hour at the full rate is 280 million operations, so they are compressed, and a history
//! file is never read into memory whole.

use std::{
    fs::File,
    io::{self, Write},
    os::unix::fs::FileExt,
    sync::Arc,
};

use anyhow::{Context, Result};

use super::Batch;

pub struct Packed {
    pub operations: u32,
    bytes: Bytes,
}

enum Bytes {
    Held(Box<[u8]>),
    Filed { file: Arc<File>, offset: u64, length: u32 },
}

impl Packed {
    pub fn new(batch: &Batch) -> Packed {
        let mut frame = Vec::new();
        wire::encode(batch, &mut frame);
        let bytes = zstd::bulk::compress(&frame, 1).expect("anything can be compressed");
        let operations = (batch.payments.len() + batch.reads.len() + batch.freezes.len() + batch.releases.len()) as u32;
        Packed { operations, bytes: Bytes::Held(bytes.as_slice().into()) }
    }

    pub fn unpack(&self) -> Result<Batch> {
        let frame = self.with_bytes(|bytes| zstd::decode_all(bytes))?;
        wire::decode(&mut &frame[..], u32::MAX as usize)?.context("a batch is cut short")
    }

    /// Writes its length, its number of operations, and its bytes.
    pub fn write(&self, out: &mut impl Write) -> io::Result<()> {
        self.with_bytes(|bytes| {
            out.write_all([bytes.len() as u32, self.operations].map(u32::to_le_bytes).as_flattened())?;
            out.write_all(bytes)
        })
    }

    /// The batch that was written at `offset`, which it moves on to the next.
    pub fn locate(file: &Arc<File>, offset: &mut u64) -> io::Result<Packed> {
        let mut header = [[0; 4]; 2];
        file.read_exact_at(header.as_flattened_mut(), *offset)?;
        let ([length, operations], start) = (header.map(u32::from_le_bytes), *offset + size_of_val(&header) as u64);
        *offset = start + u64::from(length);
        Ok(Packed { operations, bytes: Bytes::Filed { file: file.clone(), offset: start, length } })
    }

    fn with_bytes<T>(&self, work: impl FnOnce(&[u8]) -> io::Result<T>) -> io::Result<T> {
        match &self.bytes {
            Bytes::Held(bytes) => work(bytes),
            Bytes::Filed { file, offset, length } => {
                let mut bytes = vec![0; *length as usize];
                file.read_exact_at(&mut bytes, *offset)?;
                work(&bytes)
            }
        }
    }
}
