//! The built program, end to end: `pennyrail up`, reached over HTTP, frames, the library and the command line.

mod api;
mod audit;
mod cashiers;
mod chart;
mod commands;
mod dialling;
mod examples;
mod finding;
mod frames;
mod freezing;
mod guides;
mod history;
mod holds;
mod input;
mod library;
mod midnight;
mod mixed;
mod openapi;
mod packages;
mod places;
mod pockets;
mod proxy;
mod python;
mod rules;
#[path = "../../../archive/tests/stores/s3.rs"]
mod s3;
mod squatter;
mod terms;
mod up;
mod waiting;
