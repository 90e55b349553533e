// One step of a cohort, as a sentence that can be edited.
import { Plus } from "lucide-react";
import type { ReactNode } from "react";
import { Button, Input, NumberField } from "react-aria-components";
import { cohortsOf, familyOf, ScopeContext, useScope } from "../data/catalog";
import { datesOf } from "../data/sql";
import type { Event, Step } from "../data/view";
import { Conditions } from "../parts/Conditions";
import { Remove, Select } from "../parts/controls";

function choices(names: string[]): [string, string][] {
  return names.map((name) => [name, name]);
}

interface EventProps {
  event: Event;
  isTimed: boolean;
  onChange: (event: Event) => void;
}

function EventEditor({ event, isTimed, onChange }: EventProps): ReactNode {
  const scope = useScope();
  const family = familyOf(scope);
  const table = family.find(({ name }) => name === event.table) ?? scope.table;
  const dates = datesOf(table).map(({ name }) => name);
  return (
    <ScopeContext value={{ ...scope, table }}>
      a fact
      {family.length > 1 && (
        <Select
          label="Table of the fact"
          value={event.table}
          options={family.map(({ name }) => [name, `in ${name}`])}
          onChange={(name) => onChange({ table: name, conditions: [] })}
        />
      )}{" "}
      with
      <Conditions
        label="Add a condition"
        conditions={event.conditions}
        onChange={(conditions) => onChange({ ...event, conditions })}
      >
        {event.conditions.length ? "in the same fact" : "condition"}
      </Conditions>
      {isTimed && dates.length > 1 && (
        <Select
          label="Date of the fact"
          value={event.date ?? dates[0] ?? ""}
          options={dates.map((name) => [name, `dated by ${name}`])}
          onChange={(date) => onChange({ ...event, date })}
        />
      )}
    </ScopeContext>
  );
}

interface DaysProps {
  label: string;
  value: number;
  onChange: (days: number) => void;
}

function Days({ label, value, onChange }: DaysProps): ReactNode {
  return (
    <NumberField aria-label={label} value={value} step={1} onChange={(days) => onChange(days || 0)}>
      <Input className="days" />
    </NumberField>
  );
}

export function StepEditor({
  step,
  onChange,
}: {
  step: Step;
  onChange: (step: Step) => void;
}): ReactNode {
  const scope = useScope();
  const isSaved = step.kind === "saved";
  const verb = (
    <Select
      label="Kind of step"
      value={step.never ? "never" : "ever"}
      options={[
        ["ever", isSaved ? "Are in" : "Ever had"],
        ["never", isSaved ? "Are not in" : "Never had"],
      ]}
      onChange={(kind) => onChange({ ...step, never: kind === "never" })}
    />
  );
  if (isSaved) {
    const options = choices(cohortsOf(scope).map(({ sql }) => sql));
    return (
      <div className="row wrap">
        {verb}
        <Select
          label="Saved cohort"
          value={step.name}
          options={options}
          onChange={(name) => onChange({ ...step, name })}
        />
      </div>
    );
  }
  const { event, near } = step;
  const hasDate = familyOf(scope).some(
    (table) => table.name === event.table && datesOf(table).length,
  );
  const setNear = (changed: typeof near): void => onChange({ ...step, near: changed });
  return (
    <>
      <div className="row wrap">
        {verb}
        <EventEditor
          event={event}
          isTimed={!!near}
          onChange={(event) => onChange({ ...step, event })}
        />
        {!near && hasDate && (
          <Button
            className="button add"
            onPress={() =>
              setNear({ event: { ...event, conditions: [] }, from: 0, to: 90, side: "after" })
            }
          >
            <Plus /> within days
          </Button>
        )}
      </div>
      {near && (
        <div className="row wrap">
          and
          <Days
            label="From day"
            value={near.from}
            onChange={(from) => setNear({ ...near, from })}
          />
          to
          <Days label="To day" value={near.to} onChange={(to) => setNear({ ...near, to })} />
          <Select
            label="Before or after"
            value={near.side}
            options={[
              ["after", "days after it"],
              ["before", "days before it"],
            ]}
            onChange={(side) => setNear({ ...near, side })}
          />
          <EventEditor
            event={near.event}
            isTimed
            onChange={(event) => setNear({ ...near, event })}
          />
          <Remove what="the second fact" onPress={() => setNear(undefined)} />
        </div>
      )}
    </>
  );
}
