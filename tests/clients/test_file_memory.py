"""Files that take far more memory to read than their size suggests, on a node of 128 MiB."""

import json
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from test_files import rows
from test_lake import assert_within_budgets


@pytest.fixture
def cluster(start_cluster, tmp_path):
    cluster = start_cluster("--memory", "128MiB", "--threads", "2", nodes=1)
    rows(cluster, f"CREATE LOCATION here URL '{tmp_path}'")
    yield cluster
    assert_within_budgets(cluster)


def test_many_statements_look_into_their_files_within_the_budget(cluster, tmp_path):
    line = json.dumps([{"s": str(number)} for number in range(300_000)])
    for number in range(4):
        (tmp_path / f"{number}.json").write_text(line)

    def ask(_):
        with suppress(psycopg.errors.BadCopyFileFormat):
            rows(cluster, f"SELECT max(s) FROM read_json('{tmp_path}') AS f (s text)")

    with ThreadPoolExecutor(20) as pool:
        list(pool.map(ask, range(200)))


@pytest.mark.parametrize("ending", ["zst", "zstd", "csv"])
def test_statements_take_turns_for_the_windows_of_zstandard(cluster, tmp_path, ending):
    text = "id,body\n" + "".join(f"{number},{'abc def ' * 100}\n" for number in range(12_000))
    packed = pa.Codec("zstd", compression_level=19).compress(text.encode(), asbytes=True)
    for number in range(4):
        (tmp_path / f"{number}.csv.{ending}").write_bytes(packed)
    query = f"SELECT count(id) FROM read_csv('{tmp_path}') AS f (id bigint)"
    with ThreadPoolExecutor(12) as pool:
        assert list(pool.map(lambda _: rows(cluster, query), range(24))) == [[(48_000,)]] * 24


def test_padded_members_of_arrays_are_loaded_within_the_budget(cluster, tmp_path):
    text = "x\n" + '"{a,b,c,d}"\n' * 6000
    (tmp_path / "a.csv").write_text(text)
    with psycopg.connect(cluster.dsn) as connection:
        connection.execute("CREATE TABLE t (x char(4096)[])")
        with connection.cursor().copy("COPY t FROM STDIN CSV HEADER") as copy:
            copy.write(text)
        connection.execute(f"COPY t FROM '{tmp_path}/a.csv'")
    assert rows(cluster, "SELECT count(*) FROM t") == [(12_000,)]


@pytest.mark.parametrize("is_list", [False, True])
def test_long_values_may_lie_together_among_short_ones(cluster, tmp_path, is_list):
    texts = ["a"] * 300_000 + [f"{number:03}" + "x" * 499_997 for number in range(300)] + ["a"] * 1000
    table = pa.table({"id": range(len(texts)), "s": [[text] for text in texts] if is_list else texts})
    pq.write_table(table, tmp_path / "a.parquet", write_batch_size=1, use_dictionary=False)
    value = "s[1]" if is_list else "s"
    found = rows(cluster, f"SELECT count(*), sum(id * octet_length({value})) FROM read_parquet('{tmp_path}')")
    assert found == [(len(texts), sum(at * len(text) for at, text in enumerate(texts)))]
