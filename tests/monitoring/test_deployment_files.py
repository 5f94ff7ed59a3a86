import re
from pathlib import Path

from crossfeed.config.loader import load_config
from crossfeed.monitoring.metrics import format_metrics
from crossfeed.monitoring.report import PipelineStatus

ROOT = Path(__file__).parents[2]


def find_metric_names(text):
    return set(re.findall(r"crossfeed_[a-z_]+", text))


def test_alerts_and_manual_name_the_exported_metrics():
    exported = find_metric_names(format_metrics(PipelineStatus("id", 0, True, ())).decode())
    assert find_metric_names((ROOT / "deploy/prometheus-alerts.yml").read_text()) <= exported
    assert find_metric_names((ROOT / "docs/operations/monitoring.md").read_text()) == exported


def test_kubernetes_config_is_valid_and_each_shard_has_a_capture(monkeypatch):
    directory = ROOT / "deploy/kubernetes"
    for name in re.findall(r"--from-literal=(\w+)=", (ROOT / "deploy/README.md").read_text()):
        monkeypatch.setenv(name, "0123456789abcdef")
    config = load_config(directory / "crossfeed.toml")
    captures = re.findall(r"--source=(\w+), --shard=(\d+)", (directory / "nodes.yaml").read_text())
    assert captures == [
        (n, str(shard)) for n, item in config.sources.items() for shard in range(len(item.urls))
    ]
