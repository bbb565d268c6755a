"""pgJDBC. The checks are in Jdbc.java."""

import subprocess
from pathlib import Path

from psycopg.conninfo import conninfo_to_dict


def test_jdbc(shop):
    dsn = conninfo_to_dict(shop.dsn)
    url = f"jdbc:postgresql://{dsn['host']}:{dsn['port']}/{dsn['dbname']}"
    java = ["java", "-cp", "/usr/share/java/postgresql.jar", Path(__file__).with_name("Jdbc.java")]
    subprocess.run([*java, url, dsn["user"], dsn.get("password", "")], check=True)
