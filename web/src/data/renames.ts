// Keeps a view on its columns, whatever they are renamed to.
import type { Catalog, Column, Table } from "./catalog";
import type { Axis, Cohort, Condition, Event, Step, View } from "./view";

type Rename = (table: string, column: string) => string;

const STATISTIC = /^(Total|Mean|Median|SD of|Minimum|Maximum|Earliest|Latest) (.+)$/s;

function renamed(view: View, rename: Rename): View {
  const own = (name: string): string => rename(view.table ?? "", name);
  const measure = (name: string): string =>
    name.replace(STATISTIC, (_, statistic, column) => `${statistic} ${own(column)}`);
  const axis = (old: Axis): Axis => ({ ...old, levels: old.levels.map(own) });
  const conditions = (table: string, all: Condition[]): Condition[] =>
    all.map((old) =>
      old.kind === "except"
        ? { ...old, levels: old.levels.map((name) => rename(table, name)) }
        : { ...old, column: rename(table, old.column) },
    );
  const event = (old: Event): Event => ({
    ...old,
    conditions: conditions(old.table, old.conditions),
    date: old.date && rename(old.table, old.date),
  });
  const step = (old: Step): Step =>
    old.kind === "saved"
      ? old
      : {
          ...old,
          event: event(old.event),
          near: old.near && { ...old.near, event: event(old.near.event) },
        };
  const cohort = <T extends Cohort>(old: T): T => ({ ...old, steps: old.steps.map(step) });
  return {
    ...view,
    rows: axis(view.rows),
    columns: axis(view.columns),
    measures: view.measures.map(measure),
    filters: conditions(view.table ?? "", view.filters),
    within: view.within && cohort(view.within),
    sort: view.sort && { ...view.sort, measure: measure(view.sort.measure) },
    draft: cohort(view.draft),
    cohort: view.cohort && cohort(view.cohort),
    other: view.other && cohort(view.other),
    column: view.column && own(view.column),
  };
}

/** A key is the column's number, first name and first type. */
function wasFirstNamed({ key }: Column, name: string): boolean {
  return key.replace(/^\d+ | (double precision|timestamp with(out)? time zone|\S+)$/g, "") === name;
}

function presentName({ columns }: Table, name: string, key: string | undefined): string {
  const same = columns.find((column) => column.key === key);
  if (same) return same.name;
  const namesake = columns.find((column) => column.name === name);
  // A table that is made again numbers its columns afresh.
  if (namesake) return !key || wasFirstNamed(namesake, name) ? name : `the earlier ${name}`;
  const [only, ...others] = key ? [] : columns.filter((column) => wasFirstNamed(column, name));
  return only && !others.length ? only.name : name;
}

/** The view with today's names, and with the keys by which those will be known later. */
export function upToDate({ tables }: Catalog, view: View): View {
  const keys: View["keys"] = {};
  const present = renamed(view, (tableName, name) => {
    const table = tables.find((each) => each.name === tableName);
    const old = view.keys[`${tableName}.${name}`];
    const now = table ? presentName(table, name, old) : name;
    const key = table?.columns.find((column) => column.name === now)?.key ?? old;
    if (key) keys[`${tableName}.${now}`] = key;
    return now;
  });
  return { ...present, keys };
}
