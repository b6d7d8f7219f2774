# Good files were refused with a false cause

**Found by** an independent test of other projects' reported bugs: a genesis in UTF-16, a key file named `0x….key`, and `NETWORK.JSON`.

**Cause.** The genesis is read as a stream, past the decoder that other files go through. The other two were judged by their names.

**Fix.** The stream is decoded too. `--key` is a file whenever one of that name exists, and `--network` is JSON if it begins with `{`.

**Cost.** One small dependency, `encoding_rs_io`. A replica of 0.2.0 cannot be founded on a genesis in UTF-16.

**Tests.** `a_genesis_may_be_in_utf_16` and `files_read_the_same_however_they_were_saved`.
