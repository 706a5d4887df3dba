-- The mirror's tables, the same in SQLite and in PostgreSQL. Amounts are in cents. Times are in UTC, to the second,
-- and are those of the transactions that wrote the records. A claim's records that were loaded from another consortium
-- all have the time at which this one was founded. format-3.sql has the rest.

-- One row for each version of a claim: a correction is a new row, which `replaces` the old.
CREATE TABLE claims (
    claim             TEXT PRIMARY KEY,      -- its key, as every other command takes it
    region            TEXT NOT NULL,
    patient           TEXT NOT NULL,
    hospital          TEXT NOT NULL,
    insurer           TEXT NOT NULL,
    number            TEXT NOT NULL,         -- text, because it may be too large for a BIGINT
    reference         TEXT,                  -- the hospital's own name for it, such as X12's patient control number
    billed_cents      BIGINT NOT NULL,
    offer             BIGINT NOT NULL,       -- the number of the offer whose fees price it
    submitted_at      TIMESTAMPTZ NOT NULL,
    stage             TEXT NOT NULL,         -- submitted, approved, denied, paid, voided or reversed
    stage_at          TIMESTAMPTZ NOT NULL,
    revision          INTEGER NOT NULL,      -- 0 for the first version
    replaces          TEXT,
    replaced_by       TEXT
);
CREATE INDEX claims_by_stage ON claims (stage, stage_at);
CREATE INDEX claims_by_patient ON claims (patient);
CREATE INDEX claims_by_reference ON claims (reference);

CREATE TABLE lines (
    claim             TEXT NOT NULL,
    line              INTEGER NOT NULL,      -- from 1
    procedure         TEXT NOT NULL,
    modifiers         TEXT,                  -- as 26:LT
    units             NUMERIC NOT NULL,
    service_date      DATE,
    billed_cents      BIGINT NOT NULL,
    -- The rest are null until there is a ruling. The four amounts are what the contract allows, or 0 if it is denied.
    benefit_cents     BIGINT,                -- what the insurer owes
    deductible_cents  BIGINT,
    coinsurance_cents BIGINT,
    adjustment_cents  BIGINT,                -- what the insurer has taken off, and no one is to pay
    denial            TEXT,                  -- the group and the reason, as CO-97
    PRIMARY KEY (claim, line)
);

CREATE TABLE rulings (
    claim              TEXT PRIMARY KEY,
    ruled_at           TIMESTAMPTZ NOT NULL,
    approved           BOOLEAN NOT NULL,     -- false if every line is denied
    insurer_owes_cents BIGINT NOT NULL,
    patient_owes_cents BIGINT NOT NULL,      -- the deductible, the coinsurance, and the lines that are denied as PR
    adjustment_cents   BIGINT NOT NULL
);

-- All money that has moved for a claim. Its refunds are one row, with their total and the time of the last.
CREATE TABLE payments (
    record            TEXT PRIMARY KEY,      -- the key of the record that moved it
    claim             TEXT NOT NULL,
    kind              TEXT NOT NULL,         -- payment, refund, void or link
    moved_at          TIMESTAMPTZ NOT NULL,
    sender            TEXT NOT NULL,
    receiver          TEXT NOT NULL,
    cents             BIGINT NOT NULL,
    change_cents      BIGINT NOT NULL        -- what it did to this member's account
);
CREATE INDEX payments_by_claim ON payments (claim);

-- For an insurer: the balances that it has passed to another, or been passed. Of the latter it cannot see the claim.
CREATE TABLE links (
    record            TEXT PRIMARY KEY,
    claim             TEXT NOT NULL,
    insurer           TEXT NOT NULL,
    secondary         TEXT NOT NULL,
    balance_cents     BIGINT NOT NULL,
    -- The patient in `claim` is as the first insurer knows them. These two are null if its software left them out.
    plan              TEXT,                  -- the SHA-256, in hex, of the key of the patient's coverage with the secondary
    first_claim       TEXT                   -- before any correction. Of the links that share it, only the last stands
);

-- Records that are not in Harbor's format. Harbor's rules let none in, but a consortium can change its rules.
CREATE TABLE unreadable (
    record            TEXT PRIMARY KEY,
    why               TEXT NOT NULL
);
