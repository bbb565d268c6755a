"""Writes PostgreSQL's answer after each expression in the given case files.

    python3 record.py postgresql://... cases/*.txt

The server must be PostgreSQL 15 in the locale C.UTF-8. What follows ` ## ` on a line is kept.
"""

import sys

import psycopg


def answer(connection, sql):
    try:
        cursor = connection.execute(f"SELECT {sql}")
    except psycopg.Error as error:
        return f"error {error.sqlstate}"
    value, oid = cursor.pgresult.get_value(0, 0), cursor.pgresult.ftype(0)
    (name,) = connection.execute("SELECT format_type(%s::oid, NULL)", [oid]).fetchone()
    return f"{name} NULL" if value is None else f"{name} [{value.decode()}]".replace("\n", "\\n")


with psycopg.connect(sys.argv[1], autocommit=True) as connection:
    for path in sys.argv[2:]:
        connection.execute("SET TIME ZONE 'UTC'")
        lines = open(path).read().splitlines()
        with open(path, "w") as file:
            for line in lines:
                if line.startswith("zone "):
                    connection.execute("SELECT set_config('timezone', %s, false)", [line[5:]])
                elif line and not line.startswith("--"):
                    sql = line.split(" => ")[0]
                    line = f"{sql} => {answer(connection, sql)}" + "".join(line.partition(" ## ")[1:])
                print(line, file=file)
