"""Reads one JSON request a line, [verb, SQL], and writes DuckDB's reply as one line of JSON."""

import json
import sys
import time

import duckdb


def run(sql):
    database.execute(sql)
    return "null"


def seconds(sql):
    """The whole result is made, but stays in DuckDB's own format. Parsing and planning count."""
    start = time.monotonic()
    relation = database.sql(sql)
    (relation.materialize if hasattr(relation, "materialize") else relation.execute)()
    return str(time.monotonic() - start)


def rows(sql):
    """Floats stay numbers, to be compared loosely. All else becomes the text that PostgreSQL would print."""
    shapes = {"DOUBLE": "#{}", "FLOAT": "#{}", "BOOLEAN": "left(#{}::varchar, 1)"}
    relation = database.sql(sql)
    cells = [shapes.get(str(kind), "#{}::varchar").format(at + 1) for at, kind in enumerate(relation.types)]
    return "[" + ",".join(row for (row,) in relation.project(f"json_array({', '.join(cells)})").fetchall()) + "]"


database = duckdb.connect(sys.argv[1])
database.execute("SET default_null_order = 'nulls_last_on_asc_first_on_desc'; SET enable_progress_bar = false")
for line in sys.stdin:
    verb, sql = json.loads(line)
    try:
        reply = '{"Ok":' + {"run": run, "seconds": seconds, "rows": rows}[verb](sql) + "}"
    except duckdb.Error as error:
        reply = json.dumps({"Err": str(error)})
    print(reply, flush=True)
