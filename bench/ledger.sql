-- A ledger with Pennyrail's promises, written the way that PostgreSQL runs fastest: one call for each request,
-- integer keys, no foreign keys, and no index but those that the promises need.

CREATE TABLE accounts (
    id      bigint PRIMARY KEY,
    balance bigint NOT NULL CHECK (balance >= 0)
) WITH (fillfactor = 80); -- leaves room to update a row without touching the index

CREATE TABLE transfers (
    key     bigint, -- the idempotency key. It ascends, like a UUIDv7, and belongs to its payer
    payer   bigint,
    payee   bigint NOT NULL,
    amount  bigint NOT NULL CHECK (amount > 0),
    at      timestamptz NOT NULL DEFAULT now(),
    PRIMARY KEY (key, payer)
);

-- Returns whether this call made the transfer, and not an earlier one.
CREATE FUNCTION pay(key bigint, payer bigint, payee bigint, amount bigint) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO transfers VALUES (key, payer, payee, amount) ON CONFLICT DO NOTHING;
    IF NOT FOUND THEN RETURN false; END IF;
    -- In order of id, so there is no deadlock. Merchants have the highest, so the hot row is held the shortest.
    UPDATE accounts SET balance = balance + sign(payer - payee)::bigint * amount WHERE id = least(payer, payee);
    ASSERT FOUND;
    UPDATE accounts SET balance = balance + sign(payee - payer)::bigint * amount WHERE id = greatest(payer, payee);
    ASSERT FOUND;
    RETURN true;
END $$;

-- Many transfers in three statements. It is a looser promise than Pennyrail's: only the net sum of each account is
-- checked, and one overdraft fails them all.
CREATE FUNCTION pay_all(batch transfers[]) RETURNS void LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    ids bigint[];
    sums bigint[];
BEGIN
    WITH made AS (INSERT INTO transfers SELECT * FROM unnest(batch) ON CONFLICT DO NOTHING RETURNING *),
    net AS (
        SELECT id, sum(change) FROM made, LATERAL (VALUES (payer, -amount), (payee, amount)) AS sides (id, change)
        GROUP BY id
    )
    SELECT array_agg(id), array_agg(sum) INTO ids, sums FROM net;
    PERFORM FROM accounts WHERE id = ANY (ids) ORDER BY id FOR NO KEY UPDATE;
    UPDATE accounts SET balance = balance + net.sum FROM unnest(ids, sums) AS net (id, sum) WHERE accounts.id = net.id;
END $$;

-- Merchants follow the riders, and open empty.
CREATE VIEW opening AS
SELECT id, CASE WHEN id <= :accounts THEN 100000000 ELSE 0 END AS balance
FROM generate_series(1, :accounts + :merchants) AS id;

-- Accounts whose balance is not what their transfers add up to.
CREATE VIEW wrong AS
SELECT id FROM (
    SELECT id, balance FROM opening
    UNION ALL SELECT payer, -amount FROM transfers
    UNION ALL SELECT payee, amount FROM transfers
    UNION ALL SELECT id, -balance FROM accounts
) AS parts GROUP BY id HAVING sum(balance) <> 0;

INSERT INTO accounts SELECT * FROM opening;
VACUUM ANALYZE accounts;
CHECKPOINT;
