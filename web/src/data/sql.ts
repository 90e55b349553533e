// SQL for conditions and cohorts. Names come from the catalog, and members are always quoted.
import { Failure, INVALID } from "./api";
import {
  type Column,
  cohortsOf,
  familyOf,
  isNumeric,
  isTimestamp,
  memberOrder,
  named,
  type Scope,
  type Table,
  unreadable,
} from "./catalog";
import type { Condition, Event, Member, Path, Step } from "./view";

/** The server keeps standard_conforming_strings on, so a backslash is plain text. */
export function quoteText(text: string): string {
  return `'${text.replaceAll("'", "''")}'`;
}

export function quoteName(name: string): string {
  return `"${name.replaceAll('"', '""')}"`;
}

function literal(column: Column, text: string): string {
  return isNumeric(column) && /^-?\d+(\.\d+)?$/.test(text) ? text : quoteText(text);
}

function anyOf(conditions: string[]): string {
  return conditions.length > 1 ? `(${conditions.join(" OR ")})` : (conditions[0] ?? "false");
}

function listTest(level: Column, members: Member[], one: string, several: string): string[] {
  const values = members.filter((member) => member !== null).map((text) => literal(level, text));
  if (values.length > 1) return [`${level.sql} ${several} (${values.join(", ")})`];
  return values.map((value) => `${level.sql} ${one} ${value}`);
}

export function isAmong(level: Column, members: Member[]): string {
  const missing = members.includes(null) ? [`${level.sql} IS NULL`] : [];
  return anyOf([...listTest(level, members, "=", "IN"), ...missing]);
}

/** Unlike NOT IN, it keeps the facts that have no member. */
function isNotAmong(level: Column, members: Member[]): string {
  const others = listTest(level, members, "<>", "NOT IN");
  if (members.includes(null)) return others[0] ?? `${level.sql} IS NOT NULL`;
  return anyOf([...others, `${level.sql} IS NULL`]);
}

function eachOnPath(levels: Column[], path: Path, test: typeof isAmong): string[] {
  return levels.slice(0, path.length).map((level, depth) => test(level, [path[depth] ?? null]));
}

export function isUnder(levels: Column[], path: Path): string[] {
  return eachOnPath(levels, path, isAmong);
}

export function isUnderAny(levels: Column[], paths: Path[]): string {
  return anyOf(paths.map((path) => isUnder(levels, path).join(" AND ")));
}

/** Whether it is still to be filled in, and so tests nothing. */
export function isBlank(condition: Condition): boolean {
  if (condition.kind === "except") return false;
  return condition.kind === "range" ? !condition.from && !condition.to : !condition.members.length;
}

/** As memberOrder has them: those that the schema doesn't list come after those that it does. */
function isWithinOrder(level: Column, from: string, to: string): string[] {
  const { order, sql } = level;
  const [first, last] = [order.indexOf(from), order.indexOf(to)];
  const start =
    first < 0
      ? [isNotAmong(level, [...order, null]), `${sql} >= ${literal(level, from)}`]
      : [isNotAmong(level, [...order.slice(0, first), null])];
  const end =
    last < 0
      ? anyOf([isAmong(level, order), `${sql} <= ${literal(level, to)}`])
      : isAmong(level, order.slice(0, last + 1));
  return [...(from ? start : []), ...(to ? [end] : [])];
}

function comesAfter(column: Column, a: string, b: string): boolean {
  const isListed = column.order.includes(a) || column.order.includes(b);
  if (isNumeric(column) && !isListed) return Number(a) > Number(b);
  return a !== b && memberOrder(column)(a, b) > 0;
}

function comparisons(column: Column, bounds: Record<string, string>): string[] {
  return Object.entries(bounds)
    .filter(([, bound]) => bound)
    .map(([sign, bound]) => `${column.sql} ${sign} ${literal(column, bound)}`);
}

/**
 * A cast to date would be refused to a guest. PostgreSQL reads a clock time that is repeated or
 * skipped as the later instant, so a day begins at its midnight or after its eve, whichever is first.
 */
function isWithinDays(column: Column, from: string, to: string): string[] {
  const endOf = (day: string) =>
    day && column.type.includes("with time zone") ? `${day} 23:59:59.999999` : "";
  const before = new Date(Date.parse(`${from}T00:00Z`) - 1);
  const eve = before.getUTCFullYear() > 0 ? before.toISOString().slice(0, 10) : "";
  const begun = comparisons(column, { ">=": from, ">": endOf(eve) });
  const ended = comparisons(column, { "<": to && `${to} 24:00`, "<=": endOf(to) });
  return from ? [anyOf(begun), ...ended] : ended;
}

function conditionSql(table: Table, condition: Condition): string[] {
  if (condition.kind === "except") {
    const levels = condition.levels.map((name) => named(table.columns, name));
    return [anyOf(eachOnPath(levels, condition.path, isNotAmong))];
  }
  const column = named(table.columns, condition.column);
  if (condition.kind !== "range") {
    return [(condition.kind === "keep" ? isAmong : isNotAmong)(column, condition.members)];
  }
  const { from, to } = condition;
  if (from && to && comesAfter(column, from, to)) {
    throw new Failure(
      INVALID,
      `no ${column.name} is from ${from} up to ${to}`,
      "Put the earlier or smaller one first.",
    );
  }
  if (column.order.length) return isWithinOrder(column, from, to);
  if (isTimestamp(column)) return isWithinDays(column, from, to);
  return comparisons(column, { ">=": from, "<=": to });
}

export function conditionsSql(table: Table, conditions: Condition[]): string[] {
  return conditions.flatMap((each) => (isBlank(each) ? [] : conditionSql(table, each)));
}

export function where(conditions: string[], indent = ""): string {
  return conditions.length ? `\n${indent}WHERE ${conditions.join(`\n${indent}  AND `)}` : "";
}

export function entityOf(table: Table): string {
  return table.entity?.sql ?? unreadable(`the participants of ${table.name}`);
}

/** The columns that can give a fact its day, with dates before timestamps. */
export function datesOf({ columns }: Table): Column[] {
  return [...columns.filter(({ type }) => type === "date"), ...columns.filter(isTimestamp)];
}

function dateOf(table: Table, event: Event): string {
  const date = event.date ? named(datesOf(table), event.date) : datesOf(table)[0];
  if (!date) throw new Failure("42703", `you can read no date in ${table.name}`);
  return isTimestamp(date) ? `${date.sql}::date` : date.sql;
}

// More could take a date out of its range.
const MAX_DAYS = 100_000;

/** A subquery's bare name would be the outer table's, if its own had just been renamed. */
function conditionsOn(alias: string, table: Table, { conditions }: Event): string[] {
  const columns = table.columns.map((column) => ({ ...column, sql: `${alias}.${column.sql}` }));
  return conditionsSql({ ...table, columns }, conditions);
}

function stepSql(scope: Scope, step: Step): string {
  const id = entityOf(scope.table);
  const test = `${id} ${step.never ? "NOT IN" : "IN"} (\n    SELECT a.${id} FROM`;
  if (step.kind === "saved") {
    const saved = cohortsOf(scope).find(({ sql }) => sql === step.name) ?? unreadable(step.name);
    return `${test} ${saved.sql} a WHERE a.${id} IS NOT NULL)`;
  }
  const source = named(familyOf(scope), step.event.table);
  const tests = conditionsOn("a", source, step.event);
  if (!step.near) return `${test} ${source.sql} a${where(tests, "    ")})`;

  const { event, from, to, side } = step.near;
  if (from > to) {
    throw new Failure(
      INVALID,
      `no day is from ${from} to ${to} days ${side} another`,
      "Put the smaller number first.",
    );
  }
  if (Math.max(-from, to) > MAX_DAYS) {
    throw new Failure(INVALID, "a step has too many days", `Use at most ${MAX_DAYS}.`);
  }
  const other = named(familyOf(scope), event.table);
  const day = `a.${dateOf(source, step.event)}`;
  const [first, last] = side === "after" ? [`+ ${from}`, `+ ${to}`] : [`- ${to}`, `- ${from}`];
  const isNear = (fact: string): string[] => [
    ...conditionsOn(fact, other, event),
    `${fact}.${dateOf(other, event)} BETWEEN ${day} ${first} AND ${day} ${last}`,
  ];
  const nearby = `FROM ${other.sql} b${where([`b.${id} = a.${id}`, ...isNear("b")], "        ")}`;
  tests.push(`EXISTS (SELECT ${nearby})`);
  // A fact has no id, so one that may be near itself is told from another by counting.
  const hasOneDate = dateOf(source, step.event) === dateOf(other, event);
  if (other === source && (!hasOneDate || (from <= 0 && to >= 0))) {
    const isNearItself = isNear("a").join(" AND ");
    tests.push(`((${isNearItself}) IS NOT TRUE\n        OR (SELECT count(*) ${nearby}) > 1)`);
  }
  return `${test} ${source.sql} a${where(tests, "    ")})`;
}

/** A condition on the table's facts for each step. */
export function stepsSql(scope: Scope, steps: Step[]): string[] {
  return steps.map((step) => stepSql(scope, step));
}

export function peopleSql(table: Table, conditions: string[]): string {
  return `SELECT DISTINCT ${entityOf(table)} FROM ${table.sql}${where(conditions)}`;
}
