// Which levels are the periods, and whether one period comes straight after another.
import type { Column } from "../data/catalog";
import type { Member } from "../data/view";
import { type Node, type Pivot, type Tree, withDescendants } from "./query";

const DAY_MS = 86_400_000;
// The least and most days in each period that a date may stand for.
const LENGTHS = {
  week: [7, 7],
  fortnight: [14, 14],
  month: [28, 31],
  quarter: [89, 92],
  half: [181, 184],
  year: [365, 366],
} as const;

function hasYears({ chain, root }: Tree, level: Column): boolean {
  return withDescendants(root).some(
    ({ path }) =>
      chain[path.length - 1]?.dimension === level.dimension &&
      /^(FY ?)?\d{4}/i.test(path.at(-1) ?? ""),
  );
}

function isOfBirth({ name, dimension }: Column): boolean {
  return /birth|born|(^|[ _])dob($|[ _])/.test(`${name} ${dimension}`);
}

/** A level of the dimension that periods are in. A view may have others, such as the year of birth. */
export function calendarOf({ rows, columns }: Pivot): Column | undefined {
  const rankOf = (level: Column): number => {
    const hasDates = level.calendar === "dates";
    const isDated = hasDates || [rows, columns].some((tree) => hasYears(tree, level));
    return (isOfBirth(level) ? 0 : 3) + Number(isDated) + Number(hasDates);
  };
  const all = [...rows.chain, ...columns.chain].filter(({ calendar }) => calendar);
  const ranks = all.map(rankOf);
  return all[ranks.lastIndexOf(Math.max(...ranks))];
}

/** Counted from a Monday. A year's first week has its 4 January. */
function isoWeek(year: number, week: number): number {
  return Math.floor((Date.UTC(year, 0, 4) / DAY_MS + 3) / 7) + week;
}

/** Of a period that is written with its year, as 2022-Q1, 202206, 2022-W23 and FY2022/23 are. */
function countOfPeriods({ name }: Column, text: string): number {
  const [, year, letter, part] = text.match(/^(?:FY ?)?(\d{4})[-/ .]?([HQMW]?)(\d{0,4})$/i) ?? [];
  const unit = letter?.toLowerCase() || name.match(/half|quarter|month|week/)?.[0].charAt(0);
  if (!unit || !part) return name.endsWith("year") ? Number(year) : Number.NaN;
  if (unit === "w") return isoWeek(Number(year), Number(part));
  const perYear = part.length > 2 ? undefined : { h: 2, q: 4, m: 12 }[unit];
  return Number(year) * (perYear ?? Number.NaN) + Number(part);
}

function dayOf(text: string): number {
  const parts = text.match(/^(\d{4})[-/]?(\d\d)[-/]?(\d\d)$/);
  return parts ? Date.parse(parts.slice(1).join("-")) / DAY_MS : Number.NaN;
}

interface Place {
  at: number;
  unit: "period" | "day" | "unknown";
}

function placeOf(level: Column, member: Member): Place {
  const text = member ?? "NaN";
  const isNamed = /(year|quarter|month|week|day)(_of_\w+|_number)?$/.test(level.name);
  const readings: Place[] = [
    { at: level.order.includes(text) ? level.order.indexOf(text) : Number.NaN, unit: "period" },
    { at: dayOf(text), unit: "day" },
    { at: countOfPeriods(level, text), unit: "period" },
    {
      at: /^\d{1,4}$/.test(text) ? Number(text) : Number.NaN,
      unit: isNamed ? "period" : "unknown",
    },
  ];
  return readings.find(({ at }) => Number.isFinite(at)) ?? { at: Number.NaN, unit: "unknown" };
}

/** Whether they are whole steps of weeks apart, or all have the same place in their months. */
function areRegular(days: number[], step: number): boolean {
  const dayOfMonth = (day: number): number => new Date(day * DAY_MS).getUTCDate();
  const [first = 0] = days;
  return (
    (step % 7 === 0 && days.every((day) => (day - first) % step === 0)) ||
    days.every((day) => dayOfMonth(day) === dayOfMonth(first)) ||
    days.every((day) => dayOfMonth(day + 1) === 1)
  );
}

/** A date stands for the period in its level's name, or for one that all `days` fit, or for a day. */
function daysInPeriod({ name }: Column, days: number[], step: number): number {
  const lengths = Object.entries(LENGTHS);
  const mayBePeriods = !/(^|_)day$/.test(name) && areRegular(days, step);
  const [, length] =
    lengths.find(([word]) => name.includes(word)) ??
    lengths.find(([, [least, most]]) => mayBePeriods && least <= step && step <= most) ??
    [];
  return length?.[1] ?? 1;
}

/**
 * How many periods one member is after another: 0 if it is before, and 1 if nobody can tell. Where
 * nothing else tells a period's length, the least step between `members` is taken for one.
 */
export function spacing(level: Column, members: Member[]): (a: Member, b: Member) => number {
  if (!level.calendar) return () => 1;
  const places = [...new Set(members.map((member) => placeOf(level, member).at))]
    .filter(Number.isFinite)
    .sort((a, b) => a - b);
  const step = places.reduce(
    (least, at, i) => Math.min(least, at - (places[i - 1] ?? -Infinity)),
    Infinity,
  );
  const steps = { period: 1, day: daysInPeriod(level, places, step), unknown: step };
  return (a, b) => {
    const [from, to] = [placeOf(level, a), placeOf(level, b)];
    // Months differ in length, and a member that has no place leaves no known gap.
    const periods = (to.at - from.at) / steps[to.unit];
    return to.at < from.at ? 0 : periods > 1.5 ? Math.round(periods) : 1;
  };
}

/**
 * Whether the members at these depths are periods of which one lies within the other, as months do
 * in fiscal years: each of one side has facts with only one of the other. An empty cell is then no
 * period at all. The schema doesn't say, if they are of different dimensions.
 */
export function areNested({ rows, columns }: Pivot, down: number, across: number): boolean {
  const hasPeriod = ({ chain }: Tree, depth: number): boolean =>
    chain.slice(0, depth).some(({ calendar }) => calendar);
  if (!hasPeriod(rows, down) || !hasPeriod(columns, across)) return false;
  const periodOf = ({ chain }: Tree, { path }: Node): string =>
    JSON.stringify(path.filter((_, depth) => chain[depth]?.calendar));
  const pairs = withDescendants(rows.root)
    .filter(({ path }) => path.length === down)
    .flatMap((row) =>
      [...row.cells.keys()]
        .filter(({ path }) => path.length === across)
        .map((column) => [periodOf(rows, row), periodOf(columns, column)]),
    );
  const count = (key: (pair: string[]) => unknown): number => new Set(pairs.map(key)).size;
  return (
    count(String) ===
    Math.max(
      count(([row]) => row),
      count(([, column]) => column),
    )
  );
}
