//! JSON objects with a checksum, since a flipped bit in a name or a number leaves valid JSON.

use serde::{
    Serialize,
    de::{DeserializeOwned, Error},
};

pub(crate) trait CheckedJson: Clone + Serialize + DeserializeOwned {
    /// The XXH3-64 of the encoding in which this field is 0. `None` is neither set nor checked.
    fn get_checksum_mut(&mut self) -> &mut Option<u64>;

    fn encode_object(&self) -> serde_json::Result<Vec<u8>> {
        serde_json::to_vec(&update_checksum(self.clone())?)
    }

    fn decode_object(bytes: &[u8]) -> serde_json::Result<Self> {
        serde_json::from_slice::<Self>(bytes)?.verify_checksum()
    }

    fn verify_checksum(mut self) -> serde_json::Result<Self> {
        match *update_checksum(self.clone())?.get_checksum_mut() == *self.get_checksum_mut() {
            true => Ok(self),
            false => Err(Error::custom("wrong checksum")),
        }
    }
}

pub(crate) fn update_checksum<T: CheckedJson>(mut value: T) -> serde_json::Result<T> {
    if value.get_checksum_mut().is_some() {
        *value.get_checksum_mut() = Some(0);
        let checksum = twox_hash::XxHash3_64::oneshot(&serde_json::to_vec(&value)?);
        *value.get_checksum_mut() = Some(checksum);
    }
    Ok(value)
}
