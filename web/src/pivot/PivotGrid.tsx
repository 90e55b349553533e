// The pivot as a table or a heat map, and what can be done from each of its cells.
import { ArrowDown, ArrowUp } from "lucide-react";
import { type CSSProperties, type ReactNode, useMemo, useState } from "react";
import { type Measure, useScope } from "../data/catalog";
import { labelOf, TIME_LENGTH, titleOf } from "../data/format";
import { isUnder } from "../data/sql";
import { go, useView, type View } from "../data/view";
import type { Actions } from "../parts/controls";
import { type Cell, Grid } from "../parts/Grid";
import { Facts, type Slice } from "./Facts";
import { depthOf, isOpen, isSame, type Layout, memberOf, nameOf, type Side } from "./layout";
import { drillDown, exclude, keep, lineageOf, relative, rollUp, toggle } from "./moves";
import type { Node } from "./query";

type Shade = (row: Node, column: Node, measure: Measure) => CSSProperties | undefined;

/** Totals are left plain, since they would outshine their parts. */
function heatOf(layout: Layout): Shade {
  const [rows, columns] = [new Set(layout.leaves("rows")), new Set(layout.leaves("columns"))];
  const largest = new Map<Measure, number>();
  for (const row of rows) {
    for (const column of row.cells.keys()) {
      for (const measure of columns.has(column) ? layout.pivot.measures : []) {
        const size = Math.abs(Number(layout.figure(row, column, measure).value));
        if (size > (largest.get(measure) ?? 0)) largest.set(measure, size);
      }
    }
  }
  return (row, column, measure) => {
    const heat = Number(layout.figure(row, column, measure).value) / (largest.get(measure) ?? 1);
    if (!heat || !rows.has(row) || !columns.has(column)) return undefined;
    const hue = heat > 0 ? "var(--positive)" : "var(--negative)";
    return {
      background: `color-mix(in srgb, ${hue} ${Math.min(Math.abs(heat), 1) * 100}%, white)`,
    };
  };
}

/** Fits the headings within reason, and the grand totals, which are mostly the longest figures. */
function widthOf(layout: Layout): number {
  const { rows, columns, measures } = layout.pivot;
  const lengths = [
    ...measures.map((measure) => titleOf(measure).length),
    ...measures.map((measure) => layout.figure(rows.root, columns.root, measure).text.length),
    ...layout.columns.slice(1, 100).map((node) => labelOf(memberOf(node)).length),
  ];
  const longest = Math.min(Math.max(...lengths, layout.show === "change" ? 12 : 8), 24);
  return 32 + 8 * (measures.some(({ isTime }) => isTime) ? TIME_LENGTH : longest);
}

function ancestorOf(node: Node, depth: number): Node {
  return node.parent && node.path.length > depth ? ancestorOf(node.parent, depth) : node;
}

export function PivotGrid({ layout }: { layout: Layout }): ReactNode {
  const { table } = useScope();
  const view = useView();
  // It belongs to the view in which it was opened.
  const [opened, setOpened] = useState<{ view: View; slice: Slice }>();
  const shade = useMemo(
    () => (view.chart === "heat" ? heatOf(layout) : undefined),
    [layout, view.chart],
  );
  const { pivot, sort } = layout;
  const { measures } = pivot;
  const depth = useMemo(() => depthOf(layout.columns), [layout]);
  const width = useMemo(() => widthOf(layout), [layout]);
  const headings = depth + (depth === 0 || measures.length > 1 ? 1 : 0);

  function showFacts(row: Node, column: Node): void {
    const parts = [row, column].filter(({ parent }) => parent);
    const slice = {
      title: parts.map(nameOf).join(", ") || "the total",
      conditions: [
        ...pivot.conditions,
        ...isUnder(pivot.rows.chain, row.path),
        ...isUnder(pivot.columns.chain, column.path),
      ],
      first: [...pivot.rows.chain, ...pivot.columns.chain]
        .map(({ name }) => name)
        .concat(measures.flatMap(({ of }) => of ?? [])),
    };
    setOpened({ view, slice });
  }

  function memberActions(side: Side, node: Node): Actions {
    const { chain, axis } = pivot[side];
    const level = chain[node.path.length - 1]?.name;
    if (!level) return {};
    const lineage = lineageOf(chain, node.path);
    const finer = relative(table, level, 1);
    const coarser = axis.levels.includes(level) ? relative(table, level, -1) : undefined;
    return {
      [`Drill down to ${finer?.name}`]:
        finer && (() => go(drillDown(view, side, node.path.length, lineage, finer))),
      [`Roll up to ${coarser?.name}`]: coarser && (() => go(rollUp(view, side, level, coarser))),
      "Keep only": () => go(keep(view, lineage)),
      Exclude: () => go(exclude(view, lineage)),
    };
  }

  function memberCell(side: Side, node: Node): Cell {
    if (!node.parent) return { text: "Total", className: "total" };
    const tree = pivot[side];
    const branch = { isOpen: isOpen(tree, node), toggle: () => go(toggle(view, side, node.path)) };
    return {
      text: labelOf(memberOf(node)),
      className: `${memberOf(node) ? "" : "absent"} ${branch.isOpen ? "total" : ""}`,
      branch: node.path.length < tree.chain.length ? branch : undefined,
    };
  }

  function rowHeading(row: Node): Cell {
    const cell = memberCell("rows", row);
    const indent =
      16 * (row.path.length - 1) + (cell.branch || pivot.rows.chain.length === 1 ? 0 : 20);
    return {
      ...cell,
      style: row.parent && { paddingLeft: 12 + indent },
      actions: () => ({
        ...memberActions("rows", row),
        "Show the facts": () => showFacts(row, pivot.columns.root),
      }),
    };
  }

  function columnHeading(line: number, column: Node, measure: Measure): Cell {
    const owner = ancestorOf(column, line + 1);
    const isFirst = owner === column && measure === measures[0];
    let cell: Cell = { text: "" };
    if (line === depth) {
      cell = { text: titleOf(measure), hint: `${titleOf(measure)}\n${measure.description}` };
    } else if (line < column.path.length) {
      cell = isFirst
        ? memberCell("columns", owner)
        : { text: labelOf(memberOf(owner)), className: "repeat" };
    } else if (line === column.path.length) {
      cell = { text: "Total", className: isFirst ? "total" : "repeat" };
    }
    const isSorted = sort?.measure === measure.name && isSame(sort.column, column.path);
    const sortBy = (descending: boolean) => () =>
      go({ sort: { measure: measure.name, column: column.path, descending } });
    return {
      ...cell,
      className: `number ${cell.className ?? ""}`,
      mark: isSorted && line === headings - 1 && (sort.descending ? <ArrowDown /> : <ArrowUp />),
      actions: () => ({
        ...(line < column.path.length && memberActions("columns", owner)),
        "Sort largest first": sortBy(true),
        "Sort smallest first": sortBy(false),
        "Sort by member": view.sort && (() => go({ sort: undefined })),
      }),
    };
  }

  function corner(line: number): Cell {
    const down = pivot.rows.axis.levels.join(" › ");
    const text =
      line === headings - 1 && down
        ? down
        : (line < depth && pivot.columns.chain[line]?.name) || "";
    return { text, className: "muted" };
  }

  function cell(down: number, across: number): Cell {
    const row = layout.rows[down];
    const column = layout.columns[Math.floor(across / measures.length)];
    const measure = measures[across % measures.length];
    if (!column || !measure) return row ? rowHeading(row) : corner(down + headings);
    if (!row) return columnHeading(down + headings, column, measure);
    const { text, hint, isMasked } = layout.figure(row, column, measure);
    const isTotal = !row.parent || isOpen(pivot.rows, row) || isOpen(pivot.columns, column);
    return {
      text,
      hint,
      className: `number ${isMasked ? "masked" : ""} ${isTotal ? "total" : ""}`,
      style: shade?.(row, column, measure),
      actions: () => ({
        "Show the facts": row.cells.has(column) && (() => showFacts(row, column)),
      }),
    };
  }

  return (
    <>
      <Grid
        label="Pivot"
        headings={headings}
        rows={layout.rows.length}
        columns={layout.columns.length * measures.length}
        firstWidth={250}
        width={width}
        cell={cell}
      />
      {opened?.view === view && <Facts slice={opened.slice} onClose={() => setOpened(undefined)} />}
    </>
  );
}
