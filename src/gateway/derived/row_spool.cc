#include "gateway/derived/row_spool.h"

#include <absl/container/flat_hash_map.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <cstring>

#include "base/test_point.h"
#include "cluster/derived/tables.h"
#include "cluster/transfer/build.h"
#include "cluster/transfer/deltas.h"
#include "schema/labels.h"
#include "schema/schema.h"

namespace shellcube::gateway {
namespace {

constexpr const char* kWhat = "the gateway's file of a new table's rows";

// Runs are sorted, which seldom makes them smaller than chunks by as much as this.
constexpr std::uint64_t kMostShrinking = 4;
// Each try outlasts one lost builder, and the later ones another.
constexpr int kTries = 3;

std::unexpected<Error> Malformed() {
  return Fail(code::kProtocol, "the rows don't fit their table");
}

Result<Column> ColumnOf(const pb::DerivedRows::Column& sent, std::size_t rows) {
  if (sent.values().size() != rows * sizeof(std::int64_t) || sent.nulls().size() != rows)
    return Malformed();
  Column column;
  column.resize(rows);
  std::memcpy(column.values.data(), sent.values().data(), sent.values().size());
  std::memcpy(column.nulls.data(), sent.nulls().data(), rows);
  return column;
}

void KeepRows(Column& column, std::span<const std::uint32_t> rows) {
  for (std::size_t to = 0; const std::uint32_t from : rows) {
    column.values[to] = column.values[from];
    column.nulls[to++] = column.nulls[from];
  }
  column.resize(rows.size());
}

}  // namespace

Result<std::unique_ptr<RowSpool>> RowSpool::Open(const std::filesystem::path& folder,
                                                 cluster::Files& files, const pb::Table& table,
                                                 std::shared_ptr<const EntitySet> barred,
                                                 std::uint64_t room) {
  pb::DictionaryDelta stored =
      SC_TRY(cluster::FetchDeltas(files, cluster::SoleShard(table, pb::SHARD_KIND_DICTIONARY)));
  return std::make_unique<RowSpool>(SC_TRY(Descriptor::Open(folder, O_TMPFILE | O_RDWR)), table,
                                    std::move(stored), std::move(barred), room);
}

RowSpool::RowSpool(Descriptor file, pb::Table table, pb::DictionaryDelta stored,
                   std::shared_ptr<const EntitySet> barred, std::uint64_t room)
    : file_(std::move(file)),
      table_(std::move(table)),
      barred_(std::move(barred)),
      room_(room),
      labels_(table_.schema(), std::move(stored)) {}

Result<fragment::DimensionFacts> RowSpool::LevelOf(const pb::DerivedRows::Column& sent,
                                                   const Column& column, bool is_text) {
  fragment::DimensionFacts level{.levels = {ColumnId{sent.id()}}, .paths = {Column()}};
  Column& members = level.paths.front();
  absl::flat_hash_map<std::int64_t, std::uint32_t> places;
  level.members.reserve(column.size());
  constexpr std::uint32_t kNull = UINT32_MAX;
  for (std::size_t row = 0; row < column.size(); ++row) {
    if (column.nulls[row] != 0) {
      level.members.push_back(kNull);
      continue;
    }
    const auto [place, is_new] = places.try_emplace(column.values[row], members.size());
    if (is_new) members.push_back(column.values[row]);
    level.members.push_back(place->second);
  }
  if (is_text) {
    if (!schema::IsWellFormed(sent.labels())) return Malformed();
    const std::vector<std::string_view> all = schema::SplitLabels(sent.labels());
    pb::DictionaryDelta used;
    pb::ColumnDelta& delta = *used.add_columns();
    delta.set_id(sent.id());
    for (const std::int64_t place : members.values) {
      if (static_cast<std::size_t>(place) >= all.size()) return Malformed();
      schema::AddLabel(*delta.mutable_labels(), all[place]);
    }
    std::ranges::copy(SC_TRY(labels_.Add(used)), members.values.begin());
  } else {
    SC_TRY(labels_.Note(sent.id(), members.values));
  }
  if (std::ranges::contains(level.members, kNull)) {
    std::ranges::replace(level.members, kNull, static_cast<std::uint32_t>(members.size()));
    members.push_back(std::nullopt);
  }
  return level;
}

// The barred go first, so that none of their labels is numbered.
Result<fragment::Facts> RowSpool::FactsOf(const pb::DerivedRows& rows) {
  const std::vector<schema::ColumnRef> columns = schema::Columns(table_.schema());
  if (std::ssize(columns) != rows.columns_size()) return Malformed();
  fragment::Facts facts{.rows = rows.rows()};
  std::vector<std::uint32_t> kept;
  for (const auto& [wanted, sent] : std::views::zip(columns, rows.columns())) {
    if (sent.id() != wanted.column->id()) return Malformed();
    Column column = SC_TRY(ColumnOf(sent, rows.rows()));
    if (wanted.role == schema::Role::kEntity && !barred_->empty()) {
      for (std::uint32_t row = 0; row < rows.rows(); ++row) {
        if (!barred_->contains(column.values[row])) kept.push_back(row);
      }
      facts.rows = kept.size();
    }
    if (facts.rows != rows.rows()) KeepRows(column, kept);
    Spread& spread = spreads_[sent.id()];
    const Column* values = &column;
    if (wanted.role == schema::Role::kLevel) {
      facts.dimensions.push_back(SC_TRY(LevelOf(sent, column, wanted.type() == pb::TYPE_TEXT)));
      values = &facts.dimensions.back().paths.front();
    }
    spread.in_all_chunks += values->size();
    for (const std::int64_t value : values->values) {
      spread.least = std::min(spread.least, value);
      spread.most = std::max(spread.most, value);
    }
    if (wanted.role == schema::Role::kEntity)
      facts.entities.assign(column.values.begin(), column.values.end());
    if (wanted.role == schema::Role::kMeasure)
      facts.measures.emplace_back(wanted.id(), wanted.type() == pb::TYPE_DOUBLE, std::move(column));
  }
  Column& batch = facts.measures.emplace_back(kBatchColumn).column;
  batch.resize(facts.rows);
  std::ranges::fill(batch.values, table_.batches() + 1);
  return facts;
}

Status RowSpool::Add(const pb::DerivedRows& rows) {
  const fragment::Facts facts = SC_TRY(FactsOf(rows));
  if (facts.rows == 0) return {};
  const std::string encoded = fragment::Encode(facts);
  if ((bytes_ + encoded.size()) / kMostShrinking > room_) return cluster::OverQuota(table_, room_);
  // PostgreSQL stops if its log finds no room.
  struct statvfs disk{};
  if (fstatvfs(file_.get(), &disk) != 0) return FailFromErrno("measure", kWhat);
  if (bytes_ + encoded.size() > disk.f_bavail * disk.f_frsize) {
    return Fail(code::kDiskFull, "the table's rows would take over half of the gateway's free disk",
                "Save it in several statements.");
  }
  for (std::string_view left = encoded; !left.empty();) {
    const ssize_t written = pwrite(file_.get(), left.data(), left.size(),
                                   static_cast<off_t>(bytes_ + encoded.size() - left.size()));
    if (written < 0) return FailFromErrno("write", kWhat);
    left.remove_prefix(written);
  }
  chunk_bytes_.push_back(encoded.size());
  bytes_ += encoded.size();
  rows_ += facts.rows;
  return {};
}

void RowSpool::Estimate(pb::Layout& layout) const {
  layout.set_planned_rows(layout.planned_rows() + rows_);
  for (const auto& [id, spread] : spreads_) {
    if (spread.in_all_chunks == 0) continue;
    while (std::cmp_less_equal(layout.values_size(), id)) layout.add_values(0);
    const auto range = static_cast<std::uint64_t>(Int128{spread.most} - spread.least);
    const std::uint64_t values = std::min(range, spread.in_all_chunks - 1) + 1;
    const auto at = static_cast<int>(id);
    layout.set_values(at, std::clamp<std::uint64_t>(values, layout.values(at), UINT32_MAX));
  }
}

Result<pb::FeedReceipt> RowSpool::Feed(net::Network& network, const pb::BuildPlan& plan,
                                       const std::function<Status()>& may_go_on) const {
  cluster::Feeder feeder(network, plan);
  std::string encoded;
  for (off_t offset = 0; const std::uint32_t bytes : chunk_bytes_) {
    SC_TRY(may_go_on());
    encoded.resize(bytes);
    if (pread(file_.get(), encoded.data(), bytes, offset) != bytes)
      return FailFromErrno("read", kWhat);
    SC_TRY(feeder.Add(SC_TRY(fragment::DecodeFacts(encoded))));
    offset += bytes;
  }
  return feeder.Finish();
}

Result<std::vector<pb::Shard>> RowSpool::Build(net::Network& network, std::uint64_t change,
                                               const cluster::Nodes& nodes, const pb::Table& table,
                                               const std::function<Status()>& may_go_on) {
  Result<std::vector<pb::Shard>> built;
  for (int tries = 1;; ++tries) {
    const pb::BuildPlan plan = SC_TRY(cluster::PlanBuild(network, change, nodes, table, tries));
    built = Feed(network, plan, may_go_on).and_then([&](const pb::FeedReceipt& receipt) {
      HoldPoint("derive.staged");
      return cluster::Build(network, plan, table, {&receipt, 1});
    });
    if (built) break;
    cluster::Unstage(network, plan);
    if (!built.error().Is(code::kUnavailable) || tries == kTries) return built;
    spdlog::info("feeding {} again, since {}", table.schema().name(), built.error().cause);
  }
  cluster::Files files(network, nodes);
  built->push_back(SC_TRY(
      cluster::StoreDeltas(files, change, cluster::SoleShard(table, pb::SHARD_KIND_DICTIONARY),
                           std::bind_front(&load::LabelBook::WriteAdditions, &labels_))));
  return built;
}

}  // namespace shellcube::gateway
