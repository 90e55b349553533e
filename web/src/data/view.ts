// What is on the screen. It lives in the address's fragment, so every view has a link, and Back and
// Forward work. A link may come from anyone, so it holds only names and members, and never SQL.
import { useSyncExternalStore } from "react";
import * as z from "zod/mini";

const Member = z.nullable(z.string());
const Path = z.array(Member);

const Condition = z.discriminatedUnion("kind", [
  z.object({
    kind: z.enum(["keep", "exclude"]),
    column: z.string(),
    members: z.array(Member),
    // A drill-down added it, so a roll-up lifts it.
    drilled: z.optional(z.boolean()),
  }),
  z.object({ kind: z.literal("range"), column: z.string(), from: z.string(), to: z.string() }),
  // Excludes a member under one parent only, since a label may recur under others.
  z.object({ kind: z.literal("except"), levels: z.array(z.string()), path: Path }),
]);

/** One fact that meets all the conditions. */
const Event = z.object({
  table: z.string(),
  conditions: z.array(Condition),
  date: z.optional(z.string()),
});

const Step = z.discriminatedUnion("kind", [
  z.object({ kind: z.literal("saved"), never: z.boolean(), name: z.string() }),
  z.object({
    kind: z.literal("event"),
    never: z.boolean(),
    event: Event,
    near: z.optional(
      z.object({ event: Event, from: z.int(), to: z.int(), side: z.enum(["after", "before"]) }),
    ),
  }),
]);

const Cohort = z.object({ steps: z.array(Step) });

/** `origin` is that of the saved cohort that it began as: see cohorts/drafts.ts. */
const Draft = z.object({ name: z.string(), steps: z.array(Step), origin: z.optional(z.string()) });

const Axis = z.object({
  levels: z.array(z.string()),
  // The listed levels start open and finer ones closed. These members are the other way.
  toggled: z._default(z.array(Path), []),
});
const noAxis = { levels: [], toggled: [] };

const View = z.object({
  page: z._default(z.enum(["pivot", "cohorts", "compare", "dictionary"]), "pivot"),
  table: z.optional(z.string()),
  release: z.optional(z.string()),

  rows: z._default(Axis, noAxis),
  columns: z._default(Axis, noAxis),
  measures: z._default(z.array(z.string()), []),
  filters: z._default(z.array(Condition), []),
  within: z.optional(Cohort),
  sort: z.optional(z.object({ measure: z.string(), column: Path, descending: z.boolean() })),
  top: z.optional(z.int().check(z.positive())),
  show: z._default(
    z.enum(["values", "total", "row", "column", "change", "growth", "yearly"]),
    "values",
  ),
  chart: z._default(z.enum(["table", "heat", "bars", "lines"]), "table"),

  draft: z._default(Draft, { name: "", steps: [] }),
  cohort: z.optional(Cohort),
  other: z.optional(Cohort),

  column: z.optional(z.string()),

  // Of each "table.column" above: see renames.ts.
  keys: z._default(z.record(z.string(), z.string()), {}),
});

export type Member = z.infer<typeof Member>;
export type Path = z.infer<typeof Path>;
export type Condition = z.infer<typeof Condition>;
export type Event = z.infer<typeof Event>;
export type Step = z.infer<typeof Step>;
export type Cohort = z.infer<typeof Cohort>;
export type Draft = z.infer<typeof Draft>;
export type Axis = z.infer<typeof Axis>;
export type View = z.infer<typeof View>;

/** It has every key, so that as a change it clears them all. */
export const emptyView: View = {
  ...Object.fromEntries(Object.keys(View.shape).map((key) => [key, undefined])),
  ...View.parse({}),
};

function parse<T>(shape: z.ZodMiniType<T>, json: () => string): T | undefined {
  try {
    return shape.parse(JSON.parse(json()));
  } catch {
    return undefined;
  }
}

/** A saved cohort's comment: its steps, the SQL that they gave, and the view's text at that time. */
const Note = z.object({
  steps: z.array(Step),
  query: z.optional(z.string()),
  definition: z.optional(z.string()),
});
export type Note = z.infer<typeof Note>;

/** Release 0.4.0 kept only the steps. */
export function parseNote(json: string): Note | undefined {
  const note = parse(z.union([Note, z.array(Step)]), () => json);
  return Array.isArray(note) ? { steps: note } : note;
}

let shown: { hash: string; view: View | undefined } | undefined;

export function currentView(): View | undefined {
  const { hash } = location;
  if (shown?.hash !== hash) {
    shown = { hash, view: parse(View, () => decodeURIComponent(hash.slice(1)) || "{}") };
  }
  return shown.view;
}

function subscribe(onChange: () => void): () => void {
  addEventListener("popstate", onChange);
  return () => removeEventListener("popstate", onChange);
}

/** Undefined if the link is damaged. */
export function useLinkedView(): View | undefined {
  return useSyncExternalStore(subscribe, currentView);
}

export function useView(): View {
  return useLinkedView() ?? emptyView;
}

export function linkTo(change: Partial<View>): string {
  const parts = Object.entries({ ...currentView(), ...change }).filter(
    ([key, value]) => JSON.stringify(value) !== JSON.stringify(emptyView[key as keyof View]),
  );
  return `#${encodeURIComponent(JSON.stringify(Object.fromEntries(parts)))}`;
}

export function go(change: Partial<View>): void {
  location.hash = linkTo(change);
}
