"""Reads one JSON request a line, [verb, SQL], and writes DuckDB's reply as one line of JSON."""

import json
import sys
import time
from importlib import resources

import duckdb


def run(sql):
    database.execute(sql).fetchall()
    return "null"


def seconds(sql):
    """The whole result is made, but stays in DuckDB's own format. Parsing and planning count."""
    start, cpu = time.monotonic(), time.process_time()
    relation = database.sql(sql)
    (relation.materialize if hasattr(relation, "materialize") else relation.execute)()
    return json.dumps([time.monotonic() - start, time.process_time() - cpu])


def write(sql: str) -> str:
    start, cpu = time.monotonic(), time.process_time()
    run(sql)
    run("CHECKPOINT")
    return json.dumps([time.monotonic() - start, time.process_time() - cpu])


def without_float_errors(sql: str) -> str:
    """DuckDB divides decimals as floats. So it rounds 23 / 40 to 0.57, and ranks equal ratios of TPC-DS's q49 apart."""
    return sql.replace("ORDER BY currency_ratio", "ORDER BY round(currency_ratio, 12)").replace("round(", "rounded(")


def rows(sql):
    """Floats stay numbers, to be compared loosely. All else becomes the text that PostgreSQL would print."""
    shapes = {"DOUBLE": "#{}", "FLOAT": "#{}", "BOOLEAN": "left(#{}::varchar, 1)"}
    relation = database.sql(without_float_errors(sql))
    cells = [shapes.get(str(kind), "#{}::varchar").format(at + 1) for at, kind in enumerate(relation.types)]
    return "[" + ",".join(row for (row,) in relation.project(f"json_array({', '.join(cells)})").fetchall()) + "]"


def tpcds(_: str) -> str:
    """The tables, and each query with the number of its columns. DuckDB checks its own signature on the extension."""
    folder = resources.files("duckdb_extension_tpcds") / "extensions" / f"v{duckdb.__version__}"
    database.load_extension(str(folder / "tpcds.duckdb_extension"))
    run("CALL dsdgen(sf = 0)")
    tables = dict(database.sql("SELECT table_name, sql FROM duckdb_tables()").fetchall())
    queries = database.sql("SELECT query FROM tpcds_queries() ORDER BY query_nr").fetchall()
    return json.dumps([tables, [(sql, len(database.sql(sql).columns)) for (sql,) in queries]])


database = duckdb.connect(sys.argv[1], config={"autoinstall_known_extensions": False})
run("SET default_null_order = 'nulls_last_on_asc_first_on_desc'; SET enable_progress_bar = false")
run("CREATE TEMP MACRO rounded(x, digits := 0) AS round(x::decimal(38, 12), digits)")
for line in sys.stdin:
    verb, sql = json.loads(line)
    try:
        reply = '{"Ok":' + {"run": run, "seconds": seconds, "rows": rows, "write": write, "tpcds": tpcds}[verb](sql) + "}"
    except (duckdb.Error, ImportError) as error:
        reply = json.dumps({"Err": str(error)})
    print(reply, flush=True)
