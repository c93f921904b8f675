//! The built program, end to end: `pennyrail up`, reached over HTTP, frames, the library and the command line.

mod api;
mod audit;
mod commands;
mod frames;
mod history;
mod library;
mod up;
