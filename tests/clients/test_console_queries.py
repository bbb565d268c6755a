"""What the console tells of queries: their steps, their progress, and whose they are."""

import json
import os
import signal
import subprocess
from contextlib import closing
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import psycopg
import pytest
from conftest import Cluster
from selenium.webdriver import ActionChains
from selenium.webdriver.common.by import By
from selenium.webdriver.support.expected_conditions import alert_is_present
from test_console import Page, page, start_endless  # noqa: F401 (`page` is a fixture)

# ruff: noqa: F811
LONG_NAME = "<b>" + "long_" * 11 + "me"


@pytest.fixture(scope="module")
def cluster(start_cluster: Any, tmp_path_factory: pytest.TempPathFactory) -> Cluster:
    """More nodes than get a card each, all with a certificate."""
    folder: Path = tmp_path_factory.mktemp("tls")
    certificate, key = folder / "certificate.pem", folder / "key.pem"
    make = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=node".split()
    subprocess.run([*make, "-out", certificate, "-keyout", key], check=True)
    tls = ["--tls-cert", certificate, "--tls-key", key]
    cluster = start_cluster("--memory", "128MiB", "--threads", "1", *tls, nodes=14)
    with psycopg.connect(cluster.dsn, autocommit=True) as db:
        db.execute("""CREATE TABLE orders AS SELECT g AS id, g % 50000 AS customer, DATE '2024-01-01' + g % 999 AS day
            FROM generate_series(1, 200000) g DISTRIBUTED BY (id)""")
        db.execute(f"""CREATE USER "{LONG_NAME}" PASSWORD 'p' RIGHTS read""")
    return cluster


def enter(page: Page, cluster: Cluster, user: str = "shardline") -> None:
    password = urlsplit(cluster.dsn).password if user == "shardline" else "p"
    page.browser.get(f"https://{cluster.nodes[0]['http']}/#user={user}&password={password}")
    page.shows("#whereabouts", user)


def texts(page: Page, selector: str) -> list[str]:
    script = "return [...document.querySelectorAll(arguments[0])].map((it) => it.textContent)"
    return page.browser.execute_script(script, selector)


def open_plan(page: Page, cluster: Cluster, statement: str, *settings: str) -> list[dict[str, Any]]:
    """Runs the statement and opens its page. Gives the operators of its profile."""
    with psycopg.connect(cluster.dsn, autocommit=True) as db:
        for setting in settings:
            db.execute(f"SET shardline.{setting}")
        db.execute(statement)
        found = db.execute("SELECT id, profile FROM shardline.queries WHERE query = %s", [statement])
        [(query, profile)] = found.fetchall()
    enter(page, cluster)
    page.browser.execute_script("location.hash = arguments[0]", f"query/{query}")
    page.shows(".steps", "Busiest node")
    operators = [job["root"] for stage in json.loads(profile)["stages"] for job in stage["jobs"]]
    for operator in operators:
        operators.extend(operator["inputs"])
    return operators


def test_every_step_has_its_time_and_the_slowest_is_marked(cluster: Cluster, page: Page) -> None:
    statement = """SELECT to_char(a.day, '"<img src=x>" YYYY-MM') || md5(repeat(a.id::text, 50)) < 'x', count(*)
        FROM orders a JOIN orders b ON a.customer = b.id GROUP BY 1"""
    operators = open_plan(page, cluster, statement)
    page.picture("steps")
    assert {"compute", "exchange"} <= {operator["kind"] for operator in operators}
    drawn = texts(page, ".operator:not(.sink), .label")
    assert len(drawn) == len(operators) and all("CPU" in text for text in drawn), drawn
    listed = texts(page, ".steps td.statement")
    assert sorted(listed) == sorted(operator["title"] for operator in operators)

    def on_busiest_node(operator: dict[str, Any]) -> float:
        return operator["slowest"]["cpu_micros"] if operator["slowest"] else operator["cpu_micros"] / operator["nodes"]

    most = max(map(on_busiest_node, operators))
    assert listed[0] in [operator["title"] for operator in operators if on_busiest_node(operator) == most]
    [marked] = page.browser.find_elements(By.CSS_SELECTOR, ".picture .slowest")
    assert marked.get_attribute("title").startswith(listed[0])
    assert any("<img" in text for text in listed) and texts(page, "main img") == []


def test_a_join_of_seven_tables_is_legible_and_every_exchange_has_its_bytes(cluster: Cluster, page: Page) -> None:
    joins = " ".join(f"JOIN orders t{n} ON t{n}.id = t{n - 1}.customer + {n}" for n in range(1, 7))
    settings = ["adaptive = off", "join_strategy = shuffle"]
    operators = open_plan(page, cluster, f"SELECT count(*) FROM orders t0 {joins}", *settings)
    page.picture("seven")
    exchanges = [operator for operator in operators if operator["kind"] == "exchange"]
    amounts = texts(page, ".label b, .operator.exchange .small b:first-child")
    assert len(amounts) == len(exchanges) >= 7 and all(amount.endswith("B") for amount in amounts), amounts
    least = page.browser.execute_script("""return Math.min(...[...document.querySelectorAll(".picture div, .picture span")]
        .map((it) => parseFloat(getComputedStyle(it).fontSize) * it.currentCSSZoom))""")
    assert least >= 10

    # Only dozens of nodes get a plan with two exchanges in a row, so this one is made up.
    two_hops = exchanges[0] | {"bytes": 111, "inputs": [exchanges[0] | {"bytes": 222}]}
    profile = {"stages": [{"jobs": [{"sink": "answer", "root": two_hops}]}]}
    draw = "import('./plan.js').then(({ plan }) => arguments[1](plan(arguments[0]).textContent))"
    drawn = page.browser.execute_async_script(draw, profile)
    assert "111 B" in drawn and "222 B" in drawn


def test_a_reader_sees_their_own_queries_after_many_of_others(cluster: Cluster, page: Page) -> None:
    with psycopg.connect(cluster.dsn, user=LONG_NAME, password="p", autocommit=True) as db:
        db.execute("SELECT count(*) AS mine FROM orders")
    with psycopg.connect(cluster.dsn, autocommit=True) as db:
        db.execute("SELECT 'theirs';" * 600)
        page.until(
            lambda: db.execute("SELECT FROM shardline.history WHERE query LIKE 'SELECT count(*) AS mine%'").rowcount
        )
    outcome, connection = start_endless(cluster.nodes[1], "theirs")
    with psycopg.connect(cluster.dsn, autocommit=True) as db:
        running = "SELECT id FROM shardline.queries WHERE state = 'running' AND query LIKE 'SELECT ''theirs%'"
        (theirs,) = page.until(lambda: db.execute(running).fetchone())
    enter(page, cluster, LONG_NAME)
    page.shows("#queries", "AS mine")
    page.picture("reader")
    assert texts(page, "#queries a") == ["SELECT count(*) AS mine FROM orders"]
    assert texts(page, "#queries button, #queries b") == []
    assert page.find("#queries td.statement").size["width"] > 400
    page.click("#queries a")
    page.shows("#query pre", "AS mine")
    # Only a busy machine takes the second for which the history keeps a plan.
    assert "Its plan was not kept" in page.find("#query").text or texts(page, ".picture")
    page.browser.execute_script("location.hash = arguments[0]", f"query/{theirs}")
    page.shows("#query", "another user's")
    connection.cancel()
    page.until(lambda: outcome == ["57014"])


def test_a_running_query_shows_its_progress(cluster: Cluster, page: Page) -> None:
    endless = "SELECT sum(g % 7) FROM orders, generate_series(1, (id = 1)::int * 9000000000000) g"
    with closing(psycopg.connect(cluster.dsn, autocommit=True)) as db:
        db.pgconn.send_query(endless.encode())
        enter(page, cluster)
        page.shows("#queries .progress", "%, stage")
        page.click("#queries tr:has(.progress) a")
        page.shows("#query .progress", "%, stage")
        page.picture("progress")
        page.click("#query button.cancel")
        page.shows("#query .badge", "canceled")


def test_a_cancel_button_that_comes_under_a_resting_mouse_works(cluster: Cluster, page: Page) -> None:
    def click_after(move: str) -> list[str]:
        outcome, _ = start_endless(cluster.nodes[1], "rested")
        page.until(lambda: page.find("#queries button.cancel"))
        ActionChains(page.browser).move_to_element_with_offset(page.find("#queries button.cancel"), 0, -120).perform()
        frames = "requestAnimationFrame(() => requestAnimationFrame(arguments[0]))"
        page.browser.execute_async_script(f"{move}; {frames}")
        ActionChains(page.browser).click().perform()
        return outcome

    enter(page, cluster)
    page.browser.execute_script("document.body.style.paddingBottom = '2000px'")
    scrolled = click_after("scrollBy(0, 120)")
    page.until(lambda: scrolled == ["57014"])
    page.browser.execute_script("scrollTo(0, 0)")
    page.until(lambda: not texts(page, "#queries button.cancel"))
    shifted = click_after("document.body.style.translate = '0 -120px'")
    question = page.until(lambda: alert_is_present()(page.browser))
    assert "rested" in question.text and shifted == []
    question.accept()
    page.until(lambda: shifted == ["57014"])


def test_many_nodes_are_tiles_and_one_that_is_down_gets_a_card(cluster: Cluster, page: Page) -> None:
    enter(page, cluster)
    page.shows(".verdict.good", "14 / 14")
    assert len(texts(page, ".tile")) == 14 and len(texts(page, ".node")) == 4
    os.kill(cluster.nodes[13]["pid"], signal.SIGKILL)
    page.shows(".node.away", "n14")
    page.picture("tiles")
    assert page.find(".tile.away").get_attribute("title").startswith("n14: down")
