// Figures, members and conditions as people read them.
import type { Measure } from "./catalog";
import type { Condition, Member } from "./view";

const oneDecimal = { minimumFractionDigits: 1, maximumFractionDigits: 1 };
const OPTIONS = {
  whole: {},
  decimal: { minimumFractionDigits: 2, maximumFractionDigits: 2 },
  small: { minimumSignificantDigits: 3, maximumSignificantDigits: 3 },
  difference: { minimumFractionDigits: 3, maximumFractionDigits: 3 },
  percent: { style: "percent", ...oneDecimal },
} satisfies Record<string, Intl.NumberFormatOptions>;

export type Style = keyof typeof OPTIONS;

/** The characters in a timestamp with microseconds and an offset in hours. */
export const TIME_LENGTH = 29;

const formats = new Map<string, Intl.NumberFormat>();

/** Given as text, a number keeps digits that a double would lose. */
export function formatNumber(
  value: string | number,
  style: Style = "whole",
  signed = false,
): string {
  const size = Math.abs(Number(value));
  const chosen = style === "decimal" && size > 0 && size < 1 ? "small" : style;
  const key = chosen + signed;
  const format =
    formats.get(key) ??
    new Intl.NumberFormat(undefined, {
      ...OPTIONS[chosen],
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

export function labelOf(member: Member): string {
  return member === "" ? "(empty)" : (member ?? "(missing)");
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
