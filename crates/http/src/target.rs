//! The target in a request's first line.

use axum::http::Uri;

/// It takes just the targets that [`Uri`] does, and reads them alike. The usual ones need no copy.
pub struct Target<'a>(Form<'a>);

enum Form<'a> {
    /// A path with nothing in it that could have a special meaning.
    Plain(&'a str),
    Other(Box<Uri>),
}

impl<'a> Target<'a> {
    /// The text must be shorter than 64 KiB, as any head is.
    pub fn parse(text: &'a str) -> Option<Target<'a>> {
        let is_plain = |byte: u8| matches!(byte, b'-'..=b':' | b'A'..=b'Z' | b'a'..=b'z');
        Some(Target(match text.starts_with('/') && text.bytes().all(is_plain) {
            true => Form::Plain(text),
            false => Form::Other(Box::new(text.parse().ok()?)),
        }))
    }

    pub fn path(&self) -> &str {
        match &self.0 {
            Form::Plain(path) => path,
            Form::Other(uri) => uri.path(),
        }
    }

    pub fn query(&self) -> Option<&str> {
        if let Form::Other(uri) = &self.0 { uri.query() } else { None }
    }

    pub fn to_uri(&self) -> Uri {
        match &self.0 {
            Form::Plain(path) => path.parse().expect("a plain path is not a URI"),
            Form::Other(uri) => Uri::clone(uri),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_target_is_read_as_a_uri_is() {
        let characters = || (0..=u8::MAX).map(char::from);
        for (first, second) in characters().flat_map(|first| characters().map(move |second| (first, second))) {
            for text in [format!("{first}{second}"), format!("/{first}{second}"), format!("/v1/{first}7{second}")] {
                let (ours, theirs) = (Target::parse(&text), text.parse::<Uri>().ok());
                assert_eq!(
                    ours.as_ref().map(|it| (it.path(), it.query(), it.to_uri())),
                    theirs.as_ref().map(|it| (it.path(), it.query(), it.clone())),
                    "{text:?}"
                );
            }
        }
    }
}
