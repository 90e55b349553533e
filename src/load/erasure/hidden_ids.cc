#include "load/erasure/hidden_ids.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <utf8proc.h>

#include <algorithm>
#include <cstdlib>
#include <format>
#include <memory>
#include <optional>
#include <utility>

#include "base/bytes.h"
#include "load/cells.h"
#include "load/commit/stored.h"
#include "schema/labels.h"

namespace shellcube::load {
namespace {

const utf8proc_uint8_t* BytesOf(std::string_view text) {
  return reinterpret_cast<const utf8proc_uint8_t*>(text.data());
}

// Without case, invisible characters, or variants such as a no-break space. Requires: UTF-8.
std::string Folded(std::string_view id) {
  if (std::ranges::all_of(id, absl::ascii_isascii)) return absl::AsciiStrToLower(id);
  const std::unique_ptr<utf8proc_uint8_t, decltype(&std::free)> folded(
      utf8proc_NFKC_Casefold(BytesOf(std::string(id))), std::free);
  return folded ? reinterpret_cast<const char*>(folded.get()) : "";
}

// A spreadsheet drops a number's leading zeros.
std::uint64_t HashOf(std::string_view text) {
  if (std::ranges::all_of(text, absl::ascii_isdigit)) {
    while (text.size() > 1 && text.front() == '0') text.remove_prefix(1);
  }
  return Checksum(text);
}

// An id as a person sees it.
struct Sight {
  explicit Sight(std::string_view id) : text(Folded(id)) {
    bool is_in_word = false;
    for (std::string_view rest = text; !rest.empty();) {
      utf8proc_int32_t point = 0;
      const std::string_view character =
          rest.substr(0, utf8proc_iterate(BytesOf(rest), std::ssize(rest), &point));
      rest.remove_prefix(character.size());
      // Letters, marks and numbers.
      const utf8proc_category_t kind = utf8proc_category(point);
      const bool is_of_word = kind >= UTF8PROC_CATEGORY_LU && kind <= UTF8PROC_CATEGORY_NO;
      if (is_of_word && !is_in_word) {
        words.emplace_back();
        punctuation += 'w';
      }
      (is_of_word ? words.back() : punctuation) += character;
      is_in_word = is_of_word;
    }
  }

  [[nodiscard]] std::string Spelling() const { return absl::StrJoin(words, ""); }

  std::string text;
  std::vector<std::string> words;
  std::string punctuation;  // The text, with a "w" for each word.
};

struct Hidden {
  std::string_view stranger;
  std::string stored;
  std::size_t place = 0;  // Of the matching text among the strangers. The first is reported.
};

Result<std::optional<Hidden>> FindHidden(const Session& session, std::span<const TableId> tables,
                                         std::span<const std::string> strangers) {
  const cluster::SnapshotPtr latest = SC_TRY(session.Reach());
  cluster::Files files(session.cluster.network(), latest->state.nodes());
  const auto for_each_stored = [&](const std::function<void(std::string_view)>& visit) -> Status {
    for (const pb::Table* table : WithFrozenCopies(latest->state, tables))
      SC_TRY(ForEachTextId(files, *table, visit));
    return {};
  };
  // The strangers, by hashes, since a long one has many long parts.
  using Index = absl::flat_hash_map<std::uint64_t, std::pair<std::string_view, std::size_t>>;
  std::optional<Hidden> hidden;
  const auto look_up = [&](const Index& index, std::string_view key, std::string_view stored) {
    const auto found = index.find(HashOf(key));
    if (found == index.end()) return;
    const auto& [stranger, place] = found->second;
    if (!hidden || place < hidden->place) hidden = {stranger, std::string(stored), place};
  };

  Index by_text;
  absl::flat_hash_map<std::string, std::vector<std::string_view>> by_spelling;
  absl::flat_hash_map<std::string, std::vector<std::string_view>> foreign;  // By punctuation.
  absl::flat_hash_map<std::string, std::string> by_word;  // The stored id that is just that word.
  for (const std::string& id : strangers) {
    if (!CheckLabel(id)) continue;  // KeyOf refuses it.
    const Sight sight(id);
    by_text.try_emplace(HashOf(sight.text), id, by_text.size());
    by_spelling[sight.Spelling()].push_back(id);
    foreign[sight.punctuation].push_back(id);
    for (const std::string& word : sight.words) by_word[word];
  }
  std::size_t longest = 0;
  SC_TRY(for_each_stored([&](std::string_view id) {
    const Sight sight(id);
    look_up(by_text, sight.text, id);
    if (const auto found = by_spelling.find(sight.Spelling()); found != by_spelling.end()) {
      for (const std::string_view stranger : found->second) {
        // 1-23 and 12-3 are two ids of one scheme.
        if (!hidden && Sight(stranger).punctuation != sight.punctuation)
          hidden = {stranger, std::string(id)};
      }
    }
    if (const auto found = by_word.find(sight.text); found != by_word.end()) found->second = id;
    foreign.erase(sight.punctuation);
    longest = std::max(longest, sight.text.size());
  }));
  // One stray id with a separator in it doesn't make an id of a list.
  const auto is_stored = [&](const std::string& word) { return !by_word.at(word).empty(); };
  for (const std::string& id : strangers) {
    if (hidden || !CheckLabel(id)) continue;
    const std::vector<std::string> words = Sight(id).words;
    if (words.size() > 1 && std::ranges::all_of(words, is_stored))
      hidden = {id, by_word.at(words.front())};
  }
  if (hidden || foreign.empty()) return hidden;

  Index by_part;
  for (const auto& [punctuation, ids] : foreign) {
    for (const std::string_view id : ids) {
      const std::vector<std::string> words = Sight(id).words;
      for (auto first = words.begin(); first != words.end(); ++first) {
        std::string part;
        for (auto word = first; word != words.end() && (part += *word).size() <= longest; ++word)
          by_part.try_emplace(HashOf(part), id, by_part.size());
      }
    }
  }
  SC_TRY(for_each_stored([&](std::string_view id) { look_up(by_part, Sight(id).Spelling(), id); }));
  return hidden;
}

}  // namespace

std::vector<const pb::Table*> WithFrozenCopies(const pb::State& state,
                                               std::span<const TableId> tables) {
  std::vector<const pb::Table*> reached;
  for (const pb::Table& table : state.tables()) {
    if (std::ranges::contains(tables, TableId{table.id()}) ||
        std::ranges::contains(tables, TableId{table.origin()})) {
      reached.push_back(&table);
    }
  }
  return reached;
}

Status ForEachTextId(cluster::Files& files, const pb::Table& table,
                     const std::function<void(std::string_view)>& visit) {
  const auto search = [&](const pb::File&, const pb::DictionaryDelta& delta) {
    for (const pb::ColumnDelta& column : delta.columns()) {
      if (column.id() != table.schema().entity().id()) continue;
      for (const std::string_view id : schema::SplitLabels(column.labels())) visit(id);
    }
    return Status();
  };
  return ForEachDelta(files, SoleShard(table, pb::SHARD_KIND_DICTIONARY), search);
}

Result<std::optional<std::string>> FindHiddenId(const Session& session,
                                                std::span<const TableId> tables,
                                                std::span<const std::string> strangers) {
  if (strangers.empty()) return std::nullopt;
  const auto hidden = SC_TRY(session.Persist<std::optional<Hidden>>(
      [&] { return FindHidden(session, tables, strangers); }));
  if (!hidden) return std::nullopt;
  return std::format(
      "the id {} has no facts, but {} has, and is in it if case, punctuation, leading zeros and "
      "invisible characters are ignored",
      Excerpt(hidden->stranger), Excerpt(hidden->stored));
}

}  // namespace shellcube::load
