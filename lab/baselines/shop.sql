-- The shop of examples/shop, for PostgreSQL.
--
-- Each operation is one call of one function, at READ COMMITTED. It locks every row that it uses, always in the order
-- cart, blocks, counters, price book, and stores a receipt. All take the same parameters:
--   op     the operation's ID
--   keys   in that same order
--   args   as in the shop's README, and trusted to be valid
--   guest  the cart, if it lives on another primary; its new state then goes in the receipt
-- They decide before they change anything, so a rejection needs no subtransaction.

-- Spare room in each page keeps updates out of the indexes.
CREATE TABLE carts (
    key text PRIMARY KEY, version bigint, holds jsonb, orders int, tickets int, spent bigint, edits int, note text,
    loan uuid -- the operation that has taken it to another primary
) WITH (fillfactor = 70);
CREATE TABLE blocks (
    key text PRIMARY KEY, version bigint, event int, tier int, face bigint, seats int, free int, held int, sold int,
    map varbit
) WITH (fillfactor = 70);
CREATE TABLE counters (key text PRIMARY KEY, version bigint, event int, sold int, revenue bigint) WITH (fillfactor = 30);
CREATE TABLE price_books (key text PRIMARY KEY, version bigint, event int, revision int, tiers bigint[]) WITH (fillfactor = 70);
CREATE TABLE receipts (id uuid PRIMARY KEY, rejection text, result json, versions bigint[], guest jsonb);

-- recall waits for any duplicate that is under way, and finds its receipt.
CREATE FUNCTION recall(op uuid, OUT receipt receipts) LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_advisory_xact_lock(uuid_hash_extended(op, 0));
    SELECT * INTO receipt FROM receipts WHERE id = op;
END $$;

CREATE FUNCTION conclude(op uuid, rejection text, result json, versions bigint[], guest jsonb DEFAULT NULL, OUT receipt receipts)
LANGUAGE plpgsql AS $$
BEGIN
    receipt := (op, rejection, result, versions, guest);
    INSERT INTO receipts VALUES (receipt.*);
END $$;

CREATE FUNCTION lock_cart(cart_key text, guest jsonb, OUT cart carts) LANGUAGE plpgsql AS $$
BEGIN
    IF guest IS NOT NULL THEN
        cart := jsonb_populate_record(cart, guest);
    ELSE
        SELECT * INTO STRICT cart FROM carts WHERE key = cart_key AND loan IS NULL FOR UPDATE;
    END IF;
END $$;

-- save_cart stores a cart, or returns it if it is a guest.
CREATE FUNCTION save_cart(cart carts, guest jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
    IF guest IS NOT NULL THEN
        RETURN to_jsonb(cart);
    END IF;
    UPDATE carts SET (version, holds, orders, tickets, spent) = (cart.version, cart.holds, cart.orders, cart.tickets, cart.spent)
    WHERE key = cart.key;
    RETURN NULL;
END $$;

CREATE FUNCTION take_seats(INOUT map varbit, wanted int, OUT seats jsonb) LANGUAGE plpgsql AS $$
DECLARE
    seat int;
BEGIN
    seats := '[]';
    WHILE map IS NOT NULL AND jsonb_array_length(seats) < wanted LOOP
        seat := position(B'0' IN map);
        map := set_bit(map, seat - 1, 1);
        seats := seats || to_jsonb(seat);
    END LOOP;
END $$;

CREATE FUNCTION hold(op uuid, keys text[], args jsonb, guest jsonb) RETURNS receipts LANGUAGE plpgsql AS $$
DECLARE
    earlier receipts := recall(op);
    wanted int := args['seats'];
    cart carts; block blocks; taken record; total int; rejection text;
BEGIN
    IF earlier.id IS NOT NULL THEN RETURN earlier; END IF;
    cart := lock_cart(keys[1], guest);
    SELECT * INTO STRICT block FROM blocks WHERE key = keys[2] FOR UPDATE;
    total := coalesce(cart.holds[block.key]['count']::int, 0) + wanted;
    rejection := CASE WHEN total > 10 THEN 'too many seats' WHEN block.free < wanted THEN 'sold out' END;
    IF cart.holds <> '{}' AND NOT cart.holds ? block.key THEN
        IF (SELECT count(*) FROM jsonb_object_keys(cart.holds)) >= 8 THEN rejection := 'too many holds'; END IF;
    END IF;
    IF rejection IS NOT NULL THEN
        RETURN conclude(op, rejection, NULL, ARRAY[cart.version, block.version]);
    END IF;

    taken := take_seats(block.map, wanted);
    UPDATE blocks SET version = version + 1, free = free - wanted, held = held + wanted, map = taken.map WHERE key = block.key;
    cart.holds[block.key] := jsonb_build_object('count', total, 'seats', coalesce(cart.holds[block.key]['seats'], '[]') || taken.seats);
    cart.version := cart.version + 1;
    RETURN conclude(op, NULL, json_build_object('block', block.key, 'count', wanted, 'seats', taken.seats),
        ARRAY[cart.version, block.version + 1], save_cart(cart, guest));
END $$;

CREATE FUNCTION release(op uuid, keys text[], args jsonb, guest jsonb) RETURNS receipts LANGUAGE plpgsql AS $$
DECLARE
    earlier receipts := recall(op);
    cart carts; block blocks; hold jsonb; given int;
BEGIN
    IF earlier.id IS NOT NULL THEN RETURN earlier; END IF;
    cart := lock_cart(keys[1], guest);
    SELECT * INTO STRICT block FROM blocks WHERE key = keys[2] FOR UPDATE;
    hold := cart.holds[block.key];
    IF hold IS NULL THEN
        RETURN conclude(op, 'nothing held', NULL, ARRAY[cart.version, block.version]);
    END IF;

    given := hold['count'];
    FOR i IN 0 .. jsonb_array_length(hold['seats']) - 1 LOOP
        block.map := set_bit(block.map, hold['seats'][i]::int - 1, 0);
    END LOOP;
    UPDATE blocks SET version = version + 1, free = free + given, held = held - given, map = block.map WHERE key = block.key;
    cart.holds := cart.holds - block.key;
    cart.version := cart.version + 1;
    RETURN conclude(op, NULL, json_build_object('block', block.key, 'count', given, 'seats', hold['seats']),
        ARRAY[cart.version, block.version + 1], save_cart(cart, guest));
END $$;

CREATE FUNCTION checkout(op uuid, keys text[], args jsonb, guest jsonb) RETURNS receipts LANGUAGE plpgsql AS $$
DECLARE
    earlier receipts := recall(op);
    outright int := args['seats'];
    versions bigint[] := array_fill(0, ARRAY[cardinality(keys)]);
    cart carts; block blocks; counter counters; book price_books; taken record; rejection text;
    chosen blocks[]; tills counters[] := '{}'; lines json[];
    bought int; numbers jsonb; price bigint; total bigint := 0;
BEGIN
    IF earlier.id IS NOT NULL THEN RETURN earlier; END IF;
    cart := lock_cart(keys[1], guest);
    versions[1] := cart.version;
    FOR block IN SELECT * FROM blocks WHERE key = ANY (keys) ORDER BY key FOR UPDATE LOOP
        versions[array_position(keys, block.key)] := block.version;
        chosen[array_position(keys, block.key)] := block;
        IF block.free < outright THEN rejection := 'sold out'; END IF;
        IF outright IS NULL AND NOT cart.holds ? block.key THEN rejection := 'nothing held'; END IF;
    END LOOP;
    FOR counter IN SELECT * FROM counters WHERE key = ANY (keys) ORDER BY key FOR UPDATE LOOP
        versions[array_position(keys, counter.key)] := counter.version;
        tills := tills || counter;
    END LOOP;
    -- Without this lock, a sale at the old price could become visible after a repricing was answered.
    SELECT * INTO book FROM price_books WHERE key = keys[cardinality(keys)] FOR SHARE;
    IF FOUND THEN versions[cardinality(keys)] := book.version; END IF;
    IF rejection IS NOT NULL THEN RETURN conclude(op, rejection, NULL, versions); END IF;

    FOREACH block IN ARRAY chosen LOOP
        IF outright IS NULL THEN
            bought := cart.holds[block.key]['count'];
            numbers := cart.holds[block.key]['seats'];
            cart.holds := cart.holds - block.key;
            UPDATE blocks SET version = version + 1, held = held - bought, sold = sold + bought WHERE key = block.key;
        ELSE
            bought := outright;
            taken := take_seats(block.map, bought);
            numbers := taken.seats;
            UPDATE blocks SET version = version + 1, free = free - bought, sold = sold + bought, map = taken.map WHERE key = block.key;
        END IF;
        price := coalesce(book.tiers[block.tier + 1], block.face);
        FOR i IN 1 .. cardinality(tills) LOOP
            CONTINUE WHEN tills[i].event <> block.event;
            tills[i].sold := tills[i].sold + bought;
            tills[i].revenue := tills[i].revenue + bought * price;
        END LOOP;
        cart.tickets := cart.tickets + bought;
        total := total + bought * price;
        lines := lines || json_build_object('block', block.key, 'count', bought, 'price', price, 'seats', numbers);
    END LOOP;
    FOREACH counter IN ARRAY tills LOOP
        UPDATE counters SET version = version + 1, sold = counter.sold, revenue = counter.revenue WHERE key = counter.key;
    END LOOP;
    FOR i IN 1 .. 1 + cardinality(chosen) + cardinality(tills) LOOP
        versions[i] := versions[i] + 1;
    END LOOP;
    cart.version := cart.version + 1;
    cart.orders := cart.orders + 1;
    cart.spent := cart.spent + total;
    RETURN conclude(op, NULL, json_build_object('total', total, 'lines', lines), versions, save_cart(cart, guest));
END $$;

CREATE FUNCTION edit_cart(op uuid, keys text[], args jsonb, guest jsonb) RETURNS receipts LANGUAGE plpgsql AS $$
DECLARE
    earlier receipts := recall(op);
    cart record;
BEGIN
    IF earlier.id IS NOT NULL THEN RETURN earlier; END IF;
    UPDATE carts SET version = version + 1, edits = edits + 1, note = args ->> 'note' WHERE key = keys[1] AND loan IS NULL
    RETURNING version, edits INTO STRICT cart;
    RETURN conclude(op, NULL, json_build_object('edits', cart.edits), ARRAY[cart.version]);
END $$;

CREATE FUNCTION reprice(op uuid, keys text[], args jsonb, guest jsonb) RETURNS receipts LANGUAGE plpgsql AS $$
DECLARE
    earlier receipts := recall(op);
    book record;
BEGIN
    IF earlier.id IS NOT NULL THEN RETURN earlier; END IF;
    UPDATE price_books SET version = version + 1, revision = revision + 1, tiers = (jsonb_populate_record(NULL::price_books, args)).tiers
    WHERE key = keys[1] RETURNING version, revision INTO STRICT book;
    RETURN conclude(op, NULL, json_build_object('revision', book.revision), ARRAY[book.version]);
END $$;

-- create_objects has the objects' values in args. No workload uses a key twice.
CREATE FUNCTION create_objects(op uuid, keys text[], args jsonb, guest jsonb) RETURNS receipts LANGUAGE plpgsql AS $$
DECLARE
    earlier receipts := recall(op);
    value jsonb;
BEGIN
    IF earlier.id IS NOT NULL THEN RETURN earlier; END IF;
    FOR i IN 1 .. cardinality(keys) LOOP
        value := args[i - 1] || jsonb_build_object('key', keys[i], 'version', 1, 'map', 'x' || (args[i - 1] ->> 'map'));
        CASE value ->> 'kind'
        WHEN 'cart' THEN INSERT INTO carts SELECT * FROM jsonb_populate_record(NULL::carts, value);
        WHEN 'block' THEN INSERT INTO blocks SELECT * FROM jsonb_populate_record(NULL::blocks, value);
        WHEN 'counter' THEN INSERT INTO counters SELECT * FROM jsonb_populate_record(NULL::counters, value);
        WHEN 'prices' THEN INSERT INTO price_books SELECT * FROM jsonb_populate_record(NULL::price_books, value);
        END CASE;
    END LOOP;
    RETURN conclude(op, NULL, NULL, array_fill(1, ARRAY[cardinality(keys)]));
END $$;

CREATE FUNCTION abandon_cart(op uuid, keys text[], args jsonb, guest jsonb) RETURNS receipts LANGUAGE plpgsql AS $$
DECLARE
    earlier receipts := recall(op);
BEGIN
    IF earlier.id IS NOT NULL THEN RETURN earlier; END IF;
    DELETE FROM carts WHERE key = keys[1];
    RETURN conclude(op, NULL, NULL, ARRAY[0]);
END $$;

-- lend_cart keeps a cart for an operation at another primary. It says again if an earlier attempt left it so.
CREATE FUNCTION lend_cart(op uuid, cart_key text, OUT cart jsonb, OUT again boolean) LANGUAGE plpgsql AS $$
BEGIN
    SELECT to_jsonb(carts), loan IS NOT NULL INTO STRICT cart, again FROM carts WHERE key = cart_key AND coalesce(loan, op) = op FOR UPDATE;
    UPDATE carts SET loan = op WHERE key = cart_key;
END $$;

-- return_cart need not wait for any disk: the loan and the other primary's receipt are enough to do it again. A late
-- duplicate brings an old state back, which its version gives away.
CREATE FUNCTION return_cart(op uuid, cart_key text, changed jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    cart carts := jsonb_populate_record(NULL::carts, changed);
    had bigint;
BEGIN
    SET LOCAL synchronous_commit = off;
    UPDATE carts SET loan = NULL WHERE key = cart_key AND loan = op RETURNING version INTO had;
    IF cart.version > had THEN PERFORM save_cart(cart, NULL); END IF;
END $$;
