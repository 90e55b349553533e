// Requests to the explorer's server, which runs SQL as the analyst who has signed in.
import { QueryCache, QueryClient } from "@tanstack/react-query";

export type Row = (string | null)[];

export const INVALID = "22023";
export const NOT_SIGNED_IN = "28000";
export const DENIED = "42501";
export const NO_SUCH_TABLE = "42P01";
const NO_SUCH_COLUMN = "42703";
export const TOO_LARGE = "54000";
export const UNAVAILABLE = "08006";
export const EPOCH_MOVED = "40001";

export class Failure extends Error {
  constructor(
    readonly sqlstate: string,
    cause: string,
    readonly remedy: string = "",
  ) {
    super(cause);
  }
}

export function isFailure(error: unknown, sqlstate: string): boolean {
  return error instanceof Failure && error.sqlstate === sqlstate;
}

export async function post<T>(call: string, body: object, signal?: AbortSignal): Promise<T> {
  const response = await fetch(`api/${call}`, {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify(body),
    signal,
  }).catch(() => {
    throw new Failure(UNAVAILABLE, "the explorer's server doesn't answer", "Check your network.");
  });
  if (response.ok) return response.json();
  const { sqlstate, cause, remedy } = await response
    .json()
    .catch(() => ({ sqlstate: "", cause: response.statusText }));
  throw new Failure(sqlstate, cause, remedy);
}

export interface Reply {
  epoch: string;
  /** It rises with the latest epoch and with each change of rights, which reach a release too. */
  moment: string;
  results: Row[][];
  notices: string[];
}

export const CATALOG_KEY = ["catalog"];

export function reloadCatalog(): Promise<void> {
  return client.invalidateQueries({ queryKey: CATALOG_KEY });
}

const otherTabs = new BroadcastChannel("catalog");
otherTabs.onmessage = reloadCatalog;

/** After this tab has changed a saved cohort. */
export function reloadEveryTabsCatalog(): Promise<void> {
  otherTabs.postMessage(null);
  return reloadCatalog();
}

// No answer outlives its view, so Back can't show what has since been revoked or withdrawn.
export const client: QueryClient = new QueryClient({
  defaultOptions: {
    queries: {
      gcTime: 0,
      networkMode: "always",
      refetchOnWindowFocus: false,
      structuralSharing: false,
      retry: (failures, error) => failures < 3 && isFailure(error, EPOCH_MOVED),
      retryDelay: 0,
    },
    mutations: { gcTime: 0, networkMode: "always" },
  },
  queryCache: new QueryCache({
    onError(error, query) {
      const isStale = [DENIED, NOT_SIGNED_IN, NO_SUCH_TABLE, NO_SUCH_COLUMN].some((code) =>
        isFailure(error, code),
      );
      if (isStale && query.queryKey !== CATALOG_KEY) void reloadCatalog();
    },
  }),
});

/** Gives each statement's rows. */
export type Run = (statements: string[]) => Promise<Row[][]>;
