-- One row. `origin` covers the network's identity and its genesis. Positions below `first_position` are of chains that
-- were replaced.
CREATE TABLE IF NOT EXISTS about (origin BLOB NOT NULL, first_position INTEGER NOT NULL) STRICT;

CREATE TABLE IF NOT EXISTS alarms (number INTEGER PRIMARY KEY, json TEXT NOT NULL) STRICT;

-- The cut at which all the tables below hold.
CREATE TABLE IF NOT EXISTS ledgers (
    ledger TEXT PRIMARY KEY, kind TEXT, height INTEGER, hash BLOB, sealed_at_ms INTEGER
) STRICT, WITHOUT ROWID;

-- Each ledger's blocks whose outcomes no stored header covers so far, in the nodes' binary encoding.
CREATE TABLE IF NOT EXISTS unpinned (ledger TEXT PRIMARY KEY, blocks BLOB) STRICT, WITHOUT ROWID;

-- The ledgers whose parts are not being replayed, and where the bundles stood when that began. See coverage.rs.
CREATE TABLE IF NOT EXISTS unreplayed (ledger TEXT PRIMARY KEY, reason TEXT, first_position INTEGER) STRICT, WITHOUT ROWID;

-- Their blocks that have parts, in the nodes' binary encoding. One is NULL once it has been replayed after all.
CREATE TABLE IF NOT EXISTS skipped (ledger TEXT, height INTEGER, block BLOB, PRIMARY KEY (ledger, height)) STRICT;

-- The ledgers that cannot finalize their next block, and that no cut waits for.
CREATE TABLE IF NOT EXISTS stalled (ledger TEXT PRIMARY KEY, reason TEXT) STRICT, WITHOUT ROWID;

-- What has changed since the genesis. A row stays at zero, since without it the opening amount would count.
CREATE TABLE IF NOT EXISTS holdings (
    account BLOB, ledger TEXT, kind TEXT, asset TEXT, amount INTEGER,
    PRIMARY KEY (account, ledger, kind, asset)
) STRICT, WITHOUT ROWID;

CREATE TABLE IF NOT EXISTS seats (
    account BLOB, ledger TEXT, event TEXT, seat INTEGER,
    PRIMARY KEY (account, ledger, event, seat)
) STRICT, WITHOUT ROWID;

-- These two list an event's holders and its sold seats.
CREATE INDEX IF NOT EXISTS holders ON holdings (ledger, asset, account) WHERE kind IN ('tickets', 'redeemed') AND amount > 0;

CREATE INDEX IF NOT EXISTS sold_seats ON seats (ledger, event, seat);

-- The seats that are reserved until some time, which may have passed, or else redeemed.
CREATE TABLE IF NOT EXISTS marked_seats (
    ledger TEXT, event TEXT, seat INTEGER, reserved_until_s INTEGER,
    PRIMARY KEY (ledger, event, seat)
) STRICT, WITHOUT ROWID;

-- What the transfers on EVM ledgers add up to, in 32 or 40 bytes of two's complement. `id` is empty for an ERC-20 token.
CREATE TABLE IF NOT EXISTS tokens (
    account BLOB, ledger TEXT, contract BLOB, id BLOB, change BLOB,
    PRIMARY KEY (account, ledger, contract, id)
) STRICT, WITHOUT ROWID;

-- The same for the standards that have other logs than `Transfer`. tokens.rs has the forms.
CREATE TABLE IF NOT EXISTS more_tokens (
    account BLOB, ledger TEXT, contract BLOB, id BLOB, form INTEGER, change BLOB,
    PRIMARY KEY (account, ledger, contract, id, form)
) STRICT, WITHOUT ROWID;

-- The block up to which none is missing from `more_tokens`.
CREATE TABLE IF NOT EXISTS counted (ledger TEXT PRIMARY KEY, hash BLOB) STRICT, WITHOUT ROWID;

-- The other keys that have changed since the genesis, which the rules need: events, listings, programmes and grants.
CREATE TABLE IF NOT EXISTS state (
    ledger TEXT, key BLOB, value BLOB,
    PRIMARY KEY (ledger, key)
) STRICT, WITHOUT ROWID;

-- `heights` and `steps` are in the nodes' binary encoding.
CREATE TABLE IF NOT EXISTS bundles (
    position INTEGER PRIMARY KEY, id BLOB, time_ms INTEGER, heights BLOB, steps BLOB
) STRICT;

CREATE TABLE IF NOT EXISTS history (
    account BLOB, position INTEGER,
    PRIMARY KEY (account, position)
) STRICT, WITHOUT ROWID;

CREATE TABLE IF NOT EXISTS orders (
    reference BLOB, account BLOB, position INTEGER,
    PRIMARY KEY (reference, account, position)
) STRICT, WITHOUT ROWID;

CREATE TABLE IF NOT EXISTS sales (
    ledger TEXT, event TEXT, position INTEGER,
    PRIMARY KEY (ledger, event, position)
) STRICT, WITHOUT ROWID;

-- The other bundles that have a step of an event, and are not in `sales` at first.
CREATE TABLE IF NOT EXISTS event_steps (
    ledger TEXT, event TEXT, position INTEGER,
    PRIMARY KEY (ledger, event, position)
) STRICT, WITHOUT ROWID;

-- What each bundle has changed, in the nodes' binary encoding. `digest` covers its id, and those of all before it.
CREATE TABLE IF NOT EXISTS changes (position INTEGER PRIMARY KEY, digest BLOB, changes BLOB) STRICT;

-- A release without the feed has stored the bundle at this position, so `changes` and `event_steps` are whole only after it.
CREATE TABLE IF NOT EXISTS feed_gaps (position INTEGER PRIMARY KEY) STRICT;

CREATE TABLE IF NOT EXISTS takings (
    ledger TEXT, event TEXT, money TEXT, sold INTEGER, paid INTEGER, refunded INTEGER, paid_back INTEGER,
    PRIMARY KEY (ledger, event, money)
) STRICT, WITHOUT ROWID;

-- What to add to `takings`, for the bundles below `reviewed`, which has one row at most. See sales.rs.
CREATE TABLE IF NOT EXISTS corrections (
    ledger TEXT, event TEXT, position INTEGER, money TEXT, paid INTEGER, paid_back INTEGER,
    PRIMARY KEY (ledger, event, position, money)
) STRICT, WITHOUT ROWID;

-- The seats that those bundles sold or took back with no payment.
CREATE TABLE IF NOT EXISTS free_seats (
    ledger TEXT, event TEXT, position INTEGER, sold INTEGER, returned INTEGER, PRIMARY KEY (ledger, event, position)
) STRICT, WITHOUT ROWID;

CREATE TABLE IF NOT EXISTS reviewed (next_position INTEGER PRIMARY KEY) STRICT;

-- The same as `reviewed`, unless release 0.4.0 has had the file since. Its reviews are made again.
CREATE TABLE IF NOT EXISTS reviewed_with_free_seats (next_position INTEGER PRIMARY KEY) STRICT;

-- With a retention: the statements that undo the cuts, and where each of those cuts ends. See rewind.rs.
CREATE TABLE IF NOT EXISTS undo (number INTEGER PRIMARY KEY, sql TEXT) STRICT;

CREATE TABLE IF NOT EXISTS marks (
    number INTEGER PRIMARY KEY, time_ms INTEGER, last_undo INTEGER, next_position INTEGER, tips BLOB
) STRICT;

-- The marks up to this one have been thinned out. It has one row at most.
CREATE TABLE IF NOT EXISTS thinned (number INTEGER PRIMARY KEY) STRICT;

-- Positions below these have been used, though their bundles may have been taken out.
CREATE TABLE IF NOT EXISTS rewinds (next_position INTEGER PRIMARY KEY) STRICT;
