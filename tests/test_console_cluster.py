"""The web console behind a round-robin balancer, on nodes with their own zones and clocks."""

import contextlib
import re
import subprocess

import pytest
from playwright.sync_api import expect

from console_browser import get_host, get_node_rows, get_section, get_statistic
from lantern_client import Client, Transaction
from local_cluster import EXECUTABLE, TIMEOUT_SECONDS, run_lantern
from programs import run_program

CLOCK_LAG_SECONDS = 90


@pytest.fixture
def start_node(tmp_path):
    """A function that starts a node on this test's bucket, and returns its process and its URL."""
    with contextlib.ExitStack() as cleanup:

        def start_server(*arguments, environment=None):
            credentials = {"AWS_ACCESS_KEY_ID": "lantern", "AWS_SECRET_ACCESS_KEY": "lantern-secret"}
            command = [EXECUTABLE, *arguments, "--listen=127.0.0.1:0"]
            process = subprocess.Popen(
                command, env=credentials | (environment or {}), stdout=subprocess.PIPE, text=True
            )
            cleanup.enter_context(process)
            cleanup.callback(process.kill)
            return process, process.stdout.readline().split()[-1]

        def start_node(zone, has_slow_clock=False):
            environment = {}
            if has_slow_clock:
                # The command `faketime` would start the node as its child, which a signal would not reach.
                library = run_program("faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD").strip()
                environment = {"LD_PRELOAD": library, "FAKETIME": f"-{CLOCK_LAG_SECONDS}", "DONT_FAKE_MONOTONIC": "1"}
            flags = [
                f"--endpoint={endpoint}",
                f"--zone={zone}",
                f"--cache-dir={tmp_path / zone}",
                "--shutdown-grace=0s",
            ]
            return start_server("serve", "--bucket=s3://lantern/console", *flags, "--cores=2", environment=environment)

        _, endpoint = start_server("s3sim", "--in-memory", "--profile=none")
        yield start_node


@pytest.fixture
def create_balancer(create_nginx):
    """A function that returns the URL of an nginx which sends requests to `urls` in turn."""

    def create_balancer(urls):
        servers = "".join(f"server {get_host(url)};" for url in urls)
        upstream = f"upstream nodes {{ {servers} }}"
        return f"http://{create_nginx('http://nodes', '', 'proxy_set_header Host $http_host;', upstream)}"

    return create_balancer


class ScriptedPolls:
    """Lets a page poll the cluster status once for each call of `answer_poll`, one second apart by its clock."""

    def __init__(self, open_console, url):
        # This file sends no poll, so the console's first one is already intercepted.
        page = open_console(url, "/licenses.txt")
        self.page, self.routes, self.poll_count = page, [], 0
        page.clock.set_fixed_time(1_800_000_000)
        page.route("**/v1/cluster", lambda route: self.routes.append(route))
        page.goto(f"{url}/console")

    def answer_poll(self, edit_status):
        """Passes the real reply through `edit_status`."""
        for _ in range(100 * TIMEOUT_SECONDS):
            if self.routes:
                break
            self.page.wait_for_timeout(10)
        route = self.routes.pop()
        status = route.fetch().json()
        edit_status(status)
        self.poll_count += 1
        self.page.clock.set_fixed_time(1_800_000_000 + self.poll_count)
        route.fulfill(json=status)


def test_failure_beside_a_slow_clock_is_the_verdict_and_keeps_its_zone(open_console, start_node, create_balancer):
    process, failed_url = start_node("zone-a")
    live_urls = [start_node("zone-b")[1], start_node("zone-c", has_slow_clock=True)[1]]
    page = open_console(create_balancer(live_urls))
    for url in live_urls:
        expect(get_node_rows(open_console(url), "healthy")).to_have_count(3)
    expect(get_section(page, "Verdict")).to_contain_text(f"The clock of node {live_urls[1]}")
    process.kill()
    # Only an evicted node has a duration after this state.
    expect(get_node_rows(page, get_host(failed_url))).to_contain_text("zone-afailedfor")
    expect(get_section(page, "Verdict")).to_contain_text(f"Node {failed_url} has failed and has not returned")
    for url in live_urls:
        expect(get_node_rows(open_console(url), get_host(failed_url))).to_contain_text("failedfor")
        assert re.search(rf"{failed_url}\W+failed\W+zone-a", run_lantern("status", "--url", url))


def test_bill_and_charts_ignore_the_clocks_of_the_reporters(open_console, start_node, create_balancer):
    (_, url), (_, slow_url) = start_node("a"), start_node("b", has_slow_clock=True)
    polls, reporters = ScriptedPolls(open_console, create_balancer([url, slow_url])), set()
    page = polls.page

    def set_figures(status):
        reporters.add(status["reporter"])
        # Release 0.4.0 reports its own time also if that differs from the bucket's.
        status["reported_at_ms"] -= 1000 * CLOCK_LAG_SECONDS * (status["reporter"] == slow_url)
        status["traffic"]["commits"]["errors_per_second"] = 100 + polls.poll_count
        node = next(node for node in status["nodes"] if node["url"] == status["reporter"])
        node["details"]["bucket_write_count"] = 100 * polls.poll_count
        status["nodes"] = [node | {"id": "1"}]

    chart = get_section(page, "Errors per second")
    for index in range(6):
        polls.answer_poll(set_figures)
        expect(chart).to_contain_text(f"failed{100 + index}")
        expect(get_statistic(page, "Bucket requests").locator("data")).to_have_text("$1.80" if index else "\N{EN DASH}")
    assert reporters == {url, slow_url}
    # The legend shows the sample that is nearest to the pointer.
    chart.locator(".u-over").hover(position={"x": 2, "y": 20})
    expect(chart).to_contain_text("failed100")


def test_successes_stay_level_if_the_node_that_forwarded_them_fails(open_console, start_node):
    polls = ScriptedPolls(open_console, start_node("a")[1])
    page = polls.page

    def set_rates(status):
        # The window of `traffic` has lost the requests that the failed node received.
        status["traffic"]["commits"]["successes_per_second"] = 30
        status["nodes"][0]["details"]["commits_per_second"] = 300

    polls.answer_poll(set_rates)
    expect(get_section(page, "Successes per second")).to_contain_text("commits300")
    expect(get_statistic(page, "Commits/s").locator("data")).to_have_text("300")


def test_listed_tenants_stay_released(open_console, start_node):
    process, url = start_node("a")
    with Client(url, timeout=TIMEOUT_SECONDS) as client:
        for name in ["idle", "used"]:
            client.get_tenant(name).put_schema()
            client.get_tenant(name).commit(Transaction().upsert("a", {}))
    # The last node releases its tenants when it stops.
    process.terminate()
    process.wait()
    _, url = start_node("a")
    with Client(url, timeout=TIMEOUT_SECONDS) as client:
        client.get_tenant("used").describe()
        page = open_console(url, "#/tenants")
        expect(page.locator("td:nth-child(5)")).to_have_text(["1", "1"])
        expect(page.locator("td:nth-child(3)")).to_have_text(["released", get_host(url)])
        assert [tenant["name"] for tenant in client.get_cluster_status()["busiest_tenants"]] == ["used"]
