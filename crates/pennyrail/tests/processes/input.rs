//! Input that is not understood is refused, on every route.

use std::{
    io::{Read, Write},
    net::TcpStream,
};

use serde_json::Value;

use crate::harness::{Bench, wallet};

const PAYMENT: &str = r#"{"from": "reserve:PNY", "to": "1001", "amount": 5}"#;

#[test]
fn every_route_refuses_the_parameters_and_the_body_that_it_would_not_read() {
    let bench = Bench::start(1);
    let description: Value = http::description().parse().unwrap();
    let assert_refused = |request: String, body: &str, why: &str| {
        let (status, problem) = bench.http(0, &bench.cluster.admin, &request, body);
        assert!(status == 400 && problem["detail"].as_str().unwrap().contains(why), "{request}: {problem}");
    };
    // An escaped id takes the router, and not the fast path.
    for account in ["1001", "%31001"] {
        for (path, methods) in description["paths"].as_object().unwrap() {
            let path = path.replace("{id}", account).replace("{key}", &client::new_transfer_id().to_string());
            let path = path.replace("{code}", "PNY").replace("{name}", "n1");
            for (method, operation) in methods.as_object().unwrap() {
                let request = format!("{} {path}", method.to_uppercase());
                assert_refused(format!("{request}?dry_run=true"), PAYMENT, "dry_run is not known");
                let parameters = operation["parameters"].as_array().into_iter().flatten();
                for name in parameters.filter(|it| it["in"] == "query").map(|it| it["name"].as_str().unwrap()) {
                    assert_refused(format!("{request}?{name}=1&{name}=1"), "", "is repeated");
                }
                if operation["requestBody"].is_null() {
                    assert_refused(request, r#"{"amount": 1}"#, "takes no body");
                }
            }
        }
    }
    for (request, body) in
        [("accounts/1001?", ""), ("accounts/1001", "{ }"), ("audit", "null"), ("changes?&limit=1&", "")]
    {
        assert_eq!(bench.http(0, &bench.cluster.admin, &format!("GET /v1/{request}"), body).0, 200, "{request}");
    }
    assert_eq!(bench.runtime.block_on(bench.client.account(wallet())).unwrap().unwrap().sequence, 0);
}

#[test]
fn a_change_with_a_condition_that_nothing_tests_is_refused() {
    let bench = Bench::start(1);
    for (request, body) in
        [("POST /v1/transfers", PAYMENT), ("PATCH /v1/accounts/1001", r#"{"frozen": true, "version": 0}"#)]
    {
        let socket = TcpStream::connect(bench.cluster.nodes[0].http.rsplit('/').next().unwrap()).unwrap();
        let (mut stream, token) = (bench.cluster.admin.wrap(socket).unwrap(), bench.cluster.admin.secret().reveal());
        let headers = format!("Authorization: Bearer {token}\r\nIdempotency-Key: {}", client::new_transfer_id());
        let rest = format!("If-Match: \"7\"\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{body}", body.len());
        stream.write_all(format!("{request} HTTP/1.1\r\n{headers}\r\n{rest}").as_bytes()).unwrap();
        let mut response = String::new();
        _ = stream.read_to_string(&mut response);
        assert!(response.starts_with("HTTP/1.1 400") && response.contains("cannot test the condition"), "{response}");
    }
}
