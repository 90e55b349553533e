// The tables, measures, releases and saved cohorts that the analyst may read.
import { createContext, use } from "react";
import { DENIED, Failure, post, type Reply, type Row } from "./api";
import { type Member, type Note, parseNote } from "./view";

interface Described {
  name: string;
  description: string;
}

export interface Column extends Described {
  /** Its name, quoted for SQL by the gateway. */
  sql: string;
  /** No rename or widening changes it. */
  key: string;
  type: string;
  role: "entity" | "level" | "measure";
  dimension: string;
  unit: string;
  order: string[];
  /** If its dimension is a calendar: whether that goes down to dates, or only has longer periods. */
  calendar?: "dates" | "years";
}

export interface Dimension extends Described {
  levels: Column[];
}

export interface Measure extends Described {
  sql: string;
  unit: string;
  /** A count or a sum: it has a share of its total, and is zero where there are no facts. */
  accumulates: boolean;
  /** A quotient or a double, whose last digits mean nothing. */
  isRounded?: boolean;
  /** The column that it is a plain statistic of. */
  of?: string;
  /** Its values are timestamps, which are shown and sorted but not computed with. */
  isTime?: boolean;
  /** It is from the schema's dictionary. */
  isNamed?: boolean;
}

export interface Table extends Described {
  sql: string;
  entity: Column | undefined;
  columns: Column[];
  dimensions: Dimension[];
  /** People if they can be counted, and otherwise facts. */
  size: Measure;
  measures: Measure[];
}

export interface SavedCohort {
  /** With its schema, and quoted for SQL by the gateway. */
  sql: string;
  name: string;
  schema: string;
  entity: string;
  /** Its SQL, if it or a namesake may have a recipe. A shared copy has none of its own. */
  definition: string;
  /** If the explorer made it: the table whose people it starts with, and its comment. */
  recipe: (Note & { table: string }) | undefined;
}

export interface Catalog {
  /** It rises whenever any of the rest changes. */
  edition: number;
  user: string;
  groups: string[];
  releases: string[];
  tables: Table[];
  cohorts: SavedCohort[];
}

const ENTRIES = `SELECT table_name, kind, name, description, unit, coalesce(sql, quote_ident(name)),
  data_type, role, dimension, to_json(member_order),
  (SELECT option_value FROM pg_attribute, pg_options_to_table(attfdwoptions)
   WHERE attrelid = to_regclass('public.' || quote_ident(table_name)) AND attname = name::name
     AND option_name = 'shellcube_id')
FROM shellcube.list_dictionary() WITH ORDINALITY
LEFT JOIN (SELECT *, 'column' AS kind, column_name AS name FROM shellcube.list_columns()) c
  USING (table_name, kind, name)
ORDER BY ordinality`;

// Only the analyst's own and what is shared: another's view could run its author's functions.
const OWN_SCHEMAS = `SELECT n.oid, nspname FROM pg_namespace n JOIN pg_roles r ON rolname = nspname
  WHERE pg_has_role(r.oid, 'MEMBER') AND (rolname = current_user OR NOT rolcanlogin)`;

const COHORTS = `SELECT c.oid::regclass, relname, nspname, attname, obj_description(c.oid, 'pg_class'),
  CASE WHEN bool_or(obj_description(c.oid, 'pg_class') ~ '^[[{]') OVER (PARTITION BY relname)
    THEN pg_get_viewdef(c.oid) END
FROM (${OWN_SCHEMAS}) n JOIN pg_class c ON relnamespace = n.oid JOIN pg_attribute ON attrelid = c.oid
WHERE relkind IN ('r', 'v', 'm') AND has_table_privilege(c.oid, 'SELECT')
  AND pg_get_userbyid(relowner) IN (current_user, 'shellcube keeper')
  AND attname IN (SELECT column_name FROM shellcube.columns WHERE role = 'entity')
ORDER BY nspname <> current_user, nspname, relname`;

function texts(row: Row): (place: number) => string {
  return (place) => row[place] ?? "";
}

export function isNumeric(column: Column): boolean {
  return /^(integer|bigint|numeric|double)/.test(column.type);
}

export function isTimestamp(column: Column): boolean {
  return column.type.startsWith("timestamp");
}

export function isDouble(column: Column): boolean {
  return column.type.startsWith("double");
}

function isRounded(formula: string, columns: Column[]): boolean {
  const words: string[] = formula.match(/(?:"[^"]*")+|'[^']*'|\w+\(?|\//g) ?? [];
  return (
    words.some((word) => /^(\/|(avg|stddev|var|percentile|median)\w*\()$/.test(word)) ||
    columns.some((column) => isDouble(column) && words.includes(column.sql))
  );
}

function statisticsOf(column: Column): Measure[] {
  const { sql, unit, description } = column;
  const calls = {
    Total: `sum(${sql})`,
    Mean: `avg(${sql})`,
    Median: `percentile_cont(0.5) WITHIN GROUP (ORDER BY ${sql})`,
    "SD of": `stddev(${sql})`,
    Minimum: `min(${sql})`,
    Maximum: `max(${sql})`,
  };
  const isTime = isTimestamp(column);
  const ofTimes = isTime ? { Earliest: calls.Minimum, Latest: calls.Maximum } : {};
  return Object.entries(isNumeric(column) ? calls : ofTimes).map(([statistic, call]) => ({
    name: `${statistic} ${column.name}`,
    sql: call,
    unit,
    description,
    accumulates: statistic === "Total",
    isRounded: isRounded(call, [column]),
    of: column.name,
    isTime,
  }));
}

function count(name: string, argument: string, description: string): Measure {
  return { name, sql: `count(${argument})`, description, unit: "", accumulates: true };
}

function readTable(name: string, rows: Row[]): Table {
  const entries = (kind: string): Column[] =>
    rows
      .filter((row) => row[1] === kind)
      .map(texts)
      .map((at) => ({
        name: at(2),
        description: at(3),
        unit: at(4),
        sql: at(5),
        key: at(10),
        type: at(6),
        role: at(7) as Column["role"],
        dimension: at(8),
        order: JSON.parse(at(9) || "[]"),
      }));
  const [own] = entries("table");
  const columns = entries("column");
  const levels = columns.filter(({ role }) => role === "level");
  for (const hierarchy of Map.groupBy(levels, ({ dimension }) => dimension).values()) {
    const hasDates = hierarchy.some(({ type }) => type === "date");
    const isPeriod = ({ name }: Column): boolean =>
      /(?<!(^|_)per_)(year|quarter|month|week)$/.test(name);
    if (!hasDates && !hierarchy.some(isPeriod)) continue;
    for (const level of hierarchy) level.calendar = hasDates ? "dates" : "years";
  }
  const entity = columns.find((column) => column.role === "entity");
  const facts = count("Facts", "*", "The number of rows.");
  const people = entity && count("People", `DISTINCT ${entity.sql}`, "Each is counted once.");
  return {
    name,
    sql: `public.${own?.sql}`,
    description: own?.description ?? "",
    entity,
    columns,
    dimensions: entries("dimension").map(({ name, description }) => ({
      name,
      description,
      levels: columns.filter((column) => column.dimension === name),
    })),
    size: people ?? facts,
    // A schema's names are in lower case, so none is taken by these others.
    measures: [
      ...(people ? [people] : []),
      facts,
      ...entries("named measure").map((entry) => ({
        ...entry,
        accumulates: false,
        isNamed: true,
        isRounded: isRounded(entry.sql, columns),
      })),
      ...columns.filter((column) => column.role === "measure").flatMap(statisticsOf),
    ],
  };
}

function readRecipe(tables: Table[], comment: string, definition: string): SavedCohort["recipe"] {
  const first = definition.match(/\n +FROM (?:public\.)?(.+)/)?.[1];
  const table = tables.find(({ sql }) => sql === `public.${first}`);
  const note = parseNote(comment);
  return table && note && { ...note, table: table.name };
}

let last = { edition: 0, text: "" };

export async function fetchCatalog(): Promise<Catalog> {
  const { results } = await post<Reply>("run", {
    statements: [
      "SELECT current_user",
      `SELECT nspname FROM (${OWN_SCHEMAS}) n WHERE nspname <> current_user ORDER BY 1`,
      "SELECT release FROM shellcube.releases ORDER BY epoch DESC, release",
      ENTRIES,
      COHORTS,
    ],
  });
  const [user = [], groups = [], releases = [], entries = [], cohorts = []] = results;
  const names = (rows: Row[]): string[] => rows.map((row) => row[0] ?? "");
  const text = JSON.stringify(results);
  if (text !== last.text) last = { edition: last.edition + 1, text };
  const tables = [...Map.groupBy(entries, (row) => row[0] ?? "")].map((table) =>
    readTable(...table),
  );
  return {
    edition: last.edition,
    user: names(user).join(),
    groups: names(groups),
    releases: names(releases),
    tables,
    cohorts: cohorts.map(texts).map((at) => ({
      sql: at(0),
      name: at(1),
      schema: at(2),
      entity: at(3),
      definition: at(5),
      recipe: readRecipe(tables, at(4), at(5)),
    })),
  };
}

/** Every name in a link passes through this before it reaches SQL. */
export function named<T extends { name: string }>(items: T[], name: string): T {
  return items.find((item) => item.name === name) ?? unreadable(name);
}

export function unreadable(name: string): never {
  throw new Failure(
    DENIED,
    `this view uses “${name}”, which doesn't exist or isn't granted to you`,
    "Remove it from the view, or ask the cluster's operator for it.",
  );
}

/** Coarse to fine. */
export function hierarchyOf(table: Table, level: Column): Column[] {
  return table.columns.filter((column) => column.dimension === level.dimension);
}

export function toMember(column: Column, text: string | null = null): Member {
  return column.type === "boolean" && text !== null ? String(text === "t") : text;
}

/** The schema's order comes first, then the rest as SQL sorts them, and NULL last. */
export function memberOrder(level: Column): (a: Member, b: Member) => number {
  const places = new Map(level.order.map((member, place) => [member, place]));
  const place = (member: Member): number =>
    member === null ? level.order.length + 1 : (places.get(member) ?? level.order.length);
  const key = isNumeric(level) ? BigInt : String;
  return (a, b) => place(a) - place(b) || (key(a ?? 0) < key(b ?? 0) ? -1 : 1);
}

export interface Scope {
  catalog: Catalog;
  table: Table;
}

/** The tables that are about the same people. */
export function familyOf({ catalog, table }: Scope): Table[] {
  return catalog.tables.filter((other) => other.entity?.name === table.entity?.name);
}

export function cohortsOf({ catalog, table }: Scope): SavedCohort[] {
  return catalog.cohorts.filter((cohort) => cohort.entity === table.entity?.name);
}

export const ScopeContext = createContext<Scope | undefined>(undefined);

export function useScope(): Scope {
  const scope = use(ScopeContext);
  if (!scope) throw new Error("no table is chosen");
  return scope;
}
