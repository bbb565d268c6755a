use std::io::Write;

use tpchgen::{csv::*, generators::*, q_and_a::queries};

use crate::{Query, Workload};

/// TPC-H, with the tpchgen crate's data and queries. Every variant has the specification's validation parameters.
pub struct Tpch {
    pub scale: f64,
}

/// Each table's chunks at scale factor 1. The last two do not grow.
const CHUNKS: [(&str, f64); 8] = [
    ("lineitem", 256.0),
    ("orders", 64.0),
    ("partsupp", 48.0),
    ("customer", 8.0),
    ("part", 8.0),
    ("supplier", 1.0),
    ("nation", 0.0),
    ("region", 0.0),
];

/// Each query's parameters, and an ending that sets its row limit and breaks the ties in its order.
const QUERIES: [(&str, &str); 22] = [
    ("90", ""),
    ("15|BRASS|EUROPE", " limit 100"),
    ("BUILDING|1995-03-15", ", l_orderkey limit 10"),
    ("1993-07-01", ""),
    ("ASIA|1994-01-01", ""),
    ("1994-01-01|0.06|24", ""),
    ("FRANCE|GERMANY", ""),
    ("BRAZIL|AMERICA|ECONOMY ANODIZED STEEL", ""),
    ("green", ""),
    ("1993-10-01", ", c_custkey limit 20"),
    ("GERMANY|FRACTION", ", ps_partkey"),
    ("MAIL|SHIP|1994-01-01", ""),
    ("special|requests", ""),
    ("1995-09-01", ""),
    ("1996-01-01", ""),
    ("Brand#45|MEDIUM POLISHED|49|14|23|45|19|3|36|9", ""),
    ("Brand#23|MED BOX", ""),
    ("300", ", o_orderkey limit 100"),
    ("Brand#12|Brand#23|Brand#34|1|10|20", ""),
    ("forest|1994-01-01|CANADA", ""),
    ("SAUDI ARABIA", " limit 100"),
    ("13|31|23|29|30|18|17", ""),
];

impl Workload for Tpch {
    fn schema(&self) -> &str {
        include_str!("../tpch/schema.sql")
    }

    fn tables(&self) -> Vec<(&'static str, u64)> {
        CHUNKS.map(|(table, chunks)| (table, (chunks * self.scale).ceil().max(1.0) as u64)).into()
    }

    fn chunk(&self, table: &str, chunk: u64) -> Vec<u8> {
        let (_, count) = self.tables().into_iter().find(|(name, _)| *name == table).expect("a table of TPC-H");
        let mut csv = Vec::new();
        macro_rules! write_rows {
            ($generator:ident, $line:ident) => {
                $generator::new(self.scale, chunk as i32 + 1, count as i32)
                    .iter()
                    .for_each(|row| writeln!(csv, "{}", $line::new(row)).expect("a vector takes any bytes"))
            };
        }
        match table {
            "lineitem" => write_rows!(LineItemGenerator, LineItemCsv),
            "orders" => write_rows!(OrderGenerator, OrderCsv),
            "partsupp" => write_rows!(PartSuppGenerator, PartSuppCsv),
            "customer" => write_rows!(CustomerGenerator, CustomerCsv),
            "part" => write_rows!(PartGenerator, PartCsv),
            "supplier" => write_rows!(SupplierGenerator, SupplierCsv),
            "nation" => write_rows!(NationGenerator, NationCsv),
            _ => write_rows!(RegionGenerator, RegionCsv),
        }
        csv
    }

    fn queries(&self, _variant: u64) -> Vec<Query> {
        let query = |(number, (parameters, ending)): (i32, (&str, &str))| {
            let mut sql = as_one_query(queries::query(number).expect("TPC-H has 22 queries"));
            // From the last, so that :1 does not match the start of :10.
            for (at, value) in parameters.split('|').enumerate().collect::<Vec<_>>().into_iter().rev() {
                sql = sql.replace(&format!(":{}", at + 1), value);
            }
            let sql = sql.replace("FRACTION", &format!("{:.10}", 0.0001 / self.scale)) + ending;
            Query { name: format!("q{number:02}"), sql, class: "medium", weight: 1 }
        };
        (1..).zip(QUERIES).map(query).collect()
    }
}

/// Query 15's view becomes a CTE, and query 1 loses an interval precision that PostgreSQL does not accept.
fn as_one_query(template: &str) -> String {
    let template = template.replace("day (3)", "day").replace("revenue:s", "revenue");
    let statements: Vec<_> = template.split(';').map(str::trim).collect();
    match statements[0].strip_prefix("create view").and_then(|view| view.split_once(") as")) {
        Some((name, body)) => format!("with {name}) as ({body}) {}", statements[1]),
        None => statements[0].into(),
    }
}
