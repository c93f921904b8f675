//! Finds a file's bytes: loose or in a [pack](crate::packs), in this archive or an ancestor.
//!
//! **Invariant:** a file is missing only if packs that were listed after its loose object was missed lack it too. What is cached
//! here can be out of date only by lacking a pack, so it costs only time.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use ledger::FileId;

use super::{Cached, Reader};
use crate::{
    Error,
    lineage::Ancestors,
    packs::{Pack, Place, Table},
    store::Store,
};

/// The offsets under which the cache has a packed or inherited file's place, a day's packs in each archive, and each pack's table.
const PLACE: u64 = u64::MAX - 1;
const PACKS: u64 = 3 << 62;
const TABLE: u64 = 2 << 62;

/// An archive, and its number: 0 for this one, 1 for its parent, and so on.
pub type Generation<'a> = (usize, &'a Store);

impl Reader {
    /// A file that this archive lacks may be from before a restore, and so is asked of each ancestor in turn.
    pub(super) async fn request<T, F: Future<Output = Result<Option<T>, Error>>>(
        &self,
        file: FileId,
        send: impl Fn(Place, Store) -> F,
    ) -> Result<T, Error> {
        // Its time starts with its turn, or under a long queue every request would be given up half done.
        let _turn = self.requests.acquire().await;
        if let Some(known) = self.cache.get(&(file, PLACE)).and_then(|it| it.part.downcast::<(Place, Store)>().ok()) {
            let answer = send(known.0.clone(), known.1.clone()).await;
            if let Some(found) = answer.inspect_err(|_| self.forget_place(file))? {
                return Ok(found);
            }
            self.forget_place(file);
        }
        if let Some(found) = self.loose_or_known((0, &self.store), file, &send).await? {
            return Ok(found);
        }
        let (mut stores, mut outage) = (vec![self.store.clone()], None);
        for location in Ancestors::list(&self.store).await? {
            let asked = async {
                let store = self.ancestors.store(&location)?.like(&self.store, &location);
                Ok((self.loose_or_known((stores.len(), &store), file, &send).await?, store))
            };
            match asked.await {
                Ok((Some(found), store)) => {
                    // Its other parts are then spared the way through this archive. A packed file's place has been cached.
                    if !self.cache.contains_key(&(file, PLACE)) {
                        self.cache_place(file, Place::loose(file), &store);
                    }
                    return Ok(found);
                }
                Ok((None, store)) => stores.push(store),
                // The packs of the archives that have answered may still have it.
                Err(error) => {
                    outage = Some(error);
                    break;
                }
            }
        }
        let mut failure = Error::Missing(file);
        for generation in stores.iter().enumerate() {
            match self.in_any_pack(generation, file, &send).await {
                Ok(Some(found)) => return Ok(found),
                Ok(None) => {}
                Err(error @ Error::Damaged(..)) => failure = error,
                Err(error) => return Err(error),
            }
        }
        Err(outage.unwrap_or(failure))
    }

    /// The same, of one archive alone.
    pub async fn request_of<T, F: Future<Output = Result<Option<T>, Error>>>(
        &self,
        generation: Generation<'_>,
        file: FileId,
        send: impl Fn(Place, Store) -> F,
    ) -> Result<Option<T>, Error> {
        match self.loose_or_known(generation, file, &send).await? {
            None => self.in_any_pack(generation, file, &send).await,
            found => Ok(found),
        }
    }

    /// The loose file comes first, so that an operator can put back one that is damaged in its pack. Once packs are likely, their table
    /// is fetched meanwhile.
    async fn loose_or_known<T, F: Future<Output = Result<Option<T>, Error>>>(
        &self,
        generation @ (_, store): Generation<'_>,
        file: FileId,
        send: &impl Fn(Place, Store) -> F,
    ) -> Result<Option<T>, Error> {
        let packed =
            async { if self.has_met_packs.load(Relaxed) { self.packed(generation, file).await.ok()? } else { None } };
        match tokio::join!(send(Place::loose(file), store.clone()), packed) {
            (Ok(None), Some(place)) => self.send_to_pack(place, store, file, send).await,
            (loose, _) => loose,
        }
    }

    async fn in_any_pack<T, F: Future<Output = Result<Option<T>, Error>>>(
        &self,
        (number, store): Generation<'_>,
        file: FileId,
        send: &impl Fn(Place, Store) -> F,
    ) -> Result<Option<T>, Error> {
        // A listing that another read has under way may have begun too early.
        let packs = list(store, file).await?;
        let place = self.place_among(&packs, store, file).await;
        self.cache
            .insert(key_of_packs(number, file), Cached { memory: size_of_val(&packs[..]), part: Arc::new(packs) });
        let Some(place) = place? else { return Ok(None) };
        self.has_met_packs.store(true, Relaxed);
        self.send_to_pack(place, store, file, send).await
    }

    async fn send_to_pack<T, F: Future<Output = Result<Option<T>, Error>>>(
        &self,
        place: Place,
        store: &Store,
        file: FileId,
        send: &impl Fn(Place, Store) -> F,
    ) -> Result<Option<T>, Error> {
        self.cache_place(file, place.clone(), store);
        send(place, store.clone()).await
    }

    fn cache_place(&self, file: FileId, place: Place, store: &Store) {
        self.cache.insert((file, PLACE), Cached { part: Arc::new((place, store.clone())), memory: 0 });
    }

    /// Its place in the packs that have been listed before. A day that has not been is listed now.
    pub async fn packed(&self, (number, store): Generation<'_>, file: FileId) -> Result<Option<Place>, Error> {
        let memory = |packs: &Vec<Pack>| size_of_val(&packs[..]);
        let packs = self.cached(key_of_packs(number, file), memory, || list(store, file)).await?;
        self.place_among(&packs, store, file).await
    }

    async fn place_among(&self, packs: &[Pack], store: &Store, file: FileId) -> Result<Option<Place>, Error> {
        let mut answer = Ok(None);
        for pack in packs.iter().filter(|pack| pack.files.contains(&file)) {
            let key = (*pack.files.start(), TABLE | u64::from(pack.checksum));
            let fetch = || async { pack.table(store).await?.ok_or_else(|| pack.hides(file)) };
            match self.cached(key, |table: &Table| size_of_val(&table.0[..]), fetch).await {
                Ok(table) if let Some(place) = pack.place_of(file, &table) => return Ok(Some(place)),
                Ok(_) => {}
                Err(error) => answer = Err(error),
            }
        }
        answer
    }

    /// After a failure, the file is sought afresh.
    pub(super) fn forget_place(&self, file: FileId) {
        self.cache.remove(&(file, PLACE));
    }
}

fn key_of_packs(generation: usize, file: FileId) -> (FileId, u64) {
    (FileId::new(file.day(), 0), PACKS | generation as u64)
}

async fn list(store: &Store, file: FileId) -> Result<Vec<Pack>, Error> {
    Ok(Pack::list(store, file.day()).await?.into_iter().map(|(pack, _)| pack).collect())
}
