// A view as a spreadsheet. Its cells are typed, so that no label is taken for a formula, a number or
// a date, as it would be in CSV.
import type { Answer } from "./answer";
import { Failure, TOO_LARGE } from "./api";
import { percentPlaces } from "./format";

export type SheetCell = string | number | null | { value: number; format: string };
export type Sheet = SheetCell[][];

const MAX_COLUMNS = 16384;
const MAX_TEXT = 32767;
// A spreadsheet would round a number that has more, so that is given as text.
const MAX_DIGITS = 15;

/** For a value of which every digit counts. */
export function exactCell(text: string): SheetCell {
  const digits = text.replace(/\D/g, "").replace(/^0+|0+$/g, "");
  return digits.length > MAX_DIGITS ? text : numberCell(text);
}

export function numberCell(value: string | number, isPercent = false): SheetCell {
  const number = Number(value);
  // The page shows two places.
  const places = /^-?\d+$/.test(`${value}`) ? 0 : 2;
  if (!(Math.abs(number) < 10 ** (MAX_DIGITS - places))) return `${value}`;
  return isPercent ? { value: number, format: `0.${"0".repeat(percentPlaces(number))}%` } : number;
}

export function countCell(count: string | null = null): SheetCell {
  return count === null ? "masked" : numberCell(count);
}

/** The writer would leave out characters that XML can't hold, and U+FFFD. */
function spelledOut(text: string): string {
  return text.replace(
    /[^\P{Cc}\t\n]|[\ufffd\p{Noncharacter_Code_Point}]|<(?=U\+[\dA-F]{4}>)/gu,
    (sign) => `<U+${sign.codePointAt(0)?.toString(16).toUpperCase().padStart(4, "0")}>`,
  );
}

export async function download(name: string, sheet: Sheet, answer: Answer<unknown>): Promise<void> {
  const width = sheet[0]?.length ?? 0;
  if (width > MAX_COLUMNS) {
    throw new Failure(TOO_LARGE, `a spreadsheet takes at most ${MAX_COLUMNS} columns`);
  }
  const about = [
    ["Epoch", answer.epoch],
    ["Link", location.href],
    ...(answer.masking ? [["Masking", answer.masking]] : []),
    ...answer.statements.map((sql) => ["SQL", sql]),
  ].map((row) =>
    row.flatMap((text) => spelledOut(text).match(new RegExp(`.{1,${MAX_TEXT}}`, "gs")) ?? []),
  );
  const { default: write } = await import("write-excel-file/universal-single-thread");
  const blob = await write([
    {
      sheet: "Figures",
      data: sheet.map((row) =>
        row.map((cell) => (typeof cell === "string" ? spelledOut(cell) : cell)),
      ),
      columns: Array(width).fill({ width: 18 }),
      stickyRowsCount: 1,
    },
    { sheet: "Source", data: about },
  ]).toBlob();
  const link = document.createElement("a");
  link.href = URL.createObjectURL(blob);
  link.download = `${name}-epoch-${answer.epoch}.xlsx`;
  link.click();
  URL.revokeObjectURL(link.href);
}
