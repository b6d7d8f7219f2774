//! The check passes histories that keep the promises, and catches each way of breaking one.

mod carts;
mod early;
mod excuses;
mod false_alarms;
mod holds;
mod honest;
mod losses;
mod mutations;
mod references;
mod rounds;
mod rules;
mod saved;
mod sections;
mod story;
