//! A real headless Chromium, driven over WebDriver. `chromedriver` finds the browser by itself.

use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use weir_harness::{Ports, http_get, wait_for};

/// With these it asks nothing of the internet.
const FLAGS: &str = "--headless --disable-gpu --disable-quic --no-first-run --disable-sync \
    --disable-background-networking --disable-component-update --no-proxy-server \
    --disable-dev-shm-usage --window-size=1440,1000";
const ELEMENT: &str = "element-6066-11e4-a52e-4f735466cecf";

/// Dropping it closes it.
pub struct Browser {
    driver: Child,
    session: String,
    _ports: Ports,
}

impl Browser {
    pub fn start() -> Result<Browser> {
        let ports = Ports::claim(1)?;
        let address = ports.address(0);
        let mut command = Command::new("chromedriver");
        command.arg(format!("--port={}", address.port())).stdout(Stdio::null());
        let driver = command.spawn().context("run `scripts/prerequisites browser`")?;
        let session = format!("http://{address}/session");
        let mut browser = Browser { driver, session, _ports: ports };
        wait_for("chromedriver", || http_get(address, "/status"))?;

        let mut flags: Vec<_> = FLAGS.split_whitespace().collect();
        flags.extend(rustix::process::geteuid().is_root().then_some("--no-sandbox"));
        let wanted = json!({
            "goog:chromeOptions": { "args": flags },
            "goog:loggingPrefs": { "browser": "SEVERE" },
        });
        let opened = browser.post("", json!({ "capabilities": { "alwaysMatch": wanted } }))?;
        browser.session += &format!("/{}", opened["sessionId"].as_str().context("no session")?);
        Ok(browser)
    }

    pub fn open(&self, url: &str) {
        self.post("/url", json!({ "url": url })).unwrap();
    }

    pub fn click(&self, selector: &str) {
        wait_for(selector, || self.act(selector, "click", json!({}))).unwrap();
    }

    /// Replaces the text of an input, as a person would.
    pub fn type_in(&self, selector: &str, text: &str) {
        let select_all = "\u{E009}a\u{E000}";
        self.act(selector, "value", json!({ "text": format!("{select_all}{text}") })).unwrap();
    }

    /// The texts of the visible elements that match, once they meet `condition`.
    pub fn wait(&self, selector: &str, condition: impl Fn(&[String]) -> bool) -> Vec<String> {
        let script = "return [...document.querySelectorAll(arguments[0])]
            .filter((found) => found.checkVisibility()).map((found) => found.textContent)";
        let look = || {
            let found = self.post("/execute/sync", json!({ "script": script, "args": [selector] }));
            let texts: Vec<String> = serde_json::from_value(found?)?;
            ensure!(condition(&texts), "found {texts:?}");
            Ok(texts)
        };
        wait_for(selector, look).unwrap()
    }

    /// The errors on the console since the last call: exceptions, and loads that failed or were blocked.
    pub fn errors(&self) -> Value {
        self.post("/se/log", json!({ "type": "browser" })).unwrap()
    }

    fn act(&self, selector: &str, action: &str, body: Value) -> Result<Value> {
        let found = self.post("/element", json!({ "using": "css selector", "value": selector }))?;
        let id = found[ELEMENT].as_str().context("no element")?;
        self.post(&format!("/element/{id}/{action}"), body)
    }

    fn post(&self, path: &str, body: Value) -> Result<Value> {
        let request = ureq::post(format!("{}{path}", self.session)).config().proxy(None);
        let mut response = request.http_status_as_error(false).build().send(body.to_string())?;
        let mut reply: Value = serde_json::from_str(&response.body_mut().read_to_string()?)?;
        ensure!(response.status().is_success(), "{}", reply["value"]["message"]);
        Ok(reply["value"].take())
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        let _ = ureq::delete(&self.session).config().proxy(None).build().call();
        let _ = self.driver.kill();
        let _ = self.driver.wait();
    }
}
