//! `pennyrail resume`.

use anyhow::{Context, bail};
use clap::Args;
use client::Client;
use http::Problem;
use ledger::{AccountId, TransferId};
use serde_json::json;

use super::{Action, Report};

#[derive(Args)]
pub struct Resume {
    /// Keep the pause, but let the requests in this file through it. Each line has a payer and a key
    #[arg(long, value_name = "FILE", value_parser = read)]
    only: Option<Requests>,
}

type Requests = Box<[(AccountId, TransferId)]>;

impl Action for Resume {
    async fn act(self, client: &Client) -> Result<Report, Problem> {
        let Some(requests) = self.only else {
            client.resume().await?;
            return Ok(Report::new("no account is paused".to_owned(), json!({ "paused": false })));
        };
        client.admit(&requests).await?;
        let text = format!(
            "Requests that pass the pause: {}. If one is still told to try again, repeat this.",
            requests.len()
        );
        Ok(Report::new(text, json!({ "admitted": requests.len() })))
    }
}

fn read(path: &str) -> Result<Requests, String> {
    access::read_text(path.as_ref()).and_then(|text| parse(&text)).map_err(|error| format!("{error:#}"))
}

/// It also takes what a spreadsheet saves as CSV.
fn parse(text: &str) -> anyhow::Result<Requests> {
    let request = |line: &str| {
        let words = line.split(|it: char| it.is_whitespace() || ",;\"\u{feff}".contains(it));
        match Vec::from_iter(words.filter(|word| !word.is_empty()))[..] {
            [] => Ok(None),
            [payer, key] => Ok(Some((payer.parse()?, key.parse()?))),
            _ => bail!("give a payer and a key, and nothing else"),
        }
    };
    let numbered = |(line, number)| request(line).with_context(|| format!("line {number}")).transpose();
    let is_header = |&(line, number): &(&str, _)| number == 1 && !line.contains(|it: char| it.is_ascii_digit());
    text.lines().flat_map(|line| line.split('\r')).zip(1..).filter(|it| !is_header(it)).filter_map(numbered).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_is_read_as_people_save_it_and_a_bad_line_is_named() {
        let key = "01a3185e-49e9-7647-92b2-a7440350d777";
        let requests = parse(&format!("\u{feff}7 {key}\r\n\r\n\"7\",\"{key}\"\r\n 7\t{key}")).unwrap();
        assert_eq!(parse(&format!("payer,key\r7,{key}\r7,{key}\r7,{key}")).unwrap(), requests);
        assert_eq!(*requests, [(7.into(), key.parse().unwrap()); 3]);
        for bad in ["7", "payer,key", &format!("7 {key} 5")] {
            assert_eq!(parse(&format!("\n{bad}")).unwrap_err().to_string(), "line 2");
        }
    }
}
