"""Latency against load, as an SVG picture with logarithmic axes."""

import math
from collections.abc import Iterable

WIDTH, HEIGHT, MARGIN = 720, 440, 64
COLOURS = {
    "shellcube": "#0072b2",
    "baseline": "#56b4e9",
    "duckdb": "#e69f00",
    "clickhouse": "#cc79a7",
}


class _Axis:
    def __init__(self, values: Iterable[float], start: int, end: int) -> None:
        powers = [math.log10(value) for value in values]
        self.low, self.high = math.floor(min(powers)), math.floor(max(powers)) + 1
        self.start, self.end = start, end
        self.ticks = [10.0**power for power in range(self.low, self.high + 1)]

    def __call__(self, value: float) -> int:
        share = (math.log10(value) - self.low) / (self.high - self.low)
        return round(self.start + share * (self.end - self.start))


def _text(x: int, y: int, words: str, anchor: str = "middle", colour: str = "#333") -> str:
    return f'<text x="{x}" y="{y}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def latency_against_load(sweeps: dict[str, list[dict[str, float]]]) -> str:
    # A p99 that fell on a failure has no place on the axis.
    sweeps = {name: [one for one in sweep if one.get("p99_ms")] for name, sweep in sweeps.items()}
    points = [point for sweep in sweeps.values() for point in sweep]
    x = _Axis((point["per_second"] for point in points), MARGIN, WIDTH - MARGIN)
    y = _Axis(
        (point[key] for point in points for key in ("p50_ms", "p99_ms")), HEIGHT - MARGIN, MARGIN
    )
    parts = [
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" '
        'font-family="sans-serif" font-size="13">',
        '<rect width="100%" height="100%" fill="white"/>',
        _text(WIDTH // 2, HEIGHT - 18, "Queries a second"),
        _text(8, MARGIN - 20, "Latency in ms: p99 solid, p50 dashed", "start"),
    ]
    for tick in x.ticks:
        parts.append(f'<path d="M{x(tick)} {y.start}V{y.end}" stroke="#ddd"/>')
        parts.append(_text(x(tick), y.start + 20, f"{tick:,g}"))
    for tick in y.ticks:
        parts.append(f'<path d="M{x.start} {y(tick)}H{x.end}" stroke="#ddd"/>')
        parts.append(_text(x.start - 8, y(tick) + 4, f"{tick:,g}", "end"))
    for place, (engine, sweep) in enumerate(sweeps.items()):
        colour = COLOURS[engine]
        parts.append(_text(x.end - 90 * place, MARGIN - 20, engine, "end", colour))
        for key, dashes in ("p99_ms", "none"), ("p50_ms", "5 4"):
            line = " ".join(f"{x(point['per_second'])},{y(point[key])}" for point in sweep)
            parts.append(
                f'<polyline points="{line}" fill="none" stroke="{colour}" stroke-width="2" '
                f'stroke-dasharray="{dashes}"/>'
            )
    return "\n".join([*parts, "</svg>\n"])
