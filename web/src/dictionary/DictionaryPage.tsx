// What the table's dimensions and measures mean, and how well the facts cover them.
import type { ReactNode } from "react";
import { useAnswer } from "../data/answer";
import { type Column, hierarchyOf, named, type Table, useScope } from "../data/catalog";
import { formatCount, formatNumber, labelOf, titleOf } from "../data/format";
import { go, linkTo, useView } from "../data/view";
import { countCell, numberCell, type Sheet } from "../data/workbook";
import { Bar } from "../parts/controls";
import { Outcome } from "../parts/Outcome";
import { place } from "../pivot/moves";
import { Sidebar } from "./Finder";
import { type Counted, type Coverage, fetchCoverage, listMembers, MOST_LISTED } from "./queries";

/** A dimension with one of its levels chosen, or else the measures. */
interface Profile {
  level: Column | undefined;
  columns: Column[];
  coverage: Map<string, Coverage>;
  members: Counted[];
}

function Columns({ profile, table }: { profile: Profile; table: Table }): ReactNode {
  const { level, columns, coverage } = profile;
  return (
    <table aria-label="Columns">
      <thead>
        <tr>
          <th>{level ? "Level" : "Column"}</th>
          <th>Description</th>
          <th>Type</th>
          {level && <th className="number">Members</th>}
          <th className="number">{table.size.name} with a value</th>
          <th className="number">Facts without</th>
        </tr>
      </thead>
      <tbody>
        {columns.map((column) => {
          const { members, size, missing } = coverage.get(column.name) ?? {};
          return (
            <tr key={column.name} aria-current={column.name === level?.name}>
              <td>
                {level ? (
                  <a href={linkTo({ column: column.name })}>{titleOf(column)}</a>
                ) : (
                  titleOf(column)
                )}
              </td>
              <td>{column.description}</td>
              <td className="muted">{column.type}</td>
              {level && <td className="number">{formatCount(members)}</td>}
              <td className="number">{formatCount(size)}</td>
              <td className="number">
                {missing !== undefined && formatNumber(missing, "percent")}
              </td>
            </tr>
          );
        })}
      </tbody>
    </table>
  );
}

function Members({ level, members }: { level: Column; members: Counted[] }): ReactNode {
  const { table } = useScope();
  const view = useView();
  const largest = Math.max(...members.map(({ size }) => Number(size)));
  const which =
    members.length < MOST_LISTED ? "Members" : `The ${formatNumber(MOST_LISTED)} largest members`;
  return (
    <>
      <div className="row">
        <h2 className="grow">
          {which} of {level.name}
        </h2>
        <a href={linkTo({ ...place(view, "rows", level.name), page: "pivot" })}>
          Add to the pivot's rows
        </a>
      </div>
      <table aria-label="Members">
        <thead>
          <tr>
            <th>Member</th>
            <th className="number">{table.size.name}</th>
            <td className="half" />
          </tr>
        </thead>
        <tbody>
          {members.map(({ member, size }) => (
            <tr key={JSON.stringify(member)}>
              <td className={member ? "" : "absent"}>{labelOf(member)}</td>
              <td className="number">{formatCount(size)}</td>
              <td>
                <Bar share={Number(size) / largest} />
              </td>
            </tr>
          ))}
        </tbody>
      </table>
    </>
  );
}

function NamedMeasures({ table }: { table: Table }): ReactNode {
  return (
    <table aria-label="Named measures">
      <thead>
        <tr>
          <th>Named measure</th>
          <th>Description</th>
          <th>SQL</th>
        </tr>
      </thead>
      <tbody>
        {table.measures
          .filter(({ of }) => !of)
          .map((measure) => (
            <tr key={measure.name}>
              <td>{titleOf(measure)}</td>
              <td>{measure.description}</td>
              <td>
                <code>{measure.sql}</code>
              </td>
            </tr>
          ))}
      </tbody>
    </table>
  );
}

function toSheet(table: Table, { level, members, columns, coverage }: Profile): Sheet {
  const rows = columns.map(({ name }) => {
    const { size, missing } = coverage.get(name) ?? {};
    return [name, countCell(size), missing === undefined ? null : numberCell(missing, true)];
  });
  const listed = members.map(({ member, size }) => [labelOf(member), countCell(size)]);
  return [
    ...(level ? [[level.name, table.size.name], ...listed, []] : []),
    ["Column", table.size.name, "Facts without"],
    ...rows,
  ];
}

export function DictionaryPage(): ReactNode {
  const { table } = useScope();
  const { column = table.dimensions[0]?.levels[0]?.name } = useView();
  const asked = useAnswer(["profile", column], async (run): Promise<Profile> => {
    const chosen = column ? named(table.columns, column) : undefined;
    const level = chosen?.role === "level" ? chosen : undefined;
    const columns = level
      ? hierarchyOf(table, level)
      : table.columns.filter(({ role }) => role === "measure");
    const [coverage, members] = await Promise.all([
      fetchCoverage(run, table, columns),
      level ? listMembers(run, table, level) : [],
    ]);
    return { level, columns, coverage, members };
  });
  return (
    <>
      <Sidebar onPick={(found) => go({ column: "column" in found ? found.column.name : "" })} />
      <main>
        <Outcome name={table.name} asked={asked} sheet={(profile) => toSheet(table, profile)}>
          {(profile) => {
            const { level, members } = profile;
            const dimension = table.dimensions.find(({ name }) => name === level?.dimension);
            return (
              <article>
                <p className="muted">
                  {[table.name, table.description].filter(Boolean).join(" · ")}
                </p>
                <div>
                  <h1>{dimension?.name ?? "Measures"}</h1>
                  <p>{dimension?.description}</p>
                </div>
                <Columns profile={profile} table={table} />
                {level ? (
                  <Members level={level} members={members} />
                ) : (
                  <NamedMeasures table={table} />
                )}
              </article>
            );
          }}
        </Outcome>
      </main>
    </>
  );
}
