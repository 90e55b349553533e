// The facts behind a cell or a total.
import type { ReactNode } from "react";
import { useAnswer } from "../data/answer";
import type { Row } from "../data/api";
import {
  type Column,
  isDouble,
  isNumeric,
  isTimestamp,
  named,
  toMember,
  useScope,
} from "../data/catalog";
import { formatNumber, TIME_LENGTH } from "../data/format";
import { where } from "../data/sql";
import { exactCell, numberCell, type Sheet } from "../data/workbook";
import { Window } from "../parts/controls";
import { type Cell, Grid } from "../parts/Grid";
import { Outcome } from "../parts/Outcome";

const MOST_SHOWN = 500;

export interface Slice {
  title: string;
  conditions: string[];
  /** The columns to put before the rest. */
  first: string[];
}

interface Found {
  columns: Column[];
  rows: Row[];
  count: number;
}

function toSheet({ columns, rows }: Found): Sheet {
  const typed = (row: Row) => (column: Column, place: number) => {
    const text = toMember(column, row[place]);
    if (text === null || !isNumeric(column)) return text;
    return isDouble(column) ? numberCell(text) : exactCell(text);
  };
  return [columns.map(({ name }) => name), ...rows.map((row) => columns.map(typed(row)))];
}

function FactGrid({ columns, rows, count }: Found): ReactNode {
  function cell(down: number, across: number): Cell {
    const column = columns[across + 1];
    if (!column) return { text: "" };
    const className = column.role === "measure" ? "number" : "";
    if (down < 0)
      return { text: column.name, hint: `${column.name}\n${column.description}`, className };
    return { text: toMember(column, rows[down]?.[across + 1]) ?? "", className };
  }
  return (
    <>
      <p className="note">
        {formatNumber(rows.length)} of {formatNumber(count)} facts.
        {rows.length < count &&
          " For all of them, give the SQL without its LIMIT to shellcube export."}
      </p>
      <Grid
        label="Facts"
        headings={1}
        rows={rows.length}
        columns={columns.length - 1}
        firstWidth={140}
        width={columns.some(isTimestamp) ? 8 * TIME_LENGTH + 16 : 150}
        cell={cell}
      />
    </>
  );
}

export function Facts({ slice, onClose }: { slice: Slice; onClose: () => void }): ReactNode {
  const { table } = useScope();
  const asked = useAnswer(["facts", slice], async (run): Promise<Found> => {
    const first = slice.first.map((name) => named(table.columns, name));
    const columns = [...new Set([table.entity ?? [], first, table.columns].flat())];
    const source = `FROM ${table.sql}${where(slice.conditions)}`;
    const [rows = [], counts] = await run([
      `SELECT ${columns.map(({ sql }) => sql).join(", ")}\n${source}\nLIMIT ${MOST_SHOWN}`,
      `SELECT count(*) ${source}`,
    ]);
    return { columns, rows, count: Number(counts?.[0]?.[0]) };
  });
  return (
    <Window title={`The facts behind ${slice.title}`} onClose={onClose}>
      <Outcome name={`${table.name}-facts`} asked={asked} sheet={toSheet}>
        {(found) => <FactGrid {...found} />}
      </Outcome>
    </Window>
  );
}
