//! Small objects of JSON beside the fence's links. They hold what a link cannot, since nodes of format 4 take one with an unknown field
//! for damaged.

use serde::{Serialize, de::DeserializeOwned};

use crate::{Archive, Error};

impl Archive {
    /// One that is absent has its type's default.
    pub(crate) async fn read_note<T: DeserializeOwned + Default>(&self, name: &'static str) -> Result<T, Error> {
        let Some(bytes) = self.store.get(&name.into()).await? else { return Ok(T::default()) };
        serde_json::from_slice(&bytes).map_err(|_| Error::DamagedNote(self.location.clone(), name))
    }

    pub(crate) async fn write_note(&self, name: &str, note: &impl Serialize) -> Result<(), Error> {
        self.store.replace(&name.into(), encode_note(note)).await
    }
}

pub(crate) fn encode_note(note: &impl Serialize) -> bytes::Bytes {
    format!("{}\n", serde_json::to_string(note).expect("a note could not be encoded")).into()
}
