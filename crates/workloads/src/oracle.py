"""Reads one JSON string of SQL a line, and writes DuckDB's answer as one line of JSON."""

import json
import sys
import time

import duckdb


def plain(value):
    """Floats stay numbers, to be compared loosely. All else becomes the text that PostgreSQL would print."""
    if value is None or isinstance(value, float):
        return value
    if isinstance(value, bool):
        return "t" if value else "f"
    return format(value, "f") if hasattr(value, "as_tuple") else str(value)


database = duckdb.connect(sys.argv[1])
database.execute("SET default_null_order = 'nulls_last_on_asc_first_on_desc'; SET enable_progress_bar = false")
for line in sys.stdin:
    try:
        start = time.monotonic()
        cursor = database.execute(json.loads(line))
        rows = cursor.fetchall()
        seconds = time.monotonic() - start
        reply = {"Ok": {"seconds": seconds, "rows": [[plain(value) for value in row] for row in rows]}}
    except duckdb.Error as error:
        reply = {"Err": str(error)}
    print(json.dumps(reply), flush=True)
