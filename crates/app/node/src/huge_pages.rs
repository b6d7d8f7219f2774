//! Lets the heap have huge pages only while a replica loads its state.
//!
//! Large tables gain from them. But a virtual machine may get its memory from its host only at the first touch, and one huge
//! page then stalls its thread for 7 to 20 ms. A busy node would meet that several times a second. Those that it has, it keeps.
//! Journal: journal/long-turns.md.

pub(crate) struct HugePages {
    /// `None` if the process was started without them.
    are_allowed: Option<bool>,
}

impl HugePages {
    pub(crate) fn new() -> Self {
        Self { are_allowed: are_allowed().then_some(true) }
    }

    pub(crate) fn follow(&mut self, is_loading: bool) {
        if self.are_allowed == Some(!is_loading) {
            self.are_allowed = Some(is_loading);
            allow(is_loading);
        }
    }
}

#[cfg(target_os = "linux")]
fn are_allowed() -> bool {
    rustix::thread::transparent_huge_pages_are_disabled() == Ok(false)
}

#[cfg(target_os = "linux")]
fn allow(are_allowed: bool) {
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(!are_allowed) {
        tracing::debug!(%error, "the use of huge pages cannot be changed");
    }
}

#[cfg(not(target_os = "linux"))]
fn are_allowed() -> bool {
    false
}

#[cfg(not(target_os = "linux"))]
fn allow(_are_allowed: bool) {}
