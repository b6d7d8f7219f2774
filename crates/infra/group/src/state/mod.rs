//! The replicated state that all groups share, and its stored forms.

pub(crate) mod command;
pub(crate) mod configuration;
pub(crate) mod format;
pub(crate) mod inspect;
pub(crate) mod machine;
pub(crate) mod migrate;
pub(crate) mod second_check;
pub(crate) mod sheet;
pub(crate) mod statuses;
