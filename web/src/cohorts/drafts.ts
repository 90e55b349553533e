// How a draft and a link stand to the saved cohorts. A link never copies a saved cohort's steps, so
// a name always means what is saved under it now.
import { cohortsOf, type SavedCohort, type Scope } from "../data/catalog";
import { peopleSql, stepsSql } from "../data/sql";
import { type Cohort, type Draft, emptyView, type Step, type View } from "../data/view";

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

/** Steps name columns, so once a rename has changed the view, they may stand for other people. */
export function isAsSaved({ recipe, definition }: SavedCohort): boolean {
  return recipe?.definition === definition;
}

/** It differs for a colleague's namesake, and once the cohort has been replaced. */
export function originOf(schema: string, { name, steps }: Draft): string {
  return JSON.stringify([schema, name, steps]);
}

export function queryOf(scope: Scope, { steps }: Cohort): string {
  return peopleSql(scope.table, stepsSql(scope, steps));
}

/** Those that have the draft's people. The analyst's own comes first. */
export function savedFrom(scope: Scope, draft: Draft): SavedCohort[] {
  const own = ownNamed(scope, draft.name);
  try {
    return own && isAsSaved(own) && own.recipe?.query === queryOf(scope, draft)
      ? copiesOf(scope, own)
      : [];
  } catch {
    return []; // The draft has no SQL, and its answer says why.
  }
}

export function linked(scope: Scope, draft: Draft): Cohort {
  const [saved] = savedFrom(scope, draft);
  return saved ? asCohort(saved) : { steps: draft.steps };
}

/** Changes the draft, and with it the pages that were given the draft as it was. */
export function withSteps(view: View, steps: Step[]): Partial<View> {
  const followed = (cohort: Cohort | undefined): Cohort | undefined => {
    if (!cohort || !isSame(cohort.steps, view.draft.steps)) return cohort;
    return steps.length ? { steps } : undefined;
  };
  return {
    draft: { ...view.draft, steps },
    within: followed(view.within),
    cohort: followed(view.cohort),
    other: followed(view.other),
  };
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
    draft: { name: saved.name, steps, origin: originOf(saved.schema, { name: saved.name, steps }) },
  };
}
