#!/usr/bin/env python3
"""A health insurer's warehouse, with text and UUID keys: analysts' queries and a night of writes, beside DuckDB."""

import re
import statistics
import sys
import time
from dataclasses import dataclass

from rig import Rig, Rows, are_equal, options, started, statements

CLAIMS_PER_GB = 1_450_000
KEYS = {
    "plans": "plan_code", "procedures": "procedure_code", "providers": "provider_ref", "members": "member_id",
    "coverage": "member_id", "claims": "claim_id", "claim_lines": "line_id", "status_events": "event_id",
}  # fmt: skip
LAST_BYTES = "SELECT bytes_moved FROM shardline.queries WHERE state = 'done' ORDER BY started_at DESC LIMIT 1"


@dataclass
class Cost:
    ours: float
    theirs: float
    moved_bytes: int
    is_right: bool


def ask(rig: Rig, query: str) -> Cost:
    """The medians of three runs."""
    ours, theirs = [], []
    for _ in range(3):
        before = rig.cpu_seconds()
        answer = rig.client.execute(query).fetchall()
        ours.append(rig.cpu_seconds() - before)
        [(moved_bytes,)] = rig.client.execute(LAST_BYTES).fetchall()
        before = time.process_time()
        expected = rig.duck.execute(query).fetchall()
        theirs.append(time.process_time() - before)
    return Cost(statistics.median(ours), statistics.median(theirs), moved_bytes, are_equal(answer, expected))


def write(rig: Rig, table: str, statement: str) -> Cost:
    """Our compaction counts, and so does DuckDB's checkpoint."""
    before = rig.cpu_seconds()
    rig.client.execute(statement)
    ours = rig.cpu_seconds() - before
    [(moved_bytes,)] = rig.client.execute(LAST_BYTES).fetchall()
    ours += rig.settle()
    before = time.process_time()
    rig.duck.execute(re.sub(r"DISTRIBUTED BY.*", "", statement) + "; CHECKPOINT")
    theirs = time.process_time() - before
    columns = [f"coalesce(CAST({it[0]} AS text), '-')" for it in rig.duck.execute(f"DESCRIBE {table}").fetchall()]
    digits = " + ".join(f"{131**at}::bigint * ascii(substr(digest, {at + 1}, 1))" for at in range(5))
    digests = f"SELECT md5(concat_ws('|', {', '.join(columns)})) AS digest FROM {table}"
    checksum = f"SELECT count(*), sum({digits}) FROM ({digests}) rows"
    found: Rows = rig.client.execute(checksum).fetchall()
    return Cost(ours, theirs, moved_bytes, are_equal(found, rig.duck.execute(checksum).fetchall()))


def shown(name: str, cost: Cost) -> Cost:
    figures = f"{cost.ours:7.2f} s, DuckDB {cost.theirs:6.2f}: {cost.ours / cost.theirs:5.2f} times"
    print(f"{name:18} {figures} {cost.moved_bytes / 1e6:7.1f} MB{'' if cost.is_right else ' WRONG'}", flush=True)
    return cost


def main() -> None:
    arguments = options(__doc__, "256MiB", 3).parse_args()
    claims = int(arguments.gb * CLAIMS_PER_GB)
    sizes = {"claims": claims, "members": claims // 8, "providers": claims // 60}
    with started(arguments) as rig:
        tables = statements("claims_tables.sql").items()
        size = sum(rig.load(name, f") DISTRIBUTED BY ({KEYS[name]})", sql.format(**sizes)) for name, sql in tables)
        rig.client.execute("ANALYZE; SET shardline.reuse = off")
        rig.duck.execute("CHECKPOINT")
        rig.settle()
        print(f"Loading {size / 1e9:.2f} GB took {rig.cpu_seconds():.0f} s of CPU")
        queries = [shown(name, ask(rig, sql)) for name, sql in statements("claims_queries.sql").items()]
        night = [shown(name, write(rig, name.split("_")[0], it)) for name, it in statements("claims_night.sql").items()]
    ratios = [max(it.ours, 0.01) / it.theirs for it in queries]
    moved_mb = statistics.mean(it.moved_bytes for it in queries) / 1e6
    print(
        f"CPU over DuckDB's: queries {sum(it.ours for it in queries) / sum(it.theirs for it in queries):.2f} in all,",
        f"{statistics.geometric_mean(ratios):.2f} as a geometric mean, {max(ratios):.1f} at worst;",
        f"the night {sum(it.ours for it in night) / sum(it.theirs for it in night):.2f}. {moved_mb:.1f} MB a query.",
    )
    sys.exit(0 if all(it.is_right for it in queries + night) else "An answer was wrong.")


if __name__ == "__main__":
    main()
