#include "cluster/saved/saved_rows.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <ranges>

#include "base/random_id.h"
#include "cluster/rights/shared.h"
#include "cluster/saved/derived_ties.h"
#include "cluster/saved/doubts.h"

namespace shellcube::cluster {
namespace {

// Parts are joined up to this size, so a commit of one row seldom writes much.
constexpr std::uint64_t kMostJoinedBytes = 1 << 20;
// A new gateway reads the whole table for each, and cancelling them has every gateway refill it.
constexpr int kMostRemovals = 16;

pb::Shared FormOf(const pb::SavedObject& table) {
  pb::Shared form;
  form.set_name(NameInKey(table.key()));
  *form.mutable_columns() = table.definition().columns();
  *form.mutable_ids() = table.ids();
  return form;
}

void DropEmptyParts(pb::SavedObject& table) {
  erase_if(*table.mutable_parts(), [](const pb::SavedPart& part) { return part.rows() == 0; });
}

Status CancelRemovals(SchemaFiles& files, pb::SavedObject& table) {
  absl::flat_hash_map<Digest, std::uint64_t> removed;
  const auto digest = [](const pb::SharedRows::Row& row) {
    return shellcube::DigestOf(row.SerializeAsString());
  };
  for (pb::SavedPart& part : *table.mutable_parts()) {
    if (!part.is_removal()) continue;
    const PartRows rows = SC_TRY(ReadPart(files, table, part));
    for (const auto& row : rows->rows()) ++removed[digest(row)];
    part.set_rows(0);
  }
  for (pb::SavedPart& part : *table.mutable_parts()) {
    if (part.is_removal() || removed.empty()) continue;
    const PartRows rows = SC_TRY(ReadPart(files, table, part));
    const auto cancels = [&](const pb::SharedRows::Row& row) {
      const auto found = removed.find(digest(row));
      if (found == removed.end()) return false;
      if (--found->second == 0) removed.erase(found);
      return true;
    };
    if (erase_if(*rows->mutable_rows(), cancels) != 0) SC_TRY(WritePart(files, *rows, part));
  }
  if (!removed.empty()) {
    return Fail(code::kCorrupt, NameInKey(table.key()) + " has lost rows that it never had",
                "Copy its rows into a new table.");
  }
  DropEmptyParts(table);
  table.set_generation(RandomId());
  return {};
}

}  // namespace

pb::SavedProgress ProgressOf(const pb::SavedObject& object) {
  pb::SavedProgress progress;
  progress.set_stamp(object.stamp());
  std::string form = object.definition().SerializeAsString();
  for (const std::string& need : object.needs()) {
    if (DerivedNeedIn(need)) form += need;  // The same text may mean another table.
  }
  progress.set_form(Checksum(form));
  std::string settings;
  for (const pb::SavedSetting& setting : object.settings()) settings += setting.SerializeAsString();
  progress.set_settings(Checksum(settings));
  progress.set_generation(object.generation());
  for (const pb::SavedPart& part : object.parts())
    progress.set_place(progress.place() + part.rows());
  progress.set_has_ids(!object.ids().columns().empty());
  progress.set_withdrawn_version(object.withdrawn_version());
  progress.set_id(object.definition().names().id());
  for (const auto& member : object.definition().names().members())
    progress.add_members(member.id());
  return progress;
}

Result<PartRows> ReadPart(SchemaFiles& files, const pb::SavedObject& table,
                          const pb::SavedPart& part) {
  return PartRows::Of(FormOf(table), SC_TRY(files.Read(part)).view);
}

Status WritePart(SchemaFiles& files, const pb::SharedRows& rows, pb::SavedPart& part) {
  constexpr int kCompression = 1;  // A commit waits for it.
  part.set_rows(rows.rows().size());
  return files.Write(PackPart(rows, RandomId(), kCompression), part);
}

std::uint64_t StepOfGeneration(const pb::SharedRows& rows, bool is_removal) {
  std::uint64_t sum = 0;
  std::string bytes;
  for (const pb::SharedRows::Row& row : rows.rows()) {
    SC_CHECK(row.SerializeToString(&bytes));
    sum += Checksum(bytes);
  }
  return is_removal ? -sum : sum;
}

Status JoinParts(SchemaFiles& files, pb::SavedObject& table) {
  auto& parts = *table.mutable_parts();
  std::array<std::uint64_t, 2> rows{};
  for (const pb::SavedPart& part : parts) rows[part.is_removal() ? 1 : 0] += part.rows();
  if (2 * rows[1] > rows[0] ||
      std::ranges::count(parts, true, &pb::SavedPart::is_removal) > kMostRemovals)
    SC_TRY(CancelRemovals(files, table));
  // As in a binary counter, each row is written again only a few times.
  for (int at = parts.size() - 1; at > 0; --at) {
    pb::SavedPart& before = parts[at - 1];
    const pb::SavedPart& after = parts[at];
    if (before.is_removal() != after.is_removal() ||
        before.plain_bytes() > 2 * after.plain_bytes() ||
        before.plain_bytes() + after.plain_bytes() > kMostJoinedBytes)
      continue;
    const PartRows joined = SC_TRY(ReadPart(files, table, before));
    joined->MergeFrom(*SC_TRY(ReadPart(files, table, after)));
    SC_TRY(WritePart(files, *joined, before));
    parts.DeleteSubrange(at, 1);
  }
  return {};
}

Result<bool> DeleteWithdrawn(SchemaFiles& files, const pb::State& state, KeysOfColumn keys,
                             pb::SavedObject& table, int first) {
  CompleteIds(table.definition().columns(), state, *table.mutable_ids());
  if (first == table.parts_size()) return false;
  const pb::Shared form = FormOf(table);
  const RowFilter filter = SC_TRY(RowFilter::Of(form, keys));
  if (filter.keeps_all()) return false;
  bool has_changed = false;
  for (pb::SavedPart& part : *table.mutable_parts() | std::views::drop(first)) {
    const std::optional<std::string> left = SC_TRY(filter.Apply(SC_TRY(files.Read(part)).view));
    if (!left) continue;
    part.set_rows(SC_TRY(PartRows::Of(form, *left))->rows().size());
    SC_TRY(files.Write(*left, part));
    has_changed = true;
  }
  if (!has_changed) return false;
  DropEmptyParts(table);
  table.set_stamp(RandomId());
  table.set_generation(RandomId());
  return true;
}

Status DeleteFromSaved(net::Network& network, std::uint64_t change, pb::State& state,
                       KeysOfColumn keys) {
  Sections sections(network);
  for (const pb::SavedSchema& schema : state.saved()) {
    pb::SavedSection section = *SC_TRY(sections.Of(state, schema.token()));
    SchemaFiles files(network, state, schema.token(), change);
    bool has_changed = false;
    bool has_doubts = false;
    for (pb::SavedObject& table : *section.mutable_objects()) {
      if (SC_TRY(DeleteWithdrawn(files, state, keys, table))) {
        table.set_withdrawn_version(state.version() + 1);
        has_changed = true;
      }
      has_doubts |= SC_TRY(AddDoubts(files, state, keys, table));
    }
    if (has_changed || has_doubts) SC_TRY(files.Store(std::move(section), sections, state));
    if (has_changed) NoteDeletion(state);
  }
  return {};
}

}  // namespace shellcube::cluster
