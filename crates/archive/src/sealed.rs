//! Objects that hold a postcard body and a checksum. The checksum covers the object's name too, so one that is damaged or
//! misplaced is refused, and never read as another.

use bytes::Bytes;
use object_store::path::Path;
use serde::{Serialize, de::DeserializeOwned};

pub fn seal(path: &Path, value: &impl Serialize) -> Bytes {
    let mut bytes = postcard::to_stdvec(value).expect("an object could not be encoded");
    bytes.extend(checksum(path, &bytes));
    bytes.into()
}

/// An error names the object, and says what is wrong with it.
pub fn unseal<T: DeserializeOwned>(path: &Path, contents: &[u8]) -> Result<T, String> {
    let sound = contents.split_last_chunk().filter(|(bytes, sum)| **sum == checksum(path, bytes));
    let (body, _) = sound.ok_or_else(|| format!("{path} fails its checksum"))?;
    postcard::from_bytes(body).map_err(|_| format!("{path} cannot be decoded"))
}

fn checksum(path: &Path, bytes: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(path.as_ref().as_bytes());
    hasher.update(bytes);
    hasher.finalize().to_le_bytes()
}
