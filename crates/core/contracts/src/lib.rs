//! A shop in Solidity, compiled, and the genesis that opens it.
