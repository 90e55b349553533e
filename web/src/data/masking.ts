// The gateway masks within one statement. A page that sets several side by side must mask across them.
import type { Row } from "./api";

/** It goes with the statements that it bears on, since the limit may change at any time. */
export const LEAST = "SELECT shellcube.min_participants()";

export function onlyValue(rows: Row[] | undefined): string | null {
  return rows?.[0]?.[0] ?? null;
}

/** Of the sizes of ever narrower cohorts, masks each that is too near the last that is shown. */
export function maskSteps(counts: (string | null)[], least: number): (string | null)[] {
  let last = Infinity;
  return counts.map((count) => {
    if (count === null || last - Number(count) < least) return null;
    last = Number(count);
    return count;
  });
}
