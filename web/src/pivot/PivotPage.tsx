import { lazy, type ReactNode, Suspense, useMemo } from "react";
import { useAnswer } from "../data/answer";
import { type Table, useScope } from "../data/catalog";
import { go, linkTo, useView, type View } from "../data/view";
import { type Found, Sidebar } from "../dictionary/Finder";
import { blankCondition } from "../parts/Conditions";
import { type Actions, useMenu } from "../parts/controls";
import { Message, Outcome } from "../parts/Outcome";
import { Layout } from "./layout";
import { addMeasure, exclude, keep, place } from "./moves";
import { PivotGrid } from "./PivotGrid";
import { fetchPivot, questionOf } from "./query";
import { Shelves, Toolbar } from "./Shelves";

const Chart = lazy(() => import("./Chart"));

function actionsFor(table: Table, view: View, found: Found): Actions {
  const add = (name: string) => () => go(addMeasure(table, view, name));
  if (found.kind === "measure") return { "Add to values": add(found.measure.name) };
  const { name } = found.column;
  if (found.kind === "member") {
    const lineage = new Map([[name, found.member]]);
    return {
      "Keep only": () => go(keep(view, lineage)),
      Exclude: () => go(exclude(view, lineage)),
    };
  }
  const statistics = table.measures.filter(({ of }) => of === name);
  return {
    "Add to rows": found.kind === "level" && (() => go(place(view, "rows", name))),
    "Add to columns": found.kind === "level" && (() => go(place(view, "columns", name))),
    ...Object.fromEntries(statistics.map((measure) => [measure.name, add(measure.name)])),
    "Filter…": () => go({ filters: [...view.filters, blankCondition(found.column)] }),
    "Look up in the dictionary": () => go({ page: "dictionary", column: name }),
  };
}

function Suggestions({ table, view }: { table: Table; view: View }): ReactNode {
  const levels = table.dimensions.slice(0, 6).flatMap(({ levels }) => levels.slice(0, 1));
  return (
    <Message title="Break the total down" icon={null}>
      <p>Choose a field on the left, or press / to search. Or start with one of these:</p>
      <div className="row wrap">
        {levels.map(({ name }) => (
          <a className="button" key={name} href={linkTo(place(view, "rows", name))}>
            {name}
          </a>
        ))}
      </div>
    </Message>
  );
}

function Figures({ layout }: { layout: Layout }): ReactNode {
  const { table } = useScope();
  const view = useView();
  const { rows, columns } = layout.pivot;
  const hasLevels = rows.chain.length + columns.chain.length > 0;
  if (hasLevels && !rows.root.children.size && !columns.root.children.size) {
    return layout.masking ? (
      <Message title="No group is large enough to show">
        <p>Any facts that pass the filters are of too few people. Try a coarser level.</p>
      </Message>
    ) : (
      <Message title="No facts match">
        <p>None of the facts that you may read passes all the filters.</p>
      </Message>
    );
  }
  return (
    <Suspense>
      {layout.lacksEarlierPeriods() && (
        <p className="note" role="alert">
          The view has no earlier period to compare with. Put a level of time on the rows or the
          columns, and let the filters keep the period before too.
        </p>
      )}
      {view.chart === "bars" || view.chart === "lines" ? (
        <Chart layout={layout} kind={view.chart} />
      ) : (
        <PivotGrid layout={layout} />
      )}
      {!hasLevels && <Suggestions table={table} view={view} />}
    </Suspense>
  );
}

export function PivotPage(): ReactNode {
  const scope = useScope();
  const { table } = scope;
  const view = useView();
  const [menu, openMenu] = useMenu();
  const question = questionOf(table, view);
  const asked = useAnswer(["pivot", question], (run) => fetchPivot(run, scope, question));
  const { data } = asked;
  const layout = useMemo(
    () => data && new Layout(data.value, view.show, view.sort, data.masking),
    [data, view.show, view.sort],
  );
  return (
    <>
      <Sidebar onPick={(found, anchor) => openMenu(anchor, actionsFor(table, view, found))} />
      {menu}
      <main>
        <Shelves />
        <Toolbar />
        <Outcome name={table.name} asked={asked} sheet={() => layout?.toSheet() ?? []}>
          {() => layout && <Figures layout={layout} />}
        </Outcome>
      </main>
    </>
  );
}
