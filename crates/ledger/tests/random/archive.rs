//! An archive in memory, and searches run to their end against it.

use ledger::*;

#[derive(Default)]
pub struct Archive(Vec<Contents>);

impl Archive {
    pub fn write(&mut self, contents: Contents) -> FileId {
        self.0.push(contents);
        FileId((self.0.len() as u64).try_into().unwrap())
    }

    pub fn outcome(&self, shard: &Shard, transfer: Transfer) -> Option<Record> {
        let (result, _) = self.answer(shard, Query::Outcome { payer: transfer.from, id: transfer.id });
        let QueryResult::Outcome(record) = result else { panic!("{result:?}") };
        record.map(|record| *record)
    }

    /// Page by page, the entries must lead from the account as it is now back to an empty one.
    pub fn check_statement(&self, shard: &Shard, account: AccountId, limit: u16) {
        let Account { mut sequence, mut balance, currency, .. } = shard.account(account).unwrap().unwrap();
        let mut from = None;
        loop {
            let (result, reads) = self.answer(shard, Query::Statement { account, limit, from });
            let QueryResult::Statement(Some(page)) = result else { panic!("{result:?}") };
            assert_eq!(page.entries.len() as u64, sequence.min(limit.into()));
            assert!(u32::from(reads) <= u32::from(limit) + 1 + self.0.len().max(1).ilog(8));
            for record in page.entries {
                assert_eq!((record.account(), record.entry()), (account, Some(Entry { currency, sequence, balance })));
                (sequence, balance) = (sequence - 1, balance.checked_add_signed(-record.signed_amount()).unwrap());
            }
            let Some(next) = page.next else { break };
            from = Some(next.to_string().parse().unwrap());
        }
        assert_eq!((sequence, balance), (0, 0));
    }

    /// With the number of reads that it took.
    fn answer(&self, shard: &Shard, query: Query) -> (QueryResult, u16) {
        let (mut progress, mut reads) = (shard.search(query).unwrap(), 0);
        loop {
            let search = match progress.unwrap() {
                Progress::Found(result) => return (result, reads),
                Progress::Unfinished(search) => search,
            };
            let (file, wanted) = search.wants();
            progress = search.absorb(self.0[file.0.get() as usize - 1].excerpt(wanted));
            reads += 1;
        }
    }
}
