use std::time::Duration;

use wire::{Format, Request, TokenId};

use super::*;
use crate::{ArchiveResult, ClientId, Departure, Event, Lease, Node, Now, Recovery, env::output::Caller, testing};

const STATES: [State; 5] = [State::Joining, State::Unleased, State::Serving, State::Halted, State::Fenced];
const RETRY: Answer = Answer::Retry(Unavailable::NoOwner);

/// A halted or fenced one still has its lease.
fn node_in(state: State) -> Node {
    let config = crate::Config { seeds: vec!["n2".into()], ..testing::config("n1") };
    let cluster_config = (state != State::Joining).then_some(testing::CLUSTER);
    let mut node = testing::start(config, Recovery { cluster_config, ..Recovery::default() }).unwrap();
    let mut hear = |result| node.handle(Now::default(), Event::Archive(result));
    if ![State::Joining, State::Unleased].contains(&state) {
        hear(ArchiveResult::Lease(Ok(Lease::new(Now::default(), Duration::from_secs(60)))));
    }
    match state {
        State::Fenced => hear(ArchiveResult::Fenced),
        State::Halted => node.halt(Format::V4),
        State::Joining | State::Unleased | State::Serving => {}
    }
    assert_eq!(node.state(), state);
    node
}

fn answers_of_next_turn(node: &mut Node) -> Vec<Answer> {
    let mut answers = Vec::new();
    for effect in node.turn(Now::default()) {
        if let Effect::Respond(_, responses) = effect {
            answers.extend(responses.into_iter().map(|it| it.answer));
        } else if let Effect::Send(_, mut packet) = effect {
            let responses = packet.messages.iter_mut().filter_map(|it| own_response(it, &"n1".into()));
            answers.extend(responses.map(|it| it.answer.clone()));
        }
    }
    answers
}

#[test]
fn only_a_serving_node_lets_out_a_confirmation_by_any_way() {
    let confirmations =
        [Answer::Done, Answer::OtherVersion(1), Answer::Conflict("exists".into()), Answer::TokenPut(Vec::new())];
    for state in STATES {
        for answer in &confirmations {
            let mut node = node_in(state);
            let env = &mut node.cx.env;
            env.output.answer(Caller::Client(ClientId(1), TokenId::NONE, 1), answer.clone());
            env.output.answer(Caller::Node("n2".into(), 2), answer.clone());
            env.wal.after_sync(Effect::Respond(ClientId(1), vec![Response::new(3, answer.clone())]));
            let mut heard = answers_of_next_turn(&mut node);
            node.handle(Now::default(), Event::Logged(node.cx.env.wal.latest()));
            heard.extend(answers_of_next_turn(&mut node));
            assert_eq!(heard, vec![if state == State::Serving { answer.clone() } else { RETRY }; 3], "{state:?}");
        }
    }
}

#[test]
fn an_operator_hears_why_a_halted_node_refuses() {
    let mut node = node_in(State::Halted);
    node.handle(Now::default(), Event::Requests(ClientId(1), vec![Request::new(1, false, Op::Admin(AdminOp::Audit))]));
    assert!(matches!(&answers_of_next_turn(&mut node)[..], [Answer::Conflict(why)] if why.contains("salvage")));
}

#[test]
fn an_empty_node_that_knows_no_route_keeps_its_disk_in_every_state() {
    use Departure::{Ended, NotJoined, Unconfirmed};
    for (state, expected) in STATES.into_iter().zip([NotJoined, Unconfirmed, Unconfirmed, Ended, Ended]) {
        let mut node = node_in(state);
        node.handle(Now::default(), Event::Notice(true));
        assert_eq!(node.departure(), Some(expected), "{state:?}");
    }
}

#[test]
fn a_node_that_has_left_has_still_left_after_a_restart() {
    let mut node = node_in(State::Unleased);
    node.handle(Now::default(), Event::Notice(true));
    node.recall_departure();
    assert_eq!(node.departure(), Some(Departure::Complete));
    [false, true].into_iter().for_each(|it| node.handle(Now::default(), Event::Notice(it)));
    assert_eq!(node.departure(), Some(Departure::Unconfirmed));
}
