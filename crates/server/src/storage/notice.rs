//! How `pennyrail leave` talks to the node on a data folder: through two files in it.
//!
//! So it takes no address and no token, works from any container that has the volume, and is open to just those who could destroy
//! the folder anyway. The notice outlasts a restart of the node, and ends with the disk.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    sync::mpsc,
    thread,
    time::{Duration, SystemTime},
};

use disk::{Directory, Disk, Sizes};
use node::{Departure, Event};

use super::data_folder::if_there;
use crate::inbox::{InboxSender, Message};

/// The node leaves for as long as it exists. It is empty until the node has left, and then holds [`LEFT`].
const NOTICE: &str = "leaving";
const LEFT: &[u8] = b"left\n";
/// The node keeps writing its [`Departure`] here. Several commands may read it at once.
const PROGRESS: &str = "leaving.progress";

/// It is a hundredth of the shortest notice that clouds give.
const POLL_INTERVAL: Duration = Duration::from_millis(300);

/// The termination notice of one data folder.
pub struct Notice(PathBuf);

impl Notice {
    pub fn of(folder: &Path) -> Notice {
        Notice(folder.into())
    }

    /// Any progress that is taken after this was reported under this notice.
    pub fn give(&self) -> io::Result<()> {
        File::options().create(true).append(true).open(self.0.join(NOTICE))?;
        if_there(fs::remove_file(self.0.join(PROGRESS)))?;
        File::open(&self.0)?.sync_all()
    }

    /// It fails in a folder that has neither a notice nor a node's files, since the node that was meant would go on leaving.
    pub fn take_back(&self) -> io::Result<()> {
        let folder = Directory::from(File::open(&self.0)?);
        if !self.is_given()? && (Disk { folder, witness: None, sizes: Sizes::default() }).check_unused().is_ok() {
            return Err(io::Error::other("no node has run on it; give the node's own --data"));
        }
        [NOTICE, PROGRESS].iter().try_for_each(|name| if_there(fs::remove_file(self.0.join(name))))?;
        File::open(&self.0)?.sync_all()
    }

    /// The node's latest report, if that is another than the one that was written at `last`.
    pub fn new_progress(&self, last: &mut Option<SystemTime>) -> Option<Departure> {
        let file = File::open(self.0.join(PROGRESS)).ok()?;
        let departure = serde_json::from_reader(&file).ok()?;
        let written = file.metadata().and_then(|it| it.modified()).ok()?;
        (last.replace(written) != Some(written)).then_some(departure)
    }

    pub fn is_given(&self) -> io::Result<bool> {
        self.0.join(NOTICE).try_exists()
    }

    /// Whether the node has said, under this notice, that its disk may be destroyed. It goes by the length, since the notice belongs
    /// to whoever ran `leave`, and the node may have no right to read it.
    pub(crate) fn is_met(&self) -> io::Result<bool> {
        Ok(self.0.join(NOTICE).metadata()?.len() == LEFT.len() as u64)
    }

    /// Keeps later runs of the node from taking a replica. It fails if the notice has been taken back.
    pub fn mark_as_met(&self) -> io::Result<()> {
        let mut notice = File::options().write(true).open(self.0.join(NOTICE))?;
        notice.write_all(LEFT)?;
        notice.sync_data()?;
        if_there(fs::remove_file(self.0.join(PROGRESS)))
    }

    /// Keeps the node told, for as long as the process lives. It knows already whether the notice `was_given`.
    pub(crate) fn watch(self, mut was_given: bool, to_loop: InboxSender) -> io::Result<()> {
        let watch = move || {
            loop {
                thread::sleep(POLL_INTERVAL);
                // A disk that fails takes no notice back.
                let is_given = self.is_given().unwrap_or(was_given);
                if std::mem::replace(&mut was_given, is_given) != is_given {
                    tracing::info!("{}", if is_given { "this node is leaving" } else { "this node stays after all" });
                    to_loop.post(Message::Event(Event::Notice(is_given)));
                }
                if is_given {
                    self.report(&to_loop);
                }
            }
        };
        thread::Builder::new().name("folder".into()).spawn(watch).map(drop)
    }

    /// If this fails, `leave` says that the node does not answer.
    fn report(&self, to_loop: &InboxSender) -> Option<()> {
        let (reply, departure) = mpsc::channel();
        to_loop.post(Message::Departure(reply));
        fs::write(self.0.join(PROGRESS), serde_json::to_vec(&departure.recv().ok()??).ok()?).ok()
    }
}
