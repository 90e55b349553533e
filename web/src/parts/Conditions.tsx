// A row of conditions on facts, each with its editor.
import { Check } from "lucide-react";
import { type ReactNode, useState } from "react";
import { Button, Dialog, DialogTrigger, ListBoxItem, Popover } from "react-aria-components";
import { shownOf, useAnswer } from "../data/answer";
import { type Column, isNumeric, isTimestamp, type Table, useScope } from "../data/catalog";
import { describe, formatCount, formatNumber, labelOf } from "../data/format";
import { isBlank } from "../data/sql";
import type { Condition, Member } from "../data/view";
import { Add, type Found } from "../dictionary/Finder";
import { listMembers, MOST_LISTED } from "../dictionary/queries";
import { Remove, Segments } from "./controls";
import { SearchList } from "./SearchList";

type Listed = Extract<Condition, { members: Member[] }>;
type Range = Extract<Condition, { kind: "range" }>;

export function blankCondition({ name: column, role, type }: Column): Condition {
  const isRange = role === "measure" || type === "date";
  return isRange
    ? { kind: "range", column, from: "", to: "" }
    : { kind: "keep", column, members: [] };
}

/** Adds the member to the column's list of that kind, or starts one. */
export function withMember(
  conditions: Condition[],
  kind: Listed["kind"],
  column: string,
  member: Member,
): Condition[] {
  const old = conditions.find(
    (each): each is Listed => each.kind === kind && each.column === column,
  );
  const wider = { kind, column, members: [...new Set(old?.members).add(member)] };
  return old ? conditions.with(conditions.indexOf(old), wider) : [...conditions, wider];
}

interface EditorProps<T> {
  table: Table;
  column: Column;
  condition: T;
  onChange: (condition: Condition) => void;
}

function MemberPicker({ table, column, condition, onChange }: EditorProps<Listed>): ReactNode {
  const [text, setText] = useState("");
  const asked = useAnswer(["members", table.name, column.name, text], async (run) => {
    const members = await listMembers(run, table, column, text);
    return members.map((each) => ({ ...each, id: JSON.stringify(each.member) }));
  });
  const items = shownOf(asked) ?? [];
  const isCut = items.length >= MOST_LISTED;
  return (
    <>
      <SearchList
        label={`Search ${column.name}`}
        text={text}
        onText={setText}
        asked={asked}
        rowHeight={28}
        takesFocus
        items={items}
        selectionMode="multiple"
        escapeKeyBehavior="none"
        selectedKeys={condition.members.map((member) => JSON.stringify(member))}
        onSelectionChange={(keys) => {
          const ids = keys === "all" ? items.map(({ id }) => id) : [...keys];
          onChange({
            ...condition,
            drilled: undefined,
            members: ids.map((id) => JSON.parse(`${id}`)),
          });
        }}
      >
        {({ member, size }) => (
          <ListBoxItem className="item" textValue={labelOf(member)}>
            <Check className="tick" />
            <span className={`grow clip ${member ? "" : "absent"}`}>{labelOf(member)}</span>
            <small>{formatCount(size)}</small>
          </ListBoxItem>
        )}
      </SearchList>
      <small className="note">
        {isCut
          ? `These are the ${formatNumber(MOST_LISTED)} largest. Type to find others.`
          : `${table.size.name} are counted over the whole table.`}
      </small>
    </>
  );
}

function RangeForm({ column, condition, onChange }: EditorProps<Range>): ReactNode {
  const isDated = column.type === "date" || isTimestamp(column);
  const type = isNumeric(column) ? "number" : isDated ? "date" : "text";
  return (
    <form
      className="fields"
      onSubmit={(event) => {
        event.preventDefault();
        const form = new FormData(event.currentTarget);
        onChange({ ...condition, from: `${form.get("from")}`, to: `${form.get("to")}` });
      }}
    >
      <label>
        From <input name="from" type={type} step="any" defaultValue={condition.from} />
      </label>
      <label>
        Up to and including <input name="to" type={type} step="any" defaultValue={condition.to} />
      </label>
      <Button type="submit" className="button primary">
        Apply
      </Button>
    </form>
  );
}

function Editor(props: EditorProps<Listed | Range> & { onDone: () => void }): ReactNode {
  const { column, condition, onChange, onDone } = props;
  const kinds: [(Listed | Range)["kind"], string][] = [
    ["keep", "Keep"],
    ["exclude", "Exclude"],
    ["range", "Range"],
  ];
  const members = condition.kind === "range" ? [] : condition.members;
  const { name } = column;
  return (
    <Dialog className={condition.kind === "range" ? "picker short" : "picker"} aria-label={name}>
      {column.role === "level" && (
        <Segments
          label="Kind of condition"
          value={condition.kind}
          options={kinds}
          onChange={(kind) =>
            onChange(
              kind === "range"
                ? { kind, column: name, from: "", to: "" }
                : { kind, column: name, members },
            )
          }
        />
      )}
      {condition.kind === "range" ? (
        <RangeForm
          {...props}
          condition={condition}
          onChange={(range) => {
            onChange(range);
            if (!isBlank(range)) onDone();
          }}
        />
      ) : (
        <MemberPicker {...props} condition={condition} />
      )}
    </Dialog>
  );
}

interface ChipProps {
  condition: Condition;
  onChange: (condition: Condition) => void;
  onRemove: () => void;
}

/** A blank one opens its editor at once, and goes if it is left blank. */
function Chip({ condition, onChange, onRemove }: ChipProps): ReactNode {
  const { table } = useScope();
  const [isOpen, setOpen] = useState(isBlank(condition));
  const [subject, predicate] = describe(condition);
  const column = table.columns.find(({ name }) => name === subject);
  const editor = column && condition.kind !== "except" && (
    <Editor {...{ table, column, condition, onChange }} onDone={() => setOpen(false)} />
  );
  return (
    <span className="chip">
      <DialogTrigger
        isOpen={isOpen}
        onOpenChange={(opens) => {
          setOpen(opens);
          if (!opens && isBlank(condition)) onRemove();
        }}
      >
        <Button className="chip-text clip" isDisabled={!editor}>
          <b>{subject}</b> {predicate}
        </Button>
        <Popover className="popover" placement="bottom start">
          {editor}
        </Popover>
      </DialogTrigger>
      <Remove what={`the condition on ${subject}`} onPress={onRemove} />
    </span>
  );
}

const TESTABLE: Found["kind"][] = ["level", "number", "member"];

interface ConditionsProps {
  label: string;
  conditions: Condition[];
  onChange: (conditions: Condition[]) => void;
  children?: ReactNode;
}

export function Conditions({ label, conditions, onChange, children }: ConditionsProps): ReactNode {
  function add(found: Found): void {
    if (found.kind === "member") {
      onChange(withMember(conditions, "keep", found.column.name, found.member));
    } else if (found.kind !== "measure") {
      onChange([...conditions, blankCondition(found.column)]);
    }
  }
  return (
    <>
      {[...conditions.entries()].map(([place, condition]) => (
        <Chip
          key={place}
          condition={condition}
          onChange={(changed) => onChange(conditions.with(place, changed))}
          onRemove={() => onChange(conditions.toSpliced(place, 1))}
        />
      ))}
      <Add label={label} kinds={TESTABLE} onPick={add}>
        {children}
      </Add>
    </>
  );
}
