// A search box over a long list. The arrow keys move through the list while one types.
import { Search } from "lucide-react";
import type { ReactNode } from "react";
import {
  Autocomplete,
  Input,
  ListBox,
  type ListBoxProps,
  ListLayout,
  SearchField,
  Virtualizer,
} from "react-aria-components";
import type { Asked } from "../data/answer";
import { Reason } from "./Outcome";

interface SearchListProps<T> extends ListBoxProps<T> {
  label: string;
  text: string;
  onText: (text: string) => void;
  /** What the list is still waiting for, or has failed to get. */
  asked: Asked<unknown>;
  rowHeight: number;
  takesFocus: boolean;
}

export function SearchList<T extends object>(props: SearchListProps<T>): ReactNode {
  const { label, text, onText, asked, rowHeight, takesFocus, ...list } = props;
  const empty = <p className="note">{asked.isFetching ? "Searching…" : "Nothing matches."}</p>;
  return (
    <div className="search-list" aria-busy={asked.isFetching}>
      <Autocomplete inputValue={text} onInputChange={onText}>
        <SearchField className="search" aria-label={label} autoFocus={takesFocus}>
          <Search />
          <Input placeholder={label} />
        </SearchField>
        <Virtualizer layout={ListLayout} layoutOptions={{ rowHeight, headingHeight: 30 }}>
          <ListBox
            className="list"
            aria-label={label}
            renderEmptyState={() => !asked.error && empty}
            {...list}
          />
        </Virtualizer>
      </Autocomplete>
      {asked.error && (
        <div className="note danger">
          <Reason error={asked.error} />
        </div>
      )}
    </div>
  );
}
