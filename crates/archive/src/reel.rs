//! A note that is written again and again, for years. A versioned bucket keeps every write, and some refuse more than a few thousand for
//! one name. So the note moves on to a fresh name, or *page*, now and then: from `NAME` to `NAME-pages/N`, with the newest listed first.
//!
//! **Invariant:** a read or a write ends at a page only if the next was absent at some moment during the call. So the pages together
//! behave as one object that is [overwritten](Overwrite::Dated), though listings lag, and writers share no state and need no clock.

use bytes::Bytes;
use object_store::path::Path;
use serde::de::DeserializeOwned;

use crate::{Archive, Error, store::Overwrite};

/// One write in so many begins a page, however many writers there are.
const WRITES_PER_PAGE: u32 = 128;
/// So many fill the first answer to a listing, which then passes none of the markers that deleted pages leave. They also outlast its lag.
const KEPT_PAGES: u64 = 32;

/// A note's name.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Reel(pub &'static str);

impl Reel {
    /// One that is absent has its type's default.
    pub async fn read<T: DeserializeOwned + Default>(self, archive: &Archive) -> Result<T, Error> {
        let listed = self.last_listed(archive).await?;
        let (page, read) =
            self.at_last_page(archive, listed, |path| async move { archive.store.get(&path).await }).await?;
        read?.map_or_else(|| Ok(T::default()), |bytes| archive.decode_note(self.path(page).as_ref(), &bytes))
    }

    /// The contents must differ from write to write. Programs before format 7 read only the first page, so it begins no other unless it
    /// `may_turn`.
    pub async fn write(self, archive: &Archive, contents: Bytes, may_turn: bool) -> Result<(), Error> {
        let (store, contents) = (&archive.store, &contents);
        let put = |path| async move { store.replace_insistently(Overwrite::Dated, &path, contents.clone()).await };
        let listed = self.last_listed(archive).await?;
        let (page, written) = self.at_last_page(archive, listed, put).await?;
        // A failure may mean that the page is full.
        let is_due = written.is_err() || crc32fast::hash(contents).is_multiple_of(WRITES_PER_PAGE);
        if !(is_due && may_turn && store.is_bucket()) {
            return written;
        }
        let turned = put(self.path(page + 1)).await;
        if turned.is_ok() && page >= KEPT_PAGES {
            // Nothing needs the right to delete. The first page stays, since it may mark its place.
            _ = store.delete(&self.path(page + 1 - KEPT_PAGES)).await;
        }
        written.or(turned)
    }

    /// Makes the request of each page from this one on. Gives the last, and its answer.
    async fn at_last_page<F: Future>(
        self,
        archive: &Archive,
        mut page: u64,
        request: impl Fn(Path) -> F,
    ) -> Result<(u64, F::Output), Error> {
        loop {
            let next = self.path(page + 1);
            let has_next =
                async { Ok::<_, Error>(archive.store.is_bucket() && archive.store.get(&next).await?.is_some()) };
            let (answer, has_next) = tokio::join!(request(self.path(page)), has_next);
            if !has_next? {
                return Ok((page, answer));
            }
            page += 1;
        }
    }

    /// A folder keeps no versions, and so has one page.
    async fn last_listed(self, archive: &Archive) -> Result<u64, Error> {
        if !archive.store.is_bucket() {
            return Ok(0);
        }
        let page = |name: &str| u64::from_str_radix(name, 16).ok().map(|inverse| !inverse);
        Ok(archive.store.first(&format!("{}-pages", self.0).into(), page).await?.unwrap_or(0))
    }

    fn path(self, page: u64) -> Path {
        if page == 0 { self.0.into() } else { format!("{}-pages/{:016x}", self.0, !page).into() }
    }
}
