// What the pivot has on its rows, columns, values and filters, and how it is shown.
import { ArrowLeftRight, Users } from "lucide-react";
import type { ReactNode } from "react";
import { Button } from "react-aria-components";
import { editing, savedAs } from "../cohorts/drafts";
import { useScope } from "../data/catalog";
import { go, useView } from "../data/view";
import { Add, type Found } from "../dictionary/Finder";
import { Conditions } from "../parts/Conditions";
import { type Actions, Remove, Segments, Select, useMenu } from "../parts/controls";
import { SHOWN, type Side } from "./layout";
import { addMeasure, opposite, place, relative, rollUp, setLevels } from "./moves";
import { measuresOf, questionOf } from "./query";

const LEVELS: Found["kind"][] = ["level"];
const MEASURES: Found["kind"][] = ["measure"];

function Shelf({ title, children }: { title: string; children: ReactNode }): ReactNode {
  return (
    <section className="shelf" aria-label={title}>
      <h2 className="caption">{title}</h2>
      <div className="row wrap">{children}</div>
    </section>
  );
}

function Levels({ side }: { side: Side }): ReactNode {
  const { table } = useScope();
  const view = useView();
  const [menu, openMenu] = useMenu();
  const { levels } = view[side];
  const set = (changed: string[]) => () => go(setLevels(view, side, changed));

  function actions(name: string, at: number): Actions {
    const [finer, coarser] = [relative(table, name, 1), relative(table, name, -1)];
    return {
      [`Expand all to ${finer?.name}`]:
        finer && !levels.includes(finer.name) && set(levels.toSpliced(at + 1, 0, finer.name)),
      [`Roll up to ${coarser?.name}`]: coarser && (() => go(rollUp(view, side, name, coarser))),
      "Move to the front": at > 0 && set([name, ...levels]),
      [`Move to ${opposite(side)}`]: () => go(place(view, opposite(side), name)),
    };
  }

  return (
    <>
      {levels.map((name, at) => (
        <span className="chip" key={name}>
          <Button
            className="chip-text clip"
            onPress={({ target }) => openMenu(target, actions(name, at))}
          >
            <b>{name}</b>
          </Button>
          <Remove what={name} onPress={set(levels.toSpliced(at, 1))} />
        </span>
      ))}
      <Add
        label={`Add to ${side}`}
        kinds={LEVELS}
        onPick={(found) => "column" in found && go(place(view, side, found.column.name))}
      />
      {menu}
    </>
  );
}

function Values(): ReactNode {
  const { table } = useScope();
  const view = useView();
  const measures = measuresOf(table, view);
  return (
    <>
      {measures.map((name, at) => (
        <span className="chip" key={name}>
          <b className="chip-text clip">{name}</b>
          {(measures.length > 1 || name !== table.size.name) && (
            <Remove what={name} onPress={() => go({ measures: measures.toSpliced(at, 1) })} />
          )}
        </span>
      ))}
      <Add
        label="Add a value"
        kinds={MEASURES}
        onPick={(found) => "measure" in found && go(addMeasure(table, view, found.measure.name))}
      />
    </>
  );
}

export function Shelves(): ReactNode {
  const scope = useScope();
  const { filters, within } = useView();
  const saved = within && savedAs(scope, within);
  return (
    <div className="shelves">
      <Shelf title="Rows">
        <Levels side="rows" />
      </Shelf>
      <Shelf title="Values">
        <Values />
      </Shelf>
      <Shelf title="Columns">
        <Levels side="columns" />
      </Shelf>
      <Shelf title="Filters">
        {within && (
          <span className="chip">
            <Button
              className="chip-text row"
              onPress={() =>
                go(
                  (saved && editing(scope, saved)) ?? {
                    page: "cohorts",
                    draft: { name: "", ...within },
                  },
                )
              }
            >
              <Users /> <b>{saved?.name ?? "Unsaved cohort"}</b>
            </Button>
            <Remove what="the cohort" onPress={() => go({ within: undefined })} />
          </span>
        )}
        <Conditions
          label="Add a filter"
          conditions={filters}
          onChange={(changed) => go({ filters: changed })}
        />
      </Shelf>
    </div>
  );
}

export function Toolbar(): ReactNode {
  const { table } = useScope();
  const view = useView();
  const by = questionOf(table, { ...view, top: 1 }).top?.by;
  return (
    <div className="bar toolbar">
      <Segments
        label="Chart"
        value={view.chart}
        options={[
          ["table", "Table"],
          ["heat", "Heat map"],
          ["bars", "Bars"],
          ["lines", "Lines"],
        ]}
        onChange={(chart) => go({ chart })}
      />
      <Select
        label="Show"
        value={view.show}
        options={[...SHOWN]}
        onChange={(show) => go({ show })}
      />
      <Select
        label="Top"
        value={`${view.top ?? ""}`}
        options={[
          ["", "All rows"],
          ...[5, 10, 20, 50, 100, 1000].map((n): [string, string] => [`${n}`, `Top ${n} by ${by}`]),
        ]}
        onChange={(top) => go({ top: Number(top) || undefined })}
      />
      <Button
        className="button quiet"
        onPress={() => go({ rows: view.columns, columns: view.rows, sort: undefined })}
      >
        <ArrowLeftRight /> Swap axes
      </Button>
    </div>
  );
}
