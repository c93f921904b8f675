//! Refuses the parts of a request that its route would not read.
//!
//! **Invariant:** a request is carried out only if all that it asks is understood. A route takes the parameters and the body that
//! the API's description gives it, so a new route takes nothing that it does not describe.

use std::{collections::HashMap, sync::LazyLock};

use utoipa::{
    OpenApi,
    openapi::{
        PathItem,
        path::{Operation, ParameterIn},
    },
};

use crate::{Api, Problem};

/// Each makes a change depend on a condition, which no route tests.
const PRECONDITIONS: [&str; 3] = ["if-match", "if-none-match", "if-unmodified-since"];

/// What one method of one route reads.
struct Inputs {
    method: &'static str,
    parameters: Vec<String>,
    has_body: bool,
}

/// A described path's operations, each with its method.
pub(crate) fn operations(item: &mut PathItem) -> impl Iterator<Item = (&'static str, &mut Operation)> {
    let operations = [&mut item.get, &mut item.put, &mut item.post, &mut item.patch, &mut item.delete];
    let all = ["GET", "PUT", "POST", "PATCH", "DELETE"].into_iter().zip(operations);
    all.filter_map(|(method, operation)| Some((method, operation.as_mut()?)))
}

fn methods_of(route: &str) -> Option<&'static [Inputs]> {
    static ROUTES: LazyLock<HashMap<String, Vec<Inputs>>> = LazyLock::new(|| {
        let routes = Api::openapi().paths.paths.into_iter().map(|(route, mut item)| {
            let inputs = operations(&mut item).map(|(method, operation)| {
                let parameters = operation.parameters.iter().flatten();
                let in_query = parameters.filter(|it| it.parameter_in == ParameterIn::Query);
                let parameters = in_query.map(|it| it.name.clone()).collect();
                Inputs { method, parameters, has_body: operation.request_body.is_some() }
            });
            (route, inputs.collect())
        });
        routes.collect()
    });
    ROUTES.get(route).map(Vec::as_slice)
}

fn described(method: &str, route: &str) -> Option<&'static Inputs> {
    let method = if method == "HEAD" { "GET" } else { method };
    methods_of(route)?.iter().find(|inputs| inputs.method == method)
}

/// Whether the route is described without this method. Such a request gets 405, whatever else it has.
pub(crate) fn lacks_method(method: &str, route: &str) -> bool {
    methods_of(route).is_some() && described(method, route).is_none()
}

fn is_read(method: &str) -> bool {
    matches!(method, "GET" | "HEAD")
}

/// Checks a request's query, and the names of its `headers`.
pub(crate) fn check_head<'a>(
    method: &str,
    route: &str,
    query: Option<&str>,
    mut headers: impl Iterator<Item = &'a str>,
) -> Result<(), Problem> {
    let is_precondition = |name: &&str| PRECONDITIONS.iter().any(|it| name.eq_ignore_ascii_case(it));
    if !is_read(method)
        && let Some(name) = headers.find(is_precondition)
    {
        return Err(Problem::invalid(format!("this request cannot test the condition in {name}; leave it out")));
    }
    let Some(query) = query else { return Ok(()) };
    let (known, mut seen) = (described(method, route).map_or(&[][..], |inputs| &inputs.parameters), Vec::new());
    for (name, _) in pairs(query) {
        if !known.iter().any(|it| it == name) {
            let takes = if known.is_empty() { "none".into() } else { known.join(", ") };
            return Err(Problem::invalid(format!("the parameter {name:.40} is not known; this request takes {takes}")));
        } else if seen.contains(&name) {
            return Err(Problem::invalid(format!("the parameter {name} is repeated; give it once")));
        }
        seen.push(name);
    }
    Ok(())
}

/// A query's names, each with its value.
pub(crate) fn pairs(query: &str) -> impl Iterator<Item = (&str, &str)> {
    query.split('&').filter(|pair| !pair.is_empty()).map(|pair| pair.split_once('=').unwrap_or((pair, "")))
}

/// Of the routes that are not described, only a drill's controls read a body.
pub(crate) fn reads_body(method: &str, route: &str) -> bool {
    described(method, route).map_or(!is_read(method), |inputs| inputs.has_body)
}

/// Checks the body of a request that reads none. Generated clients send an empty object or a null, which asks for nothing.
pub(crate) fn check_unread(body: &[u8]) -> Result<(), Problem> {
    let is_empty = body.trim_ascii().is_empty()
        || serde_json::from_slice::<Option<serde_json::Map<_, _>>>(body)
            .is_ok_and(|it| it.is_none_or(|it| it.is_empty()));
    is_empty.then_some(()).ok_or_else(|| Problem::invalid("this request takes no body; leave it out"))
}
