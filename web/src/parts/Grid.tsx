// A grid that draws only the cells in sight. Its heading rows and first column stay in place.
// biome-ignore-all lint/a11y/useSemanticElements: a table's own elements can't be placed freely.
// biome-ignore-all lint/a11y/useFocusableInteractive: the grid has the focus, and names its cell.
// biome-ignore-all lint/a11y/useKeyWithClickEvents: the grid takes the keys for its cells.
import { useVirtualizer } from "@tanstack/react-virtual";
import { ChevronRight } from "lucide-react";
import {
  type CSSProperties,
  type KeyboardEvent,
  type ReactNode,
  useCallback,
  useId,
  useRef,
  useState,
} from "react";
import { type Actions, useMenu } from "./controls";

export interface Cell {
  text: string;
  /** Drawn after the text. */
  mark?: ReactNode;
  hint?: string;
  className?: string;
  style?: CSSProperties;
  branch?: { isOpen: boolean; toggle: () => void };
  actions?: () => Actions;
}

interface GridProps {
  label: string;
  headings: number;
  /** Below the headings. */
  rows: number;
  /** After the first. */
  columns: number;
  firstWidth: number;
  width: number;
  /** Headings have negative rows, and the first column is -1. */
  cell: (row: number, column: number) => Cell;
}

const HEIGHT = 30;

function clamp(value: number, least: number, most: number): number {
  return Math.max(least, Math.min(value, most));
}

export function Grid(props: GridProps): ReactNode {
  const { headings, rows, columns, firstWidth, width, cell } = props;
  const id = useId();
  const scroller = useRef<HTMLDivElement>(null);
  const [menu, openMenu] = useMenu();
  const [wanted, setWanted] = useState({ row: 0, column: -1 });
  const active = {
    row: Math.min(wanted.row, rows - 1),
    column: Math.min(wanted.column, columns - 1),
  };
  const along = (count: number, size: number, fixed: number) => ({
    count,
    getScrollElement: () => scroller.current,
    estimateSize: () => size,
    paddingStart: fixed,
    scrollPaddingStart: fixed,
    overscan: 4,
  });
  const down = useVirtualizer(along(rows, HEIGHT, headings * HEIGHT));
  const across = useVirtualizer({
    ...along(columns, width, firstWidth),
    horizontal: true,
    // A new function has the columns measured again.
    getItemKey: useCallback((column: number) => column * width, [width]),
  });

  const idOf = (row: number, column: number): string => `${id}${row}:${column}`;
  const act = (row: number, column: number): void => {
    setWanted({ row, column });
    openMenu(document.getElementById(idOf(row, column)), cell(row, column).actions?.() ?? {});
  };

  function move(byRows: number, byColumns: number): void {
    const row = clamp(active.row + byRows, -headings, rows - 1);
    const column = clamp(active.column + byColumns, -1, columns - 1);
    setWanted({ row, column });
    down.scrollToIndex(Math.max(row, 0));
    across.scrollToIndex(Math.max(column, 0));
  }

  function onKeyDown(event: KeyboardEvent): void {
    const page = Math.floor(event.currentTarget.clientHeight / HEIGHT) - headings;
    const toEdge = (far: number) => () => move(event.ctrlKey ? far : 0, far);
    const keys: Record<string, () => void> = {
      ArrowUp: () => move(-1, 0),
      ArrowDown: () => move(1, 0),
      ArrowLeft: () => move(0, -1),
      ArrowRight: () => move(0, 1),
      PageUp: () => move(-page, 0),
      PageDown: () => move(page, 0),
      Home: toEdge(-Infinity),
      End: toEdge(Infinity),
      Enter: () => act(active.row, active.column),
      " ": () => cell(active.row, active.column).branch?.toggle(),
    };
    const respond = keys[event.key];
    if (!respond || event.altKey || event.metaKey) return;
    event.preventDefault();
    respond();
  }

  function drawCell(row: number, column: number, place: CSSProperties): ReactNode {
    const { text, mark, hint, className = "", style, branch, actions } = cell(row, column);
    const isActive = row === active.row && column === active.column;
    const access = {
      role: row < 0 ? "columnheader" : column < 0 ? "rowheader" : "gridcell",
      "aria-colindex": column + 2,
      "aria-expanded": branch?.isOpen,
      "aria-haspopup": actions && true,
      onClick: () => act(row, column),
    };
    return (
      <div
        key={column}
        id={idOf(row, column)}
        className={`cell ${className} ${column < 0 ? "first" : ""} ${isActive ? "active" : ""}`}
        style={{ ...place, ...style }}
        title={hint ?? text}
        {...access}
      >
        {branch && (
          <button
            type="button"
            className="icon twisty"
            tabIndex={-1}
            aria-label={`${branch.isOpen ? "Collapse" : "Expand"} ${text}`}
            onClick={(event) => {
              event.stopPropagation();
              scroller.current?.focus();
              setWanted({ row, column });
              branch.toggle();
            }}
          >
            <ChevronRight />
          </button>
        )}
        <span className="clip">{text}</span>
        {mark}
      </div>
    );
  }

  const drawRow = (row: number): ReactNode => (
    <div
      key={row}
      role="row"
      className="line"
      aria-rowindex={headings + row + 1}
      style={{ top: (headings + row) * HEIGHT, height: HEIGHT }}
    >
      {drawCell(row, -1, { width: firstWidth })}
      {across
        .getVirtualItems()
        .map(({ index, start }) => drawCell(row, index, { left: start, width }))}
    </div>
  );

  return (
    <>
      <div
        ref={scroller}
        className={menu ? "grid asking" : "grid"}
        role="grid"
        tabIndex={0}
        aria-label={props.label}
        aria-rowcount={headings + rows}
        aria-colcount={columns + 1}
        aria-activedescendant={idOf(active.row, active.column)}
        onKeyDown={onKeyDown}
      >
        <div
          className="sheet"
          style={{ height: down.getTotalSize(), width: across.getTotalSize() }}
        >
          <div className="headings" style={{ height: headings * HEIGHT }}>
            {Array.from({ length: headings }, (_, place) => drawRow(place - headings))}
          </div>
          {down.getVirtualItems().map(({ index }) => drawRow(index))}
        </div>
      </div>
      {menu}
    </>
  );
}
