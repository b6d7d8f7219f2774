//! Printing that does not panic, as `println!` does, when a pipe is closed or a disk is full.

use std::fmt::Arguments;
use std::io::{self, Write};

use anyhow::{Context, Result};

/// What an error says if a command's answer could not be printed.
pub(crate) const CANNOT_PRINT: &str = "cannot write to standard output";

/// Prints a line of the command's answer on standard output, and returns a `Result`.
macro_rules! say {
    ($($text:tt)*) => { $crate::output::write_answer(format_args!($($text)*)) };
}

/// Prints a line on standard error. If that fails there is nowhere to report it, so the command goes on.
macro_rules! note {
    ($($text:tt)*) => { $crate::output::write_note(format_args!($($text)*)) };
}

pub(crate) use {note, say};

pub(crate) fn write_answer(line: Arguments) -> Result<()> {
    let mut output = io::stdout().lock();
    writeln!(output, "{line}").and_then(|()| output.flush()).context(CANNOT_PRINT)
}

pub(crate) fn write_note(line: Arguments) {
    let _ = writeln!(io::stderr(), "{line}");
}
