#include "cluster/commit/arrivals.h"

#include <algorithm>
#include <format>
#include <map>
#include <ranges>
#include <sstream>

#include "cluster/commit/place.h"
#include "cluster/commit/records.h"
#include "cluster/witness/witness_client.h"

namespace shellcube::cluster {
namespace {

constexpr const char* kArrivalsPrefix = "cluster/arrivals/3/";
// The note of the last root that this catalog had lost. It stands for those that went with it.
constexpr const char* kLostKey = "cluster/arrivals/3/lost/";
// Commands that begin within this time of each other may go in either order.
constexpr std::int64_t kTogetherMs = 1000;

// For some machines, an uptime of each.
using Readings = std::map<BootId, std::int64_t>;

// Of the commands that have been noted.
struct Noted {
  Arrival::Moment queued;      // Of the one that queued last.
  std::uint64_t revision = 0;  // The catalog's, just before that one's note.
  Readings began;              // By then, all had begun.
};

struct Note {
  Transaction::Guard unchanged;
  std::uint64_t read_revision = 0;
  Noted adding;
  Noted overriding;
};

void Parse(const std::string& value, Note& note) {
  std::istringstream text(value);
  for (Noted* one : {&note.adding, &note.overriding}) {
    std::size_t machines = 0;
    text >> one->queued.version >> one->queued.revision >> one->revision >> machines;
    for (BootId boot = 0; machines > 0 && text >> boot; --machines) text >> one->began[boot];
  }
}

// One for each topic, and then that of kLostKey.
Result<std::vector<Note>> ReadNotes(Catalog& catalog, std::span<const Topic> topics) {
  if (topics.empty()) return {};
  Transaction read;
  for (const Topic& topic : topics)
    read.read_prefixes.push_back(kArrivalsPrefix + topic.name + "/");
  read.read_prefixes.emplace_back(kLostKey);
  const Outcome outcome = SC_TRY(catalog.Apply(read));
  std::vector<Note> notes;
  for (const auto& [key, entries] : std::views::zip(read.read_prefixes, outcome.reads)) {
    Note& note = notes.emplace_back(Transaction::Guard{.key = key}, outcome.revision);
    if (entries.empty() || entries.front().key != key) continue;
    note.unchanged.revision = entries.front().modified;
    Parse(entries.front().value, note);
  }
  return notes;
}

std::string TextOf(const Note& note) {
  std::string text;
  for (const Noted& one : {note.adding, note.overriding}) {
    text += std::format("{} {} {} {} ", one.queued.version, one.queued.revision, one.revision,
                        one.began.size());
    for (const auto& [boot, uptime_ms] : one.began) text += std::format("{} {} ", boot, uptime_ms);
  }
  return text;
}

bool IsOwn(const Noted& other, const Arrival::Progress& own) { return other.queued == own.queued; }

// Whether the other queued after this command reached the cluster.
bool QueuedSince(const Noted& other, const Arrival::Progress& own) {
  if (own.reached.revision == 0) return other.queued.version >= own.reached.version;
  // Versions go on when a new catalog counts its revisions from the start.
  return other.queued.revision > own.reached.revision || other.queued.version > own.reached.version;
}

bool ShareAMachine(const Readings& readings, const Leads& leads) {
  return std::ranges::any_of(leads, [&](const auto& one) { return readings.contains(one.first); });
}

// Whether some machine's uptime shows that none of the others began much after this command.
bool BeganInTime(const Noted& others, const Arrival& own, const Leads& leads) {
  return std::ranges::any_of(others.began, [&](const auto& reading) {
    const auto lead = leads.find(reading.first);
    return lead != leads.end() &&
           reading.second <= own.began_ms() + lead->second.least_ms + kTogetherMs;
  });
}

// Whether another may have begun after this command. Of two that begin together, either may queue
// first, and the other then simply follows it.
bool IsLater(const Noted& other, const Arrival& arrival, const Leads& leads) {
  const Arrival::Progress own = arrival.progress();
  if (other.queued.version == 0 || IsOwn(other, own)) return false;
  if (!QueuedSince(other, own)) return own.was_slow_to_reach && !BeganInTime(other, arrival, leads);
  const bool was_open_ahead =
      other.queued.revision < own.queued.revision && other.revision >= own.queued.revision;
  return own.was_held_up || !was_open_ahead || !BeganInTime(other, arrival, leads);
}

// The same for commands whose own notes are lost. Their revisions may be another catalog's.
bool MayBeLater(const Noted& lost, const Arrival& arrival, const Leads& leads) {
  const Arrival::Progress own = arrival.progress();
  if (lost.queued.version == 0 || IsOwn(lost, own)) return false;
  return lost.queued.version >= own.reached.version ||
         (own.was_slow_to_reach && !BeganInTime(lost, arrival, leads));
}

// The readings by these machines, once a command that began then is among those noted. By a machine
// that hasn't timed the others, it is only known that they have begun by now.
Readings WithCommand(const Noted& others, std::int64_t began_ms, const Leads& leads) {
  Readings readings;
  for (const auto& [boot, lead] : leads) {
    const auto known = others.began.find(boot);
    readings[boot] = others.queued.version == 0 ? began_ms + lead.most_ms
                     : known == others.began.end()
                         ? UptimeMs() + lead.most_ms
                         : std::max(known->second, began_ms + lead.most_ms);
  }
  return readings;
}

// Times the notes that no present machine can place, as after all have been started again. Else a
// command that is always slow to start would be refused for ever.
void Retime(Catalog& catalog, std::span<Note> notes, const Leads& leads) {
  Transaction timing;
  for (Note& note : notes) {
    const std::string before = TextOf(note);
    for (Noted* one : {&note.adding, &note.overriding}) {
      if (one->queued.version != 0 && !ShareAMachine(one->began, leads))
        one->began = WithCommand(*one, UptimeMs(), leads);
    }
    if (TextOf(note) == before) continue;
    timing.guards.push_back(note.unchanged);
    timing.puts.push_back({note.unchanged.key, TextOf(note)});
  }
  if (!timing.puts.empty()) std::ignore = catalog.Apply(timing);
}

Status CheckNotes(Catalog& catalog, std::span<Note> notes, const ChangeOptions& options) {
  if (notes.empty()) return {};
  const Leads leads = options.arrival->Uptimes();
  for (const auto& [topic, note] : std::views::zip(options.topics, notes)) {
    if (IsLater(note.overriding, *options.arrival, leads) ||
        (topic.order != Order::kAdds && IsLater(note.adding, *options.arrival, leads))) {
      Retime(catalog, notes, leads);
      return LostTurn(options);
    }
  }
  if (!MayBeLater(notes.back().overriding, *options.arrival, leads)) return {};
  Retime(catalog, notes, leads);
  Error error = LostTurn(options).error();
  error.cause = std::format(
      "the {} lost its turn, since a later command may have come before the catalog lost its data",
      options.purpose);
  return std::unexpected(std::move(error));
}

// False if the note already covers the command.
bool AddTo(Noted& last, const Arrival& arrival, std::uint64_t read_revision) {
  const Arrival::Moment queued = arrival.progress().queued;
  const Leads leads = arrival.Uptimes();
  Readings began = WithCommand(last, arrival.began_ms(), leads);
  if (last.queued.revision < queued.revision || last.queued.version < queued.version) {
    last = {.queued = queued, .revision = read_revision, .began = std::move(began)};
    return true;
  }
  const bool is_covered = std::ranges::all_of(last.began, [&](const auto& reading) {
    return !began.contains(reading.first) || began.at(reading.first) == reading.second;
  });
  if (IsOwn(last, arrival.progress()) || (is_covered && ShareAMachine(last.began, leads)))
    return false;
  last.began = std::move(began);
  return true;
}

}  // namespace

Status Arrival::Reach(Cluster& cluster) {
  if (progress().reached.version != 0) return {};
  const Result<Outcome> read = cluster.catalog().Apply({.read_prefixes = {kRootKey}});
  Moment now;
  if (read) {
    const StoredRoot stored = SC_TRY(RootIn(*read));
    if (stored.root.version() == 0) return NoFirstVersion();
    now = {.version = stored.root.version(), .revision = read->revision};
    if (stored.MayHaveGoneBack()) now.version = SC_TRY(cluster.Latest())->root.version();
  } else if (const Result<SnapshotPtr> published = cluster.Published()) {
    now.version = (*published)->root.version();
  }
  const std::scoped_lock lock(mutex_);
  if (progress_.reached.version == 0) {
    progress_.reached = now;
    progress_.was_slow_to_reach = UptimeMs() - began_ms_ > kTogetherMs;
    witnesses_ = cluster.witnesses().weak_from_this();
  }
  return read.transform([](const Outcome&) {});
}

void Arrival::OnQueued(Moment moment) {
  const std::scoped_lock lock(mutex_);
  if (progress_.queued.version == 0) progress_.queued = moment;
}

void Arrival::OnHeldUp() {
  const std::scoped_lock lock(mutex_);
  progress_.was_held_up |= progress_.reached.version != 0 && progress_.queued.version == 0;
}

Arrival::Progress Arrival::progress() const {
  const std::scoped_lock lock(mutex_);
  return progress_;
}

Leads Arrival::Uptimes() const {
  const std::scoped_lock lock(mutex_);
  const std::shared_ptr<WitnessClient> witnesses = witnesses_.lock();
  return witnesses ? witnesses->Uptimes() : Leads{{OwnBoot(), {}}};
}

Result<std::optional<std::vector<Transaction::Guard>>> NoteArrival(Catalog& catalog,
                                                                   const ChangeOptions& options,
                                                                   Effect effect,
                                                                   std::uint64_t root_revision) {
  std::vector<Note> notes = SC_TRY(ReadNotes(catalog, options.topics));
  if (effect != Effect::kNone) SC_TRY(CheckNotes(catalog, notes, options));
  Transaction noting;
  for (auto [topic, note] : std::views::zip(options.topics, notes)) {
    noting.guards.push_back(note.unchanged);
    if (topic.order == Order::kAny) continue;
    Noted& last = topic.order == Order::kOverrides ? note.overriding : note.adding;
    if (!AddTo(last, *options.arrival, note.read_revision)) continue;
    noting.puts.push_back({note.unchanged.key, TextOf(note)});
  }
  std::vector<Transaction::Guard> guards = noting.guards;
  if (noting.puts.empty()) return guards;
  noting.guards.push_back({.key = kRootKey, .revision = root_revision});
  const Outcome noted = SC_TRY(catalog.Apply(noting));
  if (!noted.applied) return std::nullopt;
  for (const auto& put : noting.puts)
    std::ranges::find(guards, put.key, &Transaction::Guard::key)->revision = noted.revision;
  return guards;
}

void NoteInRoot(const pb::Root& parent, const ChangeOptions& options, pb::Root& root) {
  root.set_arrivals(parent.arrivals());
  if (std::ranges::all_of(options.topics,
                          [](const Topic& one) { return one.order == Order::kAny; }))
    return;
  Note note;
  Parse(parent.arrivals(), note);
  Noted& all = note.overriding;
  const Arrival& arrival = *options.arrival;
  all.began = WithCommand(all, arrival.began_ms(), arrival.Uptimes());
  all.queued = std::max(all.queued, arrival.progress().queued);
  root.set_arrivals(TextOf(note));
}

void RestoreNotes(const pb::Root& root, Transaction& restore) {
  if (!root.arrivals().empty()) restore.puts.push_back({kLostKey, root.arrivals()});
}

Status CheckArrival(Catalog& catalog, const ChangeOptions& options) {
  std::vector<Note> notes = SC_TRY(ReadNotes(catalog, options.topics));
  return CheckNotes(catalog, notes, options);
}

}  // namespace shellcube::cluster
