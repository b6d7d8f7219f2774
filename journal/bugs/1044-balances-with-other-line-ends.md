# Opening balances with other line ends were refused

**Found by** an independent test of the operator's tools.

**How it showed.** An owner's file in `balances/` reached the indexer with CRLF, as its charter may. The index left that ledger out, and said that the file "is not the genesis that the network file names". `owner finish` failed on the same change.

**Cause.** The network file has the hash of the file's bytes.

**Fix.** A file with another hash is tried with LF and with CRLF, each with and without a byte-order mark, and is read in the form that has the hash. To hash a normal form would have changed the hashes that networks already have.

**Cost.** Each such file is hashed once more as it is opened.

**Test.** `a_file_reads_as_it_was_hashed_whatever_has_become_of_its_line_ends_and_no_other_does`.
