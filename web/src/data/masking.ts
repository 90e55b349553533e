// The gateway masks within one statement. A page that sets several side by side must mask across them.
import type { Row, Run } from "./api";
import { cohortsOf, type Scope } from "./catalog";
import { entityOf, stepsSql, where } from "./sql";
import type { Step } from "./view";

/** It goes with the statements that it bears on, since the limit may change at any time. */
export const LEAST = "SELECT shellcube.min_participants()";

export function onlyValue(rows: Row[] | undefined): string | null {
  return rows?.[0]?.[0] ?? null;
}

/** Of the sizes of ever narrower cohorts, masks each that is too near the last that is shown. */
function maskSteps(counts: (string | null)[], least: number): (string | null)[] {
  let last = Infinity;
  return counts.map((count) => {
    if (count === null || last - Number(count) < least) return null;
    last = Number(count);
    return count;
  });
}

/** Everyone, and those who are left after each step. `shown` is masked across them. */
export async function fetchAttrition(
  run: Run,
  scope: Scope,
  steps: Step[],
): Promise<Record<"given" | "shown", (string | null)[]>> {
  const { table } = scope;
  const tests = stepsSql(scope, steps);
  const after = (_: unknown, count: number): string =>
    `SELECT count(DISTINCT ${entityOf(table)}) FROM ${table.sql}${where(tests.slice(0, count))}`;
  const results = await run([...Array.from({ length: tests.length + 1 }, after), LEAST]);
  const least = Number(onlyValue(results.pop()));
  const given = results.map(onlyValue);
  return { given, shown: maskSteps(given, least) };
}

/** A cohort that was saved here stands for its steps. */
function unfolded(scope: Scope, steps: Step[]): Step[] {
  return steps.flatMap((step) => {
    const all = step.kind === "saved" && !step.never ? cohortsOf(scope) : [];
    const saved = all.find(({ sql }) => step.kind === "saved" && sql === step.name);
    const { recipe, definition } =
      all.find((each) => each.recipe && each.definition === saved?.definition) ?? {};
    const isCurrent = recipe?.table === scope.table.name && recipe.definition === definition;
    return isCurrent ? unfolded(scope, recipe.steps) : [step];
  });
}

/** Whether its own page masks its size, which the gateway would give to any other. */
export async function isNearEarlierStep(run: Run, scope: Scope, steps: Step[]): Promise<boolean> {
  const { given, shown } = await fetchAttrition(run, scope, unfolded(scope, steps));
  return given.at(-1) !== shown.at(-1);
}
