// Requests to the explorer's server, which runs SQL as the analyst who has signed in.
import {
  keepPreviousData,
  QueryCache,
  QueryClient,
  type UseQueryResult,
  useQuery,
} from "@tanstack/react-query";
import { useView } from "./view";

export type Row = (string | null)[];

export const NOT_SIGNED_IN = "28000";
export const DENIED = "42501";
export const TOO_LARGE = "54000";
export const UNAVAILABLE = "08006";
const EPOCH_MOVED = "40001";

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
  results: Row[][];
  notices: string[];
}

export const CATALOG_KEY = ["catalog"];

export function reloadCatalog(): Promise<void> {
  return client.invalidateQueries({ queryKey: CATALOG_KEY });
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
      const rightsChanged = isFailure(error, DENIED) || isFailure(error, NOT_SIGNED_IN);
      if (rightsChanged && query.queryKey !== CATALOG_KEY) void reloadCatalog();
    },
  }),
});

/** Gives each statement's rows. */
export type Run = (statements: string[]) => Promise<Row[][]>;

export interface Answer<T> {
  value: T;
  epoch: string;
  statements: string[];
  /** The gateway's reason, if it has given NULL in place of any figure. */
  masking: string | undefined;
  milliseconds: number;
}

export type Asked<T> = UseQueryResult<Answer<T>>;

/**
 * Calls `ask` whenever `key` changes, and cancels the statements of the call before. All that one
 * call runs is of one epoch: if a load comes between two of its requests, it starts again.
 */
export function useAnswer<T>(key: unknown[], ask: (run: Run) => Promise<T>): Asked<T> {
  const { release, table } = useView();
  return useQuery({
    queryKey: [...key, table, release],
    placeholderData: keepPreviousData,
    async queryFn({ signal }): Promise<Answer<T>> {
      const began = performance.now();
      const answer = {
        epoch: "",
        statements: [] as string[],
        masking: undefined as string | undefined,
      };
      const value = await ask(async (statements) => {
        const reply = await post<Reply>("run", { statements, release }, signal);
        answer.epoch ||= reply.epoch;
        if (reply.epoch !== answer.epoch) {
          throw new Failure(EPOCH_MOVED, "the facts keep changing while this view is read");
        }
        answer.statements.push(...statements);
        const [notice] = reply.notices;
        answer.masking ??= notice && `${notice}, as are totals that may include them`;
        return reply.results;
      });
      return { ...answer, value, milliseconds: performance.now() - began };
    },
  });
}
