"""Drives the web console in Chromium."""

import concurrent.futures
import contextlib
import json
import os
import re
import signal
import subprocess
import threading
import time
import urllib.request

import pytest
from playwright.sync_api import expect

from console_browser import get_host, get_node_rows, get_section, get_statistic
from lantern_client import Client, LanternError, Transaction
from local_cluster import EXECUTABLE, TIMEOUT_SECONDS, create_credentials, run_lantern, start_cluster

MARKUP = "<img src=x onerror=\"document.title='injected'\"><b>bold</b>"
POSITIVE_NUMBER = re.compile("[1-9]")


@pytest.fixture
def papers(tenant):
    tenant.put_schema(
        {"vectors": {"embedding": {"dimensions": 2, "metric": "euclidean"}}, "text": {"body": {"language": "english"}}}
    )
    transaction = Transaction()
    transaction.upsert("a", {"body": "🔥 Fencing a paused writer", "year": 1955, "embedding": [0, 0]})
    transaction.upsert("b", {"body": "Writers and readers", "year": "1955", "embedding": [9, 9]})
    transaction.upsert("c", {"body": "Leases", "year": 2**53 + 1, "embedding": [1, 0]})
    transaction.upsert("d/../?&#", {"year": 2**53})
    transaction.upsert_edge("a", "cites", "b").upsert_edge("b", "extends", "d/../?&#")
    tenant.commit(transaction)
    return tenant


@pytest.fixture(scope="module")
def secured_cluster(tmp_path_factory):
    """Returns the URL of a node with two tenants, its key file, and a token that may do everything."""
    directory = tmp_path_factory.mktemp("secured")
    key_path, token = create_credentials(directory)
    with start_cluster(directory / "cluster", 1, ["--auth-keys", key_path]) as cluster:
        with Client(cluster.urls, token=token, timeout=TIMEOUT_SECONDS) as client:
            for name in ["notes", "other"]:
                client.get_tenant(name).put_schema()
        yield cluster.urls[0], key_path, token


@contextlib.contextmanager
def send_load(url, tenant_name, timeout=TIMEOUT_SECONDS):
    """Commits and queries through `url`, and continues after errors."""
    is_stopped = threading.Event()

    def send_requests():
        with Client(url, timeout=timeout) as client:
            tenant = client.get_tenant(tenant_name)
            for _ in range(50 * TIMEOUT_SECONDS):
                with contextlib.suppress(LanternError):
                    tenant.commit(Transaction().upsert("a", {}))
                    tenant.query({"type": "count"})
                if is_stopped.wait(0.02):
                    return

    with concurrent.futures.ThreadPoolExecutor() as executor:
        future = executor.submit(send_requests)
        try:
            yield
        finally:
            is_stopped.set()
            future.result()


def run_shown_command(section):
    return run_lantern(*section.locator("code").first.inner_text().split()[1:])


def sign_in(page, token):
    page.get_by_label("Token").fill(token)
    page.get_by_role("button", name="Sign in").click()


def test_rates_and_latencies_cover_other_nodes_and_return_to_zero(open_console, cluster, tenant):
    owner = tenant.put_schema()["owner"]
    page = open_console(next(url for url in cluster.urls if url != owner))
    with send_load(owner, tenant.name):
        for name in ["Commits/s", "Queries/s"]:
            expect(get_statistic(page, name).locator("data")).to_have_text(POSITIVE_NUMBER)
        for name in ["Commit latency", "Query latency"]:
            expect(get_section(page, name)).to_contain_text(re.compile(r"p99[\d.]+ m?s"))
    expect(get_statistic(page, "Commits/s").locator("data")).to_have_text("0")
    expect(get_node_rows(page, get_host(owner)).get_by_role("cell").nth(4)).to_have_text("0")


def test_bucket_outage_gives_a_verdict_and_an_error_rate(open_console, private_cluster):
    url = private_cluster.urls[0]
    with Client(url, timeout=TIMEOUT_SECONDS) as client:
        client.get_tenant("notes").put_schema()
    page = open_console(url)
    with send_load(url, "notes", timeout=3):
        expect(get_statistic(page, "Commits/s").locator("data")).to_have_text(POSITIVE_NUMBER)
        private_cluster.set_bucket_profile(unreachable=True)
        expect(get_section(page, "Verdict")).to_contain_text("DownNo node has reached the bucket")
        expect(get_node_rows(page, "no bucket")).to_have_count(3)
        expect(get_statistic(page, "Commit errors").locator("data")).to_have_text("100%")
        result = subprocess.run([EXECUTABLE, "status", "--url", url], capture_output=True, text=True)
        assert result.returncode == 1 and result.stdout.startswith("Down: No node has reached the bucket")
        private_cluster.set_bucket_profile(unreachable=False)
    expect(get_section(page, "Verdict")).to_contain_text("Healthy")


def test_failed_node_stays_listed_with_all_its_tenants(open_console, private_cluster):
    with Client(private_cluster.urls, timeout=TIMEOUT_SECONDS) as client:
        owners = {name: client.get_tenant(name).put_schema()["owner"] for name in map("t{:02}".format, range(36))}
        failed_url = max(private_cluster.urls, key=list(owners.values()).count)
        names = [name for name, owner in owners.items() if owner == failed_url]
        console_url = next(url for url in private_cluster.urls if url != failed_url)
        page = open_console(console_url)
        expect(get_node_rows(page, "healthy")).to_have_count(3)
        private_cluster.kill_node(failed_url)
        with concurrent.futures.ThreadPoolExecutor(len(names)) as executor:
            list(executor.map(lambda name: client.get_tenant(name).commit(Transaction().upsert("a", {})), names))
    # Only an evicted node has a duration after this state.
    expect(get_node_rows(page, get_host(failed_url))).to_contain_text("failedfor")
    expect(get_section(page, "Verdict")).to_contain_text(f"DegradedNode {failed_url} has failed")
    assert re.search(rf"{failed_url}\W+failed", run_lantern("status", "--url", console_url))
    failures = get_section(page, "Failures")
    expect(failures.get_by_role("button")).to_contain_text(f"refused connections{len(names)} tenantslongest outage")
    expect(failures).to_contain_text("Most members could not reach it. It refused connections, as after a crash.")
    expect(failures).not_to_contain_text("came back")
    assert sorted(failures.get_by_role("link").all_inner_texts()) == names
    failures.get_by_role("link", name=names[0]).click()
    expect(get_section(page, "History")).to_contain_text(f"{get_host(failed_url)} refused connections. The outage of")
    page.go_back()
    (stopped_url,) = set(private_cluster.urls) - {failed_url, console_url}
    os.kill(private_cluster.pids[stopped_url], signal.SIGINT)
    expect(get_node_rows(page, get_host(stopped_url))).to_contain_text("stoppedfor")
    expect(failures.get_by_role("button")).to_contain_text("partial: at least")


def test_paused_node_shows_its_pause_and_its_return(open_console, private_cluster):
    console_url, paused_url, _ = private_cluster.urls
    page = open_console(console_url)
    expect(get_node_rows(page, "healthy")).to_have_count(3)
    private_cluster.pause_node(paused_url)
    failures = get_section(page, "Failures")
    expect(failures.get_by_role("button")).to_contain_text(f"{get_host(paused_url)} stopped answering")
    expect(failures).to_contain_text("Its probes timed out. Reported by")
    os.kill(private_cluster.pids[paused_url], signal.SIGCONT)
    expect(failures.get_by_role("button")).to_contain_text(re.compile("was paused for .*came back after"))
    expect(failures).to_contain_text("It came back on")
    assert "Its probes timed out. It was paused for" in run_lantern("status", "--url", console_url)


def test_suspension_of_evictions_shows_until_it_is_ended(open_console, private_cluster):
    url = private_cluster.urls[0]
    page = open_console(url)
    assert run_lantern("suspend-evictions", "30m", "--url", url).startswith("Evictions are suspended until 2")
    warning = page.get_by_text("Evictions are suspended for another")
    expect(warning).to_be_visible()
    assert "Warning: Evictions are suspended" in run_lantern("status", "--url", url)
    with Client([url], timeout=TIMEOUT_SECONDS) as client:
        with pytest.raises(LanternError, match="duration_seconds"):
            client.suspend_evictions(86_401)
        assert client.suspend_evictions(0) == {"suspended_until_ms": None}
    expect(warning).to_have_count(0)


@pytest.mark.parametrize("fault", ["kill_node", "pause_node"])
def test_page_of_a_failed_node_is_marked_stale_and_leads_to_a_live_one(open_console, private_cluster, fault):
    failed_url, live_url, _ = private_cluster.urls
    page = open_console(failed_url)
    expect(get_node_rows(page, "healthy")).to_have_count(3)
    getattr(private_cluster, fault)(failed_url)
    expect(get_section(page, "Verdict")).to_contain_text("This page is stale")
    expect(get_node_rows(page, "unknown")).to_have_count(3)
    expect(page.get_by_text("healthy")).to_have_count(0)
    page.get_by_role("link", name=f"Continue on {get_host(live_url)}").click()
    expect(get_node_rows(page, get_host(failed_url))).to_contain_text("failed")


def test_tenants_are_found_by_a_part_of_their_name(open_console, cluster, tenant):
    with Client(cluster.urls, timeout=TIMEOUT_SECONDS) as client:
        for index in range(21):
            client.get_tenant(f"lab-{tenant.name}-{index:02}").put_schema()
    page = open_console(cluster.urls[0], "#/tenants")
    page.get_by_label("Search tenants").fill(tenant.name.upper())
    expect(page.get_by_text("21 tenants", exact=True)).to_be_visible()
    page.get_by_role("button", name="2", exact=True).click()
    page.reload()
    expect(page.get_by_role("table").get_by_role("link")).to_have_text([f"lab-{tenant.name}-20"])
    page.get_by_placeholder("Go to tenant").fill(f"{tenant.name}-07")
    page.get_by_role("option").click()
    expect(page.get_by_role("heading", level=1)).to_have_text(f"lab-{tenant.name}-07")


def test_waiting_tenant_requests_do_not_hide_the_verdict(open_console, private_cluster):
    with Client(private_cluster.urls, timeout=TIMEOUT_SECONDS) as client:
        for index in range(20):
            client.get_tenant(f"t{index}").put_schema()
    page = open_console(private_cluster.urls[0], "#/tenants?search=none")
    expect(page.get_by_text("No tenant matches")).to_be_visible()
    private_cluster.set_bucket_profile(unreachable=True)
    ended_urls = []
    for event in ["requestfinished", "requestfailed"]:
        page.on(event, lambda request: ended_urls.append(request.url))
    page.get_by_label("Search tenants").fill("t")
    expect(get_section(page, "Verdict")).to_contain_text("No node has reached the bucket")
    assert [url for url in ended_urls if "/v1/tenants/" in url] == []
    private_cluster.set_bucket_profile(unreachable=False)


def test_overview_shows_usage_quotas_schema_and_history(open_console, cluster, papers):
    settings = json.dumps({"quotas": {"commits_per_second": 2**64 - 1, "logical_bytes": 2**20}}).encode()
    request = urllib.request.Request(f"{cluster.urls[0]}/v1/tenants/{papers.name}/settings", settings, method="PUT")
    urllib.request.urlopen(request, timeout=TIMEOUT_SECONDS).close()
    position = papers.pin_snapshot()["position"]
    page = open_console(cluster.urls[0], f"#/tenants/{papers.name}")
    expect(get_statistic(page, "Rows").locator("data")).to_have_text("4")
    expect(get_statistic(page, "Edges").locator("data")).to_have_text("2")
    expect(get_statistic(page, "Commits").locator("data")).to_have_text("1")
    quotas = get_section(page, "Quotas")
    expect(quotas.locator("td:nth-child(2)")).to_have_text(["0", "0", POSITIVE_NUMBER])
    expect(quotas.locator("td:nth-child(3)")).to_have_text([f"{2**64 - 1:,}", "none", "1 MiB"])
    expect(get_section(page, "Schema").locator("tbody tr")).to_contain_text(
        ['"dimensions": 2, "metric": "euclidean"', "english"]
    )
    expect(get_section(page, "History")).to_contain_text(f"Pinned at position {position}")
    expect(get_section(page, "History")).to_contain_text("Created as incarnation 1")


def test_tenant_page_shows_restore_points(open_console, cluster):
    with Client(cluster.urls) as client:
        tenant = client.get_tenant("restorable")
        tenant.put_schema()
        tenant.put_settings({"retention_seconds": 3600})
        page = open_console(cluster.urls[0], "#/tenants/restorable")
        expect(get_section(page, "History")).to_contain_text("Restorable to any position from 1")
        tenant.delete(purge=True)


def test_deletion_is_found_and_undone_behind_a_proxy(open_console, proxy_url, papers):
    papers.put_settings({"retention_seconds": 3600})
    papers.commit(Transaction().delete("a").delete("b"))
    for index in range(25):
        papers.commit(Transaction().upsert("later", {"index": index}))
    page = open_console(proxy_url, f"#/tenants/{papers.name}/changes")
    rows = get_section(page, "Changes").locator("tbody tr")
    expect(rows).to_have_count(20)
    page.get_by_role("button", name="Show earlier changes").click()
    expect(rows).to_have_count(26)
    page.get_by_label("Show", exact=True).select_option("Deletions")
    expect(rows).to_have_text([re.compile(r"\d:\d\d:\d\d.*2 rows deleted")])
    rows.get_by_role("link", name="Undo").click()
    undo = page.get_by_role("region", name="Undo the change")
    expect(undo).to_contain_text("its 4 rows")
    run_shown_command(undo)
    page.get_by_role("tab", name="Rows").click()
    expect(page.locator(".row-id")).to_have_text(["a", "b", "c", "d/../?&#"])

    papers.delete()
    page.goto(f"{proxy_url}/console#/tenants?search={papers.name}")
    get_section(page, "Deleted tenants").get_by_role("link", name=papers.name).click()
    run_shown_command(get_section(page, "This tenant is deleted"))
    expect(get_statistic(page, "Rows").locator("data")).to_have_text("4")
    expect(get_statistic(page, "History size").locator("data")).to_have_text(POSITIVE_NUMBER)


def get_change_rows(page):
    return get_section(page, "Changes").locator("tbody tr")


def test_changes_count_only_rows_that_existed(open_console, cluster, papers):
    papers.put_settings({"retention_seconds": 3600})
    papers.commit(Transaction().delete_where({"$id": "a"}).delete("a").delete("b").delete("b").delete("x"))
    papers.commit(Transaction().delete("a"))
    papers.commit(Transaction().upsert("y", {}).delete_where({"$id": "y"}).upsert("z", {}))
    papers.commit(Transaction().delete("y").delete("z"))
    page = open_console(cluster.urls[0], f"#/tenants/{papers.name}/changes?deletions=1")
    expected_texts = ["1 row deletedmay have deleted edges", re.compile(r"^(?!.*rows? deleted)")]
    expected_texts += ["may have deleted edges", "2 rows deletedmay have deleted edges"]
    expect(get_change_rows(page).locator("td:nth-child(3)")).to_have_text(expected_texts)


def test_restore_that_is_too_large_to_count_matches_any_deletion_count(open_console, cluster, papers):
    papers.put_settings({"retention_seconds": 3600})
    papers.load({"id": index, "padding": "a" * 400_000} for index in range(100))
    position = papers.describe()["position"]
    papers.load({"id": index} for index in range(300))
    restore_position = papers.restore(position=position)["position"]
    page = open_console(cluster.urls[0], f"#/tenants/{papers.name}/changes?deletions=100")
    expect(get_change_rows(page)).to_contain_text(["A restore replaced the whole state"])
    flags = ["--url", cluster.urls[0], "--tenant", papers.name, "--deletions", 100, "--json"]
    [change] = json.loads(run_lantern("changes", *flags))["changes"]
    assert change["position"] == restore_position


def test_changes_include_the_oldest_position_after_an_expiry(open_console, cluster, papers):
    papers.put_settings({"retention_seconds": 3600})
    expired_position = papers.get_history()["earliest_position"]
    papers.commit(Transaction().upsert("e", {}))
    papers.compact(purge=True)
    papers.commit(Transaction().delete("a"))
    stale_history = papers.get_history() | {"earliest_position": expired_position}
    page = open_console(cluster.urls[0], f"#/tenants/{papers.name}/rows")
    page.route("**/history", lambda route: route.fulfill(json=stale_history))
    page.get_by_role("tab", name="Changes").click()
    expect(get_change_rows(page)).to_contain_text(["1 row deleted"])
    expect(page.get_by_role("button", name="Show earlier changes")).to_have_count(0)


def test_undo_shows_the_commits_since_the_list_was_loaded(open_console, cluster, papers):
    papers.put_settings({"retention_seconds": 3600})
    papers.commit(Transaction().delete("a"))
    page = open_console(cluster.urls[0], f"#/tenants/{papers.name}/changes")
    rows = get_change_rows(page)
    expect(rows).to_have_count(1)
    papers.commit(Transaction().upsert("e", {}))
    rows.get_by_role("link", name="Undo").click()
    expect(rows).to_have_count(2)
    position = papers.commit(Transaction().upsert("f", {}))["position"]
    expect(page.get_by_role("region", name="Undo the change")).to_contain_text(f"now at position {position}")


def test_undo_names_the_scopes_of_a_copy(open_console, cluster, papers):
    papers.put_settings({"retention_seconds": 3600})
    position = papers.commit(Transaction().delete("a"))["position"]
    page = open_console(cluster.urls[0], f"#/tenants/{papers.name}/changes?undo={position}")
    undo = page.get_by_role("region", name="Undo the change")
    expect(undo).to_contain_text("read on this tenant and admin on the new one")


def test_until_includes_the_changes_of_its_second(open_console, cluster, papers):
    papers.put_settings({"retention_seconds": 3600})
    position = papers.commit(Transaction().delete("a"))["position"]
    time.sleep(1.1)
    papers.commit(Transaction().upsert("e", {}))
    page = open_console(cluster.urls[0], f"#/tenants/{papers.name}/changes")
    expect(get_change_rows(page)).to_have_count(2)
    change_time = papers.get_changes(position - 1)["changes"][0]["time"]
    local_time = page.evaluate("(time) => new Date(time).toLocaleString('sv').replace(' ', 'T')", change_time)
    page.get_by_label("Until").fill(local_time.removesuffix(":00"))
    expect(get_change_rows(page)).to_have_text([re.compile("1 row deleted")])


def test_tenant_list_follows_creations_and_deletions(open_console, cluster, tenant):
    page = open_console(cluster.urls[0], f"#/tenants?search={tenant.name}")
    expect(page.get_by_text("No tenant matches")).to_be_visible()
    tenant.put_schema()
    expect(page.get_by_role("link", name=tenant.name)).to_be_visible()
    tenant.put_settings({"retention_seconds": 3600})
    tenant.delete()
    expect(get_section(page, "Deleted tenants")).to_contain_text(tenant.name)
    expect(page.get_by_text("No tenant matches")).to_be_visible()


def test_filter_value_beyond_the_float_range_is_text(open_console, cluster, tenant):
    tenant.put_schema()
    tenant.commit(Transaction().upsert("a", {"hash": "1234e567"}).upsert("b", {"hash": None}))
    page = open_console(cluster.urls[0], f"#/tenants/{tenant.name}/rows?field=hash&value=1234e567")
    expect(page.locator(".row-id")).to_have_text(["a"])


def test_large_float_is_found_by_its_displayed_value(open_console, cluster, tenant):
    tenant.put_schema()
    tenant.commit(Transaction().upsert("a", {"time": 1.7672256001234568e18}).upsert("b", {}))
    page = open_console(cluster.urls[0], f"#/tenants/{tenant.name}/rows")
    displayed_value = page.locator("dd").inner_text()
    page.get_by_role("button", name="Add filter").click()
    page.get_by_placeholder("Field, or $id").fill("time")
    page.get_by_label("Filter value").fill(displayed_value)
    page.keyboard.press("Enter")
    expect(page.locator(".row-id")).to_have_text(["a"])


def test_overview_follows_the_tenant_or_is_marked_stale(open_console, cluster, papers):
    page = open_console(cluster.urls[0], f"#/tenants/{papers.name}")
    history, notice = get_section(page, "History"), page.get_by_text("These figures are stale")
    expect(history).to_contain_text("Now at position 1")
    papers.commit(Transaction().delete("a"))
    expect(history).to_contain_text("Now at position 2")
    held_routes = []
    with page.expect_request(f"**/tenants/{papers.name}"):
        page.route(f"**/tenants/{papers.name}", lambda route: held_routes.append(route))
    page.clock.set_fixed_time(time.time() + 60)
    expect(notice).to_be_visible()
    held_routes[0].continue_()
    expect(notice).to_be_hidden()


def test_enter_opens_the_tenant_with_the_typed_name(open_console, cluster, tenant):
    with Client(cluster.urls, timeout=TIMEOUT_SECONDS) as client:
        for index in range(11):
            client.get_tenant(f"0-{index}-{tenant.name}").put_schema()
    tenant.put_schema()
    page = open_console(cluster.urls[0])
    for keys, expected_name in [([], tenant.name), (["ArrowDown", "ArrowDown"], f"0-0-{tenant.name}")]:
        page.get_by_placeholder("Go to tenant").fill(tenant.name)
        expect(page.get_by_role("option")).to_have_count(10)
        for key in [*keys, "Enter"]:
            page.keyboard.press(key)
        expect(page.get_by_role("heading", level=1)).to_have_text(expected_name)


def test_focused_link_keeps_its_tenant_when_the_ranking_changes(open_console, cluster):
    with Client(cluster.urls, timeout=TIMEOUT_SECONDS) as client:
        status = client.get_cluster_status()

    def set_ranking(*names):
        figures = {"owner": "", "commits_per_second": 1, "queries_per_second": 1, "memtable_bytes": 1}
        status["busiest_tenants"] = [{"name": name, **figures} for name in names]

    set_ranking("first", "second")
    page = open_console(cluster.urls[0])
    page.route("**/v1/cluster", lambda route: route.fulfill(json=status))
    page.get_by_role("link", name="first").focus()
    set_ranking("newcomer", "second")
    expect(page.get_by_role("link", name="newcomer")).to_be_visible()
    page.keyboard.press("Enter")
    expect(page.get_by_role("heading", level=1)).to_have_text("first")


def test_filter_matches_any_type_by_default(open_console, cluster, tenant):
    tenant.put_schema()
    transaction = Transaction().upsert("x", {"n": 7}).upsert("y", {"n": "7"}).upsert("z", {"n": True})
    for index in range(20):
        transaction.upsert(str(index), {})
    tenant.commit(transaction)
    page = open_console(cluster.urls[0], f"#/tenants/{tenant.name}/rows")
    page.get_by_role("button", name="Add filter").click()
    for field, operator, value, expected_count in [
        ("n", "$eq", "7", "2 of 2"),
        ("n", "$eq", "true", "1 of 1"),
        ("n", "$ne", "7", "20 of 21"),
        ("$id", "$eq", "7", "1 of 1"),
        ("$version", "$gte", "1", "20 of 23"),
    ]:
        page.get_by_placeholder("Field, or $id").fill(field)
        page.get_by_label("Operator").select_option(operator)
        page.get_by_label("Filter value").fill(value)
        page.keyboard.press("Enter")
        expect(get_section(page, "Results")).to_contain_text(f"{expected_count} row")


def test_pages_fit_a_phone(open_console, cluster, papers):
    papers.put_settings({"quotas": {"logical_bytes": 2 * papers.get_usage()["logical_bytes"]}})
    page = open_console(cluster.urls[0])
    page.set_viewport_size({"width": 360, "height": 740})
    list_scrolling_elements = """[...document.querySelectorAll("html, main :has(> table)")]
        .filter((element) => element.scrollWidth > element.clientWidth).map((element) => element.textContent)"""
    for fragment, expected_text in [
        ("", "Busiest tenants"),
        (f"tenants?search={papers.name}", "euclidean"),
        (f"tenants/{papers.name}", "50%"),
        (f"tenants/{papers.name}/rows", "Leases"),
        (f"tenants/{papers.name}/graph", "cites"),
    ]:
        page.goto(f"{cluster.urls[0]}/console#/{fragment}")
        expect(page.get_by_role("main")).to_contain_text(expected_text)
        assert page.evaluate(list_scrolling_elements) == []
    assert min(label.bounding_box()["height"] for label in page.locator(".graph text").all()) >= 11


def test_search_highlights_matches_and_survives_a_reload(open_console, cluster, papers):
    page = open_console(cluster.urls[0], f"#/tenants/{papers.name}/rows")
    page.get_by_label("Search text").fill("writer")
    page.get_by_label("Search text").press("Enter")
    expect(page.locator("mark")).to_have_text(["Writers", "writer"])
    page.get_by_role("button", name="Add filter").click()
    page.get_by_placeholder("Field, or $id").fill("year")
    page.get_by_label("Filter value").fill("1955")
    for value_type, expected_id in [("text", "b"), ("number", "a")]:
        page.get_by_label("Value type").select_option(value_type)
        page.get_by_role("button", name="Search").click()
        expect(page.locator(".row-id")).to_have_text([expected_id])
    page.reload()
    expect(page.locator(".row-id")).to_have_text(["a"])
    expect(page.get_by_label("Filter value")).to_have_value("1955")
    page.go_back()
    expect(page.locator(".row-id")).to_have_text(["b"])


def test_filter_keeps_64_bit_integers_and_refuses_other_text(open_console, cluster, papers):
    page = open_console(cluster.urls[0], f"#/tenants/{papers.name}/rows?field=year&type=number&value={2**53 + 1}")
    expect(page.locator(".row-id")).to_have_text(["c"])
    page.get_by_label("Filter value").fill("1,955")
    page.get_by_role("button", name="Search").click()
    expect(page.get_by_text('The value "1,955" for year is not a number.')).to_be_visible()


def test_search_covers_a_text_field_that_is_declared_while_the_page_is_open(open_console, cluster, tenant):
    tenant.put_schema({"text": {"title": {}}})
    page = open_console(cluster.urls[0], f"#/tenants/{tenant.name}/rows")
    expect(page.get_by_text("No row matches")).to_be_visible()
    tenant.put_schema({"text": {"body": {}}})
    tenant.commit(Transaction().upsert("a", {"body": "zebra"}))
    page.get_by_label("Search text").fill("zebra")
    page.get_by_label("Search text").press("Enter")
    expect(page.locator(".row-id")).to_have_text(["a"])


def test_graph_shows_the_neighbors_beyond_a_truncated_result_as_rows(open_console, cluster, papers):
    def truncate_text_results(route):
        reply = route.fetch().json()
        for query, result in zip(route.request.post_data_json["queries"], reply["results"], strict=True):
            if query.get("select") == ["body"]:
                result.update(rows=[], truncated=True)
        route.fulfill(json=reply)

    papers.commit(Transaction().upsert_edge("b", "cites", "absent"))
    page = open_console(cluster.urls[0], f"#/tenants/{papers.name}")
    page.route("**/query", truncate_text_results)
    page.goto(f"{page.url.split('#')[0]}#/tenants/{papers.name}/graph?id=b")
    expect(get_section(page, "Graph").get_by_text("not a row")).to_have_count(1)


def test_history_of_a_later_incarnation_claims_no_deletion(open_console, cluster, papers):
    papers.delete()
    papers.put_schema()
    page = open_console(cluster.urls[0], f"#/tenants/{papers.name}")
    expect(get_section(page, "History")).to_contain_text("or a restore from a backup")


def test_similar_rows_are_ordered_by_distance(open_console, cluster, papers):
    page = open_console(cluster.urls[0], f"#/tenants/{papers.name}/rows")
    page.get_by_role("link", name="Similar rows").first.click()
    expect(page.locator(".row-id")).to_have_text(["c", "b"])
    expect(page.get_by_role("article").first).to_contain_text("distance 1.000")


def test_graph_follows_edges_in_both_directions(open_console, cluster, papers):
    page = open_console(cluster.urls[0], f"#/tenants/{papers.name}/graph")
    graph = get_section(page, "Graph")
    for neighbor, label in [("b", "extends"), ("d/../?&#", "extends"), ("b", "cites"), ("a", "cites")]:
        graph.get_by_label(neighbor, exact=True).click()
        expect(page.locator(".row-id")).to_have_text([neighbor])
        expect(graph).to_contain_text(label)


def test_values_are_whole_and_show_their_type_and_spaces(open_console, cluster, tenant):
    tenant.put_schema()
    fields = {"a": 1955, "b": "1955", "c": "x" * 5000, "d": [2**64 - 1, -(2**63)], "e": {"__proto__": None}}
    tenant.commit(Transaction().upsert(" a  b\u200b", fields))
    page = open_console(cluster.urls[0], f"#/tenants/{tenant.name}/rows")
    expected_values = ["1955", '"1955"', f'"{fields["c"]}"', str(fields["d"]), '{"__proto__": null}']
    expect(page.locator("dd")).to_have_text(expected_values)
    expect(page.locator(".row-id")).to_have_accessible_name(re.compile(r"␣\s*a␣\s*␣\s*b\\u\{200b\}"))
    assert page.locator(".row-id").text_content() == " a  b\u200b"


def test_markup_stays_text(open_console, cluster, tenant):
    tenant.put_schema({"text": {"body": {"language": "none"}}})
    tenant.commit(Transaction().upsert(MARKUP, {MARKUP: 1, "body": MARKUP}).upsert_edge(MARKUP, MARKUP, MARKUP))
    page = open_console(cluster.urls[0], f"#/tenants/{tenant.name}/rows?text=bold")
    expect(page.locator(".row-id, dt, dd")).to_have_text([MARKUP, MARKUP, "1", "body", f'"{MARKUP}"'])
    assert page.locator("img, b").count() == 0
    page.get_by_role("link", name="Edges").click()
    expect(get_section(page, "Edges").locator("td")).to_have_text([MARKUP, MARKUP, MARKUP, "{}"])
    assert page.locator("img, b").count() == 0
    page.get_by_role("tab", name="JSON query").click()
    page.get_by_label("Request body").fill('{"queries": [{"type": "<b>bold</b>"}]}')
    page.get_by_role("button", name="Run").click()
    expect(get_section(page, "Reply").get_by_role("alert")).to_contain_text("<b>bold</b>")
    assert page.locator("img, b").count() == 0
    assert page.title() == "Lantern"


def test_late_reply_never_appears_under_another_tenant(open_console, cluster, papers):
    with Client(cluster.urls, timeout=TIMEOUT_SECONDS) as client:
        other = client.get_tenant(f"other-{papers.name}")
        other.put_schema()
        other.commit(Transaction().upsert("other-row", {}))
    page = open_console(cluster.urls[0], f"#/tenants/{papers.name}")
    held_routes = []
    page.route(f"**/tenants/{papers.name}/query", lambda route: held_routes.append(route))
    with page.expect_request(lambda request: '"count"' in (request.post_data or "")):
        page.get_by_role("tab", name="Rows").click()
    page.goto(f"{cluster.urls[0]}/console#/tenants/{other.name}/rows")
    expect(page.locator(".row-id")).to_have_text(["other-row"])
    assert held_routes
    for route in held_routes:
        route.continue_()
        route.request.response()
    # The page has handled the late replies by the time of its next poll.
    page.wait_for_event("response", lambda response: response.url.endswith("/v1/cluster"))
    assert page.locator("h1, .row-id").all_inner_texts() == [other.name, "other-row"]


def test_sign_in_gives_the_reason_of_a_refusal_and_sign_out_removes_the_token(open_console, secured_cluster):
    url, _, token = secured_cluster
    page = open_console(url, "#/tenants/notes")
    sign_in(page, "incorrect ✓")
    expect(page.get_by_role("alert")).to_contain_text("the token is not a JWT")
    sign_in(page, token)
    expect(page.get_by_role("heading", level=1)).to_have_text("notes")
    page.reload()
    page.get_by_role("button", name="Sign out").click()
    expect(page.get_by_label("Token")).to_be_visible()
    page.reload()
    expect(page.get_by_label("Token")).to_be_visible()
    expect(page.get_by_role("alert")).to_have_count(0)


def test_expiry_of_the_token_returns_to_the_sign_in_page(open_console, secured_cluster):
    url, key_path, _ = secured_cluster
    page = open_console(url)
    sign_in(
        page, run_lantern("token", "create", "--auth-keys", key_path, "--all-tenants", "--scopes=admin", "--ttl=3s")
    )
    expect(page.get_by_text("the token has expired")).to_be_visible()
    expect(page.get_by_label("Token")).to_be_visible()


def test_token_for_one_tenant_opens_that_tenant(open_console, secured_cluster):
    url, key_path, _ = secured_cluster
    page = open_console(url)
    sign_in(page, run_lantern("token", "create", "--auth-keys", key_path, "--tenants=notes", "--scopes=read"))
    expect(get_section(page, "History")).to_contain_text("Now at position")
    expect(page.get_by_role("button", name="Refresh")).to_be_enabled()
    expect(page.get_by_role("heading", level=1)).to_have_text("notes")
    expect(page.get_by_role("alert")).to_have_count(0)
    expect(page.get_by_role("link", name="Cluster")).to_have_count(0)


@pytest.mark.parametrize("flags", [["--scopes=query", '--filter={"owner": "é?>~"}'], ["--scopes=write,admin"]])
def test_token_that_can_open_no_page_is_refused_at_sign_in(open_console, secured_cluster, flags):
    url, key_path, _ = secured_cluster
    page = open_console(url, "#/tenants/notes")
    sign_in(page, run_lantern("token", "create", "--auth-keys", key_path, "--tenants=notes", *flags))
    expect(page.get_by_role("alert")).to_contain_text("needs a token with the scope read")
    expect(page.get_by_label("Token")).to_be_visible()


def test_rollback_counts_each_restored_edge_once(open_console, cluster, tenant):
    tenant.put_schema()
    tenant.put_settings({"retention_seconds": 3600})
    transaction = Transaction()
    for source in range(8):
        transaction.upsert(str(source), {})
        for target in range(source):
            transaction.upsert_edge(str(source), "cites", str(target))
    position = tenant.commit(transaction)["position"]
    tenant.commit(Transaction().upsert_edge("1", "cites", "0", {"page": 1}))
    tenant.commit(Transaction().delete_where({"$id": {"$ne": "7"}}))
    tenant.restore(position=position)
    page = open_console(cluster.urls[0], f"#/tenants/{tenant.name}/changes")
    expect(get_change_rows(page).first).to_contain_text("7 rows upserted28 edges upserted")


def test_idle_tenant_uses_0_percent_of_its_rate_quota(open_console, cluster, papers):
    papers.put_settings({"quotas": {"commits_per_second": 100}})
    page = open_console(cluster.urls[0], f"#/tenants/{papers.name}")
    expect(get_section(page, "Quotas").locator("td:last-child").first).to_have_text("0%")


def test_tenant_list_shows_the_type_of_each_vector_field(open_console, cluster, tenant):
    field = {"dimensions": 2, "metric": "cosine"}
    tenant.put_schema({"vectors": {"a": field | {"type": "f16"}, "b": field}})
    page = open_console(cluster.urls[0], f"#/tenants?search={tenant.name}")
    expect(page.get_by_role("table")).to_contain_text("a · 2 · f16 · cosineb · 2 · f32 · cosine")


def test_search_highlights_nested_fields_and_arrays(open_console, cluster, tenant):
    tenant.put_schema({"text": {"authors.name": {}, "tags": {}}})
    authors = [{"name": '🔥 "Ann"', "note": "zebra"}, {"name": ["Bob", "A Zebra\n"]}]
    tenant.commit(Transaction().upsert("a", {"authors": authors, "tags": ["", "old", "ZEBRA herd"]}))
    page = open_console(cluster.urls[0], f"#/tenants/{tenant.name}/rows?text=zebra")
    expect(page.locator("mark")).to_have_text(["Zebra", "ZEBRA"])
    assert json.loads(page.locator("dd").first.inner_text()) == authors
