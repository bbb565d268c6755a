-- order_lines, weight 12. This and the next five filter by a distribution key.
SELECT o.status, o.total_amount, a.street, l.line_no, p.name, l.quantity, l.unit_price
FROM orders o
JOIN line_items l ON l.order_id = o.order_id
JOIN products p ON p.product_id = l.product_id
JOIN addresses a ON a.address_id = o.address_id
WHERE o.order_id = {order}
ORDER BY l.line_no;

-- order_header, weight 10. Every order has exactly one row here.
SELECT o.status, o.ordered_at, o.total_amount, s.name AS store, ca.name AS carrier, c.email, la.tier, la.points, e.name AS clerk
FROM orders o
JOIN stores s ON s.store_id = o.store_id
JOIN carriers ca ON ca.carrier_id = o.carrier_id
LEFT JOIN customers c ON c.customer_id = o.customer_id
LEFT JOIN loyalty_accounts la ON la.customer_id = o.customer_id
LEFT JOIN employees e ON e.employee_id = o.employee_id
WHERE o.order_id = {order};

-- order_returns, weight 6. Returns are sharded on another key.
SELECT o.status, l.line_no, l.quantity, r.return_id, r.refund, rr.name AS reason
FROM orders o
JOIN line_items l ON l.order_id = o.order_id
LEFT JOIN returns r ON r.order_id = l.order_id AND r.line_no = l.line_no
LEFT JOIN return_reasons rr ON rr.reason_id = r.reason_id
WHERE o.order_id = {order}
ORDER BY l.line_no, r.return_id;

-- customer_visits, weight 8.
SELECT c.name, la.points, cp.kind, count(*) AS visits, sum(w.pages) AS pages
FROM customers c
JOIN web_sessions w ON w.customer_id = c.customer_id
LEFT JOIN loyalty_accounts la ON la.customer_id = c.customer_id
LEFT JOIN campaigns cp ON cp.campaign_id = w.campaign_id
WHERE c.customer_id = {customer} AND w.session_date >= DATE '{2026-07-01..2026-12-01}' AND w.pages >= {1..10}
GROUP BY c.name, la.points, cp.kind;

-- customer_reviews, weight 7.
SELECT v.review_id, v.review_date, v.stars, p.name AS product, b.name AS brand
FROM reviews v
JOIN products p ON p.product_id = v.product_id
JOIN brands b ON b.brand_id = p.brand_id
WHERE v.customer_id = {customer} AND v.review_date <= DATE '{2026-07-01..2026-12-31}' AND v.stars >= {1..3}
ORDER BY v.review_date DESC, v.review_id
LIMIT 20;

-- product_stock, weight 7.
SELECT p.name, w.name AS warehouse, i.on_hand, su.name AS supplier, ps.unit_cost
FROM products p
JOIN inventory i ON i.product_id = p.product_id
JOIN warehouses w ON w.warehouse_id = i.warehouse_id
JOIN product_suppliers ps ON ps.product_id = p.product_id
JOIN suppliers su ON su.supplier_id = ps.supplier_id
WHERE p.product_id = {product} AND i.on_hand >= {0..250} AND su.rating >= {1..3};

-- customer_orders, weight 12. This and the rest filter by something else. A page of rows, with three outer joins.
SELECT o.order_id, o.ordered_at, o.status, o.total_amount, pr.name AS promotion, e.name AS clerk, a.street
FROM orders o
LEFT JOIN promotions pr ON pr.promotion_id = o.promotion_id
LEFT JOIN employees e ON e.employee_id = o.employee_id
LEFT JOIN addresses a ON a.address_id = o.address_id
WHERE o.customer_id = {customer} AND o.order_date BETWEEN DATE '{2025-01-01..2025-12-31}' AND DATE '{2026-12-01..2026-12-31}'
ORDER BY o.ordered_at DESC, o.order_id
LIMIT 25;

-- customer_spending, weight 8.
SELECT dp.kind, count(*) AS lines, sum(l.quantity * l.unit_price) AS spent
FROM orders o
JOIN line_items l ON l.order_id = o.order_id
JOIN products p ON p.product_id = l.product_id
JOIN categories ct ON ct.category_id = p.category_id
JOIN departments dp ON dp.department_id = ct.department_id
WHERE o.customer_id = {customer} AND o.order_date BETWEEN DATE '{2026-07-01..2026-11-01}' AND DATE '{2026-12-01..2026-12-31}'
GROUP BY dp.kind;

-- store_shoppers, weight 9.
SELECT c.segment, la.tier, count(*) AS orders, sum(o.total_amount) AS amount, max(la.points) AS most_points
FROM orders o
JOIN customers c ON c.customer_id = o.customer_id
LEFT JOIN loyalty_accounts la ON la.customer_id = c.customer_id
WHERE o.store_id = {store} AND o.order_date BETWEEN DATE '{2026-12-01..2026-12-20}' AND DATE '{2026-12-21..2026-12-31}'
  AND o.status <> '{open|shipped|cancelled}'
GROUP BY c.segment, la.tier;

-- product_sales, weight 9.
SELECT s.format, r.kind, count(*) AS lines, sum(l.quantity) AS units
FROM line_items l
JOIN orders o ON o.order_id = l.order_id
JOIN stores s ON s.store_id = o.store_id
JOIN regions r ON r.region_id = s.region_id
WHERE l.product_id = {product} AND l.ship_date = DATE '{2026-10-01..2026-12-31}' AND l.ship_mode = '{ground|express|pickup}'
  AND l.quantity >= {1..3}
GROUP BY s.format, r.kind;

-- store_returns, weight 7.
SELECT rr.kind, count(*) AS returned, sum(r.refund) AS refunds
FROM orders o
JOIN returns r ON r.order_id = o.order_id
JOIN return_reasons rr ON rr.reason_id = r.reason_id
WHERE o.store_id = {store} AND o.order_date BETWEEN DATE '{2026-11-01..2026-11-30}' AND DATE '{2026-12-01..2026-12-31}'
GROUP BY rr.kind;

-- three_weeks, weight 5. A fiftieth of the orders.
SELECT r.kind, s.format, count(*) AS lines, sum(l.quantity * l.unit_price) AS revenue
FROM orders o
JOIN line_items l ON l.order_id = o.order_id
JOIN stores s ON s.store_id = o.store_id
JOIN regions r ON r.region_id = s.region_id
WHERE o.order_date BETWEEN {fiftieth} AND o.status <> '{open|shipped|cancelled}' AND r.region_id <> {1..120}
GROUP BY r.kind, s.format;
