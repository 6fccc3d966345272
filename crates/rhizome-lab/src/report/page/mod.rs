//! The report as one HTML file that needs no network: the JSON report, its detail, and the scripts
//! beside this file that draw them.

use serde_json::json;

use super::Report;

/// The world's land in cells of two degrees, from 72° N and 150° W. It was sampled from Natural
/// Earth's 1:110m map, which is in the public domain.
const LAND: &str = include_str!("land.txt");
const SCRIPT: &str = concat!(
    include_str!("draw.js"),
    include_str!("summary.js"),
    include_str!("charts.js"),
    include_str!("replay.js"),
);

impl Report {
    /// The report for a browser.
    pub fn to_html(&self) -> String {
        let mut run = self.to_json();
        run["detail"] = json!(self.detail);
        run["order"] = self.findings().map(|(name, _)| *name).collect();
        let (verdict, sentence) = self.conclusion();
        run["conclusion"] = json!({ "verdict": verdict.as_str(), "sentence": sentence });
        run["land"] = LAND.into();
        // Names and warnings come from records, and must not be able to close the script element.
        let run = run.to_string().replace('<', "\\u003c");
        let picture = self.explained.as_ref().map_or("", |explained| &explained.picture);
        let page = include_str!("page.html")
            .replace("/* style */", include_str!("page.css"))
            .replace("/* script */", SCRIPT);
        let (top, rest) = page.split_once("/* picture */").expect("the page has a place for it");
        [top, picture, &rest.replace("/* run */", &run)].concat()
    }
}
