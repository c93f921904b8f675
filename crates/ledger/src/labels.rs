//! Sets an account's labels.
//!
//! **Invariant:** at most one change is ever made from each version of an account's labels, and each leaves a record that has them
//! all. So the newest record alone says what they are.

use crate::{
    Amount, Applied, Fact, Labelling, Labels, Record, Refusal, SetLabels, Terms, Transfer,
    books::Books,
    store::{Found, Guess, StoredLabels, StoredRecord},
    versions::may_lead_to,
};

impl Books<'_> {
    pub(crate) fn set_labels(&mut self, change: SetLabels) -> Result<Applied, Refusal> {
        let SetLabels { account, labels, version, nonce } = change;
        self.check_owner(account.key())?;
        let Some(found) = self.store.find(account) else { return Ok(Applied::Labelled(None)) };
        let current = self.store.labels(account).cloned().unwrap_or_default();
        let Labelling { labels: has, version: reached } = current.labelling;
        let is_retry = may_lead_to(version, reached) && (&has, current.nonce) == (&labels, nonce);
        if reached != version {
            return if is_retry { Ok(Applied::Labelled(Some(reached))) } else { Err(Refusal::OtherVersion(reached)) };
        }
        let next = self.version_after(account, version);
        self.label(&found, labels, next, nonce);
        Ok(Applied::Labelled(Some(next)))
    }

    /// For a salvage. It does nothing if the account has that version already, or a later one.
    pub(crate) fn label_again(&mut self, record: &Record) {
        let reached = self.store.labels(record.account()).map_or(0, |it| it.labelling.version);
        if let Some((new, found)) = record.labelling().zip(self.store.find(record.account()))
            && new.version > reached
        {
            self.label(&found, new.labels, new.version, 0);
            self.note_replayed_version(new.version);
        }
    }

    fn label(&mut self, found: &Found, labels: Labels, version: u64, nonce: u64) {
        let account = found.account.id;
        let transfer = Transfer { id: u128::from(version).into(), from: account, to: account, amount: Amount::MIN };
        let terms = Terms { labels: Some(labels.clone().into()), ..Terms::default() };
        let mut editor = self.store.edit(found.key);
        editor.label(account, StoredLabels { labelling: Labelling { labels, version }, nonce });
        editor.append_for(Guess(found.slot), &StoredRecord::new(self.at, transfer, Fact::Labelled, 0), &terms);
    }
}
