// Builds a cohort step by step, with the number of people who are left after each.
import { Plus } from "lucide-react";
import type { ReactNode } from "react";
import { Button } from "react-aria-components";
import { useAnswer } from "../data/answer";
import { cohortsOf, useScope } from "../data/catalog";
import { formatCount, formatNumber } from "../data/format";
import { fetchAttrition } from "../data/masking";
import { emptyView, go, linkTo, type Step, useView } from "../data/view";
import { countCell, type Sheet } from "../data/workbook";
import { Bar, Remove } from "../parts/controls";
import { Outcome } from "../parts/Outcome";
import { asCohort, linked, withSteps } from "./drafts";
import { SavedList, SaveForm } from "./Saved";
import { StepEditor } from "./StepEditor";

type Counts = (string | null)[];

function stage(place: number): string {
  return place ? `After step ${place}` : "Everyone";
}

function toSheet(counts: Counts): Sheet {
  return [["Step", "People"], ...counts.map((count, place) => [stage(place), countCell(count)])];
}

function Attrition({ counts }: { counts: Counts }): ReactNode {
  return (
    <ol className="attrition" aria-label="People after each step">
      {[...counts.entries()].map(([place, count]) => {
        const share = Number(count ?? Number.NaN) / Number(counts[0]);
        return (
          <li key={place}>
            <small>
              {stage(place)}
              {place > 0 && share >= 0 && ` · ${formatNumber(share, "percent")}`}
            </small>
            <strong>{formatCount(count)}</strong>
            <div className="track">
              <Bar share={share} />
            </div>
          </li>
        );
      })}
    </ol>
  );
}

export function CohortPage(): ReactNode {
  const scope = useScope();
  const { table } = scope;
  const view = useView();
  const { draft } = view;
  const { steps } = draft;
  const asked = useAnswer(
    ["attrition", steps],
    async (run): Promise<Counts> => (await fetchAttrition(run, scope, steps)).shown,
  );
  const set = (changed: Step[]): void => go(withSteps(view, changed));
  const addEvent = (never: boolean) => () =>
    set([...steps, { kind: "event", never, event: { table: table.name, conditions: [] } }]);
  const [saved] = cohortsOf(scope);
  return (
    <>
      <SavedList />
      <main className="cohorts">
        <article>
          <div className="row">
            <h1 className="grow clip">{draft.name || "New cohort"}</h1>
            {steps.length > 0 && (
              <>
                <a className="button quiet" href={linkTo({ draft: emptyView.draft })}>
                  Start again
                </a>
                <a
                  className="button"
                  href={linkTo({ page: "compare", cohort: linked(scope, draft), other: undefined })}
                >
                  Compare with everyone else
                </a>
                <a
                  className="button primary"
                  href={linkTo({ page: "pivot", within: linked(scope, draft) })}
                >
                  Explore in the pivot
                </a>
              </>
            )}
          </div>
          <p className="muted">
            A cohort starts with everyone in {table.name}. Each step keeps only the people who meet
            it.
          </p>
          {[...steps.entries()].map(([place, step]) => (
            <section className="step" key={place} aria-label={`Step ${place + 1}`}>
              <span className="ordinal">{place + 1}</span>
              <div className="grow stack">
                <StepEditor step={step} onChange={(changed) => set(steps.with(place, changed))} />
              </div>
              <Remove what={`step ${place + 1}`} onPress={() => set(steps.toSpliced(place, 1))} />
            </section>
          ))}
          <div className="row">
            <Button className="button add" onPress={addEvent(false)}>
              <Plus /> Ever had…
            </Button>
            <Button className="button add" onPress={addEvent(true)}>
              <Plus /> Never had…
            </Button>
            {saved && (
              <Button
                className="button add"
                onPress={() => set([...steps, ...asCohort(saved).steps])}
              >
                <Plus /> In a saved cohort…
              </Button>
            )}
          </div>
          {steps.length > 0 && <SaveForm key={draft.name} draft={draft} />}
        </article>
        <Outcome name="cohort" asked={asked} sheet={toSheet}>
          {(counts) => <Attrition counts={counts} />}
        </Outcome>
      </main>
    </>
  );
}
