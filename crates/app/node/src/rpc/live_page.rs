//! The live page. Its files, from `web/`, are part of the binary.

use std::sync::Arc;

use hyper::StatusCode;
use serde_json::json;

use super::{Page, Pages};
use crate::NodeConfig;

macro_rules! files {
    ($($name:literal),* $(,)?) => {
        &[$(($name, include_str!(concat!("../../web/", $name)))),*]
    };
}

const FILES: &[(&str, &str)] = files![
    "index.html",
    "style.css",
    "icon.svg",
    "main.js",
    "rpc.js",
    "dom.js",
    "model.js",
    "lanes.js",
    "groups.js",
    "figures.js",
    "inspector.js",
    "bundle-view.js",
    "block-view.js",
    "index-view.js",
    "controls.js",
];

/// The page as the gateway with this config serves it. Only a lab node points it at any buttons.
pub(crate) fn live_page(config: &NodeConfig) -> Pages {
    let controls_port = config.lab.as_ref().and(config.rpc.controls_port);
    Arc::new(move |path| {
        let name = if path == "/" { "index.html" } else { path.strip_prefix('/')? };
        let body = match name {
            "settings.json" => json!({ "controlsPort": controls_port }).to_string(),
            _ => FILES.iter().find(|file| file.0 == name)?.1.to_owned(),
        };
        Some(Page { status: StatusCode::OK, content_type: content_type(name), body })
    })
}

fn content_type(name: &str) -> &'static str {
    match name.rsplit('.').next() {
        Some("html") => "text/html; charset=utf-8",
        Some("css") => "text/css; charset=utf-8",
        Some("svg") => "image/svg+xml",
        Some("json") => "application/json",
        _ => "text/javascript; charset=utf-8",
    }
}
