//! What an EVM ledger shows of itself: its genesis, blocks and receipts, and the questions that it answers.
