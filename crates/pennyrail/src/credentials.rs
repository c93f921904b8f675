//! `pennyrail credentials`

use std::path::PathBuf;

use access::{Authority, Rotation, RotationStep};
use anyhow::{Result, ensure};

#[derive(clap::Args)]
pub struct Args {
    /// Where to put them. In a folder that has them, only the nodes' certificate is made anew
    dir: PathBuf,
    /// Every name or address by which HTTPS clients will reach a node, such as *.ledger.example.com,10.0.0.1
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', value_parser = crate::typed::word)]
    hosts: Vec<String>,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let rotation = Rotation(Authority(self.dir));
        let _lock = rotation.0.make_folder().and_then(|()| rotation.0.lock())?;
        let (last, authority) = (rotation.last_step()?, rotation.0);
        ensure!(
            last == RotationStep::Finish,
            "finish the rotation first: its next step is `pennyrail rotate {}`",
            last.next()
        );
        authority.make_secrets()?;
        authority.certify(&self.hosts)?;
        let (node, token, ca) = (authority.node(), authority.admin_token(), authority.ca());
        println!("Copy {} to each node and to no client, and give it to `node --credentials`.", node.display());
        println!("Every client needs ca.pem. To be the first admin:\n");
        println!("    export PENNYRAIL_CA={} PENNYRAIL_TOKEN=$(cat {})", ca.display(), token.display());
        Ok(())
    }
}
