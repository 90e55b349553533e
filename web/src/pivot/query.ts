// A pivot's statements, and their rows as two trees. The cluster computes every cell and every
// total: nothing is added up here, since distinct counts, means and medians don't add.
import { DENIED, Failure, INVALID, type Row, type Run, TOO_LARGE } from "../data/api";
import {
  type Column,
  hierarchyOf,
  type Measure,
  named,
  type Scope,
  type Table,
  toMember,
} from "../data/catalog";
import { formatNumber } from "../data/format";
import { isNearEarlierStep, LEAST, onlyValue } from "../data/masking";
import { conditionsSql, isAmong, isUnderAny, quoteText, stepsSql, where } from "../data/sql";
import type { Axis, Condition, Member, Path, View } from "../data/view";

const MAX_CELLS = 500_000;

/** A member under its parents. The root stands for the total. */
export interface Node {
  path: Path;
  parent?: Node;
  children: Map<Member, Node>;
  /** In the tree of rows: the measures' values at each node of the columns. */
  cells: Map<Node, Row>;
  /** What a top ranks it by, if its total is masked for a small part. It is never shown. */
  size?: string | null;
}

export interface Tree {
  axis: Axis;
  /** The axis's levels, then those that the last of them can be expanded to. */
  chain: Column[];
  root: Node;
}

export interface Pivot {
  rows: Tree;
  columns: Tree;
  measures: Measure[];
  conditions: string[];
  top: { count: number; by: string } | undefined;
  /** If small counts are masked, their groups are left out. */
  lacksGroups: boolean;
}

/** The part of a view that its statements depend on. */
export type Question = Pick<View, "rows" | "columns" | "measures" | "filters" | "within"> &
  Pick<Pivot, "top">;

export function measuresOf(table: Table, view: View): string[] {
  return view.measures.length ? view.measures : [table.size.name];
}

export function questionOf(table: Table, view: View): Question {
  const { rows, columns, filters, within, sort, top } = view;
  const measures = measuresOf(table, view);
  const by = measures.find((name) => name === sort?.measure) ?? measures[0] ?? "";
  return { rows, columns, measures, filters, within, top: top ? { count: top, by } : undefined };
}

/** What one statement reads of an axis: every member of `fixed`, with the subtotals of `rolled`. */
interface Tier {
  fixed: Column[];
  rolled: Column[];
  conditions: string[];
}

function newNode(path: Path, parent?: Node): Node {
  return { path, parent, children: new Map(), cells: new Map() };
}

function newTree(table: Table, axis: Axis, placed: string[]): Tree {
  const levels = table.columns.filter(({ role }) => role === "level");
  const chain = axis.levels.map((name) => named(levels, name));
  const last = chain.at(-1);
  if (last) {
    const hierarchy = hierarchyOf(table, last);
    const finer = hierarchy.slice(hierarchy.indexOf(last) + 1);
    if (!finer.some(({ name }) => placed.includes(name))) chain.push(...finer);
  }
  return { axis, chain, root: newNode([]) };
}

/** With `leaders`, only those members of the first level, though the total is still of all. */
function tiersOf({ axis, chain }: Tree, leaders?: Member[]): Tier[] {
  const placed = chain.slice(0, axis.levels.length);
  const [first, ...rest] = placed;
  const tiers: Tier[] =
    first && leaders
      ? [
          { fixed: [], rolled: [], conditions: [] },
          { fixed: [first], rolled: rest, conditions: [isAmong(first, leaders)] },
        ]
      : [{ fixed: [], rolled: placed, conditions: [] }];
  for (let depth = placed.length; depth < chain.length; depth++) {
    const open = axis.toggled.filter((path) => path.length === depth);
    if (!open.length) break;
    tiers.push({
      fixed: chain.slice(0, depth + 1),
      rolled: [],
      conditions: [isUnderAny(chain, open)],
    });
  }
  return tiers;
}

function list(parts: { sql: string }[]): string {
  return parts.map(({ sql }) => sql).join(", ");
}

function call(name: string, levels: Column[]): { sql: string }[] {
  return levels.length ? [{ sql: `${name} (${list(levels)})` }] : [];
}

function statement(table: Table, pivot: Pivot, tiers: Tier[]): string {
  const keys = tiers.flatMap(({ fixed, rolled }) => [
    ...fixed,
    ...rolled,
    ...call("GROUPING", rolled),
  ]);
  const groups = tiers.flatMap(({ fixed, rolled }) => [...fixed, ...call("ROLLUP", rolled)]);
  const conditions = [...pivot.conditions, ...tiers.flatMap((tier) => tier.conditions)];
  const grouping = groups.length ? `\nGROUP BY ${list(groups)}\nLIMIT ${MAX_CELLS + 1}` : "";
  const values = pivot.measures.map(({ sql }) => sql);
  const selected = [list(keys), ...values].filter(Boolean).join(",\n  ");
  return `SELECT ${selected}\nFROM ${table.sql}${where(conditions)}${grouping}`;
}

/** Takes the tier's keys off the front of the row. */
function takeNode(tree: Tree, { fixed, rolled }: Tier, row: Row): Node {
  const keys = row.splice(0, fixed.length + rolled.length);
  // GROUPING has a bit for each level that is rolled up, and those are the finest.
  if (rolled.length) keys.length -= Math.log2(Number(row.shift()) + 1);
  let node = tree.root;
  for (const [depth, level] of tree.chain.entries()) {
    if (depth === keys.length) break;
    const member = toMember(level, keys[depth]);
    const child = node.children.get(member) ?? newNode([...node.path, member], node);
    node.children.set(member, child);
    node = child;
  }
  return node;
}

function withAncestors(node: Node): Node[] {
  return node.parent ? [node, ...withAncestors(node.parent)] : [node];
}

export function withDescendants(node: Node): Node[] {
  return [node, ...[...node.children.values()].flatMap(withDescendants)];
}

/**
 * A total less its other parts would give a masked one away. The gateway masks the totals of each
 * statement, and this does it across them. A top may leave out masked rows, so its total goes too.
 * So do all totals if the gateway leaves out small groups.
 */
function maskTotals({ rows, top, lacksGroups }: Pivot): void {
  if (top && rows.chain.length) for (const values of rows.root.cells.values()) values.fill(null);
  for (const row of withDescendants(rows.root)) {
    for (const [column, values] of row.cells) {
      if (lacksGroups && (row.children.size || column.children.size)) values.fill(null);
      const totals = withAncestors(row).flatMap(({ cells }) =>
        withAncestors(column).map((across) => cells.get(across) ?? []),
      );
      for (const [place, value] of values.entries()) {
        if (value === null) for (const total of totals) total[place] = null;
      }
    }
  }
}

async function fetchLeaders(run: Run, table: Table, pivot: Pivot): Promise<Member[] | undefined> {
  const [level] = pivot.rows.chain;
  if (!pivot.top || !level) return undefined;
  const [rows = []] = await run([
    `SELECT ${list([level, named(pivot.measures, pivot.top.by)])}
FROM ${table.sql}${where(pivot.conditions)}
GROUP BY 1 ORDER BY 2 DESC NULLS LAST, 1 LIMIT ${pivot.top.count}`,
  ]);
  return rows.map(([member]) => toMember(level, member));
}

/** A statement without the rows' parts gives the totals that those have masked. */
async function fetchSizes(run: Run, table: Table, pivot: Pivot, tiers: Tier[]): Promise<void> {
  const { rows, columns, measures, top } = pivot;
  if (!top) return;
  const measure = named(measures, top.by);
  const lacksTotal = ({ cells }: Node): boolean =>
    !cells.get(columns.root)?.[measures.indexOf(measure)];
  const depths = withDescendants(rows.root)
    .filter(({ children }) => children.size > 1 && [...children.values()].some(lacksTotal))
    .map(({ path }) => path.length + 1);
  for (const depth of new Set(depths)) {
    const fixed = rows.chain.slice(0, depth);
    // The conditions that gave these rows are short, however many parents they have.
    const conditions =
      tiers.find((tier) => depth <= tier.fixed.length + tier.rolled.length)?.conditions ?? [];
    const tier = { fixed, rolled: [], conditions };
    const [sizes = []] = await run([statement(table, { ...pivot, measures: [measure] }, [tier])]);
    for (const row of sizes) {
      const node = fixed.reduce<Node | undefined>(
        (parent, level, place) => parent?.children.get(toMember(level, row[place])),
        rows.root,
      );
      if (node) node.size = row.at(-1);
    }
  }
}

/** A named measure's formula may have been altered since the catalog was read. */
async function fetchMeasures(run: Run, table: Table, names: string[]): Promise<Measure[]> {
  const measures = names.map((name) => named(table.measures, name));
  if (!measures.some(({ isNamed }) => isNamed)) return measures;
  const [rows = []] = await run([
    `SELECT name, sql, unit FROM shellcube.dictionary
WHERE table_name = ${quoteText(table.name)} AND kind = 'named measure'`,
  ]);
  const present = rows.map(([name, sql, unit]) => ({
    name: `${name}`,
    sql: `${sql}`,
    unit: unit ?? "",
  }));
  return measures.map((each) => (each.isNamed ? { ...each, ...named(present, each.name) } : each));
}

export async function fetchPivot(run: Run, scope: Scope, question: Question): Promise<Pivot> {
  const { table } = scope;
  const placed = [...question.rows.levels, ...question.columns.levels];
  if (new Set(placed).size < placed.length) {
    throw new Failure(INVALID, "a level is in this view twice", "Remove one.");
  }
  const isOfMeasure = (each: Condition): boolean =>
    each.kind === "range" && named(table.columns, each.column).role !== "level";
  const pivot: Pivot = {
    rows: newTree(table, question.rows, placed),
    columns: newTree(table, question.columns, placed),
    measures: await fetchMeasures(run, table, question.measures),
    conditions: [
      ...conditionsSql(table, question.filters),
      ...stepsSql(scope, question.within?.steps ?? []),
    ],
    top: question.top,
    lacksGroups: !!question.within?.steps.length || question.filters.some(isOfMeasure),
  };
  const tiers = tiersOf(pivot.rows, await fetchLeaders(run, table, pivot));
  const pairs = tiers.flatMap((down) =>
    tiersOf(pivot.columns).map((across): [Tier, Tier] => [down, across]),
  );
  const statements = pairs.map((pair) => statement(table, pivot, pair));
  const probe = `-- NULL if small counts are masked.\nSELECT count(*) FROM ${table.sql} WHERE false`;
  const steps = question.within?.steps ?? [];
  const results = await run([
    ...statements,
    ...(pairs.length > 1 ? [probe] : []),
    ...(steps.length ? [LEAST] : []),
  ]);
  // Its cells would add up to its size.
  if (
    steps.length &&
    onlyValue(results.pop()) !== "0" &&
    (await isNearEarlierStep(run, scope, steps))
  ) {
    throw new Failure(
      DENIED,
      "this cohort's figures are masked, since its last step leaves out too few people",
      "Remove that step, or make it leave out more.",
    );
  }
  if (results.some((rows) => rows.length > MAX_CELLS)) {
    const cause = `the view has over ${formatNumber(MAX_CELLS)} cells`;
    throw new Failure(TOO_LARGE, cause, "Take the top rows, add a filter, or use a coarser level.");
  }
  for (const [place, [down, across]] of pairs.entries()) {
    for (const row of results[place] ?? []) {
      takeNode(pivot.rows, down, row).cells.set(takeNode(pivot.columns, across, row), row);
    }
  }
  if (results[pairs.length]?.[0]?.[0] === null) maskTotals(pivot);
  await fetchSizes(run, table, pivot, tiers);
  return pivot;
}
