// Two cohorts side by side on every dimension, with the largest differences first.
import { Users } from "lucide-react";
import type { ReactNode } from "react";
import { useAnswer } from "../data/answer";
import type { Row } from "../data/api";
import { cohortsOf, useScope } from "../data/catalog";
import { counted, formatCount, formatNumber, labelOf } from "../data/format";
import { isNearEarlierStep, LEAST, onlyValue } from "../data/masking";
import { entityOf, quoteText, stepsSql, where } from "../data/sql";
import { type Cohort, go, linkTo, useView } from "../data/view";
import { countCell, numberCell, type Sheet } from "../data/workbook";
import { Select } from "../parts/controls";
import { type Cell, Grid } from "../parts/Grid";
import { Message, Outcome } from "../parts/Outcome";
import { asCohort, linked } from "./drafts";

const HEADINGS = [
  "Member",
  "Level",
  "People in A",
  "Share of A",
  "People in B",
  "Share of B",
  "Std. difference",
];
// By custom, groups that differ by less are taken to be balanced.
const NOTABLE = 0.1;

interface Comparison {
  sizes: (string | null)[];
  /** In the order of HEADINGS. */
  rows: Row[];
}

function toSheet({ rows }: Comparison): Sheet {
  const figure = (text: string | null = null, isPercent = true) =>
    text && numberCell(text, isPercent);
  return [
    HEADINGS,
    ...rows.map(([member = null, level = null, a, shareOfA, b, shareOfB, difference]) => [
      ...[labelOf(member), level, countCell(a), figure(shareOfA)],
      ...[countCell(b), figure(shareOfB), figure(difference, false)],
    ]),
  ];
}

function Differences({ sizes, rows, isMasked }: Comparison & { isMasked: boolean }): ReactNode {
  const { table } = useScope();
  if (sizes.includes("0")) {
    return (
      <Message title={`Cohort ${sizes[0] === "0" ? "A" : "B"} is empty`}>
        <p>Nobody whose facts you may read is in it.</p>
      </Message>
    );
  }
  function cell(down: number, across: number): Cell {
    const place = across + 1;
    const className = place > 1 ? "number" : "";
    const row = rows[down];
    if (!row) return { text: HEADINGS[place] ?? "", className };
    const text = row[place] ?? null;
    const difference = Number(row[HEADINGS.length - 1]);
    if (place === HEADINGS.length) {
      const width = `${Math.min(Math.abs(difference), 1) * 45}%`;
      return {
        text: "",
        className: "balance",
        mark: <i className={difference < 0 ? "less" : "more"} style={{ width }} />,
      };
    }
    if (place < 2) return { text: labelOf(text), className: place ? "muted" : "" };
    if (text === null) return { text: formatCount(text), className: "number masked" };
    if (place < HEADINGS.length - 1)
      return { text: formatNumber(text, place % 2 ? "percent" : "whole"), className };
    const weight = Math.abs(difference) < NOTABLE ? "muted" : "strong";
    return {
      text: formatNumber(text, "difference", true),
      hint: text,
      className: `number ${weight}`,
    };
  }
  return (
    <>
      <p className="note">
        A has <b>{counted(sizes[0], table.size)}</b>, and B has{" "}
        <b>{counted(sizes[1], table.size)}</b>. A person counts for each member that any of their
        facts has.{isMasked && " Levels that have a member of too few people are left out."}
      </p>
      <Grid
        label="Comparison"
        headings={1}
        rows={rows.length}
        columns={HEADINGS.length}
        firstWidth={210}
        width={160}
        cell={cell}
      />
    </>
  );
}

/** Without `other`, against everyone else. */
function Compared({ cohort, other }: { cohort: Cohort; other: Cohort | undefined }): ReactNode {
  const scope = useScope();
  const { table } = scope;
  const asked = useAnswer(
    ["compare", cohort.steps, other?.steps],
    async (run): Promise<Comparison> => {
      const test = ({ steps }: Cohort): string => stepsSql(scope, steps).join("\n  AND ") || "true";
      const tests = [test(cohort), other ? test(other) : `NOT (${test(cohort)})`];
      const size = (...conditions: string[]): string =>
        `SELECT count(DISTINCT ${entityOf(table)}) FROM ${table.sql}${where(conditions)}`;
      const [rows = [], a, b, least] = await run([
        `SELECT member, level, people_a, share_a, people_b, share_b, difference
FROM shellcube.compare(${[table.name, ...tests.slice(0, other ? 2 : 1)].map(quoteText).join(",\n  ")})`,
        ...tests.map((each) => size(each)),
        LEAST,
      ]);
      const sizes = [a, b].map(onlyValue);
      const masked = { rows: [], sizes: [null, null] };
      if (onlyValue(least) === "0") return { rows, sizes };
      for (const each of [cohort, other]) {
        if (each && (await isNearEarlierStep(run, scope, each.steps))) return masked;
      }
      // Everyone's number is no secret, so either size would give the other away.
      if (!other) return sizes.includes(null) ? masked : { rows, sizes };
      const apart = await run(tests.map((each, place) => size(each, `NOT (${tests[1 - place]})`)));
      return apart.some(onlyValue) ? { rows, sizes } : masked;
    },
  );
  return (
    <Outcome name="comparison" asked={asked} sheet={toSheet}>
      {(comparison) => <Differences {...comparison} isMasked={!!asked.data?.masking} />}
    </Outcome>
  );
}

interface ChooserProps {
  label: string;
  nothing: string;
  value: Cohort | undefined;
  onChange: (cohort: Cohort | undefined) => void;
}

function Chooser({ label, nothing, value, onChange }: ChooserProps): ReactNode {
  const scope = useScope();
  const { draft } = useView();
  const keyOf = (cohort?: Cohort): string => JSON.stringify(cohort?.steps) ?? "";
  const entry = (text: string, cohort?: Cohort) => [keyOf(cohort), { text, cohort }] as const;
  const choices = new Map([
    entry(nothing),
    ...[value, linked(scope, draft)].flatMap((cohort) =>
      cohort?.steps.length ? [entry("Unsaved cohort", cohort)] : [],
    ),
    ...cohortsOf(scope).map((saved) => entry(saved.sql, asCohort(saved))),
  ]);
  return (
    <>
      <b>{label}</b>
      <Select
        label={label}
        value={keyOf(value)}
        options={[...choices].map(([key, { text }]) => [key, text])}
        onChange={(key) => onChange(choices.get(key)?.cohort)}
      />
    </>
  );
}

export function ComparePage(): ReactNode {
  const { cohort, other } = useView();
  return (
    <main>
      <div className="bar toolbar">
        <Chooser
          label="Cohort A"
          nothing="Choose a cohort"
          value={cohort}
          onChange={(cohort) => go({ cohort })}
        />
        <Chooser
          label="Cohort B"
          nothing="Everyone else"
          value={other}
          onChange={(other) => go({ other })}
        />
      </div>
      {cohort ? (
        <Compared cohort={cohort} other={other} />
      ) : (
        <Message title="See what sets a cohort apart" icon={<Users />}>
          <p>
            Choose two cohorts to compare on every dimension, with the largest differences first.
          </p>
          <a className="button" href={linkTo({ page: "cohorts" })}>
            Build a cohort
          </a>
        </Message>
      )}
    </main>
  );
}
