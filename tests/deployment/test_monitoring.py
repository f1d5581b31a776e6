"""The alerting rules and the dashboard."""

import json
import re
import urllib.request

import yaml

from local_cluster import REPOSITORY, start_cluster
from programs import run_program

RULES = yaml.safe_load((REPOSITORY / "deploy/alerts.yml").read_text())["groups"][0]["rules"]
PANELS = json.loads((REPOSITORY / "deploy/dashboard.json").read_text())["panels"]
PANEL_QUERIES = [target["expr"] for panel in PANELS for target in panel["targets"]]
RULE_TESTS = REPOSITORY / "tests/deployment/alerts.test.yml"


def test_each_alert_fires_on_its_fault_only():
    run_program("promtool", "test", "rules", RULE_TESTS)


def test_each_alert_has_a_test_and_a_runbook_entry():
    for path in [RULE_TESTS, REPOSITORY / "docs/operations.md"]:
        assert [rule["alert"] for rule in RULES if rule["alert"] not in path.read_text()] == []


def test_dashboard_queries_are_valid(tmp_path):
    queries = [query.replace("$__rate_interval", "1m") for query in PANEL_QUERIES]
    rules = [{"record": f"panel_{index}", "expr": query} for index, query in enumerate(queries)]
    (tmp_path / "rules.yml").write_text(yaml.dump({"groups": [{"name": "panels", "rules": rules}]}))
    run_program("promtool", "check", "rules", tmp_path / "rules.yml")


def test_new_node_exports_every_series_that_alerts_and_panels_read(tmp_path):
    with start_cluster(tmp_path, 1) as cluster, urllib.request.urlopen(f"{cluster.urls[0]}/metrics") as reply:
        metrics = reply.read().decode()
    queries = " ".join(PANEL_QUERIES + [rule["expr"] for rule in RULES])
    assert set(re.findall(r"(?:lantern|process)_\w+", queries)) - set(re.findall(r"^\w+", metrics, re.M)) == set()
    assert 'lantern_http_requests_total{route="query",status="500"} 0' in metrics
