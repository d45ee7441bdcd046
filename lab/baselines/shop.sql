-- The shop of examples/shop, for PostgreSQL.
--
-- Each operation is one call of one function, at READ COMMITTED. It locks every row that it uses, always in the order
-- cart, blocks, counters, price book, and stores a receipt. All take the same parameters:
--   op      the operation's ID
--   keys    in that same order
--   args    as in the shop's README, and trusted to be valid. Unless the shop is the plain one, the application
--           adds the time as `at`, and for a hold `until` and `timer`
--   guests  the rows that other primaries have lent, by key; their new states go in the receipt
-- They decide before they change anything, so a rejection needs no subtransaction.

-- Spare room in each page keeps updates out of the indexes.
CREATE TABLE carts (
    key text PRIMARY KEY, version bigint, holds jsonb, orders int, tickets int, spent bigint, edits int, note text, released bigint[],
    loan uuid -- the operation that has taken it to another primary
) WITH (fillfactor = 70);
CREATE TABLE blocks (
    key text PRIMARY KEY, version bigint, event int, tier int, face bigint, seats int, free int, held int, sold int,
    map varbit, loan uuid
) WITH (fillfactor = 70);
CREATE TABLE counters (key text PRIMARY KEY, version bigint, event int, sold int, revenue bigint, loan uuid) WITH (fillfactor = 30);
CREATE TABLE price_books (key text PRIMARY KEY, version bigint, event int, revision int, tiers bigint[]) WITH (fillfactor = 70);
CREATE TABLE receipts (id uuid PRIMARY KEY, rejection text, result json, versions bigint[], guests jsonb);
CREATE TABLE timers (id uuid PRIMARY KEY, keys text[], reserve uuid); -- an ID is dated when it is due

-- recall waits for any duplicate that is under way, and finds its receipt.
CREATE FUNCTION recall(op uuid, OUT receipt receipts) LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_advisory_xact_lock(uuid_hash_extended(op, 0));
    SELECT * INTO receipt FROM receipts WHERE id = op;
END $$;

CREATE FUNCTION conclude(op uuid, rejection text, result json, versions bigint[], guests jsonb DEFAULT NULL, OUT receipt receipts)
LANGUAGE plpgsql AS $$
BEGIN
    receipt := (op, rejection, result, versions, guests);
    INSERT INTO receipts VALUES (receipt.*);
END $$;

CREATE FUNCTION lock_cart(cart_key text, guests jsonb, OUT cart carts) LANGUAGE plpgsql AS $$
BEGIN
    IF guests ? cart_key THEN
        cart := jsonb_populate_record(cart, guests[cart_key]);
    ELSE
        SELECT * INTO STRICT cart FROM carts WHERE key = cart_key AND loan IS NULL FOR UPDATE;
    END IF;
END $$;

-- save_cart stores a cart, among the guests if it is one, and returns those.
CREATE FUNCTION save_cart(cart carts, guests jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
    IF guests ? cart.key THEN
        RETURN guests || jsonb_build_object(cart.key, cart);
    END IF;
    UPDATE carts SET (version, holds, orders, tickets, spent, released) =
        (cart.version, cart.holds, cart.orders, cart.tickets, cart.spent, cart.released)
    WHERE key = cart.key;
    RETURN guests;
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

CREATE FUNCTION hold(op uuid, keys text[], args jsonb, guests jsonb) RETURNS receipts LANGUAGE plpgsql AS $$
DECLARE
    earlier receipts := recall(op);
    wanted int := args['seats'];
    cart carts; block blocks; taken record; total int; rejection text; reserves jsonb; result json;
BEGIN
    IF earlier.id IS NOT NULL THEN RETURN earlier; END IF;
    cart := lock_cart(keys[1], guests);
    SELECT * INTO STRICT block FROM blocks WHERE key = keys[2] AND loan IS NULL FOR UPDATE;
    total := coalesce(cart.holds[block.key]['count']::int, 0) + wanted;
    rejection := CASE WHEN total > 10 THEN 'too many seats' WHEN block.free < wanted THEN 'sold out' END;
    IF cart.holds <> '{}' AND NOT cart.holds ? block.key THEN
        IF (SELECT count(*) FROM jsonb_object_keys(cart.holds)) >= 8 THEN rejection := 'too many holds'; END IF;
    END IF;
    IF cart.released IS NOT NULL THEN
        cart.released := (SELECT array_agg(due ORDER BY due) FROM unnest(cart.released) due WHERE due > args['at']::bigint);
        IF cardinality(cart.released) >= 200 THEN rejection := 'too many released holds'; END IF;
    END IF;
    IF rejection IS NOT NULL THEN
        RETURN conclude(op, rejection, NULL, ARRAY[cart.version, block.version]);
    END IF;

    taken := take_seats(block.map, wanted);
    UPDATE blocks SET version = version + 1, free = free - wanted, held = held + wanted, map = taken.map WHERE key = block.key;
    reserves := coalesce(cart.holds[block.key]['reserves'], '{}');
    cart.holds[block.key] := jsonb_build_object('count', total, 'seats', coalesce(cart.holds[block.key]['seats'], '[]') || taken.seats);
    cart.version := cart.version + 1;
    IF args ? 'at' THEN
        reserves[op::text] := jsonb_build_object('count', wanted, 'seats', taken.seats, 'until', args['until']);
        cart.holds[block.key]['reserves'] := reserves;
        INSERT INTO timers VALUES ((args ->> 'timer')::uuid, keys, op);
        result := json_build_object('block', block.key, 'count', wanted, 'seats', taken.seats,
            'at', args['at'], 'until', args['until'], 'timer', args['timer']);
    ELSE
        result := json_build_object('block', block.key, 'count', wanted, 'seats', taken.seats);
    END IF;
    RETURN conclude(op, NULL, result, ARRAY[cart.version, block.version + 1], save_cart(cart, guests));
END $$;

-- give_back frees some held seats of a block, and returns the line that says so.
CREATE FUNCTION give_back(block blocks, hold jsonb) RETURNS json LANGUAGE plpgsql AS $$
DECLARE
    given int := hold['count'];
BEGIN
    FOR i IN 0 .. jsonb_array_length(hold['seats']) - 1 LOOP
        block.map := set_bit(block.map, hold['seats'][i]::int - 1, 0);
    END LOOP;
    UPDATE blocks SET version = version + 1, free = free + given, held = held - given, map = block.map WHERE key = block.key;
    RETURN json_build_object('block', block.key, 'count', given, 'seats', hold['seats']);
END $$;

CREATE FUNCTION expire(op uuid, keys text[], args jsonb, guests jsonb) RETURNS receipts LANGUAGE plpgsql AS $$
DECLARE
    earlier receipts := recall(op);
    cart carts; block blocks; hold jsonb; ended jsonb; remaining int;
BEGIN
    IF earlier.id IS NOT NULL THEN RETURN earlier; END IF;
    DELETE FROM timers WHERE id = op;
    cart := lock_cart(keys[1], guests);
    SELECT * INTO STRICT block FROM blocks WHERE key = keys[2] AND loan IS NULL FOR UPDATE;
    hold := cart.holds[block.key];
    ended := hold['reserves'][args ->> 'reserve'];
    IF ended IS NULL THEN
        RETURN conclude(op, 'nothing held', NULL, ARRAY[cart.version, block.version]);
    END IF;

    remaining := hold['count']::int - ended['count']::int;
    IF remaining = 0 THEN
        cart.holds := cart.holds - block.key;
    ELSE
        cart.holds[block.key] := jsonb_build_object('count', remaining, 'reserves', hold['reserves'] - (args ->> 'reserve'), 'seats',
            jsonb_path_query_array(hold['seats'], '$[*] ? (!(@ == $ended[*]))', jsonb_build_object('ended', ended['seats'])));
    END IF;
    cart.version := cart.version + 1;
    RETURN conclude(op, NULL, give_back(block, ended), ARRAY[cart.version, block.version + 1], save_cart(cart, guests));
END $$;

CREATE FUNCTION release(op uuid, keys text[], args jsonb, guests jsonb) RETURNS receipts LANGUAGE plpgsql AS $$
DECLARE
    earlier receipts := recall(op);
    cart carts; block blocks; hold jsonb;
BEGIN
    IF earlier.id IS NOT NULL THEN RETURN earlier; END IF;
    cart := lock_cart(keys[1], guests);
    SELECT * INTO STRICT block FROM blocks WHERE key = keys[2] AND loan IS NULL FOR UPDATE;
    hold := cart.holds[block.key];
    IF hold IS NULL THEN
        RETURN conclude(op, 'nothing held', NULL, ARRAY[cart.version, block.version]);
    END IF;

    IF hold @? '$.reserves.*.until' THEN
        cart.released := cart.released || ARRAY(SELECT jsonb_path_query(hold, '$.reserves.*.until')::bigint);
        cart.released := (SELECT array_agg(due ORDER BY due) FROM (SELECT unnest(cart.released) ORDER BY 1 DESC LIMIT 200) latest (due));
    END IF;
    cart.holds := cart.holds - block.key;
    cart.version := cart.version + 1;
    RETURN conclude(op, NULL, give_back(block, hold), ARRAY[cart.version, block.version + 1], save_cart(cart, guests));
END $$;

CREATE FUNCTION checkout(op uuid, keys text[], args jsonb, guests jsonb) RETURNS receipts LANGUAGE plpgsql AS $$
DECLARE
    earlier receipts := recall(op);
    outright int := args['seats'];
    versions bigint[] := array_fill(0, ARRAY[cardinality(keys)]);
    cart carts; block blocks; counter counters; book price_books; taken record; rejection text;
    chosen blocks[]; tills counters[] := '{}'; lines json[];
    bought int; numbers jsonb; price bigint; total bigint := 0; result json;
BEGIN
    IF earlier.id IS NOT NULL THEN RETURN earlier; END IF;
    cart := lock_cart(keys[1], guests);
    versions[1] := cart.version;
    FOR block IN
        (SELECT * FROM (SELECT * FROM blocks WHERE key = ANY (keys) ORDER BY key FOR UPDATE) AS own)
        UNION ALL SELECT lent.* FROM jsonb_each(guests) AS g, jsonb_populate_record(NULL::blocks, g.value) AS lent
        WHERE guests IS NOT NULL AND g.key LIKE '%/block/%'
    LOOP
        ASSERT block.loan IS NULL OR guests ? block.key;
        versions[array_position(keys, block.key)] := block.version;
        chosen[array_position(keys, block.key)] := block;
        IF block.free < outright THEN rejection := 'sold out'; END IF;
        IF outright IS NULL AND NOT cart.holds ? block.key THEN rejection := 'nothing held'; END IF;
        IF outright IS NULL AND args ? 'at' AND jsonb_path_exists(cart.holds[block.key], '$.reserves.*.until ? (@ <= $at)', args) THEN
            rejection := 'hold expired; the time is ' || (args ->> 'at');
        END IF;
    END LOOP;
    FOR counter IN
        (SELECT * FROM (SELECT * FROM counters WHERE key = ANY (keys) ORDER BY key FOR UPDATE) AS own)
        UNION ALL SELECT lent.* FROM jsonb_each(guests) AS g, jsonb_populate_record(NULL::counters, g.value) AS lent
        WHERE guests IS NOT NULL AND g.key LIKE '%/counter%'
    LOOP
        ASSERT counter.loan IS NULL OR guests ? counter.key;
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
            block.held := block.held - bought;
        ELSE
            bought := outright;
            taken := take_seats(block.map, bought);
            numbers := taken.seats;
            block.free := block.free - bought;
            block.map := taken.map;
        END IF;
        block.version := block.version + 1;
        block.sold := block.sold + bought;
        IF guests ? block.key THEN
            guests[block.key] := to_jsonb(block);
        ELSE
            UPDATE blocks SET (version, free, held, sold, map) = (block.version, block.free, block.held, block.sold, block.map)
            WHERE key = block.key;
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
        counter.version := counter.version + 1;
        IF guests ? counter.key THEN
            guests[counter.key] := to_jsonb(counter);
        ELSE
            UPDATE counters SET (version, sold, revenue) = (counter.version, counter.sold, counter.revenue) WHERE key = counter.key;
        END IF;
    END LOOP;
    FOR i IN 1 .. 1 + cardinality(chosen) + cardinality(tills) LOOP
        versions[i] := versions[i] + 1;
    END LOOP;
    cart.version := cart.version + 1;
    cart.orders := cart.orders + 1;
    cart.spent := cart.spent + total;
    result := CASE WHEN args ? 'at' THEN json_build_object('total', total, 'lines', lines, 'at', args['at'])
        ELSE json_build_object('total', total, 'lines', lines) END;
    RETURN conclude(op, NULL, result, versions, save_cart(cart, guests));
END $$;

CREATE FUNCTION edit_cart(op uuid, keys text[], args jsonb, guests jsonb) RETURNS receipts LANGUAGE plpgsql AS $$
DECLARE
    earlier receipts := recall(op);
    cart record;
BEGIN
    IF earlier.id IS NOT NULL THEN RETURN earlier; END IF;
    UPDATE carts SET version = version + 1, edits = edits + 1, note = args ->> 'note' WHERE key = keys[1] AND loan IS NULL
    RETURNING version, edits INTO STRICT cart;
    RETURN conclude(op, NULL, json_build_object('edits', cart.edits), ARRAY[cart.version]);
END $$;

CREATE FUNCTION reprice(op uuid, keys text[], args jsonb, guests jsonb) RETURNS receipts LANGUAGE plpgsql AS $$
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
CREATE FUNCTION create_objects(op uuid, keys text[], args jsonb, guests jsonb) RETURNS receipts LANGUAGE plpgsql AS $$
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

CREATE FUNCTION abandon_cart(op uuid, keys text[], args jsonb, guests jsonb) RETURNS receipts LANGUAGE plpgsql AS $$
DECLARE
    earlier receipts := recall(op);
BEGIN
    IF earlier.id IS NOT NULL THEN RETURN earlier; END IF;
    DELETE FROM carts WHERE key = keys[1];
    RETURN conclude(op, NULL, NULL, ARRAY[0]);
END $$;

-- lend_rows keeps some rows for an operation at another primary, and adds them to its guests.
CREATE FUNCTION lend_rows(op uuid, keys text[], INOUT guests jsonb) LANGUAGE plpgsql AS $$
DECLARE
    wanted text; lent jsonb;
BEGIN
    FOREACH wanted IN ARRAY keys LOOP
        CASE WHEN wanted LIKE 'cart/%' THEN
            SELECT to_jsonb(carts) INTO STRICT lent FROM carts WHERE key = wanted AND coalesce(loan, op) = op FOR UPDATE;
            UPDATE carts SET loan = op WHERE key = wanted;
        WHEN wanted LIKE '%/block/%' THEN
            SELECT to_jsonb(blocks) INTO STRICT lent FROM blocks WHERE key = wanted AND coalesce(loan, op) = op FOR UPDATE;
            UPDATE blocks SET loan = op WHERE key = wanted;
        ELSE
            SELECT to_jsonb(counters) INTO STRICT lent FROM counters WHERE key = wanted AND coalesce(loan, op) = op FOR UPDATE;
            UPDATE counters SET loan = op WHERE key = wanted;
        END CASE;
        guests[wanted] := lent;
    END LOOP;
END $$;

-- return_rows need not wait for any disk: the loan and the other primary's receipt are enough to do it again. A late
-- duplicate brings old states back, which their versions give away.
CREATE FUNCTION return_rows(op uuid, keys text[], changed jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    returned text; had bigint;
    cart carts; block blocks; counter counters;
BEGIN
    FOREACH returned IN ARRAY keys LOOP
        CASE WHEN returned LIKE 'cart/%' THEN
            cart := jsonb_populate_record(NULL::carts, changed[returned]);
            UPDATE carts SET loan = NULL WHERE key = returned AND loan = op RETURNING version INTO had;
            IF cart.version > had THEN PERFORM save_cart(cart, NULL); END IF;
        WHEN returned LIKE '%/block/%' THEN
            block := jsonb_populate_record(NULL::blocks, changed[returned]);
            UPDATE blocks SET loan = NULL WHERE key = returned AND loan = op RETURNING version INTO had;
            UPDATE blocks SET (version, free, held, sold, map) = (block.version, block.free, block.held, block.sold, block.map)
            WHERE key = returned AND block.version > had;
        ELSE
            counter := jsonb_populate_record(NULL::counters, changed[returned]);
            UPDATE counters SET loan = NULL WHERE key = returned AND loan = op RETURNING version INTO had;
            UPDATE counters SET (version, sold, revenue) = (counter.version, counter.sold, counter.revenue)
            WHERE key = returned AND counter.version > had;
        END CASE;
    END LOOP;
END $$;
