// Saved cohorts. Each is a view in the analyst's schema, whose comment holds its steps.
import { useMutation } from "@tanstack/react-query";
import { type ReactNode, useState } from "react";
import { Button } from "react-aria-components";
import {
  Failure,
  isFailure,
  post,
  type Reply,
  reloadCatalog,
  reloadEveryTabsCatalog,
} from "../data/api";
import { cohortsOf, type SavedCohort, type Scope, useScope } from "../data/catalog";
import { entityOf, quoteName, quoteText } from "../data/sql";
import { type Draft, go, type Note } from "../data/view";
import { type Actions, Select, useMenu } from "../parts/controls";
import { Reason } from "../parts/Outcome";
import {
  asCohort,
  copiesOf,
  editing,
  isAsSaved,
  originOf,
  ownNamed,
  queryOf,
  savedFrom,
} from "./drafts";

// PostgreSQL cuts a longer one, which could then replace another view.
const MAX_NAME_BYTES = 63;

// PostgreSQL's own words for these are about SQL that the analyst never wrote.
const REFUSALS = [
  new Failure("2BP01", "another cohort or view builds on this one", "Change or delete that first."),
  new Failure(
    "42P17",
    "a cohort can't build on itself",
    "Remove that step, or choose another name.",
  ),
];

function write(statements: string[]): Promise<Reply> {
  return post<Reply>("run", { statements, writes: true }).catch((error) => {
    throw REFUSALS.find(({ sqlstate }) => isFailure(error, sqlstate)) ?? error;
  });
}

/** The groups that have it as it is. */
function groupsWith(scope: Scope, own: SavedCohort | undefined): string[] {
  return own ? copiesOf(scope, own).flatMap((each) => (each === own ? [] : [each.schema])) : [];
}

function unshare(name: string, group: string): string {
  return `SELECT shellcube.unshare(${quoteText(name)}, ${quoteText(group)})`;
}

/** Asks before anything is replaced that the page's catalog lacks, or has as it was earlier. */
async function mayReplace(scope: Scope, name: string, group: string): Promise<boolean> {
  const lookUp = (schema: string): string =>
    `SELECT pg_get_viewdef(c.oid) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
WHERE nspname = ${quoteText(schema)} AND relname = ${quoteText(name)}`;
  const { results } = await write([scope.catalog.user, group, "public"].map(lookUp));
  // Undefined if there is none, and null for a table.
  const [own, shared, everyones] = results.map((rows) => rows[0]?.[0]);
  if (everyones !== undefined) {
    throw new Failure(
      "42P07",
      `a cohort named ${name} would take the place of the table ${name} in your SQL`,
      "Choose another name.",
    );
  }
  const known = ownNamed(scope, name);
  const questions = [
    known &&
      own &&
      own !== known.definition &&
      `Your saved cohort ${name} has changed. Replace it?`,
    shared !== undefined &&
      (!shared || shared !== own) &&
      `${group} already has another ${name}. Replace it for everyone in the group?`,
  ];
  return questions.every((question) => !question || confirm(question));
}

/** Of the analyst's own, it replaces only a view that the explorer has made. False if declined. */
async function save(scope: Scope, { name, steps }: Draft, group: string): Promise<boolean> {
  if (new Blob([name]).size > MAX_NAME_BYTES) {
    throw new Failure("42622", "the name is too long", `Use at most ${MAX_NAME_BYTES} bytes.`);
  }
  const view = `${quoteName(scope.catalog.user)}.${quoteName(name)}`;
  const id = entityOf(scope.table);
  const query = queryOf(scope, { steps });
  if (!(await mayReplace(scope, name, group))) {
    await reloadCatalog();
    return false;
  }
  const leaving = groupsWith(scope, ownNamed(scope, name)).filter(
    (each) => each !== group && confirm(`Take ${name} away from ${each}?`),
  );
  const comment = (note: Note): string =>
    `COMMENT ON VIEW ${view} IS ${quoteText(JSON.stringify(note))}`;
  const { results } = await write([
    `CREATE ${ownNamed(scope, name) ? "OR REPLACE " : ""}VIEW ${view} AS ${query}`,
    `SELECT pg_get_viewdef(${quoteText(view)}::regclass)`,
    comment({ steps }),
    // It fails if the view now reads itself.
    `SELECT count(*) FROM ${scope.table.sql} WHERE false AND ${id} IN (SELECT ${id} FROM ${view})`,
    ...(group ? [`SELECT shellcube.share(${quoteText(view)}, ${quoteText(group)})`] : []),
  ]);
  try {
    await write([comment({ steps, query, definition: `${results[1]?.[0]?.[0]}` })]);
    for (const each of leaving) await write([unshare(name, each)]);
  } finally {
    await reloadEveryTabsCatalog();
  }
  return true;
}

export function SaveForm({ draft }: { draft: Draft }): ReactNode {
  const scope = useScope();
  const { groups, user } = scope.catalog;
  const [name, setName] = useState(draft.name);
  const [chosen, setGroup] = useState<string>();
  const own = ownNamed(scope, name);
  const group = chosen ?? groupsWith(scope, own)[0] ?? "";
  const saving = useMutation({ mutationFn: (saved: Draft) => save(scope, saved, group) });
  const copies = savedFrom(scope, { ...draft, name });
  const saved = copies.find(({ schema }) => schema === (group || user));
  const others = cohortsOf(scope).filter(
    (each) => each.name === name && ![user, group].includes(each.schema) && !copies.includes(each),
  );
  return (
    <form
      className="row wrap"
      aria-busy={saving.isPending}
      onSubmit={(event) => {
        event.preventDefault();
        const isMeant =
          !own?.recipe ||
          (isAsSaved(own) && draft.origin === originOf(user, { name, steps: own.recipe.steps }));
        if (!isMeant && !confirm(`Replace your saved cohort ${name}?`)) return;
        const next = { name, steps: draft.steps, origin: originOf(user, { ...draft, name }) };
        saving.mutate(next, { onSuccess: (isSaved) => isSaved && go({ draft: next }) });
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
        {own ? "Replace" : "Save"}
      </Button>
      {saving.isPending && <output>Saving…</output>}
      {saved && !saving.isPending && (
        <output>
          Saved. In SQL it is <code>{saved.sql}</code>.
        </output>
      )}
      {own && !saved && !saving.isPending && name === draft.name && (
        <span className="muted">
          {isAsSaved(own)
            ? "This is not what is saved."
            : "The saved cohort may have other people than these steps, as after a column is renamed."}
        </span>
      )}
      {copies
        .filter(({ schema }) => ![user, group].includes(schema))
        .map(({ schema }) => (
          <span className="muted" key={schema}>
            It is still shared with {schema}.
          </span>
        ))}
      {others.map(({ schema }) => (
        <span className="muted" key={schema}>
          The cohort of this name in {schema} has other steps.
        </span>
      ))}
      <span className="danger">{saving.error && <Reason error={saving.error} />}</span>
    </form>
  );
}

export function SavedList(): ReactNode {
  const scope = useScope();
  const [menu, openMenu] = useMenu();
  const removing = useMutation({
    mutationFn: (statements: string[]) => write(statements).finally(reloadEveryTabsCatalog),
  });
  const bySchema = Map.groupBy(cohortsOf(scope), ({ schema }) => schema);

  function actions(saved: SavedCohort): Actions {
    const { name, schema, sql } = saved;
    const edit = editing(scope, saved);
    const remove =
      (question: string, ...statements: string[]) =>
      () =>
        confirm(question) && removing.mutate(statements);
    const groups = groupsWith(scope, saved);
    const also = groups.length ? `, and take it away from ${groups.join(" and ")}` : "";
    return {
      Edit: edit && (() => go(edit)),
      "Explore in the pivot": () => go({ page: "pivot", within: asCohort(saved) }),
      Compare: () => go({ page: "compare", cohort: asCohort(saved) }),
      "Delete…":
        edit &&
        schema === scope.catalog.user &&
        remove(
          `Delete ${name}${also}?`,
          `DROP VIEW ${sql}`,
          ...groups.map((group) => unshare(name, group)),
        ),
      "Stop sharing…":
        schema !== scope.catalog.user &&
        remove(
          `Take ${name} away from ${schema}? Cohorts that build on it are kept, but fail until it is shared again.`,
          unshare(name, schema),
        ),
    };
  }

  return (
    <aside className="sidebar saved" aria-busy={removing.isPending}>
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
