use chrono::{Days, NaiveDate};

use super::Larkspur;
use crate::{Query, dice::Dice};

macro_rules! files {
    ($($name:literal),* $(,)?) => {
        [$(($name, include_str!(concat!("../../larkspur/queries/", $name, ".sql")))),*]
    };
}

/// Each file opens with its class and weight, as in `-- short, weight 12.`
const FILES: [(&str, &str); 22] = files![
    "01_monthly_revenue",
    "02_store_formats",
    "03_segment_revenue",
    "04_own_label",
    "05_underestimate",
    "06_overestimate",
    "07_return_reasons",
    "08_campaign_attribution",
    "09_top_customers",
    "10_eleven_tables",
    "11_lapsed_customers",
    "12_promotion_lift",
    "13_largest_orders",
    "14_bought_together",
    "15_local_sourcing",
    "16_verified_reviews",
    "17_distinct_shoppers",
    "18_one_order",
    "19_brand_growth",
    "20_customer_360",
    "21_stock_against_demand",
    "22_weekly_export",
];

/// Dates move back by up to this much, which changes the rows of a query and not its class.
const MOST_DAYS_BACK: u64 = 21;

pub fn all(larkspur: &Larkspur, variant: u64) -> Vec<Query> {
    let query = |(name, text): (&str, &'static str)| {
        let (class, weight) = heading(text);
        let sql = if variant == 0 { text.into() } else { vary(text, larkspur.dice(variant), larkspur.orders) };
        Query { name: name.into(), sql, class, weight }
    };
    FILES.map(query).into()
}

/// The word and the weight in the comment that opens a query.
pub fn heading(text: &str) -> (&str, u32) {
    let (word, rest) = text.trim_start_matches("-- ").split_once(", weight ").expect("a heading");
    (word, rest.split('.').next().and_then(|weight| weight.parse().ok()).expect("a weight"))
}

fn vary(text: &str, dice: Dice, orders: u64) -> String {
    let days_back = Days::new(dice.uniform(240, MOST_DAYS_BACK));
    let earlier = |piece: &str| {
        let (date, rest) = NaiveDate::parse_and_remainder(piece, "%Y-%m-%d").expect("a date");
        format!("DATE '{}{rest}", date - days_back)
    };
    let mut pieces = text.split("DATE '");
    let text: String = pieces.next().map(str::to_owned).into_iter().chain(pieces.map(earlier)).collect();
    let literals = [
        ("<> 'cancelled'", format!("<> '{}'", dice.pick(241, &["open", "shipped"]))),
        ("region_id * 300", format!("region_id * {}", 300 + dice.uniform(242, 30))),
        ("pages > 30", format!("pages > {}", 30 + dice.uniform(243, 3))),
        ("income > 110000", format!("income > {}", 105_000 + dice.uniform(244, 10_000))),
        ("order_id = 12345", format!("order_id = {}", dice.uniform(245, orders))),
        ("LIMIT 25", format!("LIMIT {}", 25 + dice.uniform(246, 25))),
    ];
    literals.iter().fold(text, |text, (published, other)| text.replace(published, other))
}
