// What an analyst can do to a pivot. Each gives the part of the view that changes.
import { type Column, hierarchyOf, type Table } from "../data/catalog";
import type { Condition, Member, Path, View } from "../data/view";
import { withMember } from "../parts/Conditions";
import { isSame, type Side, startsWith } from "./layout";
import { measuresOf } from "./query";

type Change = Partial<View>;

export function opposite(side: Side): Side {
  return side === "rows" ? "columns" : "rows";
}

export function setLevels(view: View, side: Side, levels: string[]): Change {
  const other = view[opposite(side)];
  const left = other.levels.filter((name) => !levels.includes(name));
  const isOtherKept = left.length === other.levels.length;
  const keepsColumns = side === "rows" && isOtherKept;
  return {
    [side]: { levels: [...new Set(levels)], toggled: [] },
    [opposite(side)]: isOtherKept ? other : { levels: left, toggled: [] },
    sort: view.sort && !keepsColumns ? { ...view.sort, column: [] } : view.sort,
  };
}

export function place(view: View, side: Side, level: string): Change {
  return setLevels(view, side, [...view[side].levels, level]);
}

export function addMeasure(table: Table, view: View, name: string): Change {
  return { measures: [...new Set(measuresOf(table, view)).add(name)] };
}

export function toggle(view: View, side: Side, path: Path): Change {
  const { levels, toggled } = view[side];
  const others = toggled.filter((each) => !startsWith(each, path));
  const wasToggled = toggled.some((each) => isSame(each, path));
  return { [side]: { levels, toggled: wasToggled ? others : [...others, path] } };
}

/** The level that is so many steps finer in its hierarchy. */
export function relative(table: Table, name: string, steps: number): Column | undefined {
  const level = table.columns.find((column) => column.name === name);
  const hierarchy = level ? hierarchyOf(table, level) : [];
  return level && hierarchy[hierarchy.indexOf(level) + steps];
}

/** A member with those of its parents that are in its own hierarchy, by level. */
export type Lineage = Map<string, Member>;

export function lineageOf(chain: Column[], path: Path): Lineage {
  const levels = chain.slice(0, path.length);
  return new Map(
    levels.flatMap(({ name, dimension }, depth) =>
      dimension === levels.at(-1)?.dimension ? [[name, path[depth] ?? null]] : [],
    ),
  );
}

export function keep(view: View, lineage: Lineage): Change {
  const others = view.filters.filter((each) => each.kind !== "keep" || !lineage.has(each.column));
  const kept = [...lineage].map(
    ([column, member]): Condition => ({ kind: "keep", column, members: [member] }),
  );
  return { filters: [...others, ...kept] };
}

export function exclude(view: View, lineage: Lineage): Change {
  const [only] = lineage;
  if (only && lineage.size === 1) return { filters: withMember(view.filters, "exclude", ...only) };
  const [levels, path] = [[...lineage.keys()], [...lineage.values()]];
  return { filters: [...view.filters, { kind: "except", levels, path }] };
}

/** Keeps only the member, and shows `finer` in place of its level, which is at that depth. */
export function drillDown(
  view: View,
  side: Side,
  depth: number,
  lineage: Lineage,
  finer: Column,
): Change {
  const { levels } = view[side];
  const replaced = levels.with(Math.min(depth, levels.length) - 1, finer.name);
  const isKept = ([column, member]: [string, Member]): boolean =>
    view.filters.some(
      (each) => each.kind === "keep" && each.column === column && isSame(each.members, [member]),
    );
  const added = [...lineage]
    .filter((each) => !isKept(each))
    .map(
      ([column, member]): Condition => ({ kind: "keep", column, members: [member], drilled: true }),
    );
  return { filters: [...view.filters, ...added], ...setLevels(view, side, replaced) };
}

/** Undoes a drill-down: it also lifts the filter that one put on `coarser`. */
export function rollUp(view: View, side: Side, level: string, coarser: Column): Change {
  const levels = view[side].levels.map((name) => (name === level ? coarser.name : name));
  const isDrilled = (each: Condition): boolean =>
    each.kind === "keep" && each.column === coarser.name && !!each.drilled;
  return {
    ...setLevels(view, side, levels),
    filters: view.filters.filter((each) => !isDrilled(each)),
  };
}
