//! The engine of an EVM ledger: its state, trie, blocks and receipts.
