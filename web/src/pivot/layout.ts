// A pivot as it is shown: its rows and columns in order, and the figure where each two meet.
import { type Column, type Measure, memberOrder } from "../data/catalog";
import { formatNumber, labelOf, type Style, titleOf } from "../data/format";
import type { Member, Path, View } from "../data/view";
import { exactCell, numberCell, type Sheet } from "../data/workbook";
import { areNested, calendarOf, spacing } from "./periods";
import { type Node, type Pivot, type Tree, withDescendants } from "./query";

export type Side = "rows" | "columns";

export interface Figure {
  /** Undefined if there is none, or if it is masked or a time. */
  value?: string | number;
  text: string;
  isPercent?: boolean;
  isMasked?: boolean;
  hint?: string;
}

const BLANK: Figure = { text: "" };
const CHANGES: View["show"][] = ["change", "growth", "yearly"];
export const SHOWN = new Map<View["show"], string>([
  ["values", "Values"],
  ["total", "Share of total"],
  ["row", "Share of row"],
  ["column", "Share of column"],
  ["change", "Change from previous"],
  ["growth", "% change from previous"],
  ["yearly", "% change on the year"],
]);

export function memberOf(node: Node): Member {
  return node.path.at(-1) ?? null;
}

export function nameOf(node: Node): string {
  return node.path.map(labelOf).join(" › ") || "Total";
}

export function startsWith(path: Path, start: Path): boolean {
  return start.every((member, depth) => member === path[depth]);
}

export function isSame(a: Path, b: Path): boolean {
  return a.length === b.length && startsWith(a, b);
}

export function isOpen({ axis }: Tree, { path }: Node): boolean {
  return path.length < axis.levels.length !== axis.toggled.some((each) => isSame(each, path));
}

/** Of a timestamp as SQL writes it. One with no offset is taken as UTC, whose clocks never change. */
function millisecondsOf(time: string): number {
  if (time.endsWith("infinity")) return time.startsWith("-") ? -Number.MAX_VALUE : Number.MAX_VALUE;
  const [, day, clock, hours = "+00", minutes = ":00"] =
    time.match(/^(\S+) ([\d:.]+)([+-]\d\d)?(:\d\d)?/) ?? [];
  return Date.parse(`${day}T${clock}${hours}${minutes}`);
}

/** It is exact for numbers that SQL writes without an exponent, however long. */
function difference(a: string, b: string): string | number {
  if (![a, b].every((text) => /^-?\d+(\.\d+)?$/.test(text))) return Number(a) - Number(b);
  const places = Math.max(...[a, b].map((text) => text.split(".")[1]?.length ?? 0));
  const scaled = (text: string): bigint => {
    const [whole, fraction = ""] = text.split(".");
    return BigInt(whole + fraction.padEnd(places, "0"));
  };
  const units = scaled(a) - scaled(b);
  const digits = `${units < 0n ? -units : units}`.padStart(places + 1, "0");
  const size = places ? `${digits.slice(0, -places)}.${digits.slice(-places)}` : digits;
  return units < 0n ? `-${size}` : size;
}

export class Layout {
  /** Each total comes before its parts. */
  readonly rows: Node[] = [];
  readonly columns: Node[] = [];
  /** The side along which periods are compared, and lines are drawn. */
  readonly periods: Side;
  readonly sort: View["sort"];
  private readonly calendar: Column | undefined;
  private readonly previous = new Map<Node, Node>();
  private readonly spacings = new Map<Column, ReturnType<typeof spacing>>();
  private readonly nestings = new Map<string, boolean>();
  private readonly styles: Style[] = [];

  constructor(
    readonly pivot: Pivot,
    readonly show: View["show"],
    sort: View["sort"],
    readonly masking: string | undefined,
  ) {
    const { rows, columns, measures, top } = pivot;
    this.calendar = calendarOf(pivot);
    const isDown = this.calendar ? rows.chain.includes(this.calendar) : !columns.chain.length;
    this.periods = isDown ? "rows" : "columns";
    const largestFirst = top && { measure: top.by, column: [], descending: true };
    // A top is by size, which is not the order of changes, or of shares of each row.
    this.sort = sort ?? (CHANGES.includes(show) || show === "row" ? undefined : largestFirst);

    this.walk(columns, columns.root, this.columns, (nodes) => nodes);
    const [leading, sorted] = [this.sorter(largestFirst, false), this.sorter(sort, true)];
    this.walk(rows, rows.root, this.rows, (nodes) => sorted(leading(nodes).slice(0, top?.count)));

    const hasFraction = (place: number): boolean =>
      this.rows.some(({ cells }) =>
        [...cells.values()].some((row) => /[.e]/.test(row[place] ?? "")),
      );
    this.styles = measures.map((_, place) => (hasFraction(place) ? "decimal" : "whole"));
  }

  private walk(tree: Tree, node: Node, shown: Node[], arrange: (nodes: Node[]) => Node[]): void {
    shown.push(node);
    const level = tree.chain[node.path.length];
    if (!level || !node.children.size || !isOpen(tree, node)) return;
    const order = memberOrder(level);
    const children = [...node.children.values()].sort((a, b) => order(memberOf(a), memberOf(b)));
    const isStepwise = this.show === "change" || this.show === "growth";
    for (const [place, child] of children.entries()) {
      const before = isStepwise && this.findPrevious(tree, level, child, children[place - 1]);
      if (before) this.previous.set(child, before);
    }
    for (const child of arrange(children)) this.walk(tree, child, shown, arrange);
  }

  /** Beside a calendar, a member of another dimension is compared with itself a period earlier. */
  private findPrevious(
    tree: Tree,
    level: Column,
    node: Node,
    sibling: Node | undefined,
  ): Node | undefined {
    const member = memberOf(node);
    const isPeriod = ({ dimension }: Column): boolean => dimension === this.calendar?.dimension;
    const isUnderPeriod = this.pivot[this.periods].chain.slice(0, node.path.length).some(isPeriod);
    if (this.calendar && !isPeriod(level) && (isUnderPeriod || !level.calendar))
      return node.parent && this.previous.get(node.parent)?.children.get(member);
    return sibling && member !== null && this.periodsBetween(tree, sibling, node) === 1
      ? sibling
      : undefined;
  }

  /** Requires: they are of one level. */
  private periodsBetween({ chain, root }: Tree, a: Node, b: Node): number {
    const depth = b.path.length;
    const level = chain[depth - 1];
    if (!level) return 1;
    if (!this.spacings.has(level)) {
      const all = level.calendar ? withDescendants(root) : [];
      const members = all.filter(({ path }) => path.length === depth).map(memberOf);
      this.spacings.set(level, spacing(level, members));
    }
    return this.spacings.get(level)?.(memberOf(a), memberOf(b)) ?? 1;
  }

  /**
   * The leaves in the order of time, however they are sorted, with up to `mostMissing` blanks where
   * periods have no facts. Without a calendar, they are as they are shown.
   */
  timeline(side: Side, mostMissing: number): (Node | undefined)[] {
    const tree = this.pivot[side];
    const leaves = this.leaves(side);
    if (!tree.chain.some(({ calendar }) => calendar)) return leaves;
    const orders = tree.chain.map(memberOrder);
    leaves.sort(({ path: a }, { path: b }) => {
      const depth = a.findIndex((member, place) => member !== b[place]);
      return orders[depth]?.(a[depth] ?? null, b[depth] ?? null) ?? 0;
    });
    return leaves.flatMap((node, place) => {
      const before = leaves[place - 1];
      const periods =
        before?.path.length === node.path.length ? this.periodsBetween(tree, before, node) : 1;
      return [...Array(Math.min(Math.max(periods - 1, 0), mostMissing)).fill(undefined), node];
    });
  }

  /** Rows that have no figure come last either way. */
  private sorter(sort: View["sort"], isAsShown: boolean): (nodes: Node[]) => Node[] {
    const column = this.columns.find(({ path }) => sort && isSame(path, sort.column));
    const place = this.pivot.measures.findIndex(({ name }) => name === sort?.measure);
    const measure = this.pivot.measures[place];
    if (!sort || !column || !measure) return (nodes) => nodes;
    const parse = measure.isTime ? millisecondsOf : Number;
    const isBySize = !column.parent && sort.measure === this.pivot.top?.by;
    const key = (node: Node): number => {
      const value =
        isAsShown && !this.showsValuesOf(measure)
          ? Number(this.figure(node, column, measure).value)
          : parse(node.cells.get(column)?.[place] ?? ((isBySize && node.size) || "NaN"));
      return Number.isNaN(value) ? Infinity : sort.descending ? -value : value;
    };
    return (nodes) =>
      nodes
        .map((node) => ({ node, key: key(node) }))
        .sort((a, b) => a.key - b.key)
        .map(({ node }) => node);
  }

  /** The members of a calendar begin with their year, as 2026, 2026-Q1 and 2026-03-01 do. */
  private yearBefore({ chain, root }: Tree, period: Node): Node | undefined {
    const earlier = (member: Member, depth: number): Member =>
      member && chain[depth]?.dimension === this.calendar?.dimension
        ? member.replace(/^\d{4}/, (year) => `${Number(year) - 1}`)
        : member;
    return period.path
      .map(earlier)
      .reduce<Node | undefined>((node, member) => node?.children.get(member), root);
  }

  /** Those that are shown without parts. */
  leaves(side: Side): Node[] {
    return this[side].filter((node, place, all) => all[place + 1]?.parent !== node);
  }

  /** The cell that this one is a share of, or has changed from. */
  private baseOf(row: Node, column: Node): [Node | undefined, Node | undefined] {
    const { pivot, show } = this;
    if (!CHANGES.includes(show)) {
      return [
        show === "row" ? row : pivot.rows.root,
        show === "column" ? column : pivot.columns.root,
      ];
    }
    if (show === "yearly") {
      const [down, across] = [
        this.yearBefore(pivot.rows, row),
        this.yearBefore(pivot.columns, column),
      ];
      return down === row && across === column ? [undefined, undefined] : [down, across];
    }
    return this.periods === "rows"
      ? [this.previous.get(row), column]
      : [row, this.previous.get(column)];
  }

  /** Whether changes are asked for, and no figure can have one. */
  lacksEarlierPeriods(): boolean {
    const { rows, columns } = this.pivot;
    const hasBase = (row: Node, column: Node): boolean => this.baseOf(row, column).every(Boolean);
    return (
      CHANGES.includes(this.show) &&
      !this.rows.some((row) => hasBase(row, columns.root)) &&
      !this.columns.some((column) => hasBase(rows.root, column))
    );
  }

  private isNested({ path: down }: Node, { path: across }: Node): boolean {
    const key = `${down.length} ${across.length}`;
    const isNested = this.nestings.get(key) ?? areNested(this.pivot, down.length, across.length);
    this.nestings.set(key, isNested);
    return isNested;
  }

  private showsValuesOf({ isTime, accumulates }: Measure): boolean {
    return this.show === "values" || !!isTime || !(accumulates || CHANGES.includes(this.show));
  }

  /** It says what the figures are, for where the toolbar can't be seen. */
  titleOf(measure: Measure): string {
    if (this.showsValuesOf(measure)) return titleOf(measure);
    const subject = this.show === "change" ? titleOf(measure) : measure.name;
    return `${subject}, ${SHOWN.get(this.show)?.toLowerCase()}`;
  }

  figure(row: Node, column: Node, measure: Measure): Figure {
    const { pivot, show, masking } = this;
    const place = pivot.measures.indexOf(measure);
    const style = this.styles[place];
    const isChange = CHANGES.includes(show);
    const masked = { text: "masked", isMasked: true, hint: masking };
    // Undefined where there are no facts, and null where SQL gave NULL.
    const own = row.cells.get(column)?.[place];
    if (own === null && masking) return masked;
    if (measure.isTime) return { text: own ?? "", hint: own ?? "" };
    if (this.showsValuesOf(measure)) {
      return own ? { value: own, text: formatNumber(own, style), hint: own } : BLANK;
    }

    const [baseRow, baseColumn] = this.baseOf(row, column);
    if (!baseRow || !baseColumn) return BLANK;
    const base = baseRow.cells.get(baseColumn)?.[place];
    if (base === null && masking) return masked;
    if (own === null || base === null) return BLANK;
    if (isChange && masking && pivot.lacksGroups && !own !== !base) return masked;
    // With the calendar on both axes, a cell such as 2021-03 under 2022 is no period at all.
    const [across, node] = this.periods === "rows" ? [pivot.columns, column] : [pivot.rows, row];
    const mayBeNoPeriod =
      show !== "yearly" &&
      across.chain
        .slice(0, node.path.length)
        .some(({ dimension }) => dimension === this.calendar?.dimension);
    const isZero = isChange && measure.accumulates && !mayBeNoPeriod && !this.isNested(row, column);
    const absent = isZero ? "0" : "NaN";
    const [now, then] = [own ?? absent, base ?? absent];
    const isPercent = show !== "change";
    const [amount, unit] = isChange
      ? [difference(now, then), Math.abs(Number(then))]
      : [now, Number(then)];
    const value = isPercent ? Number(amount) / unit : amount;
    if (!Number.isFinite(Number(value)) || (!own && !base)) return BLANK;
    const [part, whole] = [now, then].map((each) => formatNumber(each, style));
    const period = baseRow === row ? baseColumn : baseRow;
    return {
      value,
      isPercent,
      text: formatNumber(value, isPercent ? "percent" : style, isChange),
      hint: isChange ? `${part}, against ${whole} in ${nameOf(period)}` : `${part} of ${whole}`,
    };
  }

  toSheet(): Sheet {
    const { rows, measures } = this.pivot;
    const levels = rows.chain.slice(0, Math.max(depthOf(this.rows), 1));
    const columns = this.columns.flatMap((node) => measures.map((measure) => ({ node, measure })));
    const heading = ({ node, measure }: (typeof columns)[number]): string =>
      this.columns.length > 1 ? `${nameOf(node)}: ${this.titleOf(measure)}` : this.titleOf(measure);
    return [
      [...levels.map(({ name }) => name), ...columns.map(heading)],
      ...this.rows.map((row) => [
        ...levels.map((_, depth) => [...row.path.map(labelOf), "Total"][depth] ?? null),
        ...columns.map(({ node, measure }) => {
          const { value, text, isPercent } = this.figure(row, node, measure);
          if (value === undefined) return text || null;
          return isPercent || measure.isRounded
            ? numberCell(value, isPercent)
            : exactCell(`${value}`);
        }),
      ]),
    ];
  }
}

export function depthOf(nodes: Node[]): number {
  return nodes.reduce((deepest, { path }) => Math.max(deepest, path.length), 0);
}
