//! Whether a place may be given a cluster's fence. Nothing is claimed until that is known, since a claim is for good.

use std::{io, path};

use crate::{
    Archive, Error, Location, OWNER,
    folder::{ORIGINAL, make_folder_like},
    variables,
};

impl Archive {
    /// Connects to a place for this archive's fence. It fails unless its store is fit, and it is this cluster's already, or else is
    /// empty, can be written, and lies outside the archive, whose names it could take and with which it would be copied.
    pub async fn vacant_place(&self, location: &Location) -> Result<Archive, Error> {
        if lies_within(location, &self.location)? {
            return Err(Error::UnfitPlace(location.clone(), "is inside an archive"));
        }
        let is_own = is_same(location, &self.location);
        if !is_own {
            variables::check_named(location, &self.variables)?;
        }
        if let (Location::Folder(folder), Location::Folder(archive)) = (location, &self.location) {
            make_folder_like(folder, archive)?;
        }
        let place = Archive::with_variables(location.clone(), self.cluster, self.variables.clone())?;
        // Whoever claims or moves the archive tests that.
        if !is_own {
            if !place.is_claimed().await? {
                place.check_empty().await?;
            }
            place.check_store().await?;
        }
        Ok(place)
    }

    pub(crate) async fn claim_other(&self, location: &Location) -> Result<Archive, Error> {
        let place = self.vacant_place(location).await?;
        if !place.is_claimed().await? {
            place.write_claim().await?;
        }
        Ok(place)
    }

    async fn check_empty(&self) -> Result<(), Error> {
        let names = self.store.try_unclaimed().await?;
        // A new volume has the first, and a claim that was cut short leaves the others.
        let is_litter =
            |name: &String| ["lost+found", "probes", ORIGINAL].contains(&name.as_str()) || name.contains('#');
        names
            .iter()
            .all(is_litter)
            .then_some(())
            .ok_or_else(|| Error::UnfitPlace(self.location.clone(), "is not empty"))
    }
}

pub(crate) fn is_same(a: &Location, b: &Location) -> bool {
    match (a, b) {
        (Location::Folder(a), Location::Folder(b)) => {
            a.canonicalize().is_ok_and(|a| b.canonicalize().is_ok_and(|b| a == b))
        }
        _ => with_slash(a) == with_slash(b),
    }
}

/// A folder within any other cluster's archive counts too. It need not exist.
fn lies_within(place: &Location, archive: &Location) -> io::Result<bool> {
    Ok(!is_same(place, archive)
        && match place {
            Location::Folder(folder) => {
                let folder = path::absolute(folder)?;
                let nearest = folder.ancestors().find_map(|it| it.canonicalize().ok()).unwrap_or_default();
                let mut above = nearest.ancestors().skip(folder.exists().into());
                above.any(|it| {
                    it.join(OWNER).is_file() && it.join("leases").is_dir()
                        || is_same(&Location::Folder(it.into()), archive)
                })
            }
            Location::Bucket { .. } => with_slash(place).starts_with(&with_slash(archive)),
        })
}

fn with_slash(location: &Location) -> String {
    format!("{}/", location.to_string().trim_end_matches('/'))
}
