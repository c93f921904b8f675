//! The secret in a request's `Authorization` header.

use std::cell::RefCell;

use wire::{Fingerprint, Secret};

/// It is empty if the request has shown none.
pub fn secret(header: Option<&[u8]>) -> Secret {
    let words = header.and_then(|value| str::from_utf8(value).ok().filter(|it| it.is_ascii())?.split_once(' '));
    words.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer")).map_or("", |(_, token)| token).into()
}

/// That of the [`secret`]. Most requests have the same header as the one before, and are then not hashed again.
///
/// So a thread keeps the last header that it has seen, as its buffer for reading does in any case. Whether the token is
/// still valid is not kept.
pub fn fingerprint(header: Option<&[u8]>) -> Fingerprint {
    thread_local! {
        static LAST: RefCell<(Vec<u8>, Option<Fingerprint>)> = const { RefCell::new((Vec::new(), None)) };
    }
    let shown = header.unwrap_or_default();
    LAST.with_borrow_mut(|(last, fingerprint)| {
        if !access::are_equal_in_constant_time(last, shown) {
            shown.clone_into(last);
            *fingerprint = None;
        }
        *fingerprint.get_or_insert_with(|| access::fingerprint(&secret(header)))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_header_never_gets_the_fingerprint_of_the_one_before() {
        let headers = [
            (None, ""),
            (Some(""), ""),
            (Some("Bearer pny_1"), "pny_1"),
            (Some("Bearer pny_2"), "pny_2"),
            (Some("Bearer pny_"), "pny_"),
            (Some("Basic pny_1"), ""),
        ];
        for (header, secret) in headers.into_iter().flat_map(|first| headers.map(|second| [first, second])).flatten() {
            assert_eq!(fingerprint(header.map(str::as_bytes)), access::fingerprint(&secret.into()), "{header:?}");
        }
    }
}
