//! Puts many bugs into one source, each behind a switch that is read at run time: a *mutant schema*.
//!
//! A function that bugs change gets one more body for each. With no switch on, it runs the body that it had.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Write,
    ops::Range,
    path::Path,
};

use anyhow::{Context, Result, ensure};
use syn::{spanned::Spanned, visit::Visit};

use crate::list::{Bug, EditedFile};

/// The variable of the environment that names the bug to switch on.
pub const SWITCH: &str = "PLANTED_BUG";

/// The changes to each file, by its path under `crates/`.
#[derive(Default)]
pub struct Switches(BTreeMap<String, FileSwitches>);

#[derive(Default)]
struct FileSwitches {
    /// The key is where the function's sound body starts.
    functions: BTreeMap<usize, Function>,
    additions: BTreeSet<String>,
}

struct Function {
    sound: Part,
    /// Each is a bug's name, and the body that the function has with that bug.
    variants: Vec<(String, String)>,
}

/// A stretch of a file that a bug may change.
#[derive(Clone)]
struct Part {
    bytes: Range<usize>,
    kind: Kind,
}

#[derive(Clone, PartialEq)]
enum Kind {
    Body,
    /// The body of a function that returns `impl Iterator`, so that each variant has a type of its own.
    IteratorBody,
    /// The whole definition of the constant with this name.
    Constant(String),
}

impl Switches {
    /// Adds nothing if any of the bug's edits does not fit.
    pub fn add(&mut self, bug: &Bug, tree: &Path) -> Result<()> {
        let mut changes = Vec::new();
        for (path, file) in bug.edited_files(tree)? {
            changes.push((path, changed_bodies(&file).with_context(|| path.to_owned())?));
        }
        for (path, bodies) in changes {
            let functions = &mut self.0.entry(path.into()).or_default().functions;
            for (sound, body) in bodies {
                let function = functions.entry(sound.bytes.start).or_insert(Function { sound, variants: Vec::new() });
                function.variants.push((bug.name.clone(), body));
            }
        }
        for (path, items) in &bug.adds {
            self.0.entry(path.clone()).or_default().additions.insert(items.clone());
        }
        Ok(())
    }

    /// Gives the contents of the file at `path` in the tree with its switches, given those without.
    pub fn apply(&self, path: &str, sound: Vec<u8>) -> Result<Vec<u8>> {
        let Some(file) = path.strip_prefix("crates/").and_then(|path| self.0.get(path)) else { return Ok(sound) };
        let mut text = String::from_utf8(sound)?;
        for Function { sound, variants } in file.functions.values().rev() {
            let body = text[sound.bytes.clone()].to_owned();
            let body = variants.iter().fold(body, |off, (bug, on)| switch(&sound.kind, bug, on, &off));
            text.replace_range(sound.bytes.clone(), &body);
        }
        file.additions.iter().try_for_each(|items| writeln!(text, "{items}"))?;
        // Forced inlining would multiply the variants of functions that call each other, and take many minutes.
        let text = text.replace("#[inline(always)]", "#[inline]");
        // A bug leaves variables unused, and the warnings would bury an error.
        Ok(format!("#![allow(warnings)] {text}").into())
    }
}

/// Gives a block that runs the block `on` if the bug is switched on, and otherwise the block `off`.
fn switch(kind: &Kind, bug: &str, on: &str, off: &str) -> String {
    let choice = match kind {
        Kind::IteratorBody => format!(
            "let (on, off) = if *IS_ON {{ (Some({on}), None) }} else {{ (None, Some({off})) }};
            on.into_iter().flatten().chain(off.into_iter().flatten())"
        ),
        _ => format!("if *IS_ON {on} else {off}"),
    };
    let is_on = format!("::std::env::var({SWITCH:?}).is_ok_and(|bug| bug == {bug:?})");
    format!("{{ static IS_ON: ::std::sync::LazyLock<bool> = ::std::sync::LazyLock::new(|| {is_on});\n{choice} }}")
}

/// Gives each function that the bug changes, with its new body. A changed constant is defined again inside each of
/// the file's functions that names it.
fn changed_bodies(EditedFile { sound, edited }: &EditedFile) -> Result<Vec<(Part, String)>> {
    let (before, after) = (Parts::of(sound)?, Parts::of(edited)?);
    ensure!(
        before.surroundings(sound) == after.surroundings(edited),
        "an edit may change only the bodies of functions, and constants; put new items in `adds`"
    );
    let pairs = || before.0.iter().zip(&after.0).map(|(old, new)| (old, &edited[new.bytes.clone()]));
    let is_changed = |old: &Part, new: &str| sound[old.bytes.clone()] != *new;
    let constants = Vec::from_iter(pairs().filter_map(|(old, new)| match &old.kind {
        Kind::Constant(name) if is_changed(old, new) => Some((name, new)),
        _ => None,
    }));
    let mut bodies = Vec::new();
    for (old, new) in pairs().filter(|(old, _)| !matches!(old.kind, Kind::Constant(_))) {
        let shadows = String::from_iter(constants.iter().filter(|(name, _)| new.contains(*name)).map(|it| it.1));
        if is_changed(old, new) || !shadows.is_empty() {
            bodies.push((old.clone(), format!("{{ {shadows} {new} }}")));
        }
    }
    ensure!(!bodies.is_empty(), "the edits change no function of this file");
    Ok(bodies)
}

/// The parts of a file, in order.
struct Parts(Vec<Part>);

impl Parts {
    fn of(text: &str) -> Result<Parts> {
        let mut parts = Parts(Vec::new());
        parts.visit_file(&syn::parse_file(text)?);
        // The parser would otherwise keep every text that it has seen.
        proc_macro2::extra::invalidate_current_thread_spans();
        Ok(parts)
    }

    /// Gives the text before, between and after the parts.
    fn surroundings<'a>(&self, text: &'a str) -> Vec<&'a str> {
        let starts = [0].into_iter().chain(self.0.iter().map(|part| part.bytes.end));
        let ends = self.0.iter().map(|part| part.bytes.start).chain([text.len()]);
        starts.zip(ends).map(|(start, end)| text[start..end].trim()).collect()
    }

    fn add_function(&mut self, signature: &syn::Signature, body: &syn::Block) {
        let output = signature.output.span().source_text().unwrap_or_default();
        let is_iterator = output.starts_with("-> impl") && output.contains("Iterator<");
        let kind = if is_iterator { Kind::IteratorBody } else { Kind::Body };
        self.0.push(Part { bytes: body.brace_token.span.join().byte_range(), kind });
    }
}

impl Visit<'_> for Parts {
    fn visit_item_fn(&mut self, function: &syn::ItemFn) {
        self.add_function(&function.sig, &function.block);
    }

    fn visit_impl_item_fn(&mut self, function: &syn::ImplItemFn) {
        self.add_function(&function.sig, &function.block);
    }

    fn visit_trait_item_fn(&mut self, function: &syn::TraitItemFn) {
        function.default.iter().for_each(|body| self.add_function(&function.sig, body));
    }

    fn visit_item_const(&mut self, constant: &syn::ItemConst) {
        let bytes = constant.const_token.span.byte_range().start..constant.semi_token.span.byte_range().end;
        self.0.push(Part { bytes, kind: Kind::Constant(constant.ident.to_string()) });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SOUND: &str = "const MAX: u8 = 1;\nfn limit() -> u8 { MAX }\nimpl It { fn other(&self) -> u8 { 2 } }";

    fn bodies(find: &str, replacement: &str) -> Result<Vec<String>> {
        let file = EditedFile { sound: SOUND.into(), edited: SOUND.replace(find, replacement) };
        Ok(changed_bodies(&file)?.into_iter().map(|(_, body)| body).collect())
    }

    #[test]
    fn a_bug_changes_only_the_functions_that_it_edits_or_whose_constant_it_does() {
        assert_eq!(bodies("2", "3").unwrap(), ["{  { 3 } }"]);
        assert_eq!(bodies("1", "9").unwrap(), ["{ const MAX: u8 = 9; { MAX } }"]);
    }

    #[test]
    fn an_edit_that_no_switch_can_make_is_refused() {
        assert!(bodies("&self) -> u8 { 2", "self) -> u8 { 3").is_err());
    }

    #[test]
    fn every_bug_still_fits_the_code() {
        let (tree, mut switches) = (crate::original_tree().unwrap(), Switches::default());
        let misfit = |bug: Bug| switches.add(&bug, &tree).err().map(|error| format!("{}: {error:#}", bug.name));
        let misfits: Vec<String> = crate::list::bugs(&tree).unwrap().into_iter().filter_map(misfit).collect();
        assert!(misfits.is_empty(), "{}", misfits.join("\n"));
    }
}
