//! HTTP/1.1 as bytes: where each request and its body end, and how a response's head is written. `httparse` reads the head.
//!
//! **Invariant:** no request is taken whose end a proxy could see elsewhere. Whatever is ambiguous is refused, and its
//! connection must be closed. The fuzz target `http-framing` checks that hyper reads every accepted request alike.

use std::{io::Write, mem::MaybeUninit};

use axum::http::StatusCode;
use httparse::{Header, Status};

use crate::target::Target;

pub const MAX_HEAD_BYTES: usize = 32 << 10;
const MAX_HEADERS: usize = 100;
/// What a chunked body may hold besides its chunks and their sizes: extensions and trailers.
const MAX_EXTRA_BYTES: usize = 4 << 10;
/// The hex digits of a chunk's size.
const MAX_SIZE_DIGITS: usize = 15;

/// Where a [`Head`] keeps its headers.
pub struct HeaderRoom<'a>([MaybeUninit<Header<'a>>; MAX_HEADERS]);

impl Default for HeaderRoom<'_> {
    fn default() -> Self {
        HeaderRoom([const { MaybeUninit::uninit() }; MAX_HEADERS])
    }
}

pub struct Head<'a> {
    pub method: &'a str,
    pub target: Target<'a>,
    pub headers: &'a [Header<'a>],
    pub is_http_10: bool,
    /// Whether the caller would send another request on this connection.
    pub keeps_alive: bool,
    pub expects_continue: bool,
    pub body: BodyReader,
    /// Its own length.
    pub bytes: usize,
}

impl<'a> Head<'a> {
    /// The head at the front of `input`, if all of it has arrived. An error is the status to refuse it with.
    pub fn parse(input: &'a [u8], room: &'a mut HeaderRoom<'a>) -> Result<Option<Head<'a>>, StatusCode> {
        let mut request = httparse::Request::new(&mut []);
        match request.parse_with_uninit_headers(&input[..input.len().min(MAX_HEAD_BYTES)], &mut room.0) {
            Ok(Status::Complete(bytes)) => Head::new(request, bytes).map(Some).ok_or(StatusCode::BAD_REQUEST),
            Ok(Status::Partial) if input.len() < MAX_HEAD_BYTES => Ok(None),
            Ok(Status::Partial) | Err(httparse::Error::TooManyHeaders) => {
                Err(StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE)
            }
            Err(_) => Err(StatusCode::BAD_REQUEST),
        }
    }

    fn new(request: httparse::Request<'a, 'a>, bytes: usize) -> Option<Head<'a>> {
        let is_http_10 = request.version? == 0;
        let (mut body, mut asks_to_close, mut asks_to_keep, mut expects_continue) = (None, false, false, false);
        for &Header { name, value } in request.headers.iter() {
            let is = |wanted| name.eq_ignore_ascii_case(wanted);
            if is("content-length") {
                let length = Part::Whole(number(value, 10)?);
                body.replace(length).is_none_or(|earlier| earlier == length).then_some(())?;
            } else if is("transfer-encoding") {
                let is_chunked = value.eq_ignore_ascii_case(b"chunked") && !is_http_10;
                (is_chunked && body.replace(Part::ChunkSize).is_none()).then_some(())?;
            } else if is("connection") {
                value.is_ascii().then_some(())?;
                for option in value.split(|&byte| byte == b',').map(<[u8]>::trim_ascii) {
                    asks_to_close |= option.eq_ignore_ascii_case(b"close");
                    asks_to_keep |= option.eq_ignore_ascii_case(b"keep-alive");
                }
            } else if is("expect") {
                expects_continue = value.eq_ignore_ascii_case(b"100-continue") && !is_http_10;
            }
        }
        Some(Head {
            method: request.method?,
            target: Target::parse(request.path?)?,
            headers: request.headers,
            is_http_10,
            keeps_alive: !asks_to_close && (asks_to_keep || !is_http_10),
            expects_continue,
            body: BodyReader { part: body.unwrap_or(Part::Whole(0)), extra_bytes: 0, trailers: 0 },
            bytes,
        })
    }

    /// Whether a header with this name has this item in its list, in any case.
    #[inline]
    pub fn lists(&self, name: &'static str, item: &str) -> bool {
        let mut items = self.values(name).flat_map(|list| list.split(|&byte| byte == b','));
        items.any(|given| given.trim_ascii().eq_ignore_ascii_case(item.as_bytes()))
    }

    /// The values of all the headers with this name.
    #[inline]
    pub fn values(&self, name: &'static str) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        self.headers.iter().filter(move |header| header.name.eq_ignore_ascii_case(name)).map(|header| header.value)
    }
}

/// Digits alone, with no sign, and below 2^63.
fn number(digits: &[u8], radix: u32) -> Option<u64> {
    let digits = str::from_utf8(digits).ok().filter(|digits| !digits.starts_with(['+', '-']))?;
    i64::from_str_radix(digits, radix).ok().map(i64::cast_unsigned)
}

/// Takes one request's body out of the bytes that follow its head.
#[derive(Clone, Copy)]
pub struct BodyReader {
    part: Part,
    extra_bytes: usize,
    trailers: usize,
}

/// What comes next. A number is of the bytes that are left.
#[derive(Clone, Copy, PartialEq)]
enum Part {
    Whole(u64),
    ChunkSize,
    Chunk(u64),
    ChunkEnd,
    Trailer,
}

#[derive(Debug)]
pub struct MalformedBody;

impl BodyReader {
    /// Takes the body off the front of `input` without copying it, if all of it is there in one piece.
    pub fn take_whole<'a>(&self, input: &mut &'a [u8]) -> Option<&'a [u8]> {
        let Part::Whole(length) = self.part else { return None };
        input.split_off(..usize::try_from(length).ok()?)
    }

    /// Whether the head has stated a length beyond this.
    pub fn exceeds(&self, max_bytes: usize) -> bool {
        matches!(self.part, Part::Whole(length) if length > max_bytes as u64)
    }

    /// Moves what it can from `input` to `body`. Returns whether the body has ended.
    pub fn read(&mut self, input: &mut &[u8], body: &mut Vec<u8>) -> Result<bool, MalformedBody> {
        let mut copy = |input: &mut &[u8], left: u64| {
            let (taken, rest) = input.split_at(left.min(input.len() as u64) as usize);
            body.extend_from_slice(taken);
            *input = rest;
            left - taken.len() as u64
        };
        loop {
            self.part = match self.part {
                Part::Whole(0) => return Ok(true),
                Part::Chunk(0) => Part::ChunkEnd,
                _ if input.is_empty() => return Ok(false),
                Part::Whole(left) => Part::Whole(copy(input, left)),
                Part::Chunk(left) => Part::Chunk(copy(input, left)),
                Part::ChunkSize | Part::ChunkEnd | Part::Trailer => match line(input)? {
                    Some(line) => self.after_line(line).ok_or(MalformedBody)?,
                    None => return Ok(false),
                },
            };
        }
    }

    fn after_line(&mut self, line: &[u8]) -> Option<Part> {
        let (next, extra) = match (self.part, line) {
            (Part::ChunkSize, _) => {
                let digits = line.iter().take(MAX_SIZE_DIGITS).take_while(|byte| byte.is_ascii_hexdigit()).count();
                let (digits, extension) = line.split_at(digits);
                let first = extension.iter().find(|byte| !matches!(byte, b' ' | b'\t'));
                let size = number(digits, 16).filter(|_| matches!(first, None | Some(b';')))?;
                (if size == 0 { Part::Trailer } else { Part::Chunk(size) }, extension)
            }
            (Part::ChunkEnd, []) => (Part::ChunkSize, line),
            (Part::Trailer, []) => (Part::Whole(0), line),
            (Part::Trailer, _) => {
                self.trailers += 1;
                let field = [line, b"\r\n\r\n"].concat();
                httparse::parse_headers(&field, &mut [httparse::EMPTY_HEADER]).ok()?;
                (Part::Trailer, line)
            }
            _ => return None,
        };
        self.extra_bytes += extra.len();
        (self.extra_bytes <= MAX_EXTRA_BYTES && self.trailers < MAX_HEADERS).then_some(next)
    }
}

/// Takes a line off the front of `input`. It must end with CR LF, and hold neither by itself.
fn line<'a>(input: &mut &'a [u8]) -> Result<Option<&'a [u8]>, MalformedBody> {
    let end = input.iter().position(|byte| matches!(byte, b'\r' | b'\n')).unwrap_or(input.len());
    match input.split_at(end) {
        _ if end > MAX_SIZE_DIGITS + MAX_EXTRA_BYTES => Err(MalformedBody),
        (line, [b'\r', b'\n', rest @ ..]) => {
            *input = rest;
            Ok(Some(line))
        }
        (_, [] | [b'\r']) => Ok(None),
        _ => Err(MalformedBody),
    }
}

pub const CONTINUE: &[u8] = b"HTTP/1.1 100 Continue\r\n\r\n";

/// Appends a response's head to a buffer.
pub struct ResponseWriter<'a>(&'a mut Vec<u8>);

impl ResponseWriter<'_> {
    pub fn new(out: &mut Vec<u8>, status: StatusCode) -> ResponseWriter<'_> {
        out.extend_from_slice(b"HTTP/1.1 ");
        out.extend_from_slice(status.as_str().as_bytes());
        out.push(b' ');
        out.extend_from_slice(status.canonical_reason().unwrap_or_default().as_bytes());
        out.extend_from_slice(b"\r\n");
        ResponseWriter(out)
    }

    /// Inlined, so that the parts whose lengths are known need no call to be copied.
    #[inline(always)]
    pub fn header(&mut self, name: &str, value: impl AsRef<[u8]>) {
        self.0.extend_from_slice(name.as_bytes());
        self.0.extend_from_slice(b": ");
        self.0.extend_from_slice(value.as_ref());
        self.0.extend_from_slice(b"\r\n");
    }

    pub fn length(&mut self, bytes: usize) {
        self.header("content-length", itoa::Buffer::new().format(bytes));
    }

    pub fn end(self) {
        self.0.extend_from_slice(b"\r\n");
    }
}

/// Appends a chunk of a response's body. An empty one ends the body.
pub fn write_chunk(out: &mut Vec<u8>, chunk: &[u8]) {
    write!(out, "{:x}\r\n", chunk.len()).expect("a write to memory failed");
    out.extend_from_slice(chunk);
    out.extend_from_slice(b"\r\n");
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The body and what follows it, with the body's bytes arriving one at a time. None if the request is refused.
    fn read(request: &str) -> Option<(String, String)> {
        let mut room = HeaderRoom::default();
        let Head { mut body, bytes: start, .. } = Head::parse(request.as_bytes(), &mut room).ok()?.unwrap();
        let (mut whole, mut bytes) = (Vec::new(), start);
        for arrived in start..=request.len() {
            let mut input = &request.as_bytes()[bytes..arrived];
            let has_ended = body.read(&mut input, &mut whole).ok()?;
            bytes = arrived - input.len();
            if has_ended {
                return Some((String::from_utf8(whole).unwrap(), request[bytes..].into()));
            }
        }
        panic!("the body of {request:?} never ended")
    }

    #[test]
    fn a_body_ends_where_its_length_or_its_chunks_say() {
        for rest in [
            "Content-Length: 3\r\n\r\nabc",
            "content-length: 3\r\nContent-Length: 03\r\n\r\nabc",
            "Transfer-Encoding: Chunked\r\n\r\n1\r\na\r\n02 ;x=y\r\nbc\r\n0\r\n\r\n",
            "Transfer-Encoding: chunked\r\n\r\n3\r\nabc\r\n0\r\nDigest: 7\r\n\r\n",
        ] {
            assert_eq!(read(&format!("POST / HTTP/1.1\r\n{rest}GET")), Some(("abc".into(), "GET".into())), "{rest}");
        }
    }

    #[test]
    fn a_request_whose_end_is_ambiguous_is_refused() {
        let long_extension = format!("Transfer-Encoding: chunked\r\n\r\n1;{}\r\na", "x".repeat(2 * MAX_EXTRA_BYTES));
        for rest in [
            "Content-Length: 3\r\nContent-Length: 4\r\n\r\n",
            "Content-Length: +3\r\n\r\n",
            "Content-Length: 3, 3\r\n\r\n",
            "Content-Length : 3\r\n\r\n",
            "Content-Length: 3\r\nTransfer-Encoding: chunked\r\n\r\n",
            "Transfer-Encoding: chunked\r\nContent-Length: 3\r\n\r\n",
            "Transfer-Encoding: chunked\r\nTransfer-Encoding: chunked\r\n\r\n",
            "Transfer-Encoding: gzip, chunked\r\n\r\n",
            "Transfer-Encoding: chunked\r\n\r\n1\na\r\n0\r\n\r\n",
            "Transfer-Encoding: chunked\r\n\r\n1\r\nab\r\n0\r\n\r\n",
            "Transfer-Encoding: chunked\r\n\r\n\r\n",
            "Transfer-Encoding: chunked\r\n\r\n10000000000000001\r\na\r\n0\r\n\r\n",
            &long_extension,
        ] {
            assert_eq!(read(&format!("POST / HTTP/1.1\r\n{rest}")), None, "{rest}");
        }
    }

    #[test]
    fn a_head_is_bounded() {
        for header in [format!("a: {}\r\n", "x".repeat(MAX_HEAD_BYTES)), "a: b\r\n".repeat(MAX_HEADERS + 1)] {
            let request = format!("GET / HTTP/1.1\r\n{header}\r\n");
            let status = Head::parse(request.as_bytes(), &mut HeaderRoom::default()).err();
            assert_eq!(status, Some(StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE));
        }
    }
}
