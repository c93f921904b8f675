//! The forks that salvages have [made again](ledger::LostFork), since their files are lost.
//!
//! They are kept in new files of history that have no rows. The object `remade-forks` names those for each lost file.
//!
//! **Invariant:** a fork is remade only from the files of the cluster that folded it, from the links that this cluster began
//! with, and from the files that a [`Descent`] proves to be this ledger's. An ancestor's others may hold records that its restore has lost.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::{StreamExt, TryStreamExt, stream};
use ledger::{
    Contents, Descent, Excerpt, FileId, Heirlooms, Key, Link, LostFork, PlacedLink, Prefix, Shard, Wanted, WholeFile,
    digest,
};

use crate::{Archive, Error, compute, file, file_named, index::Index, path, store::Overwrite};

const REMADE: &str = "remade-forks";
/// The files that are fetched at once.
const MAX_FILES: usize = 8;

/// Pairs of names: a lost file, and one that has some of its forks.
type Note = BTreeSet<(String, String)>;
/// Buckets' catalogues, by their lowest keys.
type Catalogues = BTreeMap<Key, Vec<Link>>;

/// A salvaged ledger, and the files that it has lost.
#[derive(Clone, Copy)]
struct Loss<'a> {
    shards: &'a [Shard],
    lost: &'a BTreeSet<FileId>,
    /// That of its buckets.
    depth: u8,
}

fn by_bucket(links: impl IntoIterator<Item = (Key, Link)>) -> Catalogues {
    let mut catalogues = Catalogues::new();
    links.into_iter().for_each(|(bucket, link)| catalogues.entry(bucket).or_default().push(link));
    catalogues
}

impl Archive {
    /// Remakes each fork in the `lost` files that the shards' links, or those that this cluster began with, lead to. Buckets have this
    /// `depth`. Says whether it has made any.
    pub async fn remake_forks(&self, shards: &[Shard], lost: &BTreeSet<FileId>, depth: u8) -> Result<bool, Error> {
        let (mut remade, loss) = (BTreeMap::new(), Loss { shards, lost, depth });
        let place = |(&bucket, links): (&Key, &Vec<Link>)| Vec::from_iter(PlacedLink::all(bucket, links, None));
        let own = by_bucket(shards.iter().flat_map(Shard::links)).iter().flat_map(place).collect();
        let (mut inherited, origin) = self.remake_own(self, own, loss, &mut remade).await?;
        // A range that has no state left has no links but these.
        inherited.extend(origin.iter().flat_map(place));
        // No ancestor may keep a salvage from finishing. If one cannot be read, it has nothing to hide.
        let mut ancestor = self.parent().await;
        while let Ok(Some(archive)) = ancestor
            && !inherited.is_empty()
            && let Ok((older, _)) = self.remake_own(&archive, inherited, loss, &mut remade).await
        {
            (inherited, ancestor) = (older, archive.parent().await);
        }

        let mut note: Note = self.read_note(REMADE).await?;
        let has_made_any = !remade.is_empty();
        for (lost, forks) in remade {
            let id = FileId::new(lost.day(), digest(&(lost, &forks)));
            let bytes = compute(move || file::encode(id, Contents { forks, ..Contents::default() })).await;
            self.store.create(&path(id), bytes).await?.then_some(()).ok_or(Error::Taken(id))?;
            note.insert((lost.to_string(), id.to_string()));
        }
        if has_made_any {
            // An earlier value lacks some forks. What needs those gets "try again", as it did before they were remade.
            self.write_note(Overwrite::Unordered, REMADE, &note).await?;
        }
        Ok(has_made_any)
    }

    /// Remakes the lost forks under these links that the cluster of `owner` has folded. Gives the links under them that it has
    /// inherited, and all that it began with.
    async fn remake_own(
        &self,
        owner: &Archive,
        mut links: Vec<PlacedLink>,
        loss @ Loss { lost, .. }: Loss<'_>,
        remade: &mut BTreeMap<FileId, Catalogues>,
    ) -> Result<(Vec<PlacedLink>, Catalogues), Error> {
        let origin = owner.origin_links().await?;
        let (knows_origin, origin) = (origin.is_some(), by_bucket(origin.unwrap_or_default()));
        let (mut pending, mut inherited, mut forks) = (BTreeMap::<_, Vec<_>>::new(), Vec::new(), Vec::new());
        let origin_of = |bucket| origin.get(&bucket).into_iter().flatten().copied();
        let mut seen = BTreeSet::new();
        loop {
            // Below level 2 a fork leads to no other.
            for place in links.drain(..).filter(|it| it.link.level > u8::from(!lost.contains(&it.link.file))) {
                match origin_of(place.bucket).any(|it| it == place.link) {
                    true => inherited.push(place),
                    false => pending.entry((place.link.level, place.link.file)).or_default().push(place),
                }
            }
            let Some(((_, file), places)) = pending.pop_first() else { break };
            let substitutes = if lost.contains(&file) { self.substitutes(file).await? } else { vec![file] };
            for place @ PlacedLink { bucket, .. } in places {
                if let Some(fork) = self.fork_in(&substitutes, bucket).await? {
                    links.extend(PlacedLink::all(bucket, &fork, Some(place)));
                } else if lost.contains(&file) && seen.insert((file, bucket)) {
                    let below = Vec::from_iter(origin_of(bucket).filter(|it| place.covers(it)));
                    links.extend(PlacedLink::all(bucket, &below, None));
                    forks.push(LostFork::new(place, below));
                }
            }
        }
        if !forks.is_empty() {
            self.search_lineage(owner, knows_origin, &mut forks, loss).await?;
        }
        for fork in forks {
            let PlacedLink { bucket, link, .. } = fork.place;
            remade.entry(link.file).or_default().insert(bucket, fork.remake());
        }
        Ok((inherited, origin))
    }

    /// Shows the forks the files of `owner`. Unless it `knows_origin`, an earlier cluster may have written what was below them.
    async fn search_lineage(
        &self,
        owner: &Archive,
        knows_origin: bool,
        forks: &mut [LostFork],
        loss: Loss<'_>,
    ) -> Result<(), Error> {
        let is_own = owner.cluster == self.cluster;
        // The dates of era 0 are in no order, so they cannot tell which side of a restore's cut a record is on.
        owner.search_files(forks, loss, |_, era, _| is_own || era > 0).await?;
        if knows_origin && (is_own || !forks.iter().any(LostFork::reaches_era_0)) {
            return Ok(());
        }
        let mut ancestor = self.parent().await;
        if !matches!(ancestor, Ok(Some(_))) {
            return Ok(());
        }
        let (mut descent, mut is_older) = (self.descent(forks, loss).await?, is_own);
        while let Ok(Some(archive)) = ancestor {
            let is_owner = archive.cluster == owner.cluster;
            // What the owner has folded, it or an earlier cluster has stored.
            let folds = forks.iter().map(|it| it.place.link.file).filter(|_| !is_own && !is_older);
            let Ok(heirlooms) = archive.heirlooms(&mut descent, folds.collect()).await else { break };
            let counts = |file, era, bucket| (is_older || era == 0) && heirlooms.contains(&(file, bucket));
            if (is_owner || is_older) && archive.search_files(forks, loss, counts).await.is_err()
                || is_owner && knows_origin
            {
                break;
            }
            (is_older, ancestor) = (is_older || is_owner, archive.parent().await);
        }
        Ok(())
    }

    /// What this cluster's state and files say of its ancestors' files, in the buckets of these forks.
    async fn descent<'a>(&self, forks: &[LostFork], loss: Loss<'a>) -> Result<Descent<'a>, Error> {
        let links = loss.shards.iter().flat_map(Shard::links).chain(self.origin_links().await?.unwrap_or_default());
        let named = self.all_files_under(links, |_| true).await?.into_iter().collect();
        let mut descent =
            Descent::new(loss.shards, loss.depth, forks.iter().map(|it| it.place.bucket).collect(), named);
        let own = BTreeSet::from_iter(self.own_files().await?);
        self.read_each(own.iter().copied(), |_| true, |_, whole| descent.see_own(&whole, &own)).await?;
        Ok(descent)
    }

    /// What a descendant has of this cluster's files. See [`Descent::settle`].
    async fn heirlooms(&self, descent: &mut Descent<'_>, known: BTreeSet<FileId>) -> Result<Heirlooms, Error> {
        self.read_each(self.own_files().await?, |_| true, |file, whole| descent.see_ancestors(file, &whole)).await?;
        Ok(descent.settle(self.cluster, known))
    }

    /// Shows the forks each of this cluster's files that may have been below them, if it `counts` in that era and bucket.
    async fn search_files(
        &self,
        forks: &mut [LostFork],
        Loss { lost, depth, .. }: Loss<'_>,
        counts: impl Fn(FileId, u16, Key) -> bool,
    ) -> Result<(), Error> {
        let Some(dates) = forks.iter().map(LostFork::dates).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1))) else {
            return Ok(());
        };
        let days = ledger::Day::of(dates.0)..=ledger::Day::of(dates.1);
        let files = self.own_files().await?.into_iter().filter(|it| days.contains(&it.day()) && !lost.contains(it));
        let may_be_below = |index: &Index| index.groups.iter().any(|it| it.times.0 <= dates.1 && dates.0 <= it.times.1);
        let show = |file, WholeFile { era, rows, .. }| {
            for fork in forks.iter_mut().filter(|fork| counts(file, era, fork.place.bucket)) {
                let keys = Prefix::of(fork.place.bucket, depth);
                let first = rows.partition_point(|row| row.record.account().key() < keys.first());
                let end = rows.partition_point(|row| row.record.account().key() <= keys.last());
                fork.see(file, era, &rows[first..end]);
            }
        };
        self.read_each(files, may_be_below, show).await
    }

    /// Reads those of this cluster's files that are intact, and whose index `is_wanted`.
    async fn read_each(
        &self,
        files: impl IntoIterator<Item = FileId>,
        is_wanted: impl Fn(&Index) -> bool,
        mut each: impl FnMut(FileId, WholeFile),
    ) -> Result<(), Error> {
        let is_wanted = &is_wanted;
        let read = |file| async move {
            Ok(if is_wanted(&*self.reader.index(file).await?) {
                Some((file, self.whole_file(file).await?))
            } else {
                None
            })
        };
        let mut reads = stream::iter(files).map(|file| self.unless_lost(move || read(file))).buffered(MAX_FILES);
        while let Some(read) = reads.try_next().await? {
            read.flatten().into_iter().for_each(|(file, whole)| each(file, whole));
        }
        Ok(())
    }

    /// The files that have forks of this lost one.
    pub(crate) async fn substitutes(&self, lost: FileId) -> Result<Vec<FileId>, Error> {
        let note: Note = self.read_note(REMADE).await?;
        Ok(note
            .iter()
            .filter(|(name, _)| file_named(name) == Some(lost))
            .filter_map(|(_, it)| file_named(it))
            .collect())
    }

    /// The files that have forks of any lost one.
    pub(crate) async fn all_substitutes(&self) -> Result<Vec<FileId>, Error> {
        Ok(self.read_note::<Note>(REMADE).await?.iter().filter_map(|(_, it)| file_named(it)).collect())
    }

    /// The bucket's fork in the first of these files that can be read, and has one.
    pub(crate) async fn fork_in(&self, files: &[FileId], bucket: Key) -> Result<Option<Vec<Link>>, Error> {
        for &file in files {
            match self.reader.read(file, Wanted::Fork(bucket)).await {
                Ok(Excerpt::Fork(fork)) if !fork.is_empty() => return Ok(Some(fork)),
                Ok(_) | Err(Error::Missing(_) | Error::Damaged(..)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }

    /// What takes the place of each of these parts of a lost file: a remade fork, or else [`Excerpt::GivenUp`].
    pub async fn in_place_of(&self, lost: FileId, parts: &[Wanted]) -> Result<Vec<Excerpt>, Error> {
        let bucket = |part: &Wanted| match *part {
            Wanted::Fork(it) | Wanted::ForkWith(it, _) | Wanted::ForkFor(it, ..) => Some(it),
            Wanted::Rows(..) | Wanted::Keys(..) => None,
        };
        let has_forks = parts.iter().any(|part| bucket(part).is_some());
        let (files, mut excerpts) = (if has_forks { self.substitutes(lost).await? } else { Vec::new() }, Vec::new());
        for part in parts {
            let fork = if let Some(bucket) = bucket(part) { self.fork_in(&files, bucket).await? } else { None };
            excerpts.push(fork.map_or(Excerpt::GivenUp, Excerpt::Fork));
        }
        Ok(excerpts)
    }

    /// The links in the remade forks of these buckets.
    pub(crate) async fn remade_links(&self, lost: FileId, buckets: &[Key]) -> Result<Vec<(Key, Link)>, Error> {
        let (forks, mut links) = (Vec::from_iter(buckets.iter().copied().map(Wanted::Fork)), Vec::new());
        for (&bucket, excerpt) in buckets.iter().zip(self.in_place_of(lost, &forks).await?) {
            if let Excerpt::Fork(fork) = excerpt {
                links.extend(fork.into_iter().map(|link| (bucket, link)));
            }
        }
        Ok(links)
    }

    /// Notes the remade forks of the archive that this one's cluster is restored from.
    pub(crate) async fn inherit_remade_forks(&self, source: &Archive) -> Result<(), Error> {
        let note: Note = source.read_note(REMADE).await?;
        if note.is_empty() { Ok(()) } else { self.write_note(Overwrite::Same, REMADE, &note).await }
    }
}
