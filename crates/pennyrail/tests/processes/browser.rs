//! Headless Chromium, driven by WebDriver.

use std::{
    fs,
    net::TcpListener,
    path::Path,
    process::{Command, Stdio},
};

use base64::{Engine, prelude::BASE64_STANDARD};
use serde_json::{Value, json};

use crate::harness::{Running, eventually};

const FLAGS: &str = "--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking \
                     --disable-component-update --disable-sync --hide-scrollbars --no-proxy-server";
const DESKTOP_WIDTH: u64 = 1280;
/// Swallows every click until one hits an element that matches.
const AIM: &str = "window.aim = arguments[0]; addEventListener('click', window.sight ??= (event) => { \
                   if (window.aim == null || event.target.closest(window.aim)) return window.aim = null; \
                   event.stopPropagation(); event.preventDefault() }, true)";

pub struct Browser {
    agent: ureq::Agent,
    session: String,
    width: u64,
    _driver: Running,
}

impl Browser {
    pub fn open(url: &str) -> Browser {
        let port = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
        let driver = Running::spawn(Command::new("chromedriver").arg(format!("--port={port}")).stderr(Stdio::null()));
        let agent = ureq::Agent::config_builder().http_status_as_error(false).proxy(None).build().into();
        let mut browser = Browser {
            agent,
            session: format!("http://127.0.0.1:{port}/session"),
            width: DESKTOP_WIDTH,
            _driver: driver,
        };

        let as_root = rustix::process::geteuid().is_root().then_some("--no-sandbox");
        let flags: Vec<_> = FLAGS.split(' ').chain(as_root).collect();
        let wanted = json!({ "goog:chromeOptions": { "args": flags }, "goog:loggingPrefs": { "browser": "SEVERE" } });
        let session = eventually(|| browser.post("", json!({ "capabilities": { "alwaysMatch": wanted } })));
        browser.session += &format!("/{}", session["sessionId"].as_str().unwrap());
        browser.resize(900);
        browser.post("/url", json!({ "url": url })).unwrap();
        browser
    }

    /// Clicks as a person would, so it waits until the element is there, enabled, and not covered. If a new status moves it
    /// between the aim and the click, that click does nothing, and it aims again.
    #[track_caller]
    pub fn click(&self, selector: &str) {
        let run = |script| self.post("/execute/sync", json!({ "script": script, "args": [selector] }));
        eventually(|| {
            run(AIM)?;
            self.post(&format!("{}/click", self.find(&format!("{selector}:enabled"))?), json!({}))?;
            // A script would dismiss the question.
            let asks = self.agent.get(format!("{}/alert/text", self.session)).call().ok()?.status().is_success();
            (asks || run("return window.aim == null")? == true).then_some(())
        });
    }

    #[track_caller]
    pub fn type_into(&self, selector: &str, text: &str) {
        eventually(|| self.post(&format!("{}/value", self.find(selector)?), json!({ "text": text })));
    }

    pub fn confirm(&self) {
        eventually(|| self.post("/alert/accept", json!({})));
    }

    /// Evaluates JavaScript on each element that matches, which it calls `it`.
    pub fn each(&self, selector: &str, expression: &str) -> Vec<Value> {
        let script = format!("return [...document.querySelectorAll(arguments[0])].map(it => {expression})");
        serde_json::from_value(self.post("/execute/sync", json!({ "script": script, "args": [selector] })).unwrap())
            .unwrap()
    }

    /// Waits until an element that matches shows all of these words, and gives its text.
    #[track_caller]
    pub fn wait_for(&self, selector: &str, words: &[&str]) -> String {
        let texts = || self.each(selector, "it.innerText").into_iter().filter_map(|text| Some(text.as_str()?.into()));
        eventually(|| texts().find(|text: &String| words.iter().all(|word| text.contains(word))))
    }

    /// Script errors, and whatever the page's security policy refused. A request that got an error status is neither.
    pub fn errors(&self) -> Vec<Value> {
        let entries: Vec<Value> =
            serde_json::from_value(self.post("/se/log", json!({ "type": "browser" })).unwrap()).unwrap();
        entries.into_iter().filter(|entry| entry["source"] != "network").collect()
    }

    /// Of the whole page, into `tmp` in the target folder.
    pub fn screenshot(&self, name: &str) {
        self.resize(self.each("body", "it.offsetHeight")[0].as_u64().unwrap().max(600));
        self.each(".shard", "it.getAnimations().forEach(animation => animation.finish())");
        let png = BASE64_STANDARD.decode(self.devtools("Page.captureScreenshot", json!({}))["data"].as_str().unwrap());
        fs::write(Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("dashboard-{name}.png")), png.unwrap()).unwrap();
    }

    pub fn set_width(&mut self, width: u64) {
        self.width = width;
        self.resize(900);
    }

    pub fn prefer_dark(&self) {
        let features = json!([{ "name": "prefers-color-scheme", "value": "dark" }]);
        self.devtools("Emulation.setEmulatedMedia", json!({ "features": features }));
    }

    fn resize(&self, height: u64) {
        let screen = json!({ "width": self.width, "height": height, "deviceScaleFactor": 1, "mobile": false });
        self.devtools("Emulation.setDeviceMetricsOverride", screen);
    }

    fn devtools(&self, command: &str, params: Value) -> Value {
        self.post("/goog/cdp/execute", json!({ "cmd": command, "params": params })).unwrap()
    }

    fn find(&self, selector: &str) -> Option<String> {
        let found = self.post("/element", json!({ "using": "css selector", "value": selector }))?;
        Some(format!("/element/{}", found.as_object()?.values().next()?.as_str()?))
    }

    fn post(&self, path: &str, body: Value) -> Option<Value> {
        let mut response = self.agent.post(format!("{}{path}", self.session)).send_json(body).ok()?;
        let mut answer: Value = response.body_mut().read_json().ok()?;
        response.status().is_success().then(|| answer["value"].take())
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        if std::thread::panicking() {
            println!("{}", self.post("/se/log", json!({ "type": "browser" })).unwrap_or_default());
            let script = json!({ "script": "return document.body.innerText", "args": [] });
            println!("{}", self.post("/execute/sync", script).unwrap_or_default());
        }
        _ = self.agent.delete(&self.session).call();
    }
}
