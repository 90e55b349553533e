// What the facts say of columns and members.
import type { Run } from "../data/api";
import { type Column, memberOrder, named, type Table, toMember } from "../data/catalog";
import { LEAST, onlyValue } from "../data/masking";
import { quoteText, where } from "../data/sql";
import type { Member } from "../data/view";

/** Counts are null if they are masked. A size is in the table's own measure of size. */
export interface Coverage {
  size: string | null;
  members: string | null;
  /** The share of facts that have no value. */
  missing: number | undefined;
}

export async function fetchCoverage(
  run: Run,
  table: Table,
  columns: Column[],
): Promise<Map<string, Coverage>> {
  if (!columns.length) return new Map();
  const [least, total, ...results] = await run([
    LEAST,
    `SELECT count(*) FROM ${table.sql}`,
    ...columns.map(
      ({ sql, role }) =>
        `SELECT count(*), ${table.size.sql}${role === "level" ? `, count(DISTINCT ${sql})` : ""}
FROM ${table.sql} WHERE ${sql} IS NOT NULL`,
    ),
  ]);
  const all = Number(onlyValue(total));
  // These totals would give away a small member, or the few who lack a value.
  const check = ({ sql, role }: Column): string =>
    `SELECT count(*) - count(${sql}) FROM ${table.sql}${
      role === "level" ? ` GROUP BY ROLLUP (${sql}) HAVING grouping(${sql}) = 1` : ""
    }`;
  const gaps = onlyValue(least) === "0" ? [] : (await run(columns.map(check))).map(onlyValue);
  // Two columns' counts would give away the few who have only one of the values.
  const isCloseToAnother = (count: string | null | undefined, at: number): boolean =>
    results.some(([other]) => {
      const gap = Math.abs(Number(count ?? "NaN") - Number(other?.[at] ?? "NaN"));
      return gap > 0 && gap < Number(onlyValue(least));
    });
  return new Map(
    columns.map(({ name }, place): [string, Coverage] => {
      const [facts, size = null, members = null] = results[place]?.[0] ?? [];
      if ([facts, size].some(isCloseToAnother))
        return [name, { size: null, members, missing: undefined }];
      const missing = facts && all && gaps[place] !== null ? 1 - Number(facts) / all : undefined;
      return [name, { size: gaps.includes(null) ? null : size, members, missing }];
    }),
  );
}

export interface Counted {
  level: Column;
  member: Member;
  size: string | null;
}

function folded(sql: string): string {
  return `lower(${sql}::text COLLATE pg_c_utf8)`;
}

// The gateway takes a scan for every 32.
export const MOST_FOUND = 256;

/** Whole matches come first, and then the largest. */
export async function findMembers(run: Run, table: Table, text: string): Promise<Counted[]> {
  if (!text) return [];
  const [rows = []] = await run([
    `SELECT level, member, ${table.entity ? "people" : "facts"}
FROM shellcube.find_members(${quoteText(table.name)}, ${quoteText(text)}, ${MOST_FOUND}) WITH ORDINALITY
ORDER BY ${folded("member")} <> ${folded(quoteText(text))}, 3 DESC NULLS LAST, ordinality`,
  ]);
  return rows.map(([level, member = null, size = null]) => ({
    level: named(table.columns, level ?? ""),
    member,
    size,
  }));
}

export const MOST_LISTED = 1000;

/** The largest members that contain the text. If those are all, they are in the level's order. */
export async function listMembers(
  run: Run,
  table: Table,
  level: Column,
  text = "",
): Promise<Counted[]> {
  const tests = text ? [`strpos(${folded(level.sql)}, ${folded(quoteText(text))}) > 0`] : [];
  const [rows = []] = await run([
    `SELECT ${level.sql}, ${table.size.sql} FROM ${table.sql}${where(tests)}
GROUP BY 1 ORDER BY 2 DESC NULLS LAST, 1 LIMIT ${MOST_LISTED}`,
  ]);
  const order = memberOrder(level);
  const members = rows.map(([raw, size = null]) => ({ level, member: toMember(level, raw), size }));
  return rows.length < MOST_LISTED ? members.sort((a, b) => order(a.member, b.member)) : members;
}
