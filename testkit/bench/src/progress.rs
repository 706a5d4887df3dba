//! What a person at a terminal sees meanwhile. Anywhere else it draws nothing.

use std::time::Duration;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

/// It is cleared when it is dropped.
pub(crate) struct Progress(ProgressBar);

impl Progress {
    pub fn new() -> Progress {
        let bar = ProgressBar::new_spinner().with_finish(ProgressFinish::AndClear);
        bar.enable_steady_tick(Duration::from_millis(100));
        Progress(bar)
    }

    pub fn doing(&self, what: impl Into<String>) {
        self.show(what.into(), "{spinner} {msg} ({elapsed})");
    }

    pub fn counting(&self, what: impl Into<String>, total: usize) {
        self.0.set_length(total as u64);
        self.show(what.into(), "{msg} {wide_bar} {human_pos}/{human_len} ({elapsed})");
    }

    pub fn advance(&self, count: u64) {
        self.0.inc(count);
    }

    /// Prints a line that stays, terminal or not.
    pub fn say(&self, line: &str) {
        self.0.suspend(|| println!("{line}"));
    }

    fn show(&self, message: String, template: &str) {
        self.0.reset();
        self.0.set_style(ProgressStyle::with_template(template).expect("the template is valid"));
        self.0.set_message(message);
    }
}
