//! Replays the committed corpus through the bodies of this crate's fuzz targets. See `fuzz/README.md`.

mod frame;
#[path = "../../../../fuzz/replay.rs"]
mod replay;
mod strangers;
mod text;

#[test]
fn the_frame_corpus_replays() {
    replay::replay("frame", frame::check);
}

#[test]
fn the_text_corpus_replays() {
    replay::replay("text", text::check);
}

#[test]
fn the_strangers_corpus_replays() {
    replay::replay("strangers", strangers::check);
}
