"""Sets of views of the freight tables, by name. A view may read an earlier one of its set."""

JOINED = """erp.orders o LEFT JOIN tms.shipments s ON s.order_id = o.order_id
    LEFT JOIN crm.tiers t ON t.customer_id = o.customer_id
    LEFT JOIN warehouse.rates r ON r.carrier_id = s.carrier_id"""
FREIGHT = {
    "freight": f"SELECT o.order_id, o.amount, s._id AS shipment_id, s.city, t.tier, r.rate FROM {JOINED}"
}
COST = {
    "cost": "SELECT tier, CAST(created_at AS DATE) AS day, sum(amount * rate) AS cost "
    f"FROM {JOINED} GROUP BY ALL"
}
SHIPPED = "erp.orders o JOIN tms.shipments s ON s.order_id = o.order_id"
TIERED = "erp.orders o LEFT JOIN crm.tiers t ON t.customer_id = o.customer_id"

JOINS = FREIGHT | {
    "large_orders": "SELECT order_id, customer_id, amount FROM erp.orders WHERE amount > 9000",
    "express": f"SELECT o.order_id, due_date, tier FROM {TIERED} WHERE is_express",
    "euro_orders": "SELECT order_id, status, amount * 1.19 AS gross FROM erp.orders WHERE currency = 'EUR'",
    "shipped": f"SELECT o.order_id, o.status, s._id, s.status AS shipment_status FROM {SHIPPED}",
    "heavy": f"SELECT o.order_id, weight_kg, city, rate FROM {JOINED} WHERE weight_kg > 4000",
    "unshipped": f"SELECT o.order_id, due_date FROM {JOINED} WHERE s._id IS NULL AND item_count > 150",
    "parcels": "SELECT _id, city, rate FROM tms.shipments LEFT JOIN warehouse.rates USING (carrier_id)",
    "costly": "SELECT order_id, city, amount * rate AS cost FROM freight WHERE amount > 8000",
    "bulk": f"SELECT o.order_id, item_count, credit_limit FROM {TIERED} WHERE item_count BETWEEN 100 AND 130",
}
AGGREGATES = COST | {
    "by_day": "SELECT CAST(created_at AS DATE) AS day, count(*) AS n, sum(amount) AS s "
    "FROM erp.orders GROUP BY 1",
    "by_status": "SELECT status, currency, count(*) AS n, avg(amount) AS mean FROM erp.orders GROUP BY ALL",
    "by_customer": "SELECT customer_id, count(*) AS n, sum(amount) AS total FROM erp.orders GROUP BY ALL",
    "by_due_date": "SELECT due_date, status, sum(item_count) AS items FROM erp.orders GROUP BY ALL",
    "by_tier": f"SELECT tier, status, sum(amount) AS total FROM {TIERED} GROUP BY ALL",
    "by_city": f"SELECT city, count(*) AS n, sum(weight_kg) AS weight FROM {SHIPPED} GROUP BY ALL",
    "by_carrier": f"SELECT carrier_id, s.status, sum(amount) AS total FROM {SHIPPED} GROUP BY ALL",
    "tier_by_city": "SELECT tier, city, sum(amount) AS total FROM freight GROUP BY ALL",
    "cost_by_tier": "SELECT tier, sum(cost) AS cost FROM cost GROUP BY ALL",
}
# Apart from the functions that NumPy evaluates, no change to the engine was chosen by its effect on these.
HELD_OUT = {
    "base": f"SELECT o.* EXCLUDE (note, reference), city, s.carrier_id, tier, rate FROM {JOINED}",
    "overdue": "SELECT order_id, tier, due_date "
    "FROM base WHERE due_date < DATE '2024-03-01' AND amount > 100",
    "labels": "SELECT order_id, upper(currency) || '-' || status AS label "
    "FROM erp.orders WHERE item_count < 20",
    "over_limit": f"SELECT o.order_id, amount, credit_limit FROM {TIERED} WHERE amount * 50 > credit_limit",
    "scans": f"SELECT s._id, scan_count, is_express FROM {SHIPPED} WHERE scan_count > 500",
    "anonymous": "SELECT order_id, amount, created_at FROM erp.orders WHERE customer_id IS NULL",
    "unit_prices": "SELECT order_id, round(amount / item_count, 2) AS price "
    "FROM erp.orders WHERE item_count > 0",
    "light": "SELECT order_id, city, weight_kg * rate AS cost FROM base WHERE weight_kg < 500",
    "customers": "SELECT customer_id, tier, credit_limit FROM crm.tiers WHERE credit_limit > 1000",
    "notes": "SELECT order_id, reference FROM erp.orders WHERE note LIKE '%77'",
    "monthly": "SELECT date_trunc('month', created_at) AS m, currency, sum(amount) AS s "
    "FROM base GROUP BY ALL",
    "express_share": "SELECT tier, count(*) FILTER (is_express) / count(*) AS share FROM base GROUP BY ALL",
    "totals": "SELECT count(*) AS n, sum(amount) AS total, avg(weight_kg) AS weight FROM erp.orders",
    "largest": "SELECT currency, max(amount) AS amount FROM erp.orders WHERE item_count = 7 GROUP BY ALL",
    "carriers": "SELECT city, count(DISTINCT carrier_id) AS n FROM tms.shipments GROUP BY ALL",
    "buckets": "SELECT floor(amount / 100) AS bucket, count(*) AS n FROM erp.orders GROUP BY ALL",
    "spend": "SELECT customer_id, sum(amount) AS total FROM erp.orders WHERE currency = 'USD' GROUP BY ALL",
    "top_spend": "SELECT tier, count(*) AS n FROM spend JOIN crm.tiers USING (customer_id) "
    "WHERE total > 50000 GROUP BY ALL",
    "tariffs": "SELECT status, sum(item_count * rate) AS total FROM base GROUP BY ALL",
    "yearly": "SELECT year(m) AS y, sum(s) AS total FROM monthly GROUP BY ALL",
}
# The condition keeps the rates from being a dimension, so a rate card rewrites a row for every order.
REWRITE = {
    "priced": """SELECT order_id, amount * rate AS price
    FROM erp.orders LEFT JOIN warehouse.rates ON carrier_id = item_count AND amount + rate > 0"""
}
EXTREMES = {
    "latest": "SELECT currency, min(due_date) AS first, max(due_date) AS last FROM erp.orders GROUP BY ALL",
    "largest": "SELECT customer_id, max(amount) AS amount FROM erp.orders GROUP BY ALL",
}
# Each order joins 100 rates, so one step of the backfill joins 25 million rows.
REJOINED = {
    "spend": """SELECT tier, total FROM crm.tiers JOIN (
        SELECT customer_id, sum(amount + rate) AS total
        FROM erp.orders JOIN warehouse.rates ON carrier_id % 20 = item_count % 20 GROUP BY ALL
    ) USING (customer_id)"""
}
VIEW_SETS = {
    **{name: {name: sql} for name, sql in EXTREMES.items()},
    "freight": FREIGHT,
    "cost": COST,
    "rewrite": REWRITE,
    "rejoined": REJOINED,
    "joins": JOINS,
    "aggregates": FREIGHT | AGGREGATES,
    "twenty": JOINS | AGGREGATES,
    "held-out": HELD_OUT,
}
