//! Headless Chromium or Firefox, driven over WebDriver with real clicks and keys.

use std::{
    fs,
    io::{BufRead, BufReader},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    time::SystemTime,
};

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};

use super::{http_client, wait_for};

pub struct Browser {
    driver: Child,
    http: reqwest::blocking::Client,
    session: String,
}

impl Browser {
    pub fn open(url: &str) -> Browser {
        let args = [
            "--headless",
            "--no-sandbox",
            "--window-size=1440,1150",
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
        ];
        let wanted = json!({"goog:chromeOptions": {"args": args}});
        Browser::start(&mut Command::new("chromedriver"), "started successfully", wanted, url)
    }

    /// It can do nothing that takes [`Browser::devtools`].
    pub fn firefox(url: &str) -> Browser {
        let installed = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../target/firefox/bin");
        let wanted = json!({"moz:firefoxOptions": {
            "binary": installed.join("FirefoxApp/firefox"),
            "args": ["--headless", "--width=1440", "--height=1150"],
            "prefs": {"network.dns.disabled": true},
        }});
        let mut driver = Command::new(installed.join("geckodriver"));
        Browser::start(driver.arg("--websocket-port=0"), "Listening on", wanted, url)
    }

    /// The driver names its port at the end of a line that has `ready`.
    fn start(driver: &mut Command, ready: &str, mut wanted: Value, url: &str) -> Browser {
        let driver = driver.arg("--port=0").stdout(Stdio::piped()).spawn();
        let mut driver = driver.expect("`scripts/test` installs the browsers");
        let mut said = BufReader::new(driver.stdout.take().unwrap()).lines().map_while(Result::ok);
        let started = said.find(|line| line.contains(ready)).unwrap();
        std::thread::spawn(|| said.for_each(drop));
        let port = started.trim_end_matches('.').rsplit([' ', ':']).next().unwrap();
        let session = format!("http://127.0.0.1:{port}/session");
        let mut browser = Browser { driver, http: http_client(), session };

        wanted["acceptInsecureCerts"] = true.into();
        let begun = browser.post("", json!({"capabilities": {"alwaysMatch": wanted}})).unwrap();
        browser.session += &format!("/{}", begun["sessionId"].as_str().unwrap());
        browser.visit(url);
        browser
    }

    pub fn visit(&self, url: &str) {
        self.post("/url", json!({"url": url})).unwrap();
    }

    pub fn back(&self) {
        self.post("/back", json!({})).unwrap();
    }

    fn post(&self, path: &str, body: Value) -> Result<Value, Value> {
        answer(self.http.post(format!("{}{path}", self.session)).json(&body))
    }

    fn get(&self, path: &str) -> Result<Value, Value> {
        answer(self.http.get(format!("{}{path}", self.session)))
    }

    /// The path of the first element that a CSS selector finds.
    fn find(&self, selector: &str) -> Option<String> {
        let found = self.post("/element", json!({"using": "css selector", "value": selector}));
        Some(format!("/element/{}", found.ok()?.as_object()?.values().next()?.as_str()?))
    }

    #[track_caller]
    fn act(&self, selector: &str, action: &str, body: Value) {
        let act = || self.post(&format!("{}/{action}", self.find(selector)?), body.clone()).ok();
        wait_for(&format!("{action} on {selector}"), act);
    }

    /// Aims anew, as the page takes no second click on one spot.
    #[track_caller]
    pub fn click(&self, selector: &str) {
        let away = [1, 0].map(|x| json!({"type": "pointerMove", "x": x, "y": 0}));
        let mouse = json!({"type": "pointer", "id": "mouse", "actions": away});
        self.post("/actions", json!({"actions": [mouse]})).unwrap();
        self.act(selector, "click", json!({}));
    }

    /// The middle of an element, once it can be seen.
    #[track_caller]
    pub fn spot_of(&self, selector: &str) -> [f64; 2] {
        let middle = format!(
            "(it => {{
                if (!it?.checkVisibility()) return null;
                it.scrollIntoView({{block: 'nearest'}});
                const {{x, y, width, height}} = it.getBoundingClientRect();
                return [x + width / 2, y + height / 2];
            }})(document.querySelector({selector:?}))"
        );
        wait_for(&format!("{selector} is shown"), || {
            serde_json::from_value(self.eval(&middle)).ok()
        })
    }

    /// Clicks on whatever is there. `nth` is 2 if the system takes it for a double click's second.
    /// `when` is the click's own time, so that a busy machine can't make a double click slower.
    pub fn click_at(&self, [x, y]: [f64; 2], nth: u8, when: SystemTime) {
        let timestamp = when.duration_since(SystemTime::UNIX_EPOCH).unwrap().as_secs_f64();
        for step in ["mousePressed", "mouseReleased"] {
            let event = json!({"type": step, "x": x, "y": y, "button": "left", "clickCount": nth, "timestamp": timestamp});
            self.devtools("Input.dispatchMouseEvent", event);
        }
    }

    /// Types into a field, and presses Enter.
    #[track_caller]
    pub fn enter(&self, selector: &str, text: &str) {
        self.act(selector, "clear", json!({}));
        self.act(selector, "value", json!({"text": format!("{text}\u{e007}")}));
    }

    /// In one look. [`Browser::text`] takes two, and the page may be redrawn between them.
    pub fn has(&self, selector: &str) -> bool {
        self.find(selector).is_some()
    }

    /// As far as it can be seen.
    pub fn text(&self, selector: &str) -> Option<String> {
        Some(self.get(&format!("{}/text", self.find(selector)?)).ok()?.as_str()?.into())
    }

    #[track_caller]
    pub fn sees(&self, selector: &str, words: &str) {
        let look = || self.text(selector).filter(|text| text.contains(words));
        wait_for(&format!("{selector} says {words:?}"), look);
    }

    /// Runs a script in the page.
    pub fn run(&self, script: &str) {
        self.post("/execute/sync", json!({"script": script, "args": []})).unwrap();
    }

    /// The value of an expression in the page.
    pub fn eval(&self, expression: &str) -> Value {
        let script = format!("return {expression}");
        self.post("/execute/sync", json!({"script": script, "args": []})).unwrap()
    }

    /// Sends a command of Chrome's DevTools protocol.
    pub fn devtools(&self, command: &str, params: Value) {
        self.post("/goog/cdp/execute", json!({"cmd": command, "params": params})).unwrap();
    }

    /// Drags a file or a folder from the desktop onto the page.
    pub fn drop_in(&self, path: &Path) {
        self.drop_all(&[path.into()]);
    }

    pub fn drop_all(&self, paths: &[PathBuf]) {
        for step in ["dragEnter", "dragOver", "drop"] {
            let data = json!({"items": [], "files": paths, "dragOperationsMask": 1});
            let event = json!({"type": step, "x": 700, "y": 30, "data": data});
            self.devtools("Input.dispatchDragEvent", event);
        }
    }

    /// Chooses a file or a folder in an input's dialog.
    #[track_caller]
    pub fn choose(&self, selector: &str, path: &Path) {
        self.act(selector, "value", json!({"text": path}));
    }

    /// Says yes to the page's question.
    pub fn confirm(&self) {
        wait_for("the page asks", || self.post("/alert/accept", json!({})).ok());
    }

    /// Says no to the page's question, and gives that.
    pub fn decline(&self) -> Value {
        let question = wait_for("the page asks", || self.get("/alert/text").ok());
        self.post("/alert/dismiss", json!({})).unwrap();
        question
    }

    pub fn reload(&self) {
        self.post("/refresh", json!({})).unwrap();
    }

    /// What the page has logged since the last call: exceptions, and whatever failed to load.
    pub fn complaints(&self) -> Vec<Value> {
        serde_json::from_value(self.post("/se/log", json!({"type": "browser"})).unwrap()).unwrap()
    }

    /// Saves `target/tmp/NAME.png`.
    pub fn screenshot(&self, name: &str) {
        let png = BASE64_STANDARD.decode(self.get("/screenshot").unwrap().as_str().unwrap());
        let path = Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("{name}.png"));
        fs::write(path, png.unwrap()).unwrap();
    }
}

fn answer(request: reqwest::blocking::RequestBuilder) -> Result<Value, Value> {
    let response = request.send().unwrap();
    let worked = response.status().is_success();
    let value = response.json::<Value>().unwrap()["value"].take();
    if worked { Ok(value) } else { Err(value) }
}

impl Drop for Browser {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}", self.text("body").unwrap_or_default());
        }
        self.http.delete(&self.session).send().ok();
        self.driver.kill().and_then(|()| self.driver.wait()).ok();
    }
}
