//! Gives an enum the bytes of a numbered table, so that its variants can be regrouped while its rows stay as they are.

/// Implements serde for a type by way of `Flat`, an enum with one variant for each row. A row gives its number, its fields,
/// and the enum that has a variant of the same name. The arms under `write` and `read` are the exceptions, and come first.
/// Both matches are exhaustive, so an operation that has no bytes does not compile.
///
/// The caller defines a macro `variant!`, which names a variant of one of its enums, as in `variant!(Flat [Read(account)])`.
#[macro_export]
macro_rules! table {
    (
        $type:ident as $schema_name:literal {$(
            $number:literal $name:ident
            $(($($item:ident: $item_type:ty),*))?
            $({$($field:ident: $field_type:ty),*})?
            $(in $audience:ident)?,
        )*}
        $($exceptions:tt)*
    ) => {
        const _: () = assert!($crate::table::counts_from_zero(&[$($number),*]), "a row's number is not its place in the table");
        $crate::table! {
            @serde $type $schema_name
            [$($name $(($(&'a $item_type),*))? $({$($field: &'a $field_type),*})?,)*]
            [$($name $(($($item_type),*))? $({$($field: $field_type),*})?,)*]
            [$([$name $(($($item),*))? $({$($field),*})?] $($audience)?,)*]
            $($exceptions)*
        }
    };
    (
        @serde $type:ident $schema_name:literal [$($borrowed:tt)*] [$($owned:tt)*] [$($row:tt $($audience:ident)?,)*]
        write {$($op:pat $(if $condition:expr)? => $written:expr,)*}
        read {$($flat:pat $(if $guard:expr)? => $read:expr,)*}
    ) => {
        impl Serialize for $type {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                #[derive(Serialize)]
                #[serde(rename = $schema_name)]
                #[allow(dead_code, reason = "some rows are only read")]
                enum Flat<'a> { $($borrowed)* }
                match self {
                    $($op $(if $condition)? => $written.serialize(serializer),)*
                    $($(variant!($audience $row) => variant!(Flat $row).serialize(serializer),)?)*
                }
            }
        }

        impl<'de> Deserialize<'de> for $type {
            #[inline]
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                #[derive(Deserialize)]
                #[serde(rename = $schema_name)]
                enum Flat { $($owned)* }
                Ok(match Flat::deserialize(deserializer)? {
                    $($flat $(if $guard)? => $read,)*
                    $($(variant!(Flat $row) => variant!($audience $row),)?)*
                })
            }
        }
    };
}

#[doc(hidden)]
pub const fn counts_from_zero(numbers: &[usize]) -> bool {
    match numbers {
        [] => true,
        [earlier @ .., last] => *last == earlier.len() && counts_from_zero(earlier),
    }
}
