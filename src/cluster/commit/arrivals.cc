#include "cluster/commit/arrivals.h"

#include <algorithm>
#include <format>
#include <ranges>
#include <sstream>

#include "cluster/commit/place.h"
#include "cluster/commit/records.h"

namespace shellcube::cluster {
namespace {

constexpr const char* kArrivalsPrefix = "cluster/arrivals/1/";
// Commands that begin so close together may get their places in either order.
constexpr std::int64_t kAtOnceMs = 1000;

std::int64_t UnixMs(std::chrono::system_clock::time_point time = std::chrono::system_clock::now()) {
  return time.time_since_epoch() / std::chrono::milliseconds(1);
}

struct Note {
  Transaction::Guard unchanged;
  std::int64_t adding = 0;
  std::int64_t overriding = 0;
};

Result<std::vector<Note>> ReadNotes(Catalog& catalog, std::span<const Topic> topics) {
  if (topics.empty()) return {};
  Transaction read;
  for (const Topic& topic : topics)
    read.read_prefixes.push_back(kArrivalsPrefix + topic.name + "/");
  const Outcome outcome = SC_TRY(catalog.Apply(read));
  std::vector<Note> notes;
  for (const auto& [key, entries] : std::views::zip(read.read_prefixes, outcome.reads)) {
    Note& note = notes.emplace_back(Transaction::Guard{.key = key});
    if (entries.empty() || entries.front().key != key) continue;
    note.unchanged.revision = entries.front().modified;
    std::istringstream(entries.front().value) >> note.adding >> note.overriding;
  }
  return notes;
}

bool IsAhead(std::int64_t noted, const ChangeOptions& options) {
  return noted > UnixMs() || (options.place && options.place->notes_ahead &&
                              std::ranges::contains(*options.place->notes_ahead, noted));
}

Status CheckNotes(std::span<const Note> notes, const ChangeOptions& options) {
  for (const auto& [topic, note] : std::views::zip(options.topics, notes)) {
    const auto is_later = [&](std::int64_t noted, Order order) {
      const bool may_tie = topic.ties == Topic::Ties::kAll ||
                           (topic.ties == Topic::Ties::kOfOneOrder && order == topic.order);
      return noted > UnixMs(options.began) + (may_tie ? kAtOnceMs : 0) && !IsAhead(noted, options);
    };
    if (is_later(note.overriding, Order::kOverrides) ||
        (topic.order != Order::kAdds && is_later(note.adding, Order::kAdds))) {
      return LostTurn(options);
    }
  }
  return {};
}

}  // namespace

Result<std::optional<std::vector<Transaction::Guard>>> NoteArrival(Catalog& catalog,
                                                                   const ChangeOptions& options,
                                                                   Effect effect,
                                                                   std::uint64_t root_revision) {
  std::vector<Note> notes = SC_TRY(ReadNotes(catalog, options.topics));
  if (effect != Effect::kNone) SC_TRY(CheckNotes(notes, options));
  Transaction noting;
  for (auto [topic, note] : std::views::zip(options.topics, notes)) {
    noting.guards.push_back(note.unchanged);
    if (topic.order == Order::kAny) continue;
    std::int64_t& last = topic.order == Order::kOverrides ? note.overriding : note.adding;
    if (last >= UnixMs(options.began) && !IsAhead(last, options)) continue;
    last = UnixMs(options.began);
    noting.puts.push_back({note.unchanged.key, std::format("{} {}", note.adding, note.overriding)});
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

Status CheckArrival(Catalog& catalog, const ChangeOptions& options) {
  return CheckNotes(SC_TRY(ReadNotes(catalog, options.topics)), options);
}

Result<std::vector<std::int64_t>> NotesAhead(Catalog& catalog, std::span<const Topic> topics) {
  std::vector<std::int64_t> ahead;
  for (const Note& note : SC_TRY(ReadNotes(catalog, topics))) {
    for (const std::int64_t noted : {note.adding, note.overriding}) {
      if (noted > UnixMs()) ahead.push_back(noted);
    }
  }
  return ahead;
}

}  // namespace shellcube::cluster
