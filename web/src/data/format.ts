// Figures, members and conditions as people read them.
import type { Measure } from "./catalog";
import type { Condition, Member } from "./view";

const OPTIONS = {
  whole: {},
  decimal: { minimumFractionDigits: 2, maximumFractionDigits: 2 },
  small: { minimumSignificantDigits: 3, maximumSignificantDigits: 3 },
  difference: { minimumFractionDigits: 3, maximumFractionDigits: 3 },
  percent: { style: "percent", minimumFractionDigits: 1 },
} satisfies Record<string, Intl.NumberFormatOptions>;

export type Style = keyof typeof OPTIONS;

/** The characters in a timestamp with microseconds and an offset in hours. */
export const TIME_LENGTH = 29;

const formats = new Map<string, Intl.NumberFormat>();

// A double has no more to tell.
const MOST_PLACES = 15;

/** One, unless that would show some as none, or most as all. */
export function percentPlaces(share: number): number {
  const gap = Math.min(Math.abs(share), Math.abs(1 - Math.abs(share)));
  const places = gap > 0 ? Math.ceil(-Math.log10(200 * gap) + 1e-9) : 1;
  return Math.min(Math.max(places, 1), MOST_PLACES);
}

/** Given as text, a number keeps digits that a double would lose. */
export function formatNumber(
  value: string | number,
  style: Style = "whole",
  signed = false,
): string {
  const size = Math.abs(Number(value));
  const chosen = style === "decimal" && size > 0 && size < 1 ? "small" : style;
  const places = style === "percent" && percentPlaces(size);
  const key = chosen + signed + places;
  const format =
    formats.get(key) ??
    new Intl.NumberFormat(undefined, {
      ...OPTIONS[chosen],
      ...(places && { maximumFractionDigits: places }),
      signDisplay: signed ? "exceptZero" : "auto",
    });
  formats.set(key, format);
  return format.format(value as number);
}

/** A count is NULL only if it is masked. */
export function formatCount(count: string | null = null): string {
  return count === null ? "masked" : formatNumber(count);
}

export function counted(count: string | null | undefined, measure: Measure): string {
  const [one, many] = measure.name === "People" ? ["person", "people"] : ["fact", "facts"];
  return count ? `${formatNumber(count)} ${count === "1" ? one : many}` : formatCount(count);
}

/** No two members have the same, and none has a total's. */
export function labelOf(member: Member): string {
  if (!member) return member === null ? "(missing)" : "(empty)";
  return /^"*(\(missing\)|\(empty\)|Total)"*$/.test(member) ? `"${member}"` : member;
}

export function titleOf({ name, unit }: { name: string; unit: string }): string {
  return unit ? `${name} (${unit})` : name;
}

export function sentence(text: string): string {
  return `${text.charAt(0).toUpperCase()}${text.slice(1)}${/[.?]$/.test(text) ? "" : "."}`;
}

/** Its subject, and what is said of that. */
export function describe(condition: Condition): [string, string] {
  if (condition.kind === "except") {
    return [condition.levels.at(-1) ?? "", `is not ${condition.path.map(labelOf).join(" › ")}`];
  }
  if (condition.kind === "range") {
    const { from, to } = condition;
    return [condition.column, `${from && `from ${from}`} ${to && `up to ${to}`}`.trim()];
  }
  const members = condition.members.map(labelOf).join(", ") || "…";
  return [condition.column, `${condition.kind === "keep" ? "is" : "is not"} ${members}`];
}
