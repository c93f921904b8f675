//! The hash by which two copies of the same state are compared. It detects accidents, not attacks.
//!
//! **Invariant:** a value has the same digest on every machine and with every compiler, because snapshots and log
//! entries hold digests. So the input is not `std::hash::Hash`, which promises neither. It is what the value
//! serializes, encoded as 64-bit words by this table. A digest then changes only when the stored format does.
//!
//! | value | words |
//! | --- | --- |
//! | unsigned integer of up to 64 bits, `bool`, `char` | its value |
//! | signed integer of up to 64 bits | its two's complement in 64 bits |
//! | `u128` | the high half, then the low |
//! | bytes, string | the length, each whole 8 bytes in little-endian order, then each byte that is left |
//! | `Option` | 0, or 1 and the value |
//! | enum | the variant's index, then its fields |
//! | struct, tuple, array | the fields in order |
//! | sequence, map | the length, then the elements, or each key and its value |

use std::fmt::Error;

use serde::{Serialize, Serializer, ser};

use crate::account::mix;

/// A hash that is the same on every machine. The value must hold no floats.
#[inline]
pub fn digest(value: &impl Serialize) -> u64 {
    let mut words = Words::default();
    value.serialize(&mut words).expect("replicated state has no floats, and no sequence of unknown length");
    words.finish()
}

/// The state of the hash. Pushing a value's words by hand gives its [`digest`] in code that is sure to be inlined.
#[derive(Default)]
pub struct Words(u64);

impl Words {
    #[inline(always)]
    pub fn push(&mut self, word: u64) -> &mut Words {
        // One-to-one in both the state and the word, so a difference in one word never cancels.
        self.0 = (self.0.rotate_left(29) ^ word).wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        self
    }

    #[inline(always)]
    pub fn finish(&self) -> u64 {
        mix(self.0)
    }
}

type Name = &'static str;

/// Serializes each of these types as one word.
macro_rules! one_word {
    ($($method:ident: $type:ty),*) => {$(
        #[inline]
        fn $method(self, value: $type) -> Result<(), Error> {
            self.push(value as u64);
            Ok(())
        }
    )*};
}

impl Serializer for &mut Words {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    one_word!(serialize_u8: u8, serialize_u16: u16, serialize_u32: u32, serialize_u64: u64);
    one_word!(serialize_i8: i8, serialize_i16: i16, serialize_i32: i32, serialize_i64: i64);
    one_word!(serialize_bool: bool, serialize_char: char);

    fn serialize_u128(self, value: u128) -> Result<(), Error> {
        self.push((value >> 64) as u64).serialize_u64(value as u64)
    }

    fn serialize_f32(self, _: f32) -> Result<(), Error> {
        Err(Error)
    }

    fn serialize_f64(self, _: f64) -> Result<(), Error> {
        Err(Error)
    }

    fn serialize_str(self, text: &str) -> Result<(), Error> {
        self.serialize_bytes(text.as_bytes())
    }

    #[inline]
    fn serialize_bytes(self, bytes: &[u8]) -> Result<(), Error> {
        self.push(bytes.len() as u64);
        let (words, rest) = bytes.as_chunks();
        words.iter().try_for_each(|&word| self.serialize_u64(u64::from_le_bytes(word)))?;
        rest.iter().try_for_each(|&byte| self.serialize_u8(byte))
    }

    fn serialize_none(self) -> Result<(), Error> {
        self.serialize_u64(0)
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<(), Error> {
        value.serialize(self.push(1))
    }

    fn serialize_unit(self) -> Result<(), Error> {
        Ok(())
    }

    fn serialize_unit_struct(self, _: Name) -> Result<(), Error> {
        Ok(())
    }

    fn serialize_unit_variant(self, _: Name, index: u32, _: Name) -> Result<(), Error> {
        self.serialize_u32(index)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: Name, value: &T) -> Result<(), Error> {
        value.serialize(self)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: Name,
        index: u32,
        _: Name,
        value: &T,
    ) -> Result<(), Error> {
        value.serialize(self.push(index.into()))
    }

    fn serialize_seq(self, length: Option<usize>) -> Result<Self, Error> {
        Ok(self.push(length.ok_or(Error)? as u64))
    }

    fn serialize_map(self, length: Option<usize>) -> Result<Self, Error> {
        self.serialize_seq(length)
    }

    fn serialize_tuple(self, _: usize) -> Result<Self, Error> {
        Ok(self)
    }

    fn serialize_tuple_struct(self, _: Name, _: usize) -> Result<Self, Error> {
        Ok(self)
    }

    fn serialize_struct(self, _: Name, _: usize) -> Result<Self, Error> {
        Ok(self)
    }

    fn serialize_tuple_variant(self, _: Name, index: u32, _: Name, _: usize) -> Result<Self, Error> {
        Ok(self.push(index.into()))
    }

    fn serialize_struct_variant(self, _: Name, index: u32, _: Name, _: usize) -> Result<Self, Error> {
        Ok(self.push(index.into()))
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

/// Serializes the parts of each of these compound values in order, with nothing between or after them.
macro_rules! parts_in_order {
    ($($compound:ident { $($method:ident($($name:ty)?)),* })*) => {$(
        impl ser::$compound for &mut Words {
            type Ok = ();
            type Error = Error;

            $(#[inline]
            fn $method<T: Serialize + ?Sized>(&mut self, $(_: $name,)? part: &T) -> Result<(), Error> {
                part.serialize(&mut **self)
            })*

            fn end(self) -> Result<(), Error> {
                Ok(())
            }
        }
    )*};
}

parts_in_order! {
    SerializeSeq { serialize_element() }
    SerializeTuple { serialize_element() }
    SerializeTupleStruct { serialize_field() }
    SerializeTupleVariant { serialize_field() }
    SerializeMap { serialize_key(), serialize_value() }
    SerializeStruct { serialize_field(Name) }
    SerializeStructVariant { serialize_field(Name) }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[derive(Serialize)]
    enum Variant {
        Unit,
        Newtype(u8),
        Tuple(u16, u32),
        Struct { signed: i8, flag: bool },
    }

    /// The values come from a separate implementation of the table above.
    #[test]
    fn the_encoding_never_changes() {
        let variants =
            [Variant::Unit, Variant::Newtype(7), Variant::Tuple(8, 9), Variant::Struct { signed: -2, flag: true }];
        assert_eq!(digest(&variants), 0x0ac7_2c45_5ec4_8a6d);
        assert_eq!(digest(&(None::<u64>, Some(u64::MAX), 5u128 << 64 | 6, 'x')), 0x9e6d_2d88_b059_d68a);
        assert_eq!(digest(&("pennyrail!", vec![1u8, 2], BTreeMap::from([(3usize, 4u64)]))), 0xc142_1efa_5d3c_1f89);
    }
}
