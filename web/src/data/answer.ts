// The answers on a page, which are all of one epoch, and read under the same rights.
import { keepPreviousData, useQuery } from "@tanstack/react-query";
import { useEffect, useSyncExternalStore } from "react";
import {
  DENIED,
  EPOCH_MOVED,
  Failure,
  isFailure,
  NO_SUCH_TABLE,
  post,
  type Reply,
  type Run,
  reloadCatalog,
  UNAVAILABLE,
} from "./api";
import { useScope } from "./catalog";
import { quoteText } from "./sql";
import { useView } from "./view";

export interface Answer<T> {
  value: T;
  /** Empty if it ran no statement. */
  epoch: string;
  moment: string;
  /** They give the same figures in any session. */
  statements: string[];
  /** The gateway's reason, if it has given NULL in place of any figure. */
  masking: string | undefined;
  milliseconds: number;
}

export interface Asked<T> {
  /** While it is being fetched, the last question's. */
  data: Answer<T> | undefined;
  error: Error | null;
  isFetching: boolean;
  isOfLastQuestion: boolean;
  /** The page has moved to another epoch, so `data` mustn't be seen. */
  isOutdated: boolean;
}

/** Empty after a refusal or an outage, since no figure is then known to hold. */
let pageMoment = "";
let lastAnswersMoment = "";
const listeners = new Set<() => void>();

function subscribe(listener: () => void): () => void {
  listeners.add(listener);
  return () => listeners.delete(listener);
}

function moveTo(moment: string): void {
  pageMoment = moment;
  for (const listener of listeners) listener();
}

type Ask<T> = (run: Run) => Promise<T>;

async function fetchAnswer<T>(
  ask: Ask<T>,
  release: string | undefined,
  signal: AbortSignal,
): Promise<Answer<T>> {
  const [began, momentBefore] = [performance.now(), pageMoment];
  const moved = new Failure(EPOCH_MOVED, "the facts keep changing while this view is read");
  const answer = {
    epoch: "",
    moment: "",
    statements: release ? [`SET shellcube.release = ${quoteText(release)}`] : [],
    masking: undefined as string | undefined,
  };
  const value = await ask(async (statements) => {
    const reply = await post<Reply>("run", { statements, release }, signal).catch((error) => {
      if (
        !signal.aborted &&
        [DENIED, NO_SUCH_TABLE, UNAVAILABLE].some((code) => isFailure(error, code))
      )
        moveTo("");
      throw error;
    });
    answer.epoch ||= reply.epoch;
    answer.moment ||= reply.moment;
    if (reply.epoch !== answer.epoch || reply.moment !== answer.moment) throw moved;
    answer.statements.push(...statements);
    const [notice] = reply.notices;
    answer.masking ??= notice && `${notice}, as are totals that may include them`;
    return reply.results;
  });
  signal.throwIfAborted();
  if (answer.epoch) {
    // A quicker answer has overtaken it. Otherwise a lower one is only another gateway's.
    if (pageMoment !== momentBefore && BigInt(answer.moment) < BigInt(pageMoment)) throw moved;
    // A name may now stand for another column.
    if (lastAnswersMoment && lastAnswersMoment !== answer.moment) void reloadCatalog();
    lastAnswersMoment = answer.moment;
    moveTo(answer.moment);
  }
  return { ...answer, value, milliseconds: performance.now() - began };
}

/**
 * Calls `ask` whenever `key` or the catalog changes, or another answer brings a new epoch, and
 * cancels the statements of the call before. All that one call runs is of one epoch: if a load comes
 * between two of its requests, it starts again.
 */
export function useAnswer<T>(key: unknown[], ask: Ask<T>): Asked<T> {
  const { release, table } = useView();
  const { catalog } = useScope();
  const moment = useSyncExternalStore(subscribe, () => pageMoment);
  const { data, error, isFetching, isPlaceholderData, refetch } = useQuery({
    queryKey: [...key, table, release, catalog.edition],
    placeholderData: keepPreviousData,
    queryFn: ({ signal }) => fetchAnswer(ask, release, signal),
  });
  const isOutdated = !error && !!data?.epoch && data.moment !== moment;
  useEffect(() => {
    if (isOutdated && !isFetching) void refetch({ cancelRefetch: false });
  }, [isOutdated, isFetching, refetch]);
  return {
    data: error ? undefined : data,
    error,
    isFetching: isFetching || isOutdated,
    isOfLastQuestion: isPlaceholderData,
    isOutdated,
  };
}

/** Undefined unless it may be seen. */
export function shownOf<T>({ data, isOutdated }: Asked<T>): T | undefined {
  return isOutdated ? undefined : data?.value;
}
