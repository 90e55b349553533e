// The table's fields, and a search of them and of all their members.
import { Plus } from "lucide-react";
import { type ReactNode, useMemo, useRef, useState } from "react";
import {
  Button,
  Collection,
  Dialog,
  DialogTrigger,
  Header,
  ListBoxItem,
  ListBoxSection,
  Popover,
} from "react-aria-components";
import { shownOf, useAnswer } from "../data/answer";
import { type Column, type Measure, type Table, useScope } from "../data/catalog";
import { counted, formatNumber, labelOf, titleOf } from "../data/format";
import type { Member } from "../data/view";
import { SearchList } from "../parts/SearchList";
import { type Coverage, fetchCoverage, findMembers, MOST_FOUND } from "./queries";

export type Found =
  | { kind: "level" | "number"; column: Column }
  | { kind: "member"; column: Column; member: Member }
  | { kind: "measure"; measure: Measure };

interface Item {
  id: string;
  text: string;
  detail: string;
  depth?: number;
  found: Found;
}

interface Section {
  id: string;
  title: string;
  items: Item[];
}

// Each takes a scan.
const MOST_COVERED = 5;

function fieldsMatching(table: Table, kinds: Found["kind"][], text: string): Section[] {
  const words = text.toLowerCase().split(/[\s_]+/);
  const matches = (...texts: string[]): boolean =>
    words.every((word) => texts.some((each) => each.toLowerCase().includes(word)));
  const item = (found: Found, field: Column | Measure, depth?: number): Item => ({
    id: `${found.kind} ${field.name}`,
    text: titleOf(field),
    detail: field.description,
    depth,
    found,
  });
  const section = (title: string, about: string, items: Item[]): Section => ({
    id: title,
    title,
    items: items.filter(
      (each) => kinds.includes(each.found.kind) && matches(about, each.text, each.detail),
    ),
  });
  const numbers = table.columns.filter((column) => column.role === "measure");
  const measures = table.measures.filter(({ of }) => !of || !kinds.includes("number"));
  const sections = [
    ...table.dimensions.map(({ name, description, levels }) =>
      section(
        name,
        `${name} ${description}`,
        levels.map((column, depth) => item({ kind: "level", column }, column, depth)),
      ),
    ),
    section("Measures", "", [
      ...measures.map((measure) => item({ kind: "measure", measure }, measure)),
      ...numbers.map((column) => item({ kind: "number", column }, column)),
    ]),
  ];
  // Enter takes the first, so a name that is typed whole must come before those that hold it.
  const rank = ({ text: name }: Item): number =>
    !text || name.toLowerCase() === text.toLowerCase() ? 0 : matches(name) ? 1 : 2;
  const best = ({ items }: Section): number => Math.min(...items.map(rank));
  for (const { items } of sections) items.sort((a, b) => rank(a) - rank(b));
  return sections.filter(({ items }) => items.length).sort((a, b) => best(a) - best(b));
}

function describeCoverage(table: Table, { size, missing }: Coverage): string {
  const gaps = missing === undefined ? "" : ` · ${formatNumber(missing, "percent")} missing`;
  return counted(size, table.size) + gaps;
}

interface FinderProps {
  label: string;
  kinds: Found["kind"][];
  takesFocus?: boolean;
  onPick: (found: Found, anchor: Element | null) => void;
}

export function Finder({ label, kinds, takesFocus = false, onPick }: FinderProps): ReactNode {
  const { table } = useScope();
  const box = useRef<HTMLDivElement>(null);
  const [typed, setTyped] = useState("");
  const text = typed.trim();
  const fields = useMemo(() => fieldsMatching(table, kinds, text), [table, kinds, text]);

  const sought = kinds.includes("member") ? text : "";
  const members = useAnswer(["find", table.name, sought], (run) => findMembers(run, table, sought));
  const covered = fields
    .flatMap(({ items }) => items.flatMap(({ found }) => ("column" in found ? [found.column] : [])))
    .slice(0, text ? MOST_COVERED : 0);
  const coverage = useAnswer(["coverage", table.name, covered], (run) =>
    fetchCoverage(run, table, covered),
  );

  const found = members.isOfLastQuestion ? undefined : shownOf(members);
  const sections = useMemo(() => {
    const items = (found ?? []).map(
      ({ level, member, size }): Item => ({
        id: JSON.stringify([level.name, member]),
        text: labelOf(member),
        detail: `${level.name} · ${counted(size, table.size)}`,
        found: { kind: "member", column: level, member },
      }),
    );
    const title = items.length < MOST_FOUND ? "Members" : "Some members: type more";
    return items.length ? [...fields, { id: "Members", title, items }] : fields;
  }, [table, fields, found]);

  function pick(id: string | number): void {
    const item = sections.flatMap(({ items }) => items).find((each) => each.id === id);
    const anchor = box.current?.querySelector(`[data-key="${CSS.escape(`${id}`)}"]`);
    if (item) onPick(item.found, anchor ?? null);
  }

  function drawItem({ text: name, detail, depth = 0, found }: Item): ReactNode {
    const known =
      found.kind !== "member" && "column" in found && shownOf(coverage)?.get(found.column.name);
    return (
      <ListBoxItem className="item stacked" textValue={name}>
        <span className="clip" title={detail} style={{ paddingLeft: text ? 0 : depth * 12 }}>
          {name}
        </span>
        {text && <small className="clip">{known ? describeCoverage(table, known) : detail}</small>}
      </ListBoxItem>
    );
  }

  return (
    <div className="finder" ref={box}>
      <SearchList
        label={label}
        text={typed}
        onText={setTyped}
        asked={members}
        rowHeight={text ? 44 : 26}
        takesFocus={takesFocus}
        items={sections}
        dependencies={[shownOf(coverage)]}
        onAction={pick}
      >
        {({ title, items }) => (
          <ListBoxSection>
            <Header className="caption clip">{title}</Header>
            <Collection items={items}>{drawItem}</Collection>
          </ListBoxSection>
        )}
      </SearchList>
    </div>
  );
}

/** A button that opens a Finder. Its label is shown only if it has `children`. */
export function Add({ children, ...finder }: FinderProps & { children?: ReactNode }): ReactNode {
  return (
    <DialogTrigger>
      <Button className="button add" aria-label={finder.label}>
        <Plus /> {children}
      </Button>
      <Popover className="popover" placement="bottom start">
        <Dialog className="picker" aria-label={finder.label}>
          {({ close }) => (
            <Finder
              {...finder}
              takesFocus
              onPick={(found, anchor) => {
                close();
                finder.onPick(found, anchor);
              }}
            />
          )}
        </Dialog>
      </Popover>
    </DialogTrigger>
  );
}

const EVERYTHING: Found["kind"][] = ["level", "number", "measure", "member"];

export function Sidebar({ onPick }: Pick<FinderProps, "onPick">): ReactNode {
  return (
    <aside className="sidebar">
      <Finder label="Search fields and members" kinds={EVERYTHING} onPick={onPick} />
    </aside>
  );
}
