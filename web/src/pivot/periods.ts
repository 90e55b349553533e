// Whether a period comes straight after another, or some between them have no facts.
import type { Column } from "../data/catalog";
import type { Member } from "../data/view";

/** Its place in time, in units of its own if it is a year, a quarter or a month. */
function placeOf(level: Column, member: Member): { at: number; isUnit: boolean } {
  const text = member ?? "NaN";
  if (level.order.includes(text)) return { at: level.order.indexOf(text), isUnit: true };
  if (level.type === "date") return { at: Date.parse(text), isUnit: false };
  const [, year, quarter, part] = text.match(/^(\d{4})-(Q?)(\d\d?)$/) ?? [];
  if (year && (quarter || level.name.includes("month")))
    return { at: Number(year) * (quarter ? 4 : 12) + Number(part), isUnit: true };
  return {
    at: /^\d{1,4}$/.test(text) ? Number(text) : Number.NaN,
    isUnit: level.name.endsWith("year"),
  };
}

/** A date may stand for a week or a month, so the least step between `members` is taken for one. */
export function adjacency(level: Column, members: Member[]): (a: Member, b: Member) => boolean {
  if (!level.calendar) return () => true;
  const places = [...new Set(members.map((member) => placeOf(level, member).at))]
    .filter(Number.isFinite)
    .sort((a, b) => a - b);
  const step = places.reduce(
    (least, at, i) => Math.min(least, at - (places[i - 1] ?? -Infinity)),
    Infinity,
  );
  return (a, b) => {
    const [from, to] = [placeOf(level, a), placeOf(level, b)];
    // Months differ in length, and a member that has no place leaves no known gap.
    return !(to.at - from.at > 1.5 * (to.isUnit ? 1 : step));
  };
}
