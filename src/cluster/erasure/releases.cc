#include "cluster/erasure/releases.h"

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>

#include <algorithm>
#include <format>
#include <limits>
#include <ranges>
#include <utility>

#include "base/file_digest.h"
#include "base/random_id.h"
#include "cluster/erasure/marks.h"
#include "cluster/placement/placement.h"
#include "cluster/snapshot.h"

namespace shellcube::cluster {
namespace {

using google::protobuf::erase_if;

// As long as a name in PostgreSQL.
constexpr std::size_t kMostNameBytes = 63;

// A name is typed into connection strings and cited in papers, so it must need no quoting.
Status CheckName(std::string_view name) {
  const auto is_plain = [](char c) {
    return absl::ascii_isalnum(c) || std::string_view("._-").contains(c);
  };
  if (!name.empty() && name.size() <= kMostNameBytes && std::ranges::all_of(name, is_plain)) {
    return {};
  }
  return Fail(
      code::kInvalid, std::format("'{}' can't be a release's name", absl::CHexEscape(name)),
      std::format("Use 1 to {} letters, digits, dots, dashes and underscores.", kMostNameBytes));
}

Status CheckIsWhole(const pb::State& state, std::uint64_t epoch) {
  if (epoch > state.epoch()) {
    return Fail(code::kInvalid, std::format("the cluster is only at epoch {}", state.epoch()),
                "Name that epoch, or an earlier one.");
  }
  std::uint64_t plain_loads = 0;
  for (const pb::Table& table : LiveTables(state)) {
    plain_loads += std::ranges::count_if(table.batch_log(), [&](const pb::Batch& batch) {
      return batch.epoch() > epoch && batch.replaces().empty() && batch.replaced_rows() == 0 &&
             batch.retracted_epoch() == 0;
    });
  }
  // Restored batches have the epochs of another history.
  const bool is_own = state.restores().empty() || state.restores().rbegin()->epoch() <= epoch;
  if (is_own && plain_loads == state.epoch() - epoch) return {};
  return Fail(
      code::kInvalid,
      std::format("epoch {} can't be had again, since more than loads has come after it", epoch),
      "Name an epoch from the last withdrawal, retraction, replacement, drop or restore on.");
}

const pb::ReleasedBatches* PartOf(const pb::Table& table, std::string_view release) {
  const auto found = std::ranges::find(table.releases(), release, &pb::ReleasedBatches::release);
  return found == table.releases().end() ? nullptr : &*found;
}

// Those that the table still holds.
std::vector<std::uint32_t> BatchesAfter(const pb::Table& table, std::uint32_t last) {
  std::vector<std::uint32_t> later;
  for (const pb::Batch& batch : table.batch_log()) {
    if (batch.number() > last && batch.retracted_epoch() == 0 && batch.rows() > 0) {
      later.push_back(batch.number());
    }
  }
  return later;
}

// Erases the batches that none of its releases has: they may yet be retracted for good.
// Says whether there were any. Requires: it has a release.
bool Trim(pb::Table& frozen, std::uint64_t epoch) {
  const std::vector<std::uint32_t> later = BatchesAfter(
      frozen,
      std::ranges::max(frozen.releases(), {}, &pb::ReleasedBatches::last_batch).last_batch());
  pb::RowDrop drop;
  drop.mutable_batches()->Assign(later.begin(), later.end());
  MarkAndGiveUpCubes(frozen, drop);
  for (pb::Batch& batch : *frozen.mutable_batch_log()) {
    if (std::ranges::contains(later, batch.number())) batch.set_retracted_epoch(epoch);
  }
  return !later.empty();
}

// Calls `use` with what each release has of the table, or of a frozen copy of it.
void ForEachPart(const pb::State& state, TableId id,
                 absl::FunctionRef<void(const pb::Release&, std::uint32_t last_batch)> use) {
  for (const pb::Table& table : state.tables()) {
    if (TableId{table.id()} != id && TableId{table.origin()} != id) continue;
    for (const pb::Release& release : state.releases()) {
      if (const auto* part = PartOf(table, release.name())) use(release, part->last_batch());
    }
  }
}

// Whether the release has facts that the mark took from the present, or may have.
bool IsKeptFor(const pb::Mark& mark, const pb::Release& release, std::uint32_t last_batch) {
  return mark.epoch() > release.epoch() && std::cmp_less_equal(mark.first_batch(), last_batch);
}

void ShowAsReleased(const pb::Release& release, pb::Table& table) {
  const std::uint32_t last = PartOf(table, release.name())->last_batch();
  const auto is_later = [&](const pb::Mark& mark) { return mark.epoch() > release.epoch(); };
  const bool differs = !BatchesAfter(table, last).empty() ||
                       std::ranges::any_of(table.erasing().rows().marks(), is_later);
  if (!differs) return;
  table.mutable_erasing()->clear_marked_rows();  // The cubes are the present's.
  auto& marks = *table.mutable_erasing()->mutable_rows()->mutable_marks();
  erase_if(marks, is_later);
  if (last < table.batches())
    *marks.Add() = MarkOfBatches(last + 1, std::numeric_limits<std::int32_t>::max());
}

// In all its copies. 0 if it has none.
double BytesOfARow(const pb::Table& table) {
  double bytes = 0;
  double rows = 0;
  for (const pb::Shard& slice : table.shards() | std::views::filter(IsFilledSlice)) {
    for (const pb::File& run : slice.files()) {
      bytes += static_cast<double>(run.bytes() * run.holders_size());
      rows += static_cast<double>(run.rows());
    }
  }
  return bytes / std::max(rows, 1.0);
}

using Copies = absl::flat_hash_set<std::pair<Digest, std::uint32_t>>;  // Of a file, on a node.

// Returns the bytes of those that are new to `copies`.
std::uint64_t AddCopies(const pb::Table& table, Copies& copies) {
  std::uint64_t bytes = 0;
  for (const pb::Shard& shard : table.shards()) {
    for (const pb::File& file : shard.files()) {
      for (const std::uint32_t node : file.holders()) {
        if (copies.emplace(DigestOf(file), node).second) bytes += file.bytes();
      }
    }
  }
  return bytes;
}

const pb::Table& OriginOf(const pb::State& state, const pb::Table& table) {
  if (table.origin() == 0) return table;
  const auto origin = std::ranges::find(state.tables(), table.origin(), &pb::Table::id);
  SC_CHECK(origin != state.tables().end());
  return *origin;
}

}  // namespace

Result<const pb::Release*> FindRelease(const pb::State& state, std::string_view name) {
  const auto found = std::ranges::find(state.releases(), name, &pb::Release::name);
  if (found != state.releases().end()) return &*found;
  const std::string names = absl::StrJoin(
      state.releases(), ", ", [](std::string* out, const auto& one) { out->append(one.name()); });
  return Fail(code::kNotFound, std::format("there is no release '{}'", absl::CHexEscape(name)),
              names.empty() ? "An operator names one with `shellcube release create`."
                            : std::format("The releases are: {}.", names));
}

Result<bool> NameRelease(pb::State& state, const std::string& name, Epoch named,
                         std::int64_t now_unix_s) {
  const std::uint64_t epoch = std::to_underlying(named);
  SC_TRY(CheckName(name));
  if (const auto existing = FindRelease(state, name)) {
    if ((*existing)->epoch() == epoch) return false;
    return Fail(code::kDuplicate,
                std::format("release {} already names epoch {}", name, (*existing)->epoch()),
                "To name another epoch, choose another name.");
  }
  SC_TRY(CheckIsWhole(state, epoch));
  pb::Release& release = *state.add_releases();
  release.set_name(name);
  release.set_epoch(epoch);
  release.set_named_unix_s(now_unix_s);
  release.set_stamp(RandomId());
  for (pb::Table& table : *state.mutable_tables()) {
    if (!IsLive(table)) continue;
    pb::ReleasedBatches part;
    part.set_release(name);
    for (const pb::Batch& batch : table.batch_log()) {
      if (batch.epoch() <= epoch) part.set_last_batch(batch.number());
    }
    const bool was_there = epoch == state.epoch() || part.last_batch() > 0 ||
                           (table.first_epoch() != 0 && table.first_epoch() <= epoch);
    if (was_there) *table.add_releases() = std::move(part);
  }
  return true;
}

bool IsSameRelease(const pb::Release& a, const pb::Release& b) {
  return a.name() == b.name() && a.epoch() == b.epoch() && a.named_unix_s() == b.named_unix_s() &&
         a.stamp() == b.stamp();
}

bool DropRelease(pb::State& state, std::string_view name) {
  if (const auto release = FindRelease(state, name)) *state.add_dropped_releases() = **release;
  erase_if(*state.mutable_releases(), [&](const pb::Release& one) { return one.name() == name; });
  bool has_erased = false;
  for (pb::Table& table : *state.mutable_tables()) {
    erase_if(*table.mutable_releases(), [&](const auto& part) { return part.release() == name; });
    if (table.origin() != 0) has_erased |= table.releases().empty() || Trim(table, state.epoch());
  }
  erase_if(*state.mutable_tables(),
           [](const pb::Table& table) { return table.origin() != 0 && table.releases().empty(); });
  for (pb::Table& table : *state.mutable_tables()) {
    if (!HasMarks(table)) continue;
    for (pb::Mark& mark : *table.mutable_erasing()->mutable_rows()->mutable_marks()) {
      has_erased |=
          KeepLess(table, mark, LastBatchReleased(state, TableId{table.id()}, Epoch{mark.epoch()}));
    }
  }
  return has_erased;
}

std::uint32_t LastBatchReleased(const pb::State& state, TableId id, Epoch epoch) {
  std::uint32_t last = 0;
  ForEachPart(state, id, [&](const pb::Release& release, std::uint32_t last_batch) {
    if (Epoch{release.epoch()} < epoch) last = std::max(last, last_batch);
  });
  return last;
}

std::vector<std::string> ReleasesWith(const pb::State& state, TableId id, std::uint32_t batch) {
  std::vector<std::string> names;
  ForEachPart(state, id, [&](const pb::Release& release, std::uint32_t last_batch) {
    if (last_batch >= batch) names.push_back(release.name());
  });
  return names;
}

Status CheckNoneNeedsDropped(const pb::State& state, const pb::Table& table) {
  for (const pb::Mark& mark : table.erasing().rows().marks()) {
    const pb::ColumnSchema* column = DroppedColumnOf(mark, table.schema());
    if (column == nullptr) continue;
    std::vector<std::string> keepers;
    ForEachPart(state, TableId{table.id()}, [&](const pb::Release& release, std::uint32_t last) {
      if (IsKeptFor(mark, release, last)) keepers.push_back(release.name());
    });
    if (keepers.empty()) continue;
    return Fail(code::kInvalid,
                std::format("facts that were retracted or replaced by column '{}' are kept for "
                            "release {}, and only that column tells them from the others",
                            column->name(), absl::StrJoin(keepers, " and ")),
                "Drop the release first, or hide the column with `shellcube revoke`.");
  }
  return {};
}

void NoteLoss(pb::State& state, const pb::Table& table, Epoch epoch) {
  for (pb::Release& release : *state.mutable_releases()) {
    const pb::ReleasedBatches* part = PartOf(table, release.name());
    if (part != nullptr && part->last_batch() > 0) {
      release.set_changed_epoch(std::to_underlying(epoch));
    }
  }
}

void NoteDrop(pb::State& state, const pb::Table& table, Epoch epoch) {
  for (pb::Release& release : *state.mutable_releases()) {
    if (PartOf(table, release.name()) != nullptr)
      release.set_changed_epoch(std::to_underlying(epoch));
  }
}

Result<pb::State> AsReleased(const pb::State& state, std::string_view name) {
  const pb::Release& release = *SC_TRY(FindRelease(state, name));
  pb::State released = state;
  released.set_epoch(release.epoch());
  erase_if(*released.mutable_tables(), [&](const pb::Table& table) {
    return !table.has_derived() && PartOf(table, name) == nullptr;
  });
  for (pb::Table& table : *released.mutable_tables()) {
    if (table.has_derived()) continue;  // As any table of an analyst's, it is read as it is now.
    ShowAsReleased(release, table);
    if (table.origin() == 0) continue;
    *table.mutable_schema() = OriginOf(state, table).schema();
    table.set_id(table.origin());
    table.clear_origin();
  }
  return released;
}

std::optional<std::uint32_t> LastOfPresentBatches(const pb::State& state, const pb::Table& table,
                                                  std::string_view name) {
  const pb::ReleasedBatches* part = PartOf(table, name);
  if (part == nullptr || table.origin() != 0) return std::nullopt;
  const std::uint64_t epoch = FindRelease(state, name).value()->epoch();
  const auto keeps_facts = [&](const pb::Mark& mark) {
    return mark.epoch() > epoch && std::cmp_less_equal(mark.first_batch(), part->last_batch());
  };
  if (std::ranges::any_of(table.erasing().rows().marks(), keeps_facts)) return std::nullopt;
  return part->last_batch();
}

std::vector<pb::ReleaseReport> ReportReleases(const pb::State& state) {
  std::vector<pb::ReleaseReport> reports;
  for (const pb::Release& release : state.releases()) {
    *reports.emplace_back().mutable_release() = release;
  }
  for (const pb::Table& table : state.tables()) {
    if (!HasKeptRows(table)) continue;
    const double row_bytes = BytesOfARow(table);
    for (pb::ReleaseReport& report : reports) {
      const pb::ReleasedBatches* part = PartOf(table, report.release().name());
      double rows = 0;
      for (const pb::Mark& mark : table.erasing().rows().marks()) {
        if (part != nullptr && IsKeptFor(mark, report.release(), part->last_batch()))
          rows += static_cast<double>(mark.facts());
      }
      report.set_kept_bytes(report.kept_bytes() + static_cast<std::uint64_t>(rows * row_bytes));
    }
  }
  for (const pb::Table& frozen : state.tables()) {
    if (frozen.origin() == 0) continue;
    Copies copies;
    AddCopies(OriginOf(state, frozen), copies);
    const std::uint64_t bytes = AddCopies(frozen, copies);
    for (pb::ReleaseReport& report : reports) {
      if (PartOf(frozen, report.release().name()) == nullptr) continue;
      report.set_kept_bytes(report.kept_bytes() + bytes);
    }
  }
  return reports;
}

}  // namespace shellcube::cluster
