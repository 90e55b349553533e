// Small controls that every page uses. All work from the keyboard.
import { ChevronDown, X } from "lucide-react";
import { type ReactNode, useRef, useState } from "react";
import {
  Button,
  Dialog,
  Heading,
  Menu,
  MenuItem,
  Modal,
  Popover,
  ToggleButton,
  ToggleButtonGroup,
} from "react-aria-components";

interface ChoiceProps<T extends string> {
  label: string;
  value: T;
  options: [value: T, label: string][];
  onChange: (value: T) => void;
}

export function Select<T extends string>(props: ChoiceProps<T>): ReactNode {
  const { label, value, options, onChange } = props;
  // A link may name one that this analyst lacks, which must not pass for the first.
  const all = options.some(([each]) => each === value) ? options : [...options, [value, value]];
  return (
    <span className="select">
      <select aria-label={label} value={value} onChange={(e) => onChange(e.target.value as T)}>
        {all.map(([each, text]) => (
          <option key={each} value={each}>
            {text}
          </option>
        ))}
      </select>
      <ChevronDown />
    </span>
  );
}

export function Segments<T extends string>(props: ChoiceProps<T>): ReactNode {
  return (
    <ToggleButtonGroup
      className="segments"
      aria-label={props.label}
      disallowEmptySelection
      selectedKeys={[props.value]}
      onSelectionChange={([key]) => props.onChange(key as T)}
    >
      {props.options.map(([value, text]) => (
        <ToggleButton className="segment" key={value} id={value}>
          {text}
        </ToggleButton>
      ))}
    </ToggleButtonGroup>
  );
}

export function Remove({ what, onPress }: { what: string; onPress: () => void }): ReactNode {
  return (
    <Button className="icon" aria-label={`Remove ${what}`} onPress={onPress}>
      <X />
    </Button>
  );
}

/** By label. One that is false or undefined is left out. */
export type Actions = Record<string, (() => void) | false | undefined>;

/** Gives a menu to render, and the function that opens it beside an element. */
export function useMenu(): [ReactNode, (anchor: Element | null, actions: Actions) => void] {
  const anchor = useRef<Element>(null);
  const [items, setItems] = useState<[string, () => void][]>([]);
  const close = (): void => setItems([]);
  const menu = items.length > 0 && (
    <Popover
      className="popover"
      isOpen
      triggerRef={anchor}
      onOpenChange={close}
      placement="bottom start"
      offset={2}
    >
      <Menu className="menu" aria-label="Actions" autoFocus="first" onClose={close}>
        {items.map(([label, action]) => (
          <MenuItem className="item" key={label} onAction={action}>
            {label}
          </MenuItem>
        ))}
      </Menu>
    </Popover>
  );
  return [
    menu,
    (element, actions) => {
      anchor.current = element;
      setItems(Object.entries(actions).flatMap(([label, run]) => (run ? [[label, run]] : [])));
    },
  ];
}

interface WindowProps {
  title: string;
  onClose: () => void;
  children: ReactNode;
}

export function Window({ title, onClose, children }: WindowProps): ReactNode {
  return (
    <Modal className="modal" isOpen isDismissable onOpenChange={onClose}>
      <Dialog className="window">
        <header className="bar">
          <Heading slot="title" className="grow clip">
            {title}
          </Heading>
          <Button className="icon" aria-label="Close" onPress={onClose}>
            <X />
          </Button>
        </header>
        {children}
      </Dialog>
    </Modal>
  );
}

export function Bar({ share }: { share: number }): ReactNode {
  return <div className="meter" style={{ width: `${100 * share || 0}%` }} />;
}
