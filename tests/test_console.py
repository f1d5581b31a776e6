"""Drives the web console in Chromium, which is LANTERN_CHROMIUM or `chromium` on PATH."""

import os
import re

import pytest
from playwright.sync_api import expect, sync_playwright

from lantern_client import Client, Transaction
from local_cluster import TIMEOUT_SECONDS, create_credentials, start_cluster
from programs import find_program

BROWSER_FLAGS = ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-component-update"]
MARKUP = "<img src=x onerror=\"document.title='injected'\"><b>bold</b>"

expect.set_options(timeout=1000 * TIMEOUT_SECONDS)


@pytest.fixture(scope="module")
def browser():
    executable = os.environ.get("LANTERN_CHROMIUM") or find_program("chromium")
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=executable, args=BROWSER_FLAGS)


@pytest.fixture
def open_console(browser):
    """Opens a console, and finally checks that it raised no exception and sent no request to another origin."""
    problems = []

    def open_console(url, fragment="", **options):
        page = browser.new_page(**options)
        page.set_default_timeout(1000 * TIMEOUT_SECONDS)
        page.on("pageerror", lambda error: problems.append(error))
        page.on("console", lambda message: "Content Security Policy" in message.text and problems.append(message.text))
        page.on("request", lambda request: request.url.startswith(f"{url}/") or problems.append(request.url))
        page.goto(f"{url}/console{fragment}")
        return page

    yield open_console
    for context in browser.contexts:
        context.close()
    assert problems == []


def run_query(page, tenant_name, request):
    page.get_by_label("Tenant").fill(tenant_name)
    page.get_by_label("Request").fill(request)
    page.get_by_role("button", name="Run").click()


def test_cluster_page_plots_load_and_lists_a_takeover(open_console, private_cluster):
    with Client(private_cluster.urls, timeout=TIMEOUT_SECONDS) as client:
        owner = client.get_tenant("notes").put_schema()["owner"]
    console_url = next(url for url in private_cluster.urls if url != owner)
    page = open_console(console_url)
    expect(page.locator("#nodes .healthy")).to_have_count(3)
    expect(page.locator("#takeovers")).to_contain_text("No takeover")

    with Client(console_url, timeout=TIMEOUT_SECONDS) as client:
        tenant = client.get_tenant("notes")
        pending_charts = {"rate-chart", "latency-chart", "bill-chart"}
        for _ in range(10 * TIMEOUT_SECONDS):
            tenant.commit(Transaction().upsert("a", {}))
            page.wait_for_timeout(100)
            pending_charts = {chart for chart in pending_charts if not has_positive_line(page, chart)}
            if not pending_charts:
                break
        assert not pending_charts

        private_cluster.kill_node(owner)
        epoch = tenant.commit(Transaction().upsert("b", {}))["epoch"]
        new_owner = tenant.describe()["owner"]
    takeover_cells = page.locator("#takeovers tr", has_text="notes").last.locator("td")
    expect(takeover_cells).to_contain_text(["notes", str(epoch), owner])
    expect(page.locator("#nodes .healthy")).to_have_count(2)

    page.get_by_role("link", name="Tenants").click()
    expect(page.locator("#tenant-list td")).to_have_text(["notes", new_owner, str(epoch), re.compile(r"\d"), "2", ""])


def has_positive_line(page, chart_id):
    if not page.locator(f"#{chart_id} path.series-0[d*=L]").count():
        return False
    return re.search(r"[1-9][\d,.]*$", page.locator(f"#{chart_id} .legend .series-0").inner_text())


def test_query_page_shows_markup_as_text(open_console, cluster, tenant):
    tenant.put_schema()
    tenant.commit(Transaction().upsert(MARKUP, {MARKUP: MARKUP, "large": 2**64 - 1}))
    page = open_console(cluster.urls[0], "#query")
    run_query(page, tenant.name, '{"queries": [{"type": "scan"}]}')
    expect(page.locator("#query-results th")).to_have_text(["id", "version", MARKUP, "large"])
    expect(page.locator("#query-results td")).to_have_text([MARKUP, str(tenant.position), MARKUP, str(2**64 - 1)])
    run_query(page, tenant.name, '{"queries": [{"type": "<b>bold</b>"}]}')
    expect(page.get_by_role("alert")).to_contain_text("<b>bold</b>")
    assert page.locator("img, b").count() == 0
    assert page.title() == "Lantern"


def test_tenants_page_continues_the_listing(open_console, private_cluster):
    with Client(private_cluster.urls, timeout=TIMEOUT_SECONDS) as client:
        for index in range(21):
            client.get_tenant(f"tenant-{index:02}").put_schema()
    page = open_console(private_cluster.urls[0], "#tenants")
    names = page.locator("#tenant-list td:first-child")
    expect(names).to_have_count(20)
    page.get_by_role("button", name="Next page").click()
    expect(names).to_have_text(["tenant-20"])


def test_token_is_the_password(open_console, tmp_path):
    key_path, token = create_credentials(tmp_path)
    with start_cluster(tmp_path / "cluster", 1, ["--auth-keys", key_path]) as cluster:
        [url] = cluster.urls
        with Client(url, token=token, timeout=TIMEOUT_SECONDS) as client:
            client.get_tenant("notes").put_schema()
        page = open_console(url, http_credentials={"username": "", "password": "incorrect"})
        expect(page.locator("body")).to_contain_text("unauthenticated")
        page = open_console(url, http_credentials={"username": "", "password": token})
        expect(page.locator("#nodes .healthy")).to_have_count(1)
        page.get_by_role("link", name="Query").click()
        run_query(page, "notes", '{"queries": [{"type": "count"}]}')
        expect(page.locator("#query-results")).to_have_text("count: 0")
