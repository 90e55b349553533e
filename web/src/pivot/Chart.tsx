// The pivot as bars or lines. Bars are never stacked, since people don't add up across members.
import * as Plot from "@observablehq/plot";
import { type ReactNode, useEffect, useRef } from "react";
import type { Measure } from "../data/catalog";
import { formatNumber } from "../data/format";
import { type Layout, nameOf, type Side } from "./layout";
import { opposite } from "./moves";
import type { Node } from "./query";

type Kind = "bars" | "lines";

const MOST_POINTS = { bars: 50, lines: 5000 };
const PALETTE =
  "#2587a2 #e8913f #6b5fb5 #5aa95c #d4566b #8fc7d6 #9c6b4e #e6c34a #d98bc3 #7d8a92".split(" ");
// So that one stray date doesn't squeeze all the others.
const MOST_MISSING = 24;
const MOST_SERIES = PALETTE.length;

function sideOf(layout: Layout, kind: Kind): Side {
  return kind === "lines" || layout.rows.length === 1 ? layout.periods : "rows";
}

/** A line follows time. Bars do unless they are sorted, and each has its name, so one gap will do. */
function pointsOf(layout: Layout, kind: Kind): (Node | undefined)[] {
  const side = sideOf(layout, kind);
  if (kind === "lines") return layout.timeline(side, MOST_MISSING);
  return side === "rows" && (layout.sort || layout.pivot.top)
    ? layout.leaves(side)
    : layout.timeline(side, 1);
}

function draw(layout: Layout, kind: Kind, measure: Measure, width: number): Element {
  const side = sideOf(layout, kind);
  let count = 0;
  const points = pointsOf(layout, kind).filter(
    (node) => (node ? count++ : count) < MOST_POINTS[kind],
  );
  const series = layout.leaves(opposite(side)).slice(0, MOST_SERIES);
  // Members go by their places, since two may have one name.
  const data = series.flatMap((one, line) =>
    points.map((other, point) => {
      if (!other) return { point, line, value: Number.NaN, text: "", title: "", isPercent: false };
      const [row, column] = side === "rows" ? [other, one] : [one, other];
      const { value, text, isPercent } = layout.figure(row, column, measure);
      const title = `${nameOf(other)}${one.parent ? `, ${nameOf(one)}` : ""}: ${text}`;
      return { point, line, value: Number(value), text, title, isPercent };
    }),
  );
  const names = (nodes: (Node | undefined)[]) => ({
    domain: [...nodes.keys()],
    tickFormat: (place: number) => (nodes[place] ? nameOf(nodes[place]) : ""),
  });
  const figures = {
    label: layout.titleOf(measure),
    labelArrow: false,
    grid: true,
    zero: true,
    nice: true,
    tickFormat: data.some(({ isPercent }) => isPercent) ? "%" : undefined,
  };
  const common: Plot.PlotOptions = {
    width,
    style: { fontFamily: "inherit", fontSize: "12px" },
    color: { ...names(series), type: "categorical", range: PALETTE, legend: series.length > 1 },
  };
  if (kind === "lines") {
    const every = Math.ceil(points.length / (width / 130));
    const ticks = [...points.keys()].filter((place) => place % every === 0 && points[place]);
    const at = { x: "point", y: "value" };
    return Plot.plot({
      ...common,
      height: 380,
      marginLeft: 80,
      marginTop: 32,
      x: { ...names(points), type: "point", label: null, ticks },
      y: figures,
      marks: [
        Plot.ruleY([0]),
        Plot.line(data, { ...at, stroke: "line", strokeWidth: 2 }),
        Plot.dot(data, {
          ...at,
          fill: "line",
          r: points.length > 60 ? 1 : 3,
          title: "title",
          ariaLabel: "title",
          tip: true,
        }),
      ],
    });
  }
  const at = { y: "line", fy: "point" };
  return Plot.plot({
    ...common,
    height: 60 + points.length * (series.length * 16 + 12),
    marginLeft: Math.min(
      24 + 8 * Math.max(...points.map((node) => (node ? nameOf(node).length : 0))),
      220,
    ),
    marginRight: 100,
    marginTop: 44,
    x: { ...figures, axis: "top", grid: false, labelAnchor: "left" },
    y: { axis: null, padding: 0.08 },
    fy: { domain: [...points.keys()], padding: 0.25 },
    marks: [
      Plot.axisFy({
        tickFormat: names(points).tickFormat,
        anchor: "left",
        label: null,
        lineWidth: 17,
        textOverflow: "ellipsis-start",
      }),
      Plot.barX(data, { ...at, x: "value", fill: "line", title: "title", ariaLabel: "title" }),
      Plot.text(data, {
        ...at,
        x: ({ value }) => Math.max(value || 0, 0),
        text: "text",
        textAnchor: "start",
        dx: 6,
      }),
    ],
  });
}

export default function Chart({ layout, kind }: { layout: Layout; kind: Kind }): ReactNode {
  const frame = useRef<HTMLDivElement>(null);
  useEffect(() => {
    const element = frame.current;
    if (!element) return;
    const redraw = (): void =>
      element.replaceChildren(
        ...layout.pivot.measures
          .filter(({ isTime }) => !isTime)
          .map((measure) => draw(layout, kind, measure, element.clientWidth)),
      );
    redraw();
    addEventListener("resize", redraw);
    return () => removeEventListener("resize", redraw);
  }, [layout, kind]);

  const side = sideOf(layout, kind);
  const cut = (of: Side, most: number): string => {
    const { length } = layout.leaves(of);
    return length > most
      ? `The chart has the first ${formatNumber(most)} of ${formatNumber(length)} ${of}. `
      : "";
  };
  const cuts = cut(side, MOST_POINTS[kind]) + cut(opposite(side), MOST_SERIES);
  return (
    <div className="chart">
      {cuts && <p className="muted">{cuts}Sort or filter to choose which.</p>}
      {layout.pivot.measures.some(({ isTime }) => isTime) && (
        <p className="muted">Times aren't charted. The table has them.</p>
      )}
      <div ref={frame} />
    </div>
  );
}
