//! Replaces the authority and the nodes' secret, in steps that each take one round of restarts.
//!
//! **Invariant:** a node accepts what is shown by a node that is one step ahead of it or behind it. And nothing that trusts the
//! old authority shows the new secret, since whoever it dials may be the thief of the old credentials.
//!
//! While a rotation lasts, `rotation/old` and `rotation/new` each hold whole credentials, which never change. A step only
//! copies from those, so one that was interrupted can be run again.

use std::{fs, path::PathBuf};

use anyhow::{Context, Result, ensure};

use crate::{
    Authority, Credentials, Membership,
    authority::{ADMIN_FINGERPRINT, CA, CA_KEY, CERTIFICATE, KEY, OTHER_SECRET, SECRET},
    files::{make_private_folder, sync_parent, write},
    hosts::hosts,
    read_text,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display, strum::EnumString, strum::VariantNames)]
#[strum(serialize_all = "lowercase")]
pub enum RotationStep {
    /// Nodes show the old credentials, and accept both.
    Prepare,
    /// Nodes show the new certificate and the old secret, and accept both of each.
    Switch,
    /// Nodes show the new credentials. They accept only the new authority, and both secrets.
    Distrust,
    /// Nodes accept only the new credentials.
    Retire,
    /// The old credentials are deleted.
    Finish,
}

use RotationStep::{Distrust, Finish, Prepare, Retire, Switch};

impl RotationStep {
    pub fn next(self) -> RotationStep {
        match self {
            Prepare => Switch,
            Switch => Distrust,
            Distrust => Retire,
            Retire => Finish,
            Finish => Prepare,
        }
    }
}

pub struct Rotation(pub Authority);

/// The generation whose certificate or secret a node shows, and any other that it accepts.
type Choice<'a> = (&'a Authority, Option<&'a Authority>);

/// Callers whose treatment shows which step a node has reached.
#[derive(Clone)]
pub struct RotationProbes {
    /// It trusts the authorities that nodes trust after the last step, as do the next two.
    pub old_secret: Credentials,
    /// These two show that certificate, and the secret that nodes show after the last step.
    pub old_certificate: Credentials,
    pub new_certificate: Credentials,
    /// It trusts only the new authority.
    pub new_secret: Credentials,
}

impl Rotation {
    /// It is [`RotationStep::Finish`] if no rotation is under way.
    pub fn last_step(&self) -> Result<RotationStep> {
        let file = self.step_file();
        if !file.exists() {
            return Ok(Finish);
        }
        read_text(&file)?
            .split_whitespace()
            .next()
            .unwrap_or_default()
            .parse()
            .with_context(|| format!("{} is damaged", file.display()))
    }

    /// Writes the files of the next step, or those of the last step again.
    pub fn take(&self, step: RotationStep) -> Result<()> {
        let (last, dir) = (self.last_step()?, self.0.0.display());
        ensure!(
            self.0.ca().exists() && self.0.node().exists(),
            "{dir} has no ca.pem or no node/; give the folder that `pennyrail credentials` made"
        );
        ensure!(step == last || step == last.next(), "`{step}` is out of order: the next step is `{}`", last.next());
        if step == Finish {
            return self.clear();
        }
        if last == Finish {
            self.begin()?;
        }
        // The program with four steps cannot read this. It would skip `distrust`, and show the new secret to the old authority.
        write(&self.step_file(), &format!("{step} (of five steps)"))?;
        let [old, new] = &self.generations();
        match step {
            Prepare => self.install((old, Some(new)), (old, Some(new))),
            Switch => self.install((new, Some(old)), (old, Some(new))),
            Distrust => self.install((new, None), (new, Some(old))),
            Retire | Finish => self.install((new, None), (new, None)),
        }
    }

    /// A rotation must be under way.
    pub fn probes(&self) -> Result<RotationProbes> {
        let [old, new] = self.generations();
        let (old_node, new_node) = (Membership::read(&old.node())?, Membership::read(&new.node())?);
        let (trusted, shown) = match self.last_step()? {
            Prepare | Switch => (read_text(&old.node().join(CA))? + &read_text(&new.ca())?, &old_node.credentials),
            Distrust | Retire | Finish => (read_text(&new.ca())?, &new_node.credentials),
        };
        Ok(RotationProbes {
            old_certificate: shown.clone().certified(&trusted, &old.node())?,
            new_certificate: shown.clone().certified(&trusted, &new.node())?,
            old_secret: old_node.credentials.trusting(&trusted)?,
            new_secret: new_node.credentials.trusting(&read_text(&new.ca())?)?,
        })
    }

    fn begin(&self) -> Result<()> {
        let ([old, new], node) = (self.generations(), self.0.node());
        let has_two = Membership::read(&node)?.other_secret.is_some();
        ensure!(!has_two, "{} is not empty, so a rotation was begun elsewhere", node.join(OTHER_SECRET).display());
        self.clear()?;
        new.make_secrets()?;
        new.certify(&hosts(&read_text(&node.join(CERTIFICATE))?)?)?;
        fs::remove_file(new.admin_token())?;
        make_private_folder(&old.node())?;
        [SECRET, ADMIN_FINGERPRINT, CA, CERTIFICATE, KEY]
            .iter()
            .try_for_each(|file| write(&old.node().join(file), &read_text(&node.join(file))?))
    }

    fn install(&self, (certifier, other_authority): Choice, (secret, other_secret): Choice) -> Result<()> {
        let read = |from: &Authority, file| read_text(&from.node().join(file));
        let read_any = |from: Option<&Authority>, file| from.map_or(Ok(String::new()), |from| read(from, file));
        let (node, authorities) = (self.0.node(), read(certifier, CA)? + &read_any(other_authority, CA)?);
        // The authorities go first, so that an interrupted step never leaves the new secret beside the old authority.
        write(&self.0.ca(), &authorities)?;
        write(&node.join(CA), &authorities)?;
        // It is emptied and not deleted, since copying a folder over another deletes nothing there.
        write(&node.join(OTHER_SECRET), &read_any(other_secret, SECRET)?)?;
        write(&node.join(SECRET), &read(secret, SECRET)?)?;
        [CERTIFICATE, KEY].into_iter().try_for_each(|file| write(&node.join(file), &read(certifier, file)?))?;
        if other_authority.is_none() {
            write(&self.0.0.join(CA_KEY), &read_text(&certifier.0.join(CA_KEY))?)?;
        }
        Ok(())
    }

    fn clear(&self) -> Result<()> {
        let failed = || format!("cannot delete {}", self.dir().display());
        // The step goes first, so that it is never there without the credentials.
        if self.step_file().exists() {
            fs::remove_file(self.step_file()).and_then(|()| sync_parent(&self.step_file())).with_context(failed)?;
        }
        if self.dir().exists() {
            fs::remove_dir_all(self.dir()).and_then(|()| sync_parent(&self.dir())).with_context(failed)?;
        }
        Ok(())
    }

    fn generations(&self) -> [Authority; 2] {
        ["old", "new"].map(|name| Authority(self.dir().join(name)))
    }

    fn step_file(&self) -> PathBuf {
        self.dir().join("step")
    }

    fn dir(&self) -> PathBuf {
        self.0.0.join("rotation")
    }
}
