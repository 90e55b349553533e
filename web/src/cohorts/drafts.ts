// How a draft and a link stand to the saved cohorts. A link never copies a saved cohort's steps, so
// a name always means what is saved under it now.
import { cohortsOf, type SavedCohort, type Scope } from "../data/catalog";
import { type Cohort, type Draft, emptyView, type View } from "../data/view";

export function asCohort({ sql }: SavedCohort): Cohort {
  return { steps: [{ kind: "saved", never: false, name: sql }] };
}

function isSame(a: unknown, b: unknown): boolean {
  return JSON.stringify(a) === JSON.stringify(b);
}

/** The saved cohort that it is no more than. */
export function savedAs(scope: Scope, cohort: Cohort): SavedCohort | undefined {
  return cohortsOf(scope).find((saved) => isSame(asCohort(saved).steps, cohort.steps));
}

/** The analyst's own, if the explorer made it. */
export function ownNamed({ catalog }: Scope, name: string): SavedCohort | undefined {
  return catalog.cohorts.find(
    (each) => each.schema === catalog.user && each.name === name && each.recipe,
  );
}

/** Those that have its name and its SQL, itself among them. */
export function copiesOf(scope: Scope, { name, definition }: SavedCohort): SavedCohort[] {
  return cohortsOf(scope).filter((each) => each.name === name && each.definition === definition);
}

/** The analyst's own comes first. */
export function savedFrom(scope: Scope, { name, steps }: Draft): SavedCohort[] {
  const own = ownNamed(scope, name);
  return own && isSame(own.recipe, { table: scope.table.name, steps }) ? copiesOf(scope, own) : [];
}

export function linked(scope: Scope, draft: Draft): Cohort {
  const [saved] = savedFrom(scope, draft);
  return saved ? asCohort(saved) : { steps: draft.steps };
}

/** Opens it on the table whose people it starts with. Undefined unless the explorer made it. */
export function editing(scope: Scope, saved: SavedCohort): Partial<View> | undefined {
  if (!saved.recipe) return undefined;
  const { table, steps } = saved.recipe;
  const { release: _, ...cleared } = emptyView;
  return {
    ...(table !== scope.table.name && cleared),
    page: "cohorts",
    table,
    draft: { name: saved.name, steps, isOwn: saved.schema === scope.catalog.user },
  };
}
