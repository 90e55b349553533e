#include "load/erasure/known_ids.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>

#include <ranges>

#include "cluster/rights/shared_rows.h"
#include "load/cells.h"
#include "load/csv/csv_dialect.h"
#include "load/erasure/erase.h"

namespace shellcube::load {
namespace {

constexpr std::size_t kMostNamed = 20;

// Quotes that follow a space have yet to be taken off.
std::string Bare(std::string_view id) {
  return absl::StripLeadingAsciiWhitespace(id) != id ? Unpadded(id)
                                                     : std::string(absl::StripAsciiWhitespace(id));
}

}  // namespace

Result<KnownIds> KnownIds::Of(const pb::ColumnSchema& entity, std::vector<std::string> ids,
                              bool allows_unknown) {
  KnownIds known;
  known.entity_ = entity;
  known.allows_unknown_ = allows_unknown;
  for (const std::size_t given : std::views::iota(0UZ, ids.size())) {
    std::string bare = entity.type() == pb::TYPE_TEXT ? Bare(ids[given]) : ids[given];
    const bool is_padded = bare != ids[given] && !bare.empty();
    known.bare_.push_back(is_padded ? ids.size() : given);
    if (is_padded) ids.push_back(std::move(bare));
  }
  for (std::string& id : ids) {
    known.keys_.push_back(SC_TRY(KeyOf(entity, id)));
    if (entity.type() != pb::TYPE_TEXT) id = std::to_string(known.keys_.back());
  }
  known.spellings_ = std::move(ids);
  return known;
}

Status KnownIds::Search(net::Network& network, std::uint64_t change, const pb::State& state,
                        TableId table) {
  SC_TRY(SearchTable(network, change, state, *SC_TRY(TableIn(state, table))));
  if (has_searched_all_) return {};
  for (const pb::ErasureRecord& dropped : state.dropped_tables()) {
    if (IsSameEntity(dropped.entity(), entity_)) SearchList(SeenIn(dropped));
  }
  for (const pb::Table& other : cluster::LiveTables(state)) {
    if (TableId{other.id()} != table && IsSameEntity(other.schema().entity(), entity_))
      SC_TRY(SearchTable(network, change, state, other));
  }
  SC_TRY(SearchShared(network, state));
  has_searched_all_ = true;
  return {};
}

Status KnownIds::SearchShared(net::Network& network, const pb::State& state) {
  cluster::SharedParts parts(network, state);
  for (const pb::Shared& shared : state.access().shared()) {
    for (const pb::IdColumn& column : shared.ids().columns()) {
      if (!IsSameEntity(column.entity(), entity_) &&
          !cluster::RefersTo(column, cluster::IdOf(entity_))) {
        continue;
      }
      const cluster::WithdrawalKeys sought = Sought();
      if (sought.empty()) return {};
      const auto place =
          std::ranges::find(shared.columns(), column.name(), &pb::Shared::Column::name) -
          shared.columns().begin();
      for (const std::size_t part : std::views::iota(0UZ, parts.Digests(shared).size())) {
        const cluster::PartRows rows = SC_TRY(parts.Read(shared, part));
        for (const pb::SharedRows::Row& row : rows->rows()) {
          const std::string& id = row.values(static_cast<int>(place));
          std::int64_t key = cluster::WithdrawalKey(id).value_or(0);
          if ((entity_.type() == pb::TYPE_TEXT || absl::SimpleAtoi(id, &key)) &&
              sought.contains(key))
            found_.insert(key);
        }
      }
    }
  }
  return {};
}

Status KnownIds::SearchTable(net::Network& network, std::uint64_t change, const pb::State& state,
                             const pb::Table& table) {
  cluster::Files files(network, state.nodes());
  if (!Sought().empty()) SearchList(SC_TRY(FetchList(files, table)).seen);
  for (const pb::Table& copy : state.tables()) {
    if (copy.id() != table.id() && copy.origin() != table.id()) continue;
    const cluster::WithdrawalKeys sought = Sought();
    if (sought.empty()) break;
    if (entity_.type() != pb::TYPE_TEXT) {
      pb::RowDrop rows;
      rows.mutable_entities()->Assign(sought.begin(), sought.end());
      const std::vector stored = SC_TRY(
          cluster::FindStoredValues(network, change, state.nodes(), copy, rows, kEntityColumn));
      found_.insert(stored.begin(), stored.end());
      continue;
    }
    SC_TRY(
        cluster::ForEachLabel(files, copy, kEntityColumn, [&](std::int64_t, std::string_view id) {
          const std::int64_t key = cluster::WithdrawalKey(id).value_or(0);
          if (sought.contains(key)) found_.insert(key);
        }));
  }
  return {};
}

void KnownIds::SearchList(const cluster::WithdrawalKeys& list) {
  const bool were_text = entity_.type() != pb::TYPE_TEXT && cluster::MayHaveHashes(list);
  const auto is_listed = [&](std::size_t at) {
    return cluster::IsListed(list, spellings_[at]) ||
           (were_text && cluster::IsListedAsText(list, keys_[at]));
  };
  for (std::size_t at = 0; at < keys_.size(); ++at) {
    if (found_.contains(keys_[at]) || !is_listed(at)) continue;
    const bool is_padded = at < bare_.size() && bare_[at] != at;
    (is_padded && is_listed(bare_[at]) ? barred_ : found_).insert(keys_[at]);
  }
}

cluster::WithdrawalKeys KnownIds::Sought() const {
  cluster::WithdrawalKeys sought;
  for (const auto [given, bare] : std::views::enumerate(bare_)) {
    if (found_.contains(keys_[given])) continue;
    sought.insert(keys_[given]);
    if (!found_.contains(keys_[bare])) sought.insert(keys_[bare]);
  }
  return sought;
}

bool KnownIds::IsKnown(std::size_t spelling) const { return found_.contains(keys_[spelling]); }

std::vector<std::int64_t> KnownIds::Keys() const {
  std::vector<std::int64_t> keys;
  for (std::size_t given = 0; given < bare_.size(); ++given) {
    const std::size_t bare = bare_[given];
    // With no facts to go by, a later batch may have either spelling.
    const bool is_ahead = allows_unknown_ && !IsKnown(given) && !IsKnown(bare);
    if (IsKnown(given) || is_ahead || barred_.contains(keys_[given])) keys.push_back(keys_[given]);
    if (bare != given && !IsKnown(given) && (IsKnown(bare) || is_ahead))
      keys.push_back(keys_[bare]);
  }
  return keys;
}

cluster::WithdrawalKeys KnownIds::Unseen() const {
  cluster::WithdrawalKeys unseen(keys_.begin(), keys_.end());
  absl::erase_if(unseen, [&](std::int64_t key) { return found_.contains(key); });
  return unseen;
}

std::vector<std::string> KnownIds::Unknown() const {
  std::vector<std::string> unknown;
  for (std::size_t given = 0; given < bare_.size(); ++given) {
    if (!IsKnown(given) && !IsKnown(bare_[given])) unknown.push_back(spellings_[given]);
  }
  return unknown;
}

std::string SomeOf(std::span<const std::string> ids) {
  const auto quote = [](std::string* out, const std::string& id) { *out += Excerpt(id); };
  return absl::StrJoin(ids.first(std::min(ids.size(), kMostNamed)), ", ", quote) +
         (ids.size() > kMostNamed ? " and more" : "");
}

}  // namespace shellcube::load
