//! Keeps `node` and `server` in layers. Each crate's `lib.rs` documents its layers in a table, top first, and a module
//! may refer only to modules in the rows below its own. Nor may files import each other in a cycle. Outside `node`,
//! what a file takes from a module that contains it does not count.
//! Unit tests and comments are exempt.
//!
//! The check reads source text. It relies on `rustfmt`'s layout, and on unit tests being last in their file.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::Path,
};

/// The text of each source file, by its path under `src`.
type Sources = BTreeMap<String, String>;

/// Whether a file imports a module that contains it, by taking that module's items or exports.
#[derive(Clone, Copy, PartialEq)]
enum Parents {
    Count,
    Exempt,
}

#[test]
fn the_node_imports_only_downward() {
    assert_eq!(violations(&read_crate("node")), [""; 0]);
}

#[test]
fn the_server_imports_only_downward() {
    assert_eq!(violations(&read_crate("server")), [""; 0]);
}

#[test]
fn files_import_each_other_in_no_cycle() {
    for entry in fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("..")).unwrap() {
        let name = entry.unwrap().file_name().into_string().unwrap();
        let parents = if name == "node" { Parents::Count } else { Parents::Exempt };
        assert_eq!(files_in_cycles(&read_crate(&name), parents), [""; 0], "in {name}");
    }
}

#[test]
fn a_cycle_is_found_by_any_form_of_path() {
    let count_with = |part: &str, leaf: &str, parents| {
        let files = [
            ("lib.rs", "\npub use hub::Hub;"),
            ("hub/mod.rs", "fn f() { part::g() }"),
            ("hub/part.rs", part),
            ("hub/leaf.rs", leaf),
        ];
        files_in_cycles(&Sources::from(files.map(|(path, text)| (path.into(), text.into()))), parents).len()
    };
    assert_eq!(count_with("use super::{Hub, leaf};", "use crate::Hub;", Parents::Exempt), 0);
    assert_eq!(count_with("use super::leaf;", "use crate::hub::part::A;", Parents::Exempt), 2);
    let count = |part| count_with(part, "", Parents::Count);
    assert_eq!(count("use super::leaf::{A, B}; use wire::hub;"), 0);
    assert_eq!(count("use super::{leaf::{A, B}, Hub};"), 2);
    assert_eq!(count("use crate::{\n    hub::{Hub, leaf::A},\n};"), 2);
    assert_eq!(count("fn g() { crate::Hub::new() }"), 2);
}

#[test]
fn every_way_of_reaching_upward_is_found() {
    let lib = "//! | layer | modules |\n//! | --- | --- |\n//! | top | `high` |\n//! | bottom | `low`, `peer` |\n\
               pub use high::{Exported, inner::Nested};";
    let count = |path: &str, text: &str| {
        violations(&Sources::from([("lib.rs".into(), lib.into()), (path.into(), text.into())])).len()
    };
    assert_eq!(count("high.rs", "use crate::{low::{A, high}, peer};"), 0);
    assert_eq!(count("low/part.rs", "use super::Exported; // crate::high"), 0);
    assert_eq!(count("low.rs", "use crate::{\n    low::{A, B},\n    high::C,\n};"), 1);
    assert_eq!(count("low.rs", "fn f() { crate::high::g() }"), 1);
    assert_eq!(count("low.rs", "use crate::{Exported, Nested};"), 2);
    assert_eq!(count("low.rs", "use crate::peer;"), 1);
    assert_eq!(count("low.rs", "use crate::*;"), 1);
    assert_eq!(count("low/mod.rs", "use super::high;"), 1);
    assert_eq!(count("low/part.rs", "use super::super::high;"), 1);
    assert_eq!(count("unlisted.rs", ""), 1);
}

fn violations(sources: &Sources) -> Vec<String> {
    let lib = &sources["lib.rs"];
    let rows = rows(lib);
    let exports = exports(lib);
    let mut violations = BTreeSet::new();
    for (path, text) in sources.iter().filter(|(path, _)| *path != "lib.rs") {
        let module_path = module_of(path);
        let module = module_path[0].as_str();
        let Some(own_row) = rows.get(module) else {
            violations.insert(format!("`{module}` is missing from the table of layers in lib.rs"));
            continue;
        };
        let code = without_comments_or_tests(text);
        for name in names_from_root(&code, module_path.len()) {
            let target = exports.get(name).copied().unwrap_or(name);
            if name == "*" || target != module && rows.get(target).is_some_and(|row| row <= own_row) {
                violations.insert(format!("{path} uses `crate::{name}`, which is not in a layer below `{module}`"));
            }
        }
    }
    Vec::from_iter(violations)
}

/// What is left once every file has been peeled off that imports none of the rest, or is imported by none.
fn files_in_cycles(sources: &Sources, parents: Parents) -> Vec<&str> {
    let files = BTreeMap::from_iter(sources.keys().map(|file| (module_of(file), file.as_str())));
    let exports = match parents {
        Parents::Count => Vec::from_iter(sources["lib.rs"].split("\npub use ").skip(1).flat_map(paths)),
        Parents::Exempt => Vec::new(),
    };
    let mut imports = BTreeSet::new();
    for (module, &file) in &files {
        for path in paths(&without_comments_or_tests(&sources[file])) {
            let ups = path.iter().take_while(|name| *name == "super").count();
            let path = match path[0].as_str() {
                "crate" => path[1..].to_vec(),
                "self" => [module, &path[1..]].concat(),
                _ => [&module[..module.len() - ups], &path[ups..]].concat(),
            };
            let path = exports.iter().find(|export| export.last() == path.first()).unwrap_or(&path);
            let target = (1..=path.len()).rev().find_map(|length| files.get_key_value(&path[..length]));
            let counts =
                |target: &Vec<_>| target != module && (parents == Parents::Count || !module.starts_with(target));
            imports.extend(target.filter(|(target, _)| counts(target)).map(|(_, &target)| (file, target)));
        }
    }
    loop {
        let (importers, imported): (BTreeSet<_>, BTreeSet<_>) = imports.iter().copied().unzip();
        if importers == imported {
            return Vec::from_iter(importers);
        }
        imports.retain(|(from, to)| imported.contains(from) && importers.contains(to));
    }
}

fn module_of(file: &str) -> Vec<String> {
    file.trim_end_matches(".rs").trim_end_matches("/mod").split('/').map(String::from).collect()
}

/// Every path of two or more names, with the braces of imports multiplied out.
fn paths(code: &str) -> Vec<Vec<String>> {
    let (mut paths, mut path, mut open_braces) = (Vec::new(), Vec::new(), Vec::new());
    let mut rest = code.trim_start();
    while let Some(character) = rest.chars().next() {
        let name = first_name(rest);
        rest = &rest[name.len().max(character.len_utf8())..];
        path.push(name.to_string());
        if let Some(after) = rest.strip_prefix("::{") {
            open_braces.push(path.clone());
            rest = after;
        } else if let Some(after) = rest.strip_prefix("::") {
            rest = after;
        } else {
            if character == '}' {
                open_braces.pop();
            } else if !name.is_empty() && path.len() > 1 {
                paths.push(path);
            }
            path = open_braces.last().cloned().unwrap_or_default();
        }
        rest = rest.trim_start();
    }
    paths
}

/// Each module's row in the table whose heading starts with "layer". The modules are in its second column.
fn rows(lib: &str) -> BTreeMap<&str, usize> {
    let table = lib.lines().skip_while(|line| !line.starts_with("//! | layer |"));
    let mut rows = BTreeMap::new();
    for (row, line) in table.take_while(|line| line.starts_with("//! |")).enumerate() {
        let modules = line.split('|').nth(2).expect("a row of the table of layers has no second column");
        rows.extend(modules.split('`').skip(1).step_by(2).map(|module| (module, row)));
    }
    rows
}

/// The module that each name re-exported by `lib.rs` comes from.
fn exports(lib: &str) -> BTreeMap<&str, &str> {
    let mut exports = BTreeMap::new();
    for statement in lib.split("\npub use ").skip(1).filter_map(|rest| rest.split(';').next()) {
        let module = first_name(statement);
        let leaves = statement.split([',', '{', '}']).filter_map(|path| path.rsplit("::").next());
        exports.extend(leaves.map(|leaf| (leaf.trim(), module)));
    }
    exports
}

/// The names that code takes from the crate's root. `depth` is the number of `super`s that lead there.
fn names_from_root(code: &str, depth: usize) -> BTreeSet<&str> {
    let up_to_root = "super::".repeat(depth);
    let paths = code.split("crate::").skip(1).chain(code.split(up_to_root.as_str()).skip(1));
    let mut names = BTreeSet::new();
    for path in paths {
        if !path.starts_with('{') {
            names.insert(first_name(path));
            continue;
        }
        let mut nesting = 0;
        for (at, character) in path.char_indices() {
            nesting += i32::from(character == '{') - i32::from(character == '}');
            match (nesting, character) {
                (0, _) => break,
                (1, '{' | ',') => _ = names.insert(first_name(&path[at + 1..])),
                _ => {}
            }
        }
    }
    // A trailing comma gives an empty name.
    names.remove("");
    names
}

fn first_name(path: &str) -> &str {
    path.trim_start().split(|it: char| !it.is_alphanumeric() && it != '_' && it != '*').next().unwrap_or("")
}

fn without_comments_or_tests(text: &str) -> String {
    let code = text.split("#[cfg(test)]\nmod tests {").next().unwrap_or(text);
    Vec::from_iter(code.lines().filter_map(|line| line.split("//").next())).join("\n")
}

fn read_crate(name: &str) -> Sources {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("..").join(name).join("src");
    let mut sources = Sources::new();
    let mut unread = vec![root.clone()];
    while let Some(path) = unread.pop() {
        if ["tests", "tests.rs", "testing.rs"].iter().any(|for_tests| path.ends_with(for_tests)) {
            continue;
        } else if path.is_dir() {
            unread.extend(fs::read_dir(&path).unwrap().map(|entry| entry.unwrap().path()));
        } else if path.extension().is_some_and(|extension| extension == "rs") {
            let name = path.strip_prefix(&root).unwrap().display().to_string();
            sources.insert(name, fs::read_to_string(&path).unwrap());
        }
    }
    sources
}
