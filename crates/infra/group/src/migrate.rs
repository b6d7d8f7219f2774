//! Reading what format 8 has stored.

use sb_protocol::wire;

use crate::{machine::Head, recovery::given_up::GivenUp};

/// A head of format 8 ends where one of format 9 goes on with what has been given up.
pub(crate) fn head(bytes: &[u8]) -> Result<(Head<'_>, GivenUp), wire::Undecodable> {
    Ok((wire::decode(bytes)?, GivenUp::default()))
}
