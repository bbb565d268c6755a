"""Types that Arrow and Parquet have no word for, or hold in another form than we do."""

import datetime as dt

import pyarrow as pa
import pyarrow.parquet as pq
from test_files import rows, shardline

COLUMNS = {
    "char(4)": "é",
    "bpchar": "a  ",
    "time": "01:02:03.000004",
    "time(1)": "01:02:03.45",
    "timestamp(0)": "2024-01-01 10:00:00.5",
    "timestamptz(3)": "2024-01-01 10:00:00.12345+01",
    "interval(2)": "-1 day 0.126 s",
    "numeric(6,2)[]": "{1.5,NULL}",
    "timestamptz[]": '{"2024-01-01 10:00+01"}',
    "varchar(3)[]": '{"",NULL,"a,b"}',
    "json": '{"b" : 1.0, "b": 2}',
    "jsonb": '{"b": [1.50, null]}',
    "oid": "4294967295",
}


def contents(cluster, table):
    return rows(cluster, f"SELECT type FROM shardline.columns_of('{table}') ORDER BY position"), rows(
        cluster, f"SELECT * FROM {table} ORDER BY 1"
    )


def test_lengths_and_precisions_survive_exports_and_backups(cluster, start_cluster, tmp_path):
    rows(cluster, "CREATE TABLE t (" + ", ".join(f"c{at} {ty}" for at, ty in enumerate(COLUMNS)) + ")")
    rows(cluster, f"INSERT INTO t VALUES {tuple(COLUMNS.values())}; INSERT INTO t VALUES (NULL)")
    expected = contents(cluster, "t")

    shardline(cluster, "export", "t", tmp_path / "t.parquet")
    first = min(pq.read_table(tmp_path / "t.parquet").to_pylist(), key=lambda row: row["c0"] is None)
    assert list(first.values())[:4] == ["é   ", "a  ", dt.time(1, 2, 3, 4), dt.time(1, 2, 3, 500_000)]
    shardline(cluster, "load", "--create", "loaded", tmp_path / "t.parquet")
    assert contents(cluster, "loaded") == expected

    shardline(cluster, "export", "t", tmp_path / "t.csv")
    shardline(cluster, "load", "--truncate", "--empty-rows", "keep", "loaded", tmp_path / "t.csv")
    assert contents(cluster, "loaded") == expected

    other = start_cluster(nodes=1)
    shardline(cluster, "backup", tmp_path / "backup")
    shardline(other, "restore", tmp_path / "backup")
    assert contents(other, "t") == expected


def test_times_of_every_unit_load_unless_they_would_change(cluster, tmp_path):
    noon, file = dt.time(12, 0, 1), tmp_path / "times.parquet"
    units = [pa.time32("s"), pa.time32("ms"), pa.time64("us"), pa.time64("ns")]
    pq.write_table(pa.table({unit.unit: pa.array([noon], unit) for unit in units}), file)
    shardline(cluster, "load", "--create", "times", file)
    assert rows(cluster, "SELECT * FROM times") == [(noon,) * 4]
    for nanos, problem in [(1, "rounded to microseconds"), (-1000, "time out of range")]:
        pq.write_table(pa.table({"ns": pa.array([nanos], pa.time64("ns"))}), file)
        assert problem in shardline(cluster, "load", "times", file, fails=True)
