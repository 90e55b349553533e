"""A record's folder: `events.jsonl.gz`, with one event a line, and the raw files in `batches/`.

Times are seconds on one machine's monotonic clock. An event's interval contains the real one.
"""

import contextlib
import gzip
import json
import threading
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

FORMAT = 1
Rows = list[list[str | None]]


@dataclass
class Header:
    format: int
    seed: int
    unix_time: float  # Of time 0.
    epoch: int  # Before the first change.
    gateways: list[str]
    questions: list[str]


@dataclass
class Answer:
    """Written once for all the statements that got it. Answers are numbered in order."""

    rows: Rows


@dataclass
class Statement:
    client: int
    gateway: str
    question: int
    start: float
    end: float = 0
    epoch: int | None = None
    answer: int | None = None
    error: str | None = None
    # For a later statement of a REPEATABLE READ transaction: the first one's epoch and start.
    pinned: tuple[int, float] | None = None


@dataclass
class ReleaseRead(Statement):
    """A statement under `SET shellcube.release`."""

    release: str = ""
    changed: bool | None = None  # As `shellcube.releases` had it in the same statement.


@dataclass
class Release:
    """An acknowledged `shellcube release create`, from the start of its first run."""

    name: str
    epoch: int
    start: float
    end: float


@dataclass
class Attempt:
    """One run of `shellcube load`, `withdraw` or `retract`. Repeats have the same first three."""

    kind: str
    table: str
    subject: str  # A batch's name, or ids parted by spaces.
    start: float
    end: float = 0
    epoch: int | None = None  # Set if it was acknowledged.
    repeat: bool = False  # It found the change already made.
    output: str = ""
    replaces: str | None = None  # The batch that a load retracts in the same epoch.


@dataclass
class Save:
    """An analyst's transaction, which adds the rows of `savers.rows_of(number)` to a table."""

    table: str
    gateway: str
    number: int
    replaces: bool
    start: float
    end: float = 0
    epoch: int | None = None  # That it read.
    outcome: str = "refused"  # Or "committed", or "unknown".
    error: str | None = None


@dataclass
class SavedRead:
    table: str
    gateway: str
    start: float
    end: float = 0
    rows: Rows | None = None  # Of `savers.summary_of`.
    error: str | None = None


@dataclass
class Fault:
    kind: str
    target: str
    start: float
    end: float = 0
    detail: str = ""
    during: list[str] = field(default_factory=list)


@dataclass
class Window:
    """A time whose faults are few enough that this gateway must go on answering."""

    gateway: str
    start: float
    end: float


@dataclass
class Stall:
    """Something that should have happened once the faults stopped, and did not."""

    time: float
    what: str


@dataclass
class Ending:
    """From `time` on there were no faults or changes, and each gateway was asked every question."""

    time: float


Event = (
    Header
    | Answer
    | Statement
    | ReleaseRead
    | Release
    | Attempt
    | Save
    | SavedRead
    | Fault
    | Window
    | Stall
    | Ending
)
KINDS: dict[str, Any] = {kind.__name__: kind for kind in Event.__args__}


class Log:
    """Writes a new record. Any thread may call it."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        (folder / "batches").mkdir(parents=True)
        self.unix_time = time.time()
        self._origin = time.monotonic()
        self._file = gzip.GzipFile(folder / "events.jsonl.gz", "wb", compresslevel=6)
        self._lock = threading.Lock()

    def now(self) -> float:
        return round(time.monotonic() - self._origin, 6)

    def write(self, event: Event) -> None:
        fields = {name: value for name, value in vars(event).items() if value is not None}
        line = json.dumps([type(event).__name__, fields], separators=(",", ":"))
        with self._lock:
            self._file.write(line.encode() + b"\n")
            if not isinstance(event, Statement | Answer):
                self._file.flush()

    def close(self) -> None:
        self._file.close()


class Record:
    """A record as read. It may be unfinished."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        events: dict[str, list[Any]] = {name: [] for name in KINDS}
        with gzip.open(folder / "events.jsonl.gz") as lines, contextlib.suppress(EOFError):
            for line in lines:
                name, fields = json.loads(line)
                if name == "Header" and fields["format"] != FORMAT:
                    raise SystemExit(f"{folder} has another format. Check it with its own version.")
                events[name].append(KINDS[name](**fields))
        self.header: Header = events["Header"][0]
        self.answers: list[Answer] = events["Answer"]
        self.statements: list[Statement] = events["Statement"]
        self.release_reads: list[ReleaseRead] = events["ReleaseRead"]
        self.releases: list[Release] = events["Release"]
        self.attempts: list[Attempt] = events["Attempt"]
        self.saves: list[Save] = events["Save"]
        self.saved_reads: list[SavedRead] = events["SavedRead"]
        self.faults: list[Fault] = events["Fault"]
        self.windows: list[Window] = events["Window"]
        self.stalls: list[Stall] = events["Stall"]
        self.ending: Ending | None = next(iter(events["Ending"]), None)
