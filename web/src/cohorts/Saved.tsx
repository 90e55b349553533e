// Saved cohorts. Each is a view in the analyst's schema, whose comment holds its steps.
import { useMutation } from "@tanstack/react-query";
import { type ReactNode, useState } from "react";
import { Button } from "react-aria-components";
import { Failure, post, reloadCatalog } from "../data/api";
import { cohortsOf, type SavedCohort, type Scope, useScope } from "../data/catalog";
import { entityOf, peopleSql, quoteName, quoteText, stepsSql } from "../data/sql";
import { type Cohort, go } from "../data/view";
import { type Actions, Select, useMenu } from "../parts/controls";
import { Reason } from "../parts/Outcome";

// PostgreSQL cuts a longer one, which could then replace another view.
const MAX_NAME_BYTES = 63;

async function write(statements: string[]): Promise<void> {
  await post("run", { statements, writes: true });
  await reloadCatalog();
}

/** Gives its name in SQL. It replaces only a view that the explorer has made. */
async function save(scope: Scope, { name, steps }: Cohort, group: string): Promise<string> {
  if (new Blob([name]).size > MAX_NAME_BYTES) {
    throw new Failure("42622", "the name is too long", `Use at most ${MAX_NAME_BYTES} bytes.`);
  }
  const view = `${quoteName(scope.catalog.user)}.${quoteName(name)}`;
  const id = entityOf(scope.table);
  const query = peopleSql(scope.table, stepsSql(scope, steps));
  await write([
    `CREATE ${isOwn(scope, name) ? "OR REPLACE " : ""}VIEW ${view} AS ${query}`,
    `COMMENT ON VIEW ${view} IS ${quoteText(JSON.stringify(steps))}`,
    // It fails if the view now reads itself.
    `SELECT count(*) FROM ${scope.table.sql} WHERE false AND ${id} IN (SELECT ${id} FROM ${view})`,
    ...(group ? [`SELECT shellcube.share(${quoteText(view)}, ${quoteText(group)})`] : []),
  ]);
  return group ? `${quoteName(group)}.${quoteName(name)}` : view;
}

function isOwn({ catalog }: Scope, name: string): boolean {
  return catalog.cohorts.some(
    (each) => each.schema === catalog.user && each.name === name && each.steps,
  );
}

export function asCohort({ name, sql }: SavedCohort): Cohort {
  return { name, steps: [{ kind: "saved", never: false, name: sql }] };
}

export function SaveForm({ draft }: { draft: Cohort }): ReactNode {
  const scope = useScope();
  const { groups } = scope.catalog;
  const [name, setName] = useState(draft.name);
  const [group, setGroup] = useState("");
  const saving = useMutation({ mutationFn: (cohort: Cohort) => save(scope, cohort, group) });
  const isCurrent = JSON.stringify(saving.variables?.steps) === JSON.stringify(draft.steps);
  return (
    <form
      className="row wrap"
      onSubmit={(event) => {
        event.preventDefault();
        saving.mutate({ name, steps: draft.steps });
      }}
    >
      <input
        aria-label="Name"
        placeholder="Name"
        required
        value={name}
        onChange={(e) => setName(e.target.value)}
      />
      {groups.length > 0 && (
        <Select
          label="Share with"
          value={group}
          options={[
            ["", "Only for me"],
            ...groups.map((each): [string, string] => [each, `Share with ${each}`]),
          ]}
          onChange={setGroup}
        />
      )}
      <Button type="submit" className="button" isPending={saving.isPending}>
        {isOwn(scope, name) ? "Replace" : "Save"}
      </Button>
      {saving.data && isCurrent && (
        <output>
          Saved. In SQL it is <code>{saving.data}</code>.
        </output>
      )}
      <span className="danger">{saving.error && <Reason error={saving.error} />}</span>
    </form>
  );
}

export function SavedList(): ReactNode {
  const scope = useScope();
  const [menu, openMenu] = useMenu();
  const removing = useMutation({ mutationFn: write });
  const bySchema = Map.groupBy(cohortsOf(scope), ({ schema }) => schema);

  function actions(saved: SavedCohort): Actions {
    const { name, schema, sql, steps } = saved;
    const remove = (question: string, statement: string) => () =>
      confirm(question) && removing.mutate([statement]);
    return {
      Edit: steps && (() => go({ draft: { name, steps } })),
      "Explore in the pivot": () => go({ page: "pivot", within: asCohort(saved) }),
      Compare: () => go({ page: "compare", cohort: asCohort(saved) }),
      "Delete…": steps && remove(`Delete ${name}?`, `DROP VIEW ${sql}`),
      "Stop sharing…":
        schema !== scope.catalog.user &&
        remove(
          `Take ${name} away from ${schema}?`,
          `SELECT shellcube.unshare(${quoteText(name)}, ${quoteText(schema)})`,
        ),
    };
  }

  return (
    <aside className="sidebar saved">
      {[...bySchema].map(([schema, cohorts]) => (
        <section key={schema}>
          <h2 className="caption">
            {schema === scope.catalog.user ? "Your cohorts" : `Shared with ${schema}`}
          </h2>
          {cohorts.map((saved) => (
            <Button
              className="item"
              key={saved.sql}
              onPress={({ target }) => openMenu(target, actions(saved))}
            >
              <span className="clip">{saved.name}</span>
            </Button>
          ))}
        </section>
      ))}
      {!bySchema.size && (
        <p className="note">Cohorts that you save, or that your groups share, are listed here.</p>
      )}
      <div className="note danger">{removing.error && <Reason error={removing.error} />}</div>
      {menu}
    </aside>
  );
}
