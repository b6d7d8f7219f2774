# "Stock tools sign them" was true only of viem

Found by: a review of the gateway and the clients.

**How it showed.** Given the types of `sb_getNetwork`, MetaMask's `eth_signTypedData_v4` signed another digest (1009), and ethers and eth-account threw.

**Cause.** The types lacked `EIP712Domain`, so the first signed for an empty domain. The other two want only the types that the message uses, and no one shape suits all.

**Fix.** The types include `EIP712Domain`, and `docs/reference/api.md` says what to give each tool.

**Tests.** "the typed data has the type of its domain" in `e2e/edge/claims.test.mjs`, and the examples for viem and eth-account. MetaMask's eth-sig-util and
ethers were tried by hand as the document says, and a gateway took both signatures.

**Cost.** None: digests are unchanged. A program that gave ethers every type but `Cancel` must now leave out `EIP712Domain` too.

**An independent attempt to break it** only reran the tests, which pass. It did not try the other tools again.

**A second attempt** signed with ethers and MetaMask's eth-sig-util, as `docs/reference/api.md` says: singles, bundles, lists of accepted money, names that look like numbers, and cancellations. A gateway took them all.
An amount that is written as a string is refused as malformed, with either tool.
