"""Random queries whose joins, subqueries and groups exercise each rule of the planner."""

import random

_FREIGHT_CONDITIONS = [
    *("{f}.is_express", "{f}.tier <> 'gold'", "{f}.city IS NULL", "{f}.amount > 1500", "{f}.order_id < 300"),
    *("true", "{f}.rate IS NOT NULL", "{f}.created_at >= '2024-06-01'", "{f}.quantity IN (1, 2, 9)"),
    "{f}.customer_id IN (SELECT referrer_id FROM customers WHERE country = 'NO')",
    "{f}.customer_id NOT IN (SELECT referrer_id FROM customers WHERE customer_id > 100)",
    "{f}.customer_id NOT IN (SELECT referrer_id FROM customers)",
    "{f}.customer_id IN (SELECT customer_id FROM totals WHERE total > 18000)",
    "{f}.amount > (SELECT avg(amount) FROM freight WHERE is_express)",
    "{f}.amount > (SELECT max(total) / 20 FROM totals)",
    "{f}.amount >= (SELECT amount FROM freight ORDER BY quantity, amount DESC LIMIT 1)",
    "{f}.amount > (SELECT avg(i.amount) FROM freight i WHERE i.customer_id = {f}.customer_id)",
    "EXISTS (SELECT FROM customers x WHERE x.customer_id = {f}.customer_id AND x.country = 'PT')",
    "NOT EXISTS (SELECT FROM recent x WHERE x.customer_id = {f}.customer_id AND x.amount > {f}.amount)",
]
_CUSTOMER_CONDITIONS = [
    *("c.country = 'NO'", "c.country IS NULL", "c.credit_limit > 5000", "coalesce(c.referrer_id, 0) < 20"),
    *(
        "c.credit_limit > f.amount * 9",
        "(c.country = 'PT' AND f.is_express OR c.country = 'US' AND f.quantity = 1)",
    ),
    "(c.referrer_id = f.carrier_id AND f.is_express OR c.referrer_id = f.carrier_id AND c.country = 'BR')",
]
_FREIGHT_COLUMNS = "order_id, customer_id, amount, rate, city, is_express, created_at, carrier_id, weight"
_CUSTOMER_SOURCES = [
    *["customers"] * 3,
    "(SELECT * FROM customers WHERE credit_limit > 3000)",
    "(SELECT customer_id, coalesce(country, '?') AS country, 7 AS credit_limit, referrer_id FROM customers)",
    "(SELECT * FROM customers ORDER BY credit_limit DESC, customer_id LIMIT 20)",
    "(SELECT customer_id, max(tier) AS country, sum(amount) AS credit_limit, min(carrier_id) AS referrer_id "
    "FROM recent GROUP BY 1)",
    "(SELECT * FROM (VALUES (11, 'NO', 9000, 3), (11, NULL, 1, NULL), (NULL, 'PT', 6000, 30)) "
    "v(customer_id, country, credit_limit, referrer_id))",
    "totals",
]
_CTES = (
    "WITH recent AS (SELECT * FROM freight WHERE order_id > 1200), "
    "totals AS (SELECT customer_id, sum(amount) AS total, min(city) AS country, sum(amount) AS credit_limit, "
    "max(carrier_id) AS referrer_id FROM freight GROUP BY 1)"
)
_AGGREGATES = [
    *("sum({})", "avg({})", "min({})", "count({})", "count(*)", "count(DISTINCT {})", "var_pop({})"),
    *("sum(DISTINCT {})", "percentile_disc(0.5) WITHIN GROUP (ORDER BY {})"),
]


def generate_join_query(seed):
    generator = random.Random(seed)
    choose = generator.choice
    conditions = [condition.format(f="f") for condition in _FREIGHT_CONDITIONS]
    inner_condition = choose(_FREIGHT_CONDITIONS).format(f="s")
    computed = "coalesce(tier, 'none') AS tier, quantity + 1 AS quantity"
    rows = choose(
        [
            *("freight", "freight", "recent", f"(SELECT * FROM freight s WHERE {inner_condition})"),
            f"(SELECT {_FREIGHT_COLUMNS}, {computed} FROM recent s WHERE {inner_condition})",
        ]
    )
    rows += " f"
    keys = ["f.tier", "f.city", "lower(f.city)", "extract(month FROM f.created_at)", "f.rate > 1", "1 + 1"]
    numbers = ["f.amount", "f.rate", "f.customer_id", "f.order_id % 13", "f.weight", "coalesce(f.rate, 0)"]
    if kind := choose(["", "", "JOIN", "JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"]):
        equality = choose(
            ["c.customer_id = f.customer_id"] * 3 + ["coalesce(c.customer_id, 5) = f.order_id % 140"]
        )
        further = choose(["true", *conditions[:10], *_CUSTOMER_CONDITIONS])
        rows += f" {kind} {choose(_CUSTOMER_SOURCES)} c ON {equality} AND {further}"
        if generator.random() < 0.3:
            rows += (
                f" {choose(['JOIN', 'LEFT JOIN', 'RIGHT JOIN'])} customers r ON r.customer_id = c.referrer_id"
            )
            rows += choose(["", " AND r.country = 'NO'", " AND f.is_express"])
        keys += ["c.country", "c.credit_limit > f.amount"]
        numbers += ["c.credit_limit"]
        conditions += _CUSTOMER_CONDITIONS
    rows += " WHERE " + choose([" AND ", " AND ", " OR "]).join(generator.sample(conditions, choose([1, 2])))
    key_list = ", ".join(generator.sample(keys, choose([1, 2])))
    aggregates = ", ".join(
        choose(_AGGREGATES).format(choose(numbers))
        + choose(["", "", f" FILTER (WHERE {choose(conditions[:9])})"])
        for _ in range(choose([1, 2, 3]))
    )
    query = choose(
        [
            f"{aggregates} FROM {rows}",
            f"{key_list}, {aggregates} FROM {rows} GROUP BY {key_list}",
            f"{key_list}, {aggregates} FROM {rows} GROUP BY {key_list} HAVING count(*) > 9",
            f"{key_list}, grouping({key_list}), {aggregates} FROM {rows} GROUP BY CUBE ({key_list})",
            f"f.tier, {aggregates} FROM {rows} GROUP BY 1 HAVING f.tier > 'c'",
            f"DISTINCT {key_list} FROM {rows}",
            f"f.order_id, {choose(numbers)} FROM {rows} ORDER BY 2 DESC, 1 LIMIT 9 OFFSET 1",
        ]
    )
    return f"{_CTES} SELECT {query}"
