"""Reads the files of deploy/."""

import json
from pathlib import Path

import yaml

DEPLOY_DIRECTORY = Path(__file__).parents[2] / "deploy"
RULES_PATH = DEPLOY_DIRECTORY / "prometheus" / "alerts.yml"


def load_alert_rules():
    groups = yaml.safe_load(RULES_PATH.read_text())["groups"]
    return [rule for group in groups for rule in group["rules"]]


def list_dashboard_queries():
    panels = json.loads((DEPLOY_DIRECTORY / "grafana" / "dashboard.json").read_text())["panels"]
    targets = (target for panel in panels for target in panel.get("targets", ()))
    return [target["expr"].replace("$__rate_interval", "1m") for target in targets]


def load_kubernetes_resources():
    paths = sorted((DEPLOY_DIRECTORY / "kubernetes").glob("*.yaml"))
    return [resource for path in paths for resource in yaml.safe_load_all(path.read_text())]


def get_pod_spec(name):
    (resource,) = (
        item
        for item in load_kubernetes_resources()
        if item["metadata"]["name"] == name and "template" in item.get("spec", ())
    )
    return resource["spec"]["template"]["spec"]
