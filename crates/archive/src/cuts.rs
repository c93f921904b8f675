//! The cut of a backup that the ledger was restored from: `cuts/NAME/0`, `1` and so on. Only that tells the archive's lost entries
//! from the others, so it outlasts the backup.
//!
//! **Invariant:** part 0 is written last, and says how many there are. Each is [sealed].

use ledger::AccountId;
use object_store::path::Path;
use wire::BackupName;

use crate::{Archive, Error, sealed};

/// That makes a part of about 4 MB.
const PART_ACCOUNTS: usize = 200_000;

impl Archive {
    /// Stores each account's last sequence number. It is safe to repeat with the same order of accounts.
    pub async fn write_cut(&self, backup: BackupName, sequences: &[(AccountId, u64)]) -> Result<(), Error> {
        let parts = sequences.chunks(PART_ACCOUNTS);
        let index = sealed::seal(&path(backup, 0), &parts.len());
        let parts = (1..).zip(parts).map(|(part, it)| (part, sealed::seal(&path(backup, part), &it)));
        for (part, contents) in parts.chain([(0, index)]) {
            self.store.replace(crate::store::Overwrite::Same, &path(backup, part), contents).await?;
        }
        Ok(())
    }

    pub async fn stored_cut(&self, backup: BackupName) -> Result<Option<Vec<(AccountId, u64)>>, Error> {
        let damaged = |how| Error::BadBackup(backup, format!("has a stored cut that is damaged: {how}"));
        let Some(index) = self.store.get(&path(backup, 0)).await? else { return Ok(None) };
        let mut sequences = Vec::new();
        for part in 1..=sealed::unseal(&path(backup, 0), &index).map_err(damaged)? {
            let contents = self.store.get(&path(backup, part)).await?.unwrap_or_default();
            sequences.extend(sealed::unseal::<Vec<(AccountId, u64)>>(&path(backup, part), &contents).map_err(damaged)?);
        }
        Ok(Some(sequences))
    }
}

fn path(backup: BackupName, part: usize) -> Path {
    format!("cuts/{backup}/{part}").into()
}
