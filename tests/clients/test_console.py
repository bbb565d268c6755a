"""The console in a real browser. With SCREENSHOTS set to a folder, it leaves pictures there."""

import os
import shutil
import signal
import ssl
import subprocess
import threading
from contextlib import contextmanager
from urllib.parse import urlsplit
from urllib.request import urlopen

import psycopg
import pytest
from selenium import webdriver
from selenium.common.exceptions import NoSuchElementException, StaleElementReferenceException
from selenium.webdriver import ActionChains
from selenium.webdriver.common.by import By
from selenium.webdriver.support.wait import WebDriverWait

FLAGS = """--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking
    --disable-component-update --disable-sync --window-size=1280,1100""".split()


class Page:
    def __init__(self, browser):
        self.browser = browser

    def until(self, holds):
        ignored = [NoSuchElementException, StaleElementReferenceException]
        return WebDriverWait(self.browser, 60, 0.1, ignored).until(lambda _: holds())

    def find(self, selector):
        return self.browser.find_element(By.CSS_SELECTOR, selector)

    def shows(self, selector, text):
        self.until(lambda: text in self.find(selector).text)

    def click(self, selector):
        self.until(lambda: self.find(selector).click() or True)

    def open(self, node):
        dsn = urlsplit(node["dsn"])
        self.browser.get(f"http://{node['http']}/#user={dsn.username}&password={dsn.password}")

    def picture(self, name):
        if folder := os.environ.get("SCREENSHOTS"):
            self.browser.save_screenshot(f"{folder}/{name}.png")


@pytest.fixture
def page():
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    options.accept_insecure_certs = True
    for flag in FLAGS + ["--no-sandbox"] * (os.geteuid() == 0):
        options.add_argument(flag)
    with webdriver.Chrome(options, webdriver.ChromeService(shutil.which("chromedriver"))) as browser:
        yield Page(browser)
        # A script that failed, or something that the page's policy blocked.
        assert [line for line in browser.get_log("browser") if line["source"] != "network"] == []


@pytest.fixture(scope="module")
def cluster(start_cluster):
    cluster = start_cluster("--memory", "256MiB", "--threads", "2", nodes=4)
    with psycopg.connect(cluster.dsn, autocommit=True) as db:
        db.execute("""CREATE TABLE orders AS SELECT g AS id, g % 50000 AS customer FROM generate_series(1, 100000) g
            DISTRIBUTED BY (id)""")
        db.execute("""CREATE TABLE customers AS SELECT g AS id, g % 7 AS kind, md5(g::text) AS notes
            FROM generate_series(1, 200000) g DISTRIBUTED BY (id)""")
    return cluster


def test_a_password_is_needed(cluster, page):
    page.browser.get(f"http://{cluster.nodes[0]['http']}/")
    page.until(lambda: page.find("#login").is_displayed())
    page.find("[name=password]").send_keys("wrong\n")
    page.shows("#login-error", "password authentication failed")
    page.picture("login")
    page.find("[name=password]").send_keys(urlsplit(cluster.dsn).password + "\n")
    page.shows("#verdict h1", "The data is safe")
    page.shows("#nodes", "of 256 MiB")
    page.shows("#tables", "customers")
    page.click("#log-out")
    page.until(lambda: page.find("#login").is_displayed())


def test_a_plan_shows_its_bytes_and_where_it_changed(cluster, page):
    with psycopg.connect(cluster.dsn, autocommit=True) as db:
        db.execute("SET shardline.estimate_scale = 0.0001")
        db.execute("SELECT max(notes || o.id) FROM orders o JOIN customers c ON c.id = o.customer WHERE kind < 6")
    page.open(cluster.nodes[1])
    page.shows("#queries", "max(notes")
    assert "password" not in page.browser.current_url
    page.find("#filter").send_keys("max(notes")
    page.click("#queries a")
    page.shows(".replan", "not broadcast customers")
    page.picture("plan")
    # The width of each band where it ends, as the browser draws it.
    edges = page.browser.execute_script("""return [...document.querySelectorAll("path.moved")].map((path) => {
        const { x, y, width, height } = path.getBBox();
        const across = Array.from({ length: Math.ceil(width) }, (_, at) => new DOMPoint(x + at + 0.5, y + height - 0.1));
        return [Number(path.dataset.bytes), across.filter((point) => path.isPointInFill(point)).length];
    })""")
    most_bytes, widest = max(edges)
    assert len(edges) >= 2 and most_bytes > 50_000 and widest > 40
    assert all(abs(width - max(2, widest * size / most_bytes)) <= 2 for size, width in edges), edges


def test_a_query_on_another_node_is_canceled_and_its_text_is_only_text(cluster, page):
    markup, outcome = "<img src=x onerror=alert(1)>", []

    def run():
        with psycopg.connect(cluster.nodes[2]["dsn"]) as db, pytest.raises(psycopg.errors.QueryCanceled) as error:
            db.execute(f"SELECT '{markup}', sum(g % 7) FROM generate_series(1, 9000000000000) g")
        outcome.append(error.value.sqlstate)

    threading.Thread(target=run, daemon=True).start()
    page.open(cluster.nodes[0])
    page.shows("#queries", markup)
    assert page.browser.find_elements(By.CSS_SELECTOR, "#queries img") == []
    page.picture("running")
    page.click("#queries button.cancel")
    page.until(lambda: outcome == ["57014"])
    page.shows("#queries", "canceled")
    assert "shardline.memory" not in page.find("#queries").text


def start_endless(node, name):
    """Gives the list to which the query adds its SQLSTATE when it is canceled, and its connection."""
    outcome, db = [], psycopg.connect(node["dsn"], autocommit=True)

    def run():
        with db, pytest.raises(psycopg.errors.QueryCanceled) as error:
            db.execute(f"SELECT '{name}', sum(g % 7) FROM generate_series(1, 9000000000000) g")
        outcome.append(error.value.sqlstate)

    threading.Thread(target=run, daemon=True).start()
    return outcome, db


@contextmanager
def paused(node):
    os.kill(node["pid"], signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(node["pid"], signal.SIGCONT)


def test_cancel_ends_the_query_that_was_pointed_at(cluster, page):
    meant, _ = start_endless(cluster.nodes[1], "meant")
    page.open(cluster.nodes[0])
    page.shows("#queries tbody tr", "meant")
    page.shows("#queries tbody tr", "≥")
    button = page.find("#queries button.cancel")
    ActionChains(page.browser).move_to_element(button).perform()
    page.browser.execute_script("arguments[0].focus()", button)
    other, connection = start_endless(cluster.nodes[2], "other")
    page.shows("#queries-held", "1 more")
    assert page.browser.switch_to.active_element == button
    ActionChains(page.browser).click().perform()
    page.until(lambda: meant == ["57014"])
    ActionChains(page.browser).click(page.find("#filter")).perform()
    page.shows("#queries tbody tr", "other")
    assert other == []
    connection.cancel()
    page.until(lambda: other == ["57014"])


def test_a_filter_finds_an_old_query_across_its_line_breaks(cluster, page):
    with psycopg.connect(cluster.dsn, autocommit=True) as db:
        db.execute("SELECT 'it''s 100%'\n  AS rarity")
        db.execute("SELECT 1;" * 600)
        db.execute(f"CREATE TABLE {'long_' * 12} AS SELECT 1 AS {'wide_' * 12}")
    page.open(cluster.nodes[0])
    page.shows("#tables", "long_")
    tables = page.find("#tables .scroll")
    assert tables.get_property("scrollWidth") <= tables.get_property("clientWidth")
    page.find("#filter").send_keys("'IT''s 100%' as rarity")
    page.shows("#queries tbody tr", "rarity")
    page.click("#queries a")
    page.shows("#query pre", "rarity")


def test_figures_are_marked_while_they_are_stale_and_come_back(start_cluster, page):
    cluster = start_cluster("--memory", "256MiB", "--threads", "2", nodes=3)
    with psycopg.connect(cluster.dsn, autocommit=True) as db:
        db.execute("""CREATE USER "team:eve" PASSWORD 'a:b' RIGHTS read""")
    page.browser.get(f"http://{cluster.nodes[1]['http']}/#user=team:eve&password=a:b")
    page.shows("#whereabouts", "team:eve")
    page.shows(".verdict.good", "3 / 3")
    with paused(cluster.nodes[1]):
        page.until(lambda: page.find("#overview > .card").value_of_css_property("opacity") != "1")
        page.shows(".verdict.bad", "does not answer")
    page.shows("body:not(.stale) .verdict.good", "3 / 3")
    page.browser.set_network_conditions(offline=True, latency=0, throughput=0)
    page.shows(".stale .verdict.bad", "does not answer")
    page.browser.delete_network_conditions()
    page.shows("body:not(.stale) .verdict.good", "3 / 3")
    # A restart ends the node's logins, as their time does.
    cluster.launcher("restart", "--node", "n2")
    page.until(lambda: page.find("#login").is_displayed())


def test_a_query_s_page_comes_back_with_its_node(cluster, page):
    outcome, connection = start_endless(cluster.nodes[3], "patient")
    page.open(cluster.nodes[0])
    page.shows("#queries tbody tr", "patient")
    page.click("#queries a")
    page.shows("#query pre", "patient")
    with paused(cluster.nodes[3]):
        page.shows("#query", "does not answer")
    page.shows("#query pre", "patient")
    connection.cancel()
    page.until(lambda: outcome == ["57014"])


def test_the_verdict_follows_the_nodes(cluster, page):
    page.open(cluster.nodes[0])
    page.shows(".verdict.good", "Every shard has 3 replicas")
    os.kill(cluster.nodes[3]["pid"], signal.SIGKILL)
    page.shows(".verdict.warn", "n4 is down")
    page.shows(".node.away", "n4")
    page.picture("down")
    cluster.launcher("up")
    page.shows(".verdict.good", "4 / 4")
    for node in cluster.nodes[2:]:
        os.kill(node["pid"], signal.SIGKILL)
    page.shows(".verdict.bad", "cannot be seen from here")
    page.picture("blind")


def test_a_node_with_a_certificate_speaks_https(start_cluster, tmp_path):
    certificate, key = tmp_path / "certificate.pem", tmp_path / "key.pem"
    make = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=node".split()
    subprocess.run([*make, "-out", certificate, "-keyout", key], check=True)
    cluster = start_cluster("--memory", "256MiB", "--tls-cert", certificate, "--tls-key", key, nodes=1)
    trust = ssl.create_default_context(cafile=certificate)
    trust.check_hostname = False
    assert urlopen(f"https://{cluster.nodes[0]['http']}/ready", context=trust).read() == b"ready\n"
