// The frame around the pages: who is signed in, and which table and release they read.
import { useMutation, useQuery } from "@tanstack/react-query";
import { Lock, LogOut, Unlink } from "lucide-react";
import { type ReactNode, useEffect, useMemo } from "react";
import { Button } from "react-aria-components";
import { CohortPage } from "./cohorts/CohortPage";
import { ComparePage } from "./cohorts/ComparePage";
import { CATALOG_KEY, isFailure, NOT_SIGNED_IN, post } from "./data/api";
import { type Catalog, fetchCatalog, ScopeContext } from "./data/catalog";
import { upToDate } from "./data/renames";
import { currentView, emptyView, go, linkTo, useLinkedView, useView, type View } from "./data/view";
import { DictionaryPage } from "./dictionary/DictionaryPage";
import { Select } from "./parts/controls";
import { Failed, Message, Reason, TryAgain, Waiting } from "./parts/Outcome";
import { PivotPage } from "./pivot/PivotPage";
import { SignIn } from "./SignIn";

const PAGES: Record<View["page"], [string, () => ReactNode]> = {
  pivot: ["Pivot", PivotPage],
  cohorts: ["Cohorts", CohortPage],
  compare: ["Compare", ComparePage],
  dictionary: ["Dictionary", DictionaryPage],
};

function Header({ catalog }: { catalog: Catalog }): ReactNode {
  const { page, table = "", release } = useView();
  // Loading the page again leaves nothing of this analyst's in its memory.
  const signOut = useMutation({
    mutationFn: () => post("sign-out", {}).then(() => location.assign(".")),
  });
  return (
    <header className="bar top">
      <a className="row brand" href={linkTo({ ...emptyView, table })}>
        <img src="icon.svg" alt="" width="22" /> Shellcube
      </a>
      <nav className="grow">
        {Object.entries(PAGES).map(([name, [title]]) => (
          <a
            className="tab"
            key={name}
            href={linkTo({ page: name as View["page"] })}
            aria-current={name === page && "page"}
          >
            {title}
          </a>
        ))}
      </nav>
      <Select
        label="Table"
        value={table}
        options={catalog.tables.map(({ name }) => [name, name])}
        onChange={(name) => go({ ...emptyView, page, release, table: name })}
      />
      <Select
        label="Release"
        value={release ?? ""}
        options={[
          ["", "Latest epoch"],
          ...catalog.releases.map((name): [string, string] => [name, `Release ${name}`]),
        ]}
        onChange={(name) => go({ release: name || undefined })}
      />
      <span className="danger">{signOut.error && <Reason error={signOut.error} />}</span>
      <Button className="button quiet" onPress={() => signOut.mutate()}>
        <LogOut /> Sign out {catalog.user}
      </Button>
    </header>
  );
}

function Body({ catalog }: { catalog: Catalog }): ReactNode {
  const view = useLinkedView();
  const table = catalog.tables.find(({ name }) => name === view?.table);
  const scope = useMemo(() => table && { catalog, table }, [catalog, table]);
  // A link must name its table, since another analyst's first may differ.
  const first = view && !view.table && catalog.tables[0]?.name;
  useEffect(() => {
    if (first) location.replace(linkTo({ table: first }));
  }, [first]);

  const present = view && upToDate(catalog, view);
  useEffect(() => {
    const now = view && currentView();
    const link = now && linkTo(upToDate(catalog, now));
    if (link && link !== linkTo({})) location.replace(link);
  }, [catalog, view]);

  const isRenamed =
    view && JSON.stringify({ ...present, keys: view.keys }) !== JSON.stringify(view);
  if (first || isRenamed) return null;
  if (!view) {
    return (
      <Message title="This link is damaged" icon={<Unlink />}>
        <p>
          Part of it may have been lost when it was copied. Choose a page above to start afresh.
        </p>
      </Message>
    );
  }
  if (!scope) {
    return (
      <Message title="You may not see this" icon={<Lock className="danger" />}>
        <p role="alert">
          {view.table ? `The table “${view.table}” doesn't exist or isn't` : "No table is"} granted
          to you. Ask the cluster's operator.
        </p>
        <TryAgain />
      </Message>
    );
  }
  const [, Page] = PAGES[view.page];
  return (
    <ScopeContext value={scope}>
      <Page key={view.table} />
    </ScopeContext>
  );
}

export function App(): ReactNode {
  const { data, error } = useQuery({ queryKey: CATALOG_KEY, queryFn: fetchCatalog });
  if (isFailure(error, NOT_SIGNED_IN)) return <SignIn hasEnded={!!data} />;
  if (!data) return error ? <Failed error={error} /> : <Waiting />;
  return (
    <>
      <Header catalog={data} />
      <div className="body">
        <Body catalog={data} />
      </div>
    </>
  );
}
