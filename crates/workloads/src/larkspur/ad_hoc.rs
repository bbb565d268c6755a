//! Joins that somebody asks once: a fact, some of the tables around it, and random groups, sums and filters.

use itertools::Itertools;
use rand::{
    Rng,
    rngs::StdRng,
    seq::{IndexedRandom, IteratorRandom},
};

use crate::Query;

/// The name that they all have.
pub const AD_HOC: &str = "ad_hoc";

/// Where a query may start, and the date that bounds it.
const FACTS: [(&str, &str); 6] = [
    ("orders o", "o.order_date"),
    ("orders o", "o.order_date"),
    ("line_items l", "l.ship_date"),
    ("returns r", "r.return_date"),
    ("web_sessions w", "w.session_date"),
    ("reviews v", "v.review_date"),
];

/// From a table, to another that has at most one row for it, by this column.
const KEYS: [(&str, &str, &str); 22] = [
    ("line_items l", "orders o", "order_id"),
    ("line_items l", "products p", "product_id"),
    ("line_items l", "warehouses wh", "warehouse_id"),
    ("returns r", "orders o", "order_id"),
    ("returns r", "return_reasons rr", "reason_id"),
    ("web_sessions w", "customers c", "customer_id"),
    ("web_sessions w", "campaigns cp", "campaign_id"),
    ("reviews v", "customers c", "customer_id"),
    ("reviews v", "products p", "product_id"),
    ("orders o", "customers c", "customer_id"),
    ("orders o", "stores s", "store_id"),
    ("orders o", "employees e", "employee_id"),
    ("orders o", "promotions pr", "promotion_id"),
    ("orders o", "devices dv", "device_id"),
    ("orders o", "addresses a", "address_id"),
    ("orders o", "channels ch", "channel_id"),
    ("customers c", "loyalty_accounts la", "customer_id"),
    ("customers c", "regions rg", "region_id"),
    ("addresses a", "zip_codes z", "zip"),
    ("promotions pr", "campaigns cp", "campaign_id"),
    ("products p", "brands b", "brand_id"),
    ("products p", "categories ct", "category_id"),
];

const GROUPS: &str = "o.status; o.carrier_id; o.currency_id; o.order_date; l.ship_mode; l.discount; l.quantity; \
    r.line_no; r.return_date; w.pages; w.session_date; v.stars; c.segment; c.country; c.language; la.tier; rg.kind; \
    rg.name; s.format; s.region_id; e.role; pr.kind; dv.family; z.region_id; ch.kind; p.color; b.is_own_label; \
    ct.department_id; wh.region_id; rr.kind; cp.kind";

const SUMS: &str = "sum(o.total_amount); max(o.total_amount); avg(o.total_amount); count(o.gift_note); \
    count(DISTINCT o.store_id); sum(l.quantity); sum(l.quantity * l.unit_price); avg(l.discount); min(l.unit_price); \
    sum(r.refund); max(r.refund); avg(r.refund); sum(w.pages); avg(w.pages); count(w.campaign_id); avg(v.stars); \
    min(v.stars); max(v.review_date); avg(c.credit_limit); min(c.signup_date); max(la.points); avg(z.median_income); \
    sum(p.list_price); min(e.hired_on); count(DISTINCT a.zip)";

const FILTERS: &str = "o.total_amount > {50..800}; o.status = '{open|shipped|delivered}'; o.promotion_id IS NOT NULL; \
    l.quantity >= {2..6}; l.ship_mode <> '{ground|express}'; r.refund < {30..280}; w.pages > {2..35}; v.stars <= {1..4}; \
    c.segment = '{consumer|family|trade}'; c.country = 'country {1..9}'; c.credit_limit > {1000..19000}; \
    la.points < {2000..45000}; s.format <> '{mall|online}'; e.hired_on < DATE '{2021-01-01..2022-06-30}'; \
    z.median_income > {30000..140000}; a.street LIKE '%{amber|fern|pine}%'; p.list_price > {20..280}; \
    p.color IN ('{amber|birch}', '{moss|clay}'); NOT b.is_own_label; ct.department_id <= {10..100}; \
    rg.kind <> '{alpha|beta}'; cp.kind = '{gamma|delta}'; dv.family <> '{alpha|omega}'";

/// A query with blanks. Its parts are sorted, so two of the same shape have the same text.
pub fn shape(random: &mut StdRng) -> Query {
    let &(fact, date) = FACTS.choose(random).expect("there are facts");
    let (mut tables, mut keys) = (vec![fact], Vec::new());
    for _ in 0..random.random_range(2..=5) {
        let leads_on = |&at: &usize| tables.contains(&KEYS[at].0) && !tables.contains(&KEYS[at].1);
        let Some(at) = (0..KEYS.len()).filter(leads_on).choose(random) else { break };
        tables.push(KEYS[at].1);
        keys.push(at);
    }
    let join = |(from, to, key)| format!("JOIN {to} ON {}.{key} = {}.{key}", alias(to), alias(from));
    let joins = keys.into_iter().sorted().map(|at| join(KEYS[at])).join("\n");

    let mut some = |list: &'static str, most: usize, between: &str| {
        let is_at_hand =
            |item: &&str| tables.iter().any(|table| Some(alias(table)) == item.split('.').next().map(alias));
        let count = random.random_range(1..=most);
        list.split("; ").filter(is_at_hand).choose_multiple(random, count).into_iter().sorted().join(between)
    };
    let (groups, sums, filters) = (some(GROUPS, 2, ", "), some(SUMS, 3, ", "), some(FILTERS, 2, " AND "));
    let (class, since) = match random.random_ratio(2, 3) {
        true => ("short", "{2026-10-01..2026-11-15}"),
        false => ("medium", "{2025-07-01..2026-03-31}"),
    };
    let sql = format!(
        "SELECT {groups}, count(*), {sums}\nFROM {fact}\n{joins}\n\
         WHERE {date} BETWEEN DATE '{since}' AND DATE '{{2026-12-01..2026-12-31}}' AND {filters}\nGROUP BY {groups}"
    );
    Query { name: AD_HOC.into(), sql, class, weight: 1 }
}

/// The last word: `o` of `orders o`, and of `sum(o`.
fn alias(text: &str) -> &str {
    text.rsplit([' ', '(']).next().unwrap_or(text)
}
