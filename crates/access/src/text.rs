//! Reads files as editors save them.

use std::{fs, path::Path};

use anyhow::{Context, Result, ensure};
use rustls::pki_types::{CertificateDer, pem::PemObject};

/// The text of a file in UTF-8, or in the encoding that its byte order mark names.
pub fn read_text(path: &Path) -> Result<String> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(&bytes);
    ensure!(!is_malformed, "{} is not text in UTF-8", path.display());
    Ok(text.into())
}

/// Every certificate in the text, of which there is at least one.
pub(crate) fn certificates(pem: &str) -> Result<Vec<CertificateDer<'static>>> {
    // Files that were joined may have a byte order mark between them, or no line break. The parser would skip what follows.
    let pem = pem.replace("-----BEGIN", "\n-----BEGIN");
    let all: Vec<_> = CertificateDer::pem_slice_iter(pem.as_bytes()).collect::<Result<_, _>>()?;
    ensure!(!all.is_empty(), "that is not a certificate in PEM");
    Ok(all)
}
