-- What format 3 adds to schema.sql. A new mirror and one of format 2 both go through it.

-- What the plan before has left to the patient of this line. It is null unless the claim's record says.
ALTER TABLE lines ADD COLUMN left_cents BIGINT;

-- One row for each claim to a plan that is not the patient's first.
CREATE TABLE later_claims (
    claim             TEXT PRIMARY KEY,
    plan_place        INTEGER NOT NULL,      -- 2 for a secondary plan
    left_in_all_cents BIGINT,                -- null unless its lines' left_cents share an amount
    doubts            TEXT                   -- in the earlier plans' figures, one to a line. None of it counts as left
);
