//! Records that can gain a field, though postcard writes no names or tags.
//!
//! **Invariant:** such a record is written as one bit for each field that differs from its default, and then those fields. So a
//! field that is added at the end changes no bytes while it has its default, and a build that lacks the field refuses any other
//! value of it instead of misreading it.

use std::{fmt, marker::PhantomData};

use serde::{
    Deserializer,
    de::{DeserializeOwned, DeserializeSeed, Error, SeqAccess, Visitor},
};

/// Defines a struct that can gain a field in a later format. Add fields only at the end, with a default that means "as before",
/// and give them another value only once the cluster has that format.
///
/// The struct and each of its fields must implement `Default`, and the fields `PartialEq` too. It has up to 16 fields, of which the
/// last can be another such struct.
#[macro_export]
macro_rules! extensible {
    (
        $(#[$attribute:meta])*
        $visibility:vis struct $name:ident {
            $($(#[$field_attribute:meta])* $field_visibility:vis $field:ident: $type:ty,)*
        }
    ) => {
        $(#[$attribute])*
        $visibility struct $name {
            $($(#[$field_attribute])* $field_visibility $field: $type,)*
        }

        const _: () = {
            use $crate::extensible::{Extensible, is_default, serde};
            assert!(<$name as Extensible>::NAMES.len() <= u16::BITS as usize, "the record has too many fields");

            impl Extensible for $name {
                const NAMES: &[&str] = &[$(stringify!($field)),*];
                type Fields = ($($type,)*);

                fn read<'de, A: serde::de::SeqAccess<'de>>(present: u16, mut fields: A) -> Result<Self, A::Error> {
                    let mut is_present = (0..).map(|place| present >> place & 1 == 1);
                    Ok($name { $($field: $crate::extensible::read_field(is_present.next() == Some(true), &mut fields)?,)* })
                }
            }

            impl serde::Serialize for $name {
                fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                    use serde::ser::SerializeTuple;
                    let are_present = [$(!is_default(&self.$field)),*];
                    let present = are_present.iter().rev().fold(0, |bits: u16, &it| bits << 1 | u16::from(it));
                    let mut tuple = serializer.serialize_tuple(1 + present.count_ones() as usize)?;
                    tuple.serialize_element(&present)?;
                    $(if !is_default(&self.$field) {
                        tuple.serialize_element(&self.$field)?;
                    })*
                    tuple.end()
                }
            }

            impl<'de> serde::Deserialize<'de> for $name {
                fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                    $crate::extensible::deserialize(deserializer)
                }
            }
        };
    };
}

#[doc(hidden)]
pub use serde;

/// A struct that [`extensible!`](crate::extensible!) has defined.
pub trait Extensible: Sized {
    /// The names of its fields, in order.
    const NAMES: &[&str];
    /// The types of its fields, as a tuple. The samples of each format pin them.
    type Fields: DeserializeOwned;

    #[doc(hidden)]
    fn read<'de, A: SeqAccess<'de>>(present: u16, fields: A) -> Result<Self, A::Error>;
}

#[doc(hidden)]
pub fn is_default<T: Default + PartialEq>(field: &T) -> bool {
    *field == T::default()
}

#[doc(hidden)]
pub fn read_field<'de, T: Default + DeserializeOwned, A: SeqAccess<'de>>(
    is_present: bool,
    fields: &mut A,
) -> Result<T, A::Error> {
    if is_present { fields.next_element()?.ok_or_else(cut_short) } else { Ok(T::default()) }
}

#[doc(hidden)]
pub fn deserialize<'de, T: Extensible, D: Deserializer<'de>>(deserializer: D) -> Result<T, D::Error> {
    deserializer.deserialize_tuple(2, Reader { present: None, record: PhantomData })
}

fn cut_short<E: Error>() -> E {
    E::custom("a record is cut short")
}

/// Reads a record's bits, or once it has those, the fields that they name.
struct Reader<T> {
    present: Option<u16>,
    record: PhantomData<T>,
}

impl<'de, T: Extensible> Visitor<'de> for Reader<T> {
    type Value = T;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an extensible record")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<T, A::Error> {
        if let Some(present) = self.present {
            return T::read(present, parts);
        }
        let present: u16 = parts.next_element()?.ok_or_else(cut_short)?;
        if u32::from(present) >> T::NAMES.len() != 0 {
            return Err(Error::custom("a record has a field of a later format"));
        }
        parts.next_element_seed(Reader { present: Some(present), ..self })?.ok_or_else(cut_short)
    }
}

impl<'de, T: Extensible> DeserializeSeed<'de> for Reader<T> {
    type Value = T;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<T, D::Error> {
        deserializer.deserialize_tuple(self.present.map_or(0, u16::count_ones) as usize, self)
    }
}

#[cfg(test)]
mod tests {
    use postcard::{from_bytes, to_stdvec};

    extensible! {
        #[derive(Debug, Default, PartialEq)]
        struct Earlier {
            count: u64,
            name: String,
        }
    }

    extensible! {
        #[derive(Debug, Default, PartialEq)]
        struct Later {
            count: u64,
            name: String,
            limit: Option<u32>,
        }
    }

    #[test]
    fn a_new_field_changes_no_bytes_while_it_has_its_default() {
        for (count, name) in [(0, ""), (300, ""), (0, "fares"), (300, "fares")] {
            let earlier = (Earlier { count, name: name.into() }, 7u8);
            let later = (Later { count, name: name.into(), limit: None }, 7u8);
            let bytes = to_stdvec(&earlier).unwrap();
            assert_eq!(to_stdvec(&later).unwrap(), bytes);
            assert_eq!((from_bytes(&bytes), from_bytes(&bytes)), (Ok(earlier), Ok(later)));
        }
    }

    #[test]
    fn a_build_that_lacks_a_field_refuses_a_value_of_it() {
        let later = Later { limit: Some(0), ..Later::default() };
        let bytes = to_stdvec(&later).unwrap();
        assert_eq!(bytes, [0b100, 1, 0]);
        assert_eq!(from_bytes(&bytes), Ok(later));
        assert!(from_bytes::<Earlier>(&bytes).is_err());
        assert!(from_bytes::<Later>(&bytes[..2]).is_err());
    }
}
