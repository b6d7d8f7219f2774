//! Runs contracts, and holds parts so that each succeeds whichever way the others go.
