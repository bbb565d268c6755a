"""Loads nested records with dlt, in each of its three ways. The argument is the cluster's DSN."""

import sys

import dlt

pipeline = dlt.pipeline("shop", destination=dlt.destinations.postgres(sys.argv[1]), dataset_name="landed")
first = [{"id": 1, "total": 1.5, "lines": [{"sku": "a"}, {"sku": "b"}]}, {"id": 2, "at": "2025-01-02T03:04:05Z"}]
second = [{"id": 1, "total": 9.5, "lines": [{"sku": "c"}], "note": "it's \\ new"}]
for records in (first, second):
    pipeline.run(records, table_name="appended")
    pipeline.run(records, table_name="replaced", write_disposition="replace")
    pipeline.run(records, table_name="merged", write_disposition="merge", primary_key="id")
