//! The shape of every message and command, as serde sees it. Postcard writes no names or tags, so this is the format.

use std::collections::BTreeSet;

use ledger::{Currency, extensible::Extensible};
use serde_reflection::{ContainerFormat, Format, Tracer, TracerConfig};

/// One line for each struct, and one for each variant of an enum, with its number.
pub fn schema() -> BTreeSet<String> {
    // The tracer makes a value of each type from these, so they must pass the types' own checks.
    let config = TracerConfig::default()
        .default_u8_value(1)
        .default_u32_value("PNY".parse::<Currency>().unwrap().into())
        .default_u64_value(1)
        .default_string_value("text".into())
        .default_borrowed_bytes_value(&[0; 16]);
    let mut tracer = Tracer::new(config);
    macro_rules! trace {
        ($($krate:ident::{$($name:ident),*}),*) => {
            $($(tracer.trace_simple_type::<$krate::$name>().expect(stringify!($name));)*)*
        };
    }
    // The tracer finds structs by itself, but must be given each enum, and before any that holds it.
    trace!(
        ledger::{HoldTerm, LastTerm, HoldEnd, Rejection, Outcome, Fact, Receiver, Place, Query, QueryResult, Want, FeedAnswer},
        ledger::{SearchTerm, Decision, FindQuery, FindAnswer},
        ledger::{Payee, Original, Mark, Step, Timing, TimeStep, Command},
        wire::{Intent, Condition, Origin, Role, Stage, StoredScope, Denial, Unavailable, Birth, BackupProgress, CopyProgress},
        wire::{RecordsAnswer, SalvageStep, SalvageAnswer},
        wire::{Incomplete, RebuildProgress},
        wire::{ToScribe, FromScribe},
        wire::{StandingOrder, Subject},
        wire::{Base, LegPart, TokenList, Reach},
        wire::{Relay, Order, PeerOp, Op, Answer, Letter, Payload, PeerMessage, Hello, Packet, Manifest, Waybill}
    );
    // An extensible record has a line for each field, so that a new field changes no line.
    let mut fields = Vec::new();
    macro_rules! trace_fields {
        ($($record:ty),*) => {$(
            let traced = tracer.trace_simple_type::<<$record as Extensible>::Fields>().expect(stringify!($record));
            let shapes = match traced.0 {
                Format::TupleArray { content, size } => vec![*content; size],
                Format::Tuple(shapes) => shapes,
                _ => unreachable!("a record's fields are a tuple"),
            };
            let name = stringify!($record).rsplit("::").next().unwrap().trim();
            for (place, (field, shape)) in <$record>::NAMES.iter().zip(shapes).enumerate() {
                fields.push((format!("{name}.{place:02}"), serde_json::json!({ *field: shape })));
            }
        )*};
    }
    trace_fields!(wire::Choices, ledger::Manner, ledger::Told, ledger::ToldEffects, ledger::Traces);
    trace_fields!(ledger::Extras, ledger::Effects, ledger::PocketFindings);
    trace_fields!(ledger::Reading, ledger::Timekeeper, ledger::Anchor, ledger::Timeline, ledger::HoldLimit);
    trace_fields!(wire::Rebuilt, wire::ScoutsReport);
    trace_fields!(wire::LogMark, wire::Crew);
    trace_fields!(wire::CashiersKeys);
    trace_fields!(wire::Scribe, wire::Post, wire::Page, wire::Scribing);
    trace_fields!(wire::Backlogs, wire::Unfit);
    trace_fields!(
        wire::Leg,
        wire::Trail,
        wire::Poll,
        wire::Duty,
        wire::Stand,
        wire::LeadReport,
        wire::LogReport,
        wire::Shipped
    );
    let text = |name: String, shape: serde_json::Value| format!("{name} {shape}").replace('"', "");
    let lines = |(name, shape)| match shape {
        ContainerFormat::Enum(variants) => Vec::from_iter(
            variants.iter().map(|(number, variant)| text(format!("{name}.{number:02}"), serde_json::json!(variant))),
        ),
        _ => vec![text(name, serde_json::json!(shape))],
    };
    let containers = tracer.registry().expect("add these enums to the list above").into_iter().flat_map(lines);
    containers.chain(fields.into_iter().map(|(name, shape)| text(name, shape))).collect()
}
