use std::{io::Write, ops::RangeInclusive};

use anyhow::{Context, Result};
use itertools::Itertools;
use tpcdsgen::{
    config::{Session, SessionBuilder, Table},
    csv::*,
    row::*,
};

use crate::{Oracle, Query, Workload, oracle::is_ordered};

/// TPC-DS, with the tpcdsgen crate's data, and the tables and queries of DuckDB's extension. All variants are the same.
pub struct Tpcds {
    session: Session,
    schema: String,
    queries: Vec<Query>,
}

/// Sales and returns are made by the ticket, which has about a dozen rows.
const TICKS_PER_CHUNK: u64 = 2048;

struct Recipe {
    table: Table,
    /// The table that says how many ticks there are. Returns are made from their sales.
    source: Table,
    distributed: &'static str,
    rows: fn(&Session, u64, RangeInclusive<u64>) -> Vec<u8>,
}

macro_rules! recipes {
    ($($table:ident from $source:ident, $generator:ident, $line:ident, $distributed:literal;)*) => {
        [$(Recipe {
            table: Table::$table,
            source: Table::$source,
            distributed: $distributed,
            rows: |session, all, ticks| {
                let (mut rows, mut csv) = ($generator::new(session.clone(), all), Vec::new());
                rows.set_source_row_range(*ticks.start(), *ticks.end());
                rows.for_each(|row| writeln!(csv, "{}", $line::new(&row)).expect("a vector takes any bytes"));
                csv
            },
        }),*]
    };
}

/// Facts are sharded by item, the one column that all their primary keys share, and large dimensions by their keys.
const RECIPES: [Recipe; 24] = recipes! {
    StoreSales from StoreSales, StoreSalesRowGenerator, StoreSalesCsv, "BY (ss_item_sk)";
    CatalogSales from CatalogSales, CatalogSalesRowGenerator, CatalogSalesCsv, "BY (cs_item_sk)";
    WebSales from WebSales, WebSalesRowGenerator, WebSalesCsv, "BY (ws_item_sk)";
    Inventory from Inventory, InventoryRowGenerator, InventoryCsv, "BY (inv_item_sk)";
    StoreReturns from StoreSales, StoreReturnsRowGenerator, StoreReturnsCsv, "BY (sr_item_sk)";
    CatalogReturns from CatalogSales, CatalogReturnsRowGenerator, CatalogReturnsCsv, "BY (cr_item_sk)";
    WebReturns from WebSales, WebReturnsRowGenerator, WebReturnsCsv, "BY (wr_item_sk)";
    Customer from Customer, CustomerRowGenerator, CustomerCsv, "BY (c_customer_sk)";
    CustomerAddress from CustomerAddress, CustomerAddressRowGenerator, CustomerAddressCsv, "BY (ca_address_sk)";
    CustomerDemographics from CustomerDemographics, CustomerDemographicsRowGenerator, CustomerDemographicsCsv, "BY (cd_demo_sk)";
    Item from Item, ItemRowGenerator, ItemCsv, "BY (i_item_sk)";
    DateDim from DateDim, DateDimRowGenerator, DateDimCsv, "REPLICATED";
    TimeDim from TimeDim, TimeDimRowGenerator, TimeDimCsv, "REPLICATED";
    CatalogPage from CatalogPage, CatalogPageRowGenerator, CatalogPageCsv, "REPLICATED";
    HouseholdDemographics from HouseholdDemographics, HouseholdDemographicsRowGenerator, HouseholdDemographicsCsv, "REPLICATED";
    Promotion from Promotion, PromotionRowGenerator, PromotionCsv, "REPLICATED";
    Store from Store, StoreRowGenerator, StoreCsv, "REPLICATED";
    CallCenter from CallCenter, CallCenterRowGenerator, CallCenterCsv, "REPLICATED";
    WebPage from WebPage, WebPageRowGenerator, WebPageCsv, "REPLICATED";
    WebSite from WebSite, WebSiteRowGenerator, WebSiteCsv, "REPLICATED";
    Warehouse from Warehouse, WarehouseRowGenerator, WarehouseCsv, "REPLICATED";
    Reason from Reason, ReasonRowGenerator, ReasonCsv, "REPLICATED";
    ShipMode from ShipMode, ShipModeRowGenerator, ShipModeCsv, "REPLICATED";
    IncomeBand from IncomeBand, IncomeBandRowGenerator, IncomeBandCsv, "REPLICATED";
};

impl Tpcds {
    pub fn new(scale: f64) -> Result<Self> {
        let (tables, queries) = Oracle::tpcds()?;
        let create = |recipe: &Recipe| {
            let plain = tables.get(recipe.table.get_name()).context("DuckDB's TPC-DS lacks a table")?;
            Ok(format!("{} DISTRIBUTED {};\n", plain.trim_end_matches(';'), recipe.distributed))
        };
        let query = |(number, (sql, columns)): (u32, (String, usize))| Query {
            name: format!("q{number:02}"),
            sql: with_total_order(&sql, columns),
            class: "medium",
            weight: 1,
        };
        Ok(Self {
            session: SessionBuilder::new().with_scale_factor(scale).build()?,
            schema: RECIPES.iter().map(create).collect::<Result<_>>()?,
            queries: (1..).zip(queries).map(query).collect(),
        })
    }

    fn ticks(&self, recipe: &Recipe) -> u64 {
        self.session.get_scaling().get_row_count(recipe.source)
    }
}

impl Workload for Tpcds {
    fn schema(&self) -> &str {
        &self.schema
    }

    fn tables(&self) -> Vec<(&'static str, u64)> {
        RECIPES.iter().map(|recipe| (recipe.table.get_name(), self.ticks(recipe).div_ceil(TICKS_PER_CHUNK))).collect()
    }

    fn chunk(&self, table: &str, chunk: u64) -> Vec<u8> {
        let recipe = RECIPES.iter().find(|recipe| recipe.table.get_name() == table).expect("a table of TPC-DS");
        let all = self.ticks(recipe);
        (recipe.rows)(&self.session, all, chunk * TICKS_PER_CHUNK + 1..=all.min((chunk + 1) * TICKS_PER_CHUNK))
    }

    fn queries(&self, _variant: u64) -> Vec<Query> {
        self.queries.clone()
    }
}

/// Adds every column to a closing ORDER BY, so that ties cannot make two right answers differ.
fn with_total_order(sql: &str, columns: usize) -> String {
    let sql = sql.trim_end().trim_end_matches(';');
    if !is_ordered(sql) {
        return sql.into();
    }
    let limit = sql.rfind("LIMIT").filter(|&at| sql[at + "LIMIT".len()..].trim().parse::<u64>().is_ok());
    let (query, limit) = sql.split_at(limit.unwrap_or(sql.len()));
    format!("{query}\n, {} {limit}", (1..=columns).join(", "))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_closing_order_is_made_total() {
        assert_eq!(
            with_total_order("SELECT .. ORDER BY sum(x) LIMIT 100 ;\n", 2),
            "SELECT .. ORDER BY sum(x) \n, 1, 2 LIMIT 100 "
        );
        let window = "SELECT rank() OVER (ORDER BY sum(x)) FROM t LIMIT 100";
        assert_eq!(with_total_order(window, 1), window);
    }
}
