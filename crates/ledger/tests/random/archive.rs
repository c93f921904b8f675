//! An archive in memory, and searches run to their end against it.

use ledger::*;

#[derive(Default)]
pub struct Archive(Vec<Contents>);

impl Archive {
    pub fn write(&mut self, contents: Contents) -> FileId {
        self.0.push(contents);
        FileId((self.0.len() as u64).try_into().unwrap())
    }

    /// The first outcome of the transfer's id, or the proof that it has none.
    pub fn look_up(&self, shard: &Shard, transfer: Transfer, known: Absence) -> Result<Record, Absence> {
        match self.search(shard, Query::Outcome { payer: transfer.from, id: transfer.id }, known).0 {
            Progress::Found(QueryResult::Outcome(Some(record))) => Ok(*record),
            Progress::Absent(unused) => Err(unused.absence()),
            other => panic!("{other:?}"),
        }
    }

    /// Page by page, the entries must lead from the account as it is now back to an empty one.
    pub fn check_statement(&self, shard: &Shard, account: AccountId, limit: u16) {
        let Account { mut sequence, mut balance, currency, .. } = shard.account(account).unwrap().unwrap();
        let (mut from, mut all) = (None, Vec::new());
        loop {
            let (result, reads) =
                self.search(shard, Query::Statement { account, period: Period::ALL, limit, from }, Absence::default());
            let Progress::Found(QueryResult::Statement(Some(page))) = result else { panic!("{result:?}") };
            assert_eq!(page.entries.len() as u64, sequence.min(limit.into()));
            assert!(u32::from(reads) <= u32::from(limit) + 1 + self.0.len().max(1).ilog(8));
            all.extend(page.entries.iter().cloned());
            for record in page.entries {
                assert_eq!((record.account(), record.entry()), (account, Some(Entry { currency, sequence, balance })));
                (sequence, balance) = (sequence - 1, balance.checked_add_signed(-record.signed_amount()).unwrap());
            }
            let Some(next) = page.next else { break };
            from = Some(next.to_string().parse().unwrap());
        }
        assert_eq!((sequence, balance), (0, 0));
        if !all.is_empty() {
            let period = Period { since: all[all.len() * 2 / 3].at, until: all[all.len() / 3].at };
            all.retain(|record| period.contains(record.at));
            assert_eq!(self.entries_in(shard, account, period, limit), all);
        }
    }

    fn entries_in(&self, shard: &Shard, account: AccountId, period: Period, limit: u16) -> Vec<Record> {
        let (mut from, mut entries) = (None, Vec::new());
        loop {
            let (result, _) = self.search(shard, Query::Statement { account, period, limit, from }, Absence::default());
            let Progress::Found(QueryResult::Statement(Some(page))) = result else { panic!("{result:?}") };
            entries.extend(page.entries);
            let Some(next) = page.next else { return entries };
            from = Some(next);
        }
    }

    /// With the number of reads that it took.
    fn search(&self, shard: &Shard, query: Query, known: Absence) -> (Progress, u16) {
        let (mut progress, mut reads) = (shard.search(query, known).unwrap().unwrap(), 0);
        while let Progress::Unfinished(search) = progress {
            let read = |(file, wanted): (FileId, Wanted)| self.0[file.0.get() as usize - 1].excerpt(wanted);
            let excerpts = Vec::from_iter(search.wants().into_iter().map(read));
            reads += excerpts.len() as u16;
            progress = search.absorb(excerpts).unwrap();
        }
        (progress, reads)
    }
}
