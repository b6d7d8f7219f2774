# The command and the indexer garbled a proxy's password

**Found by** an independent test of clients. With `--gateway https://shop:abc=@host`, the proxy got `abc%3D`, and said 401.

**Cause.** jsonrpsee makes the header from the URL's percent-encoded form.

**Fix.** `split_login` decodes the user and the password, and makes the header itself. A test of that found that a login with no password was still dropped, which is mended too.

**Tests.** `a_proxy_gets_the_password_in_a_url_decoded` and `a_proxy_gets_a_login_that_has_no_password`.
