//! The bytes of an answer that has records. A [`Record`] cannot gain a field, so their tokens are written beside them.
//!
//! **Invariant:** an answer whose records have no tokens has the same bytes in every format, and [`Answer::WithTokens`] exists only
//! as bytes. A client of the previous release could not read it, so a node [leaves the tokens out](Answer::leave_out_tokens) unless
//! the request's id [asks for them](crate::Op::clients_request_id).

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use types::{FeedAnswer, QueryResult, Record, TokenId};

use crate::Answer;

/// An answer that has records. It is public only so that a test can list its variants.
#[doc(hidden)]
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RecordsAnswer {
    Found(QueryResult),
    FoundConcealed(Box<Record>),
    Feed(Box<FeedAnswer>),
}

/// The records of an answer, borrowed as the answer is.
macro_rules! records {
    ($answer:expr, $one:path, $($borrow:tt)+) => {
        match $answer {
            Answer::Found(QueryResult::Outcome(Some(record))) | Answer::FoundConcealed(record) => $one($($borrow)+ **record),
            Answer::Found(QueryResult::Statement(Some(page))) => $($borrow)+ page.entries[..],
            Answer::Found(QueryResult::Placed(records)) => $($borrow)+ records[..],
            Answer::Feed(feed) => match $($borrow)+ **feed {
                FeedAnswer::Events { events, .. } | FeedAnswer::EventsPastGap { events, .. } => $($borrow)+ events[..],
                _ => $($borrow)+ [],
            },
            _ => $($borrow)+ [],
        }
    };
}

impl Answer {
    #[inline]
    fn records(&self) -> &[Record] {
        records!(self, std::slice::from_ref, &)
    }

    #[inline]
    fn records_mut(&mut self) -> &mut [Record] {
        records!(self, std::slice::from_mut, &mut)
    }

    /// Makes it fit for a client's request with this id.
    #[inline]
    pub fn leave_out_tokens(&mut self, request: u64) {
        if !crate::codec::is_tagged(request) {
            self.records_mut().iter_mut().for_each(|record| record.token = TokenId::NONE);
        }
    }

    #[cold]
    fn with_tokens_beside(&self) -> Answer {
        let tokens = self.records().iter().map(|record| record.token).collect();
        let answer = match self.clone() {
            Answer::Found(result) => RecordsAnswer::Found(result),
            Answer::FoundConcealed(record) => RecordsAnswer::FoundConcealed(record),
            Answer::Feed(feed) => RecordsAnswer::Feed(feed),
            _ => unreachable!("an answer of another kind has records"),
        };
        Answer::WithTokens((answer, tokens).into())
    }

    #[cold]
    fn with_tokens_inside((answer, tokens): (RecordsAnswer, Vec<TokenId>)) -> Answer {
        let mut answer = match answer {
            RecordsAnswer::Found(result) => Answer::Found(result),
            RecordsAnswer::FoundConcealed(record) => Answer::FoundConcealed(record),
            RecordsAnswer::Feed(feed) => Answer::Feed(feed),
        };
        answer.records_mut().iter_mut().zip(tokens).for_each(|(record, token)| record.token = token);
        answer
    }
}

impl Serialize for Answer {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.records().iter().all(|record| record.token == TokenId::NONE) {
            true => Answer::serialize(self, serializer),
            false => Answer::serialize(&self.with_tokens_beside(), serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Answer {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Answer, D::Error> {
        match Answer::deserialize(deserializer) {
            Ok(Answer::WithTokens(parts)) => Ok(Answer::with_tokens_inside(*parts)),
            other => other,
        }
    }
}

#[cfg(test)]
mod tests {
    use types::{Amount, Fact, Page, Query, Timestamp, Transfer};

    use super::*;
    use crate::{DataOp, Op};

    #[test]
    fn tokens_reach_only_a_client_whose_request_asks_for_them() {
        let transfer = Transfer { id: 1.into(), from: 1.into(), to: 1.into(), amount: Amount::MIN };
        let answers = |token| {
            let record = Record { token: TokenId(token), ..Record::new(Timestamp(1), transfer, Fact::Held) };
            let events = vec![Record { token: TokenId::NONE, ..record.clone() }, record.clone()];
            [
                Answer::Found(QueryResult::Outcome(Some(record.clone().into()))),
                Answer::Found(QueryResult::Statement(Some(Page { entries: events.clone(), next: None }))),
                Answer::FoundConcealed(record.into()),
                Answer::Feed(FeedAnswer::Events { events, rest: None }.into()),
            ]
        };
        let look_up = Op::Data(DataOp::Search(Query::Outcome { payer: transfer.from, id: transfer.id }));
        for (id, token) in [(look_up.clients_request_id(3), 7), (3, 0)] {
            for (mut answer, due) in answers(7).into_iter().zip(answers(token)) {
                answer.leave_out_tokens(id);
                let bytes = postcard::to_stdvec(&answer).unwrap();
                assert_eq!(postcard::from_bytes(&bytes), Ok(due));
                let flat = Answer::deserialize(&mut postcard::Deserializer::from_bytes(&bytes)).unwrap();
                assert_eq!(matches!(flat, Answer::WithTokens(_)), token > 0);
            }
        }
    }
}
