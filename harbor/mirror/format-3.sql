-- What format 3 adds to schema.sql. A new mirror and one of format 2 both go through it.

-- What the plan before has left to the patient of this line. It is null unless the claim's record says.
ALTER TABLE lines ADD COLUMN left_cents BIGINT;

-- What the patient owes of this line, and so what is left of it to the next plan. It is null until there is a ruling.
ALTER TABLE lines ADD COLUMN patient_cents BIGINT;

-- One row for each claim to a plan that is not the patient's first.
CREATE TABLE later_claims (
    claim             TEXT PRIMARY KEY,
    plan_place        INTEGER NOT NULL,      -- 2 for a secondary plan
    left_in_all_cents BIGINT,                -- null unless its lines' left_cents share an amount
    doubts            TEXT                   -- in the earlier plans' figures, one to a line. None of it counts as left
);

-- One row for each version of a claim's record, or of a link, that the mirror has seen.
CREATE TABLE writes (
    claim             TEXT NOT NULL,
    record            TEXT NOT NULL,
    transaction_id    TEXT NOT NULL,         -- of the transaction that wrote it
    PRIMARY KEY (claim, record, transaction_id)
);

-- One row for each of those transactions.
CREATE TABLE receipts (
    transaction_id    TEXT PRIMARY KEY,
    saved_at          TIMESTAMPTZ NOT NULL,
    pending           TEXT,                  -- how to ask for the receipt, until the mirror has done so
    receipt           TEXT                   -- in base64, less its seals. With `pending` null too, it was missed
);
CREATE INDEX receipts_pending ON receipts (saved_at) WHERE pending IS NOT NULL;

CREATE TABLE seals (
    name              TEXT PRIMARY KEY,      -- EPOCH/SHARD
    seal              TEXT NOT NULL          -- in base64
);

CREATE VIEW missed_receipts AS
SELECT claim, record, transaction_id, saved_at FROM writes JOIN receipts USING (transaction_id)
WHERE pending IS NULL AND receipt IS NULL;

-- The chain of charters, from the founding one, by which every receipt verifies. It has at most one row.
CREATE TABLE charter (
    version           BIGINT PRIMARY KEY,
    toml              TEXT NOT NULL
);
