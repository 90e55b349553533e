// An answer in each of its states, over a line that says where it came from.
import { useMutation } from "@tanstack/react-query";
import {
  Check,
  Code,
  Copy,
  Download,
  EyeOff,
  Inbox,
  LoaderCircle,
  Lock,
  RotateCw,
  TriangleAlert,
} from "lucide-react";
import { type ReactNode, useState } from "react";
import { Button } from "react-aria-components";
import type { Answer, Asked } from "../data/answer";
import { client, DENIED, Failure, TOO_LARGE, UNAVAILABLE } from "../data/api";
import { formatNumber, sentence } from "../data/format";
import { download, type Sheet } from "../data/workbook";
import { Window } from "./controls";

interface MessageProps {
  title: string;
  icon?: ReactNode;
  children?: ReactNode;
}

export function Message({ title, icon = <Inbox />, children }: MessageProps): ReactNode {
  return (
    <div className="message">
      {icon}
      <h2>{title}</h2>
      {children}
    </div>
  );
}

const TITLES: Record<string, string> = {
  [DENIED]: "You may not see this",
  [TOO_LARGE]: "This is too large to show",
  [UNAVAILABLE]: "The cluster is out of reach",
};

function askAgain(): void {
  void client.invalidateQueries();
}

export function TryAgain(): ReactNode {
  return (
    <Button className="button" onPress={askAgain}>
      Try again
    </Button>
  );
}

export function Reason({ error }: { error: Error }): ReactNode {
  return (
    <p role="alert">
      {sentence(error.message)} {error instanceof Failure && error.remedy}
    </p>
  );
}

export function Failed({ error }: { error: Error }): ReactNode {
  const sqlstate = error instanceof Failure ? error.sqlstate : "";
  const Icon = sqlstate === DENIED ? Lock : TriangleAlert;
  return (
    <Message title={TITLES[sqlstate] ?? "This view failed"} icon={<Icon className="danger" />}>
      <Reason error={error} />
      <TryAgain />
    </Message>
  );
}

export function Waiting(): ReactNode {
  return (
    <output className="waiting">
      <LoaderCircle className="spin" /> Waiting for the cluster…
    </output>
  );
}

function CopyButton({ label, text }: { label: string; text: string }): ReactNode {
  const [copied, setCopied] = useState<string>();
  const copy = (): Promise<void> => navigator.clipboard.writeText(text).then(() => setCopied(text));
  return (
    <Button className="button quiet" onPress={copy}>
      {copied === text ? <Check /> : <Copy />} {label}
    </Button>
  );
}

interface SourceProps {
  name: string;
  answer: Answer<unknown>;
  sheet: () => Sheet;
}

function Source({ name, answer, sheet }: SourceProps): ReactNode {
  const [showsSql, setShowsSql] = useState(false);
  const saving = useMutation({ mutationFn: () => download(name, sheet(), answer) });
  const sql = answer.statements.map((statement) => `${statement};`).join("\n\n");
  return (
    <>
      <span className="epoch">Epoch {answer.epoch}</span>
      <span className="muted">{formatNumber(Math.ceil(answer.milliseconds))} ms</span>
      <span className="grow danger">{saving.error && <Reason error={saving.error} />}</span>
      <Button className="button quiet" onPress={askAgain}>
        <RotateCw /> Refresh
      </Button>
      <Button className="button quiet" onPress={() => setShowsSql(true)}>
        <Code /> SQL
      </Button>
      <CopyButton label="Copy link" text={location.href} />
      <Button className="button quiet" onPress={() => saving.mutate()}>
        <Download /> Download
      </Button>
      {showsSql && (
        <Window title="The SQL of this view" onClose={() => setShowsSql(false)}>
          <pre>{sql}</pre>
          <footer className="bar">
            <CopyButton label="Copy SQL" text={sql} />
          </footer>
        </Window>
      )}
    </>
  );
}

interface OutcomeProps<T> {
  /** Of the downloaded file. */
  name: string;
  asked: Asked<T>;
  sheet: (value: T) => Sheet;
  children: (value: T) => ReactNode;
}

/** While it waits, the last answer stays in place, faded. */
export function Outcome<T>({ name, asked, sheet, children }: OutcomeProps<T>): ReactNode {
  const { data, error, isFetching, isOutdated } = asked;
  // It is hidden and not removed, since it may have opened a window.
  const style = isOutdated ? { visibility: "hidden" as const } : undefined;
  return (
    <section className="outcome" aria-busy={isFetching}>
      <div className="answer" style={style}>
        {error ? <Failed error={error} /> : data && children(data.value)}
      </div>
      {isFetching && <Waiting />}
      {data?.masking && !error && (
        <p className="masking">
          <EyeOff /> {sentence(data.masking)}
        </p>
      )}
      <footer className="bar source" style={style} inert={isFetching}>
        {data && !error && <Source name={name} answer={data} sheet={() => sheet(data.value)} />}
      </footer>
    </section>
  );
}
