//! The [leaps](Leap) that nodes have watched, in one object at the fence's place. A listing may lack a new object, but a read does not.

use ledger::Leap;

use crate::{Archive, Error, store::Overwrite::Unordered};

const LEAPS: &str = "leases/leaps";

impl Archive {
    /// Gives those that it keeps, once it has stored this one. An object that is damaged counts as none, or no outage would count again.
    pub(crate) async fn share_leaps(&self, new: Option<Leap>) -> Result<Vec<Leap>, Error> {
        let mut leaps = match self.read_note(LEAPS).await {
            Err(Error::DamagedNote(..)) => Vec::new(),
            read => read?,
        };
        if let Some(new) = new.filter(|it| !leaps.contains(it)) {
            new.add_to(&mut leaps);
            // Nodes that write together lose each other's notes, but those are of one leap.
            self.write_note(Unordered, LEAPS, &leaps).await?;
        }
        Ok(leaps)
    }
}
