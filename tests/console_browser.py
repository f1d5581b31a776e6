"""A pytest plugin that opens the web console in Chromium, which is LANTERN_CHROMIUM or `chromium` on PATH."""

import os

import pytest
from playwright.sync_api import expect, sync_playwright

from local_cluster import TIMEOUT_SECONDS
from programs import find_program

BROWSER_FLAGS = ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-component-update"]

expect.set_options(timeout=1000 * TIMEOUT_SECONDS)


@pytest.fixture(scope="module")
def browser():
    executable = os.environ.get("LANTERN_CHROMIUM") or find_program("chromium")
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=executable, args=BROWSER_FLAGS)


def has_own_origin(request):
    return request.is_navigation_request() or request.url.split("/")[2] == request.frame.url.split("/")[2]


@pytest.fixture
def open_console(browser):
    """Opens a console, and finally checks that it raised no exception and sent no request to another origin."""
    problems = []

    def open_console(url, fragment=""):
        page = browser.new_page()
        page.set_default_timeout(1000 * TIMEOUT_SECONDS)
        page.on("pageerror", lambda error: problems.append(error))
        page.on("console", lambda message: "Content Security Policy" in message.text and problems.append(message.text))
        page.on("request", lambda request: has_own_origin(request) or problems.append(request.url))
        page.goto(f"{url}/console{fragment}")
        return page

    yield open_console
    for context in browser.contexts:
        context.close()
    assert problems == []


def get_host(url):
    return url.removeprefix("http://")


def get_section(page, name):
    return page.get_by_role("region", name=name, exact=True)


def get_statistic(page, name):
    return page.get_by_role("group", name=name, exact=True)


def get_node_rows(page, text):
    return get_section(page, "Nodes").locator("tbody tr", has_text=text)
