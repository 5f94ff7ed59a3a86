"""The status page. It is built as an element tree, whose serializer escapes every text and attribute."""

import itertools
import math
import time
from collections.abc import Callable, Mapping, Sequence
from xml.etree.ElementTree import Element, SubElement, tostring

from crossfeed.config.pipeline import Config
from crossfeed.monitoring.monitor import SAMPLE_INTERVAL, HistoryPoint
from crossfeed.monitoring.report import PipelineStatus
from crossfeed.monitoring.tables import BYTES_NOTE, TextTable, build_tables, format_bytes
from crossfeed.planner.explain import format_plan
from crossfeed.storage.records import ViewDefinition

_OFFLINE_NOTICE = "The coordinator has stopped or cannot be reached. The figures below are its last ones."
_COLOR_COUNT = 8
_CHART_WIDTH, _CHART_HEIGHT = 400, 170
_PLOT_LEFT, _PLOT_TOP, _PLOT_RIGHT, _PLOT_BOTTOM = 56, 8, 396, 148
_MIN_CHART_SECONDS = 60.0
_MAX_SAMPLE_GAP = 5 * SAMPLE_INTERVAL

_Series = Sequence[tuple[float, Mapping[str, float]]]


def render_page(
    config: Config,
    status: PipelineStatus,
    history: Sequence[HistoryPoint],
    definitions: Sequence[ViewDefinition],
) -> str:
    root = Element("html", lang="en")
    head = SubElement(root, "head")
    _add(head, "meta", charset="utf-8")
    _add(head, "meta", name="viewport", content="width=device-width, initial-scale=1")
    _add(head, "title", "Crossfeed status")
    _add(head, "link", rel="icon", href="data:,")
    _add(head, "link", rel="stylesheet", href="page.css")
    _add(head, "script", src="page.js", defer="")
    body = SubElement(root, "body")
    _add(body, "p", _OFFLINE_NOTICE, id="offline", role="alert", hidden="")
    main = SubElement(body, "main")
    _add_header(main, status)
    if status.is_running:
        _add_charts(main, list(config.sources), history)
        tables = _add(main, "div", css_class="tables")
        for table in build_tables(status):
            _add_table(tables, table)
        _add_plans(_add(tables, "section", id="plans"), definitions)
    return "<!doctype html>\n" + tostring(root, encoding="unicode", method="html")


def _add(parent: Element, tag: str, text: str = "", css_class: str = "", **attributes: object) -> Element:
    element = SubElement(parent, tag, {name: str(value) for name, value in attributes.items()})
    element.text = text
    if css_class:
        element.set("class", css_class)
    return element


def _format_time(timestamp: float) -> str:
    return time.strftime("%H:%M:%S", time.gmtime(timestamp))


def _add_header(parent: Element, status: PipelineStatus) -> None:
    header = _add(parent, "header")
    _add(header, "h1", "Crossfeed")
    problems = status.list_problems() if status.is_running else ["This coordinator is a standby"]
    problems += [
        f"{item.connected_count} of {item.expected_count} {item.role} nodes are connected"
        for item in status.roles
        if item.connected_count < item.expected_count
    ]
    summary = problems[0].splitlines()[0] if problems else "All views are within 60 s of their sources"
    summary += f" (and {len(problems) - 1} more)" if len(problems) > 1 else ""
    _add(header, "span", summary, "state lagging" if problems else "state fresh", id="summary")
    if not status.is_running and status.page_url:
        _add(header, "a", "Open the active coordinator's page", href=status.page_url)
    _add(header, "span", f"Pipeline {status.pipeline_id}, {_format_time(status.time)} UTC", "note", id="time")


def _add_table(parent: Element, table: TextTable) -> None:
    section = _add(parent, "section", id=table.title.lower())
    _add(_add(section, "h2", f"{table.title} "), "span", f"({len(table.rows)})", "note")
    css_class = "scroll limited" if table.is_detail or table.title == "Events" else "scroll"
    element = _add(_add(section, "div", css_class=css_class, tabindex=0), "table")
    header_row = _add(element, "tr")
    for header in table.headers:
        _add(header_row, "th", header, scope="col")
    for row in table.rows:
        row_element = _add(element, "tr")
        for header, text in zip(table.headers, row, strict=True):
            css_classes = {"Status": f"state {text}", "View": "name", "Query": "name"}
            _add(row_element, "td", text, css_classes.get(header, ""))
    if table.title == "Sources":
        _add(section, "p", BYTES_NOTE, "note")


def _add_plans(section: Element, definitions: Sequence[ViewDefinition]) -> None:
    _add(section, "h2", "Plans")
    for definition in definitions:
        details = _add(section, "details", id=f"plan-{definition.build}")
        if len(definitions) == 1:
            details.set("open", "")
        _add(details, "summary", f"{definition.name} (build {definition.build})")
        _add(details, "pre", format_plan(definition.plan))


def _add_charts(parent: Element, sources: Sequence[str], history: Sequence[HistoryPoint]) -> None:
    charts = _add(parent, "div", css_class="charts")
    lags = [(point.time, point.lag_seconds) for point in history]
    change_rates = [(point.time, point.changes_per_second) for point in history]
    byte_rates = [(point.time, point.forwarded_bytes_per_second) for point in history]
    _add_chart(charts, "Lag that readers have", sources, lags, lambda value: f"{value:g} s")
    _add_chart(charts, "Changes captured per second", sources, change_rates, lambda value: f"{value:,.8g}")
    # A backfill writes hundreds of times more than the log, which a linear axis would draw as zero.
    _add_chart(charts, "Bytes forwarded per second (log scale)", sources, byte_rates, format_bytes, True)
    legend = _add(parent, "p", css_class="legend")
    for index, source in enumerate(sources):
        _add(legend, "span", source, f"color{index % _COLOR_COUNT}")


def _choose_ticks(maximum: float, is_logarithmic: bool) -> list[float]:
    """Return round values from 0 to at least `maximum`."""
    if is_logarithmic:
        return [0, *(100**power for power in range(1, math.ceil(math.log(max(maximum, 100), 100)) + 1))]
    magnitude = 10 ** math.floor(math.log10(max(maximum, 1)))
    limit = next(step * magnitude for step in (1, 2, 4, 6, 8, 10) if step * magnitude >= maximum)
    return [0, limit / 2, limit]


def _add_chart(
    parent: Element,
    title: str,
    sources: Sequence[str],
    series: _Series,
    format_value: Callable[[float], str],
    is_logarithmic: bool = False,
) -> None:
    section = _add(parent, "section")
    _add(section, "h2", title)
    svg = _add(section, "svg", viewBox=f"0 0 {_CHART_WIDTH} {_CHART_HEIGHT}", role="img")
    _add(svg, "title", title)
    if not series:
        return
    end = series[-1][0]
    duration = max(end - series[0][0], _MIN_CHART_SECONDS)
    maximum = max((value for _, values in series for value in values.values()), default=0)
    ticks = _choose_ticks(maximum, is_logarithmic)

    def scale_value(value: float) -> float:
        share = math.log1p(value) / math.log1p(ticks[-1]) if is_logarithmic else value / ticks[-1]
        return _PLOT_BOTTOM - (_PLOT_BOTTOM - _PLOT_TOP) * share

    for value in ticks:
        y = scale_value(value)
        _add(svg, "line", x1=_PLOT_LEFT, x2=_PLOT_RIGHT, y1=y, y2=y)
        _add(svg, "text", format_value(value), "end", x=_PLOT_LEFT - 6, y=y + 4)
    _add(svg, "text", _format_time(end - duration), x=_PLOT_LEFT, y=_CHART_HEIGHT - 6)
    _add(svg, "text", _format_time(end), "end", x=_PLOT_RIGHT, y=_CHART_HEIGHT - 6)
    for index, source in enumerate(sources):
        points = [(timestamp, values[source]) for timestamp, values in series if source in values]
        commands = []
        for (previous_time, _), (timestamp, value) in itertools.pairwise([(-math.inf, 0.0), *points]):
            x = _PLOT_RIGHT - (_PLOT_RIGHT - _PLOT_LEFT) * (end - timestamp) / duration
            command = "M" if timestamp - previous_time > _MAX_SAMPLE_GAP else "L"
            commands.append(f"{command}{x:.1f} {scale_value(value):.1f}")
        path = _add(svg, "path", css_class=f"color{index % _COLOR_COUNT}", d="".join(commands))
        _add(path, "title", source)
