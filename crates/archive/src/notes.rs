//! Small objects of JSON beside the fence's links. They hold what a link cannot, since nodes of format 4 take one with an unknown field
//! for damaged.

use bytes::Bytes;
use object_store::path::Path;
use serde::{Serialize, de::DeserializeOwned};

use crate::{Archive, Error, store::Overwrite};

/// What a version is reduced to once there is a later one. Its name must stay taken.
const SUPERSEDED: &str = "superseded\n";

impl Archive {
    /// One that is absent has its type's default.
    pub(crate) async fn read_note<T: DeserializeOwned + Default>(&self, name: &'static str) -> Result<T, Error> {
        let Some(bytes) = self.store.get(&name.into()).await? else { return Ok(T::default()) };
        self.decode_note(name, &bytes)
    }

    pub(crate) async fn write_note(&self, why: Overwrite, name: &str, note: &impl Serialize) -> Result<(), Error> {
        self.store.replace(why, &name.into(), encode_note(note)).await
    }

    pub(crate) fn decode_note<T: DeserializeOwned>(&self, name: &str, bytes: &[u8]) -> Result<T, Error> {
        serde_json::from_slice(bytes).map_err(|_| Error::DamagedNote(self.location.clone(), name.into()))
    }
}

pub(crate) fn encode_note(note: &impl Serialize) -> Bytes {
    format!("{}\n", serde_json::to_string(note).expect("a note could not be encoded")).into()
}

/// A note whose versions are the objects `NAME-versions/1`, `2` and so on. Version 0 is the plain note `NAME`, which earlier programs wrote.
///
/// **Invariant:** each version is created once, by a writer that has read the one before it. So no late or rival write undoes a later one.
pub(crate) struct Versioned<T> {
    name: &'static str,
    version: u64,
    value: T,
}

impl<T: Serialize + DeserializeOwned + Default + PartialEq> Versioned<T> {
    /// Finds the last version by an exponential search, since a listing may lag.
    pub async fn read(archive: &Archive, name: &'static str) -> Result<Versioned<T>, Error> {
        let mut note = Versioned { name, version: 0, value: T::default() };
        loop {
            let mut step = 1;
            while step > 0 {
                match archive.store.size(&note.path(note.version + step)).await? {
                    Some(_) => (note.version, step) = (note.version + step, 2 * step),
                    None => step /= 2,
                }
            }
            let path = note.path(note.version);
            match archive.store.get_durable(&path).await? {
                Some(bytes) if bytes == SUPERSEDED && note.check_last(archive).await.is_err() => {}
                Some(bytes) => return Ok(Versioned { value: archive.decode_note(path.as_ref(), &bytes)?, ..note }),
                None => return Ok(note),
            }
        }
    }

    pub fn get(&self) -> &T {
        &self.value
    }

    /// Fails if somebody has written a later version.
    pub async fn check_last(&self, archive: &Archive) -> Result<(), Error> {
        let next = archive.store.size(&self.path(self.version + 1)).await?;
        next.map_or(Ok(()), |_| Err(Error::NoteChanged(archive.location.clone(), self.name)))
    }

    /// It writes nothing for the present value. For any other, it fails unless this is the last version.
    pub async fn set(&mut self, archive: &Archive, value: T) -> Result<(), Error> {
        if value != self.value {
            if !archive.store.create_insistently(&self.path(self.version + 1), encode_note(&value)).await? {
                return Err(Error::NoteChanged(archive.location.clone(), self.name));
            }
            let earlier = Some(self.path(self.version)).filter(|_| self.version > 0);
            (self.version, self.value) = (self.version + 1, value);
            if let Some(earlier) = earlier {
                archive.store.replace_insistently(Overwrite::Same, &earlier, SUPERSEDED.into()).await?;
            }
        }
        Ok(())
    }

    fn path(&self, version: u64) -> Path {
        if version == 0 { self.name.into() } else { format!("{}-versions/{version}", self.name).into() }
    }
}
